"""A node that is offered more sales than it can carry refuses some early, and finishes the rest."""

import asyncio
import json
import os
import resource
from collections import Counter
from itertools import count

from hrana import COUNT_TO, SELL, SHOP, TEA, Stream, metrics

SHOPS, TILLS, REFUSALS = 20, 3000, 3000
# About a millisecond of work.
SALE = f"{SELL} AND ({COUNT_TO.format(3000)} SELECT count(*) FROM n)"
BODY = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": SALE}}, {"type": "close"}]})
# A request is refused once it would wait 2 s. That is about what all tills' sales above take
# together, so an overload needs sales that cost several times as much.
HEAVY_BODY = BODY.replace(COUNT_TO.format(3000), COUNT_TO.format(15000))


async def sell(port, shop, answers):
    """Sends one sale after another, until enough have been refused, or 20 times at most."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    head = f"POST /v1/volumes/shop-{shop}/sql/v3/pipeline HTTP/1.1\r\nHost: localhost"
    for _ in range(20):
        if answers["OVERLOADED"] >= REFUSALS:
            break
        writer.write(f"{head}\r\nContent-Length: {len(HEAVY_BODY)}\r\n\r\n{HEAVY_BODY}".encode())
        length = (await reader.readuntil(b"\r\n\r\n")).split(b"Content-Length: ")[1].split()[0]
        answer = json.loads(await reader.readexactly(int(length)))
        answers[answer.get("code", "saved")] += 1
    writer.close()


def start_on_one_core(start_cluster, memory):
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    try:
        [node] = start_cluster(nodes=1, node_args=["--threads", "2", "--memory", memory]).nodes
    finally:
        os.sched_setaffinity(0, cores)
    return node


def test_an_overload_is_refused_before_any_of_its_sql_runs(start_cluster):
    node = start_on_one_core(start_cluster, "9GiB")
    shops = [Stream(node.url, f"shop-{shop}").script(SHOP) for shop in range(SHOPS)]
    answers = Counter()

    async def crowd():
        await asyncio.gather(*(sell(node.port, till % SHOPS, answers) for till in range(TILLS)))

    asyncio.run(crowd())
    assert set(answers) == {"saved", "OVERLOADED"} and answers["OVERLOADED"] >= REFUSALS
    refused_unread = metrics(node.url)['requests_total{kind="unread",outcome="overloaded"}']
    assert refused_unread == answers["OVERLOADED"]
    assert sum(10 - shop.one(TEA) for shop in shops) == answers["saved"]


async def post(connection, shop, body, is_chunked=False):
    """The lines of the answer's head but for its date, and its body."""
    reader, writer = connection
    framing = "Transfer-Encoding: chunked" if is_chunked else f"Content-Length: {len(body)}"
    body = f"{len(body):x}\r\n{body}\r\n0\r\n\r\n" if is_chunked else body
    head = f"POST /v1/volumes/{shop}/sql/v3/pipeline HTTP/1.1\r\nHost: localhost\r\n{framing}"
    writer.write(f"{head}\r\n\r\n{body}".encode())
    head = (await reader.readuntil(b"\r\n\r\n")).decode()
    answer = await reader.readexactly(int(head.split("Content-Length: ")[1].split()[0]))
    return {line for line in head.splitlines() if not line.startswith("Date")}, json.loads(answer)


def pipeline(baton, *statements, closes=False):
    requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
    return json.dumps({"baton": baton, "requests": requests + [{"type": "close"}] * closes})


def test_a_full_queue_refuses_a_sale_as_usual_and_no_request_of_an_open_transaction(start_cluster):
    """A node of this size lets 1,170 requests wait. A body in chunks takes the usual way."""
    node = start_on_one_core(start_cluster, "1GiB")
    shops = [Stream(node.url, f"shop-{shop}").script(SHOP) for shop in range(SHOPS)]
    readers = [Stream(node.url, "shop-0") for _ in range(5)]
    for reader in readers:
        reader.run("BEGIN", TEA)
    answers, is_full, has_ended = Counter(), asyncio.Event(), asyncio.Event()

    async def till(number):
        connection = await asyncio.open_connection("127.0.0.1", node.port)
        while not has_ended.is_set():
            code = (await post(connection, f"shop-{number % SHOPS}", BODY))[1].get("code", "saved")
            answers[code] += 1
            if code == "OVERLOADED":
                is_full.set()
        connection[1].close()

    async def refusal(body, is_chunked=False):
        connection = await asyncio.open_connection("127.0.0.1", node.port)
        for tries in count():
            head, answer = await post(connection, "quiet", body, is_chunked)
            if "code" in answer or tries == 200:
                connection[1].close()
                return head, answer

    async def commit(reader):
        connection = await asyncio.open_connection("127.0.0.1", node.port)
        _, answer = await post(connection, "shop-0", pipeline(reader.baton, "COMMIT", closes=True))
        connection[1].close()
        return [result["type"] for result in answer.get("results", [])]

    async def probe():
        await is_full.wait()
        lone, opening = pipeline(None, "SELECT 1", closes=True), pipeline(None, "BEGIN", "SELECT 2")
        refusals = refusal(lone), refusal(lone, is_chunked=True), refusal(opening)
        try:
            return await asyncio.gather(*refusals, *map(commit, readers))
        finally:
            has_ended.set()

    async def crowd():
        return (await asyncio.gather(probe(), *map(till, range(TILLS))))[0]

    early, usual, (head, opening), *commits = asyncio.run(crowd())
    assert early == usual and {"HTTP/1.1 429 Too Many Requests", "Retry-After: 1"} <= early[0]
    # Its driver needs a baton, or the next statement would commit by itself.
    assert "HTTP/1.1 200 OK" in head and opening["code"] == "OVERLOADED" and opening["baton"]
    assert commits == [["ok", "ok"]] * len(readers)
    assert set(answers) == {"saved", "OVERLOADED"}
    assert sum(10 - shop.one(TEA) for shop in shops) == answers["saved"]
