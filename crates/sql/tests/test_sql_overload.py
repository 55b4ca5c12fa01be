"""A node that is offered more sales than it can carry refuses some early, and finishes the rest."""

import asyncio
import json
import os
import resource
from collections import Counter

from hrana import COUNT_TO, SELL, SHOP, TEA, Stream, metrics

SHOPS, TILLS, REFUSALS = 20, 3000, 3000
# About a millisecond of work.
SALE = f"{SELL} AND ({COUNT_TO.format(3000)} SELECT count(*) FROM n)"
BODY = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": SALE}}, {"type": "close"}]})


async def sell(port, shop, answers):
    """Sends one sale after another, until enough have been refused, or 20 times at most."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    head = f"POST /v1/volumes/shop-{shop}/sql/v3/pipeline HTTP/1.1\r\nHost: localhost"
    for _ in range(20):
        if answers["OVERLOADED"] >= REFUSALS:
            break
        writer.write(f"{head}\r\nContent-Length: {len(BODY)}\r\n\r\n{BODY}".encode())
        length = (await reader.readuntil(b"\r\n\r\n")).split(b"Content-Length: ")[1].split()[0]
        answer = json.loads(await reader.readexactly(int(length)))
        answers[answer.get("code", "saved")] += 1
    writer.close()


def test_an_overload_is_refused_before_any_of_its_sql_runs(start_cluster):
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    try:
        [node] = start_cluster(nodes=1, node_args=["--threads", "2", "--memory", "9GiB"]).nodes
    finally:
        os.sched_setaffinity(0, cores)
    shops = [Stream(node.url, f"shop-{shop}").script(SHOP) for shop in range(SHOPS)]
    answers = Counter()

    async def crowd():
        await asyncio.gather(*(sell(node.port, till % SHOPS, answers) for till in range(TILLS)))

    asyncio.run(crowd())
    assert set(answers) == {"saved", "OVERLOADED"} and answers["OVERLOADED"] >= REFUSALS
    refused_unread = metrics(node.url)['requests_total{kind="unread",outcome="overloaded"}']
    assert refused_unread == answers["OVERLOADED"]
    assert sum(10 - shop.one(TEA) for shop in shops) == answers["saved"]
