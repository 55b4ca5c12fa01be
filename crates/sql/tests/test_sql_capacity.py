"""Known limits on how many sales are saved."""

import asyncio
import json
import os
import resource
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from itertools import count, pairwise
from pathlib import Path

import pytest
from hrana import COUNT_TO, HTTP, SELL, SHOP, TEA, Stream

MISS = {"strict": True, "raises": pytest.fail.Exception}
WAITS = pytest.mark.xfail(**MISS, reason="each waits until the last is saved")
ROUND_TRIP_MS, HOT_TILLS = 200, 8


@pytest.mark.parametrize("unsaved", [pytest.param(False, marks=WAITS), True])
def test_a_hot_shop_makes_more_than_one_sale_in_a_round_trip(start_cluster, unsaved):
    [node] = start_cluster(nodes=1, latency=f"{ROUND_TRIP_MS}-{ROUND_TRIP_MS}").nodes
    shop = Stream(node.url, "shop").script(SHOP)

    def sell(_):
        till = Stream(node.url, "shop", unsaved=unsaved)
        till.run("BEGIN IMMEDIATE", TEA)
        till.run(SELL, "COMMIT")

    with ThreadPoolExecutor(HOT_TILLS) as pool:
        list(pool.map(sell, range(HOT_TILLS)))
    assert shop.one(TEA) == 10 - HOT_TILLS
    commits = json.load(HTTP.open(f"{node.url}/v1/volumes/shop/commits?after=1"))["commits"]
    times = [datetime.fromisoformat(commit["time"]) for commit in commits]
    assert len(times) == HOT_TILLS
    # A commit is dated as it sets out for the bucket.
    if all(b - a >= timedelta(milliseconds=ROUND_TRIP_MS) for a, b in pairwise(times)):
        pytest.fail("no two sales were ever on their way together")


SHOPS, TILLS = 200, 8000
# About half a millisecond of work.
SALE = f"{SELL} AND ({COUNT_TO.format(1000)} SELECT count(*) FROM n)"
BODY = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": SALE}}, {"type": "close"}]})


class Crowd:
    """Tills of one node. Time goes by that node's CPU, so other programs change no rate."""

    def __init__(self, node):
        self.node, self.idle, self.answers, self.shops = node, [], Counter(), count()

    def seconds(self):
        fields = Path(f"/proc/{self.node._process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    async def sell(self):
        address = "127.0.0.1", self.node.port
        reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection(*address)
        head = f"POST /v1/volumes/shop-{next(self.shops) % SHOPS}/sql/v3/pipeline HTTP/1.1"
        headers = f"Host: localhost\r\nContent-Length: {len(BODY)}"
        writer.write(f"{head}\r\n{headers}\r\n\r\n{BODY}".encode())
        length = (await reader.readuntil(b"\r\n\r\n")).split(b"Content-Length: ")[1].split()[0]
        self.answers[json.loads(await reader.readexactly(int(length))).get("code", "saved")] += 1
        self.idle.append((reader, writer))

    async def offer(self, tasks, tills, rate):
        """A sale waits until one of the tills is free."""
        places, due_at = asyncio.Semaphore(tills), self.seconds() - 0.1
        while True:
            now = self.seconds()
            while due_at < now:
                await places.acquire()
                tasks.create_task(self.sell()).add_done_callback(lambda _: places.release())
                due_at += 1 / rate
            await asyncio.sleep(0.002)

    async def rates(self, tills, rate):
        """The sales a second that are answered, and that are saved, once it has run for a while."""
        async with asyncio.TaskGroup() as tasks:
            offering, marks = tasks.create_task(self.offer(tasks, tills, rate)), []
            for _ in range(2):
                until = self.seconds() + 4
                while self.seconds() < until:
                    await asyncio.sleep(0.01)
                marks.append((self.answers.total(), self.answers["saved"], self.seconds()))
            offering.cancel()
        answered, saved, seconds = (last - first for first, last in zip(*marks, strict=True))
        return answered / seconds, saved / seconds


@pytest.mark.skipif("FENCEPOST_OVERLOAD" not in os.environ, reason="it needs two cores for 20 s")
@pytest.mark.xfail(**MISS, reason="refusals take the CPU from sales")
def test_a_node_saves_nine_tenths_of_its_capacity_when_offered_three_times_that(start_cluster):
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    [node] = start_cluster(nodes=1, node_args=["--threads", "2", "--memory", "9GiB"]).nodes
    for thread in Path(f"/proc/{node._process.pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {max(os.sched_getaffinity(0))})
    for shop in range(SHOPS):
        Stream(node.url, f"shop-{shop}").script(SHOP)
    crowd = Crowd(node)

    async def measure():
        _, capacity = await crowd.rates(SHOPS, 1e6)
        assert set(crowd.answers) == {"saved"}
        return capacity, *await crowd.rates(TILLS, 3 * capacity)

    capacity, offered, saved = asyncio.run(measure())
    assert offered > 2.5 * capacity, "the tills are too slow"
    if saved < 0.9 * capacity:
        pytest.fail(f"it can save {capacity:.0f} a second, and saved {saved:.0f} of {offered:.0f}")
