"""Offers one shop, or one node, three times what it can save, and times its return.

    python benches/overload.py http://127.0.0.1:7400 batch immediate deferred one-row node

It needs a running node, such as `fencepost dev --nodes 1 --latency 20-80`, on other cores than its
own. For serial shops, set that mode with `fencepost transactions` first.

Capacity is the best rate of a few sizes of crowd whose tills never rest. Customers then come at
half of it, at three times it, and at half again. One who is refused leaves. Other shops of the same
node take batches all the while.
"""

import argparse
import asyncio
import gc
import json
import math
import random
import resource
import secrets
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

ITEMS = 20_000
TABLES = [
    "CREATE TABLE stock(id INTEGER PRIMARY KEY, price, count)",
    "CREATE TABLE sales(id INTEGER PRIMARY KEY, pence)",
    f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ITEMS})"
    " INSERT INTO stock SELECT i, 100, 0 FROM n",
]
KINDS = ["batch", "immediate", "deferred", "one-row", "node", "node-interactive"]
NODES_SHOPS, OTHER_SHOPS, OTHER_SALES_PER_S = 100, 10, 200
CROWDS, CROWD_S = (24, 60, 180, 540), 4
USUAL_S, SURGE_S, AFTER_S = 10, 10, 15
# For each process. They connect before the first customer comes.
TILLS = 2000
# It has recovered once so many seconds in a row have a p99 within this factor of the usual.
RECOVERED_S, RECOVERED_FACTOR = 3, 1.5


@dataclass
class Sale:
    due: float
    ended: float
    error: str | None


class Tills:
    """A process's connections to the node, and the sales that it has made through them."""

    def __init__(self, url: str, kind: str, shops: list[str]):
        self.url, self.kind, self.shops = urlsplit(url), kind, shops
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self.sales: list[Sale] = []
        self.busy = 0

    async def send(self, shop: str, baton: str | None, texts: list[str], closes: bool) -> Any:
        requests = [{"type": "execute", "stmt": {"sql": text}} for text in texts]
        body = json.dumps({"baton": baton, "requests": requests + [{"type": "close"}] * closes})
        head = f"POST /v1/volumes/{shop}/sql/v3/pipeline HTTP/1.1\r\nHost: {self.url.netloc}"
        while self.idle and self.idle[-1][0].at_eof():
            self.idle.pop()[1].close()
        address = self.url.hostname, self.url.port
        reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection(*address)
        writer.write(f"{head}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        headers = (await reader.readuntil(b"\r\n\r\n")).lower()
        length = int(headers.split(b"content-length: ")[1].split()[0])
        answer = json.loads(await reader.readexactly(length))
        self.idle.append((reader, writer))
        return answer

    def requests(self) -> list[list[str]]:
        items = [1] if self.kind == "one-row" else random.sample(range(1, ITEMS), 3)
        texts = ["BEGIN" if self.kind == "deferred" else "BEGIN IMMEDIATE"]
        for item in items:
            texts.append(f"SELECT price, count FROM stock WHERE id = {item}")
            texts.append(f"UPDATE stock SET count = count - 1 WHERE id = {item}")
        texts += ["INSERT INTO sales(pence) VALUES (100)", "COMMIT"]
        return [texts] if self.kind in ("batch", "node") else [[text] for text in texts]

    async def transact(self) -> str | None:
        shop, baton = random.choice(self.shops), None
        for place, texts in enumerate(self.requests()):
            answer = await self.send(shop, baton, texts, closes=texts[-1] == "COMMIT")
            errors = [it["error"] for it in answer.get("results", []) if "error" in it]
            baton = answer.get("baton")
            if code := answer.get("code") or (errors and errors[0]["code"]):
                if baton and place:
                    await self.send(shop, baton, ["ROLLBACK"], closes=True)
                return f"{code} halfway" if place else str(code)
        return None

    async def sell(self, due: float) -> None:
        try:
            error = await self.transact()
        except (OSError, asyncio.IncompleteReadError):
            error = "no answer"
        self.sales.append(Sale(due, time.monotonic(), error))

    async def crowd(self, tills: int, until: float) -> None:
        async def till() -> None:
            while (now := time.monotonic()) < until:
                await self.sell(now)

        await asyncio.gather(*(till() for _ in range(tills)))

    async def customers(self, tills: int, due: float, spells: list[tuple[float, float]]) -> None:
        """Each spell is its end and its rate."""
        address = self.url.hostname, self.url.port
        self.idle = [await asyncio.open_connection(*address) for _ in range(tills)]
        gc.disable()
        async with asyncio.TaskGroup() as tasks:
            for until, rate in spells:
                while (due := due + random.expovariate(rate)) < until:
                    if due > time.monotonic():
                        await asyncio.sleep(due - time.monotonic())
                    if self.busy < tills:
                        self.busy += 1
                        tasks.create_task(self.sell(due)).add_done_callback(self.leave)
                    else:
                        self.sales.append(Sale(due, due, "no free till"))

    def leave(self, _: object) -> None:
        self.busy -= 1


def run(tills: Tills, method: str, *args: object) -> list[Sale]:
    asyncio.run(getattr(tills, method)(*args))
    return tills.sales


def open_shops(url: str, kind: str, count: int) -> Tills:
    shops = [f"overload-{secrets.token_hex(6)}" for _ in range(count)]

    async def fill() -> None:
        tills = Tills(url, kind, shops)
        for shop in shops:
            answer = await tills.send(shop, None, TABLES, closes=True)
            assert "error" not in json.dumps(answer), answer

    asyncio.run(fill())
    return Tills(url, kind, shops)


def saved_per_s(sales: list[Sale], start: float, end: float) -> float:
    return sum(not it.error and start <= it.ended < end for it in sales) / (end - start)


def p99_ms(sales: list[Sale], start: float, end: float) -> float:
    """A sale that was refused for load never ends. One that met a rival is left out."""
    due = [it for it in sales if start <= it.due < end and "BUSY" not in (it.error or "")]
    waits = sorted(math.inf if it.error else 1000 * (it.ended - it.due) for it in due)
    return waits[len(waits) * 99 // 100] if waits else 0


def measure(url: str, kind: str, processes: int) -> None:
    tills = open_shops(url, kind, NODES_SHOPS if kind.startswith("node") else 1)
    others = open_shops(url, "batch", OTHER_SHOPS)
    with ProcessPoolExecutor(processes + 1) as pool:

        def in_all(method: str, *args: object) -> list[Sale]:
            parts = [pool.submit(run, tills, method, *args) for _ in range(processes)]
            return [sale for part in parts for sale in part.result()]

        rates = []
        for crowd in CROWDS:
            until = time.monotonic() + CROWD_S + 1
            sales = in_all("crowd", crowd // processes, until)
            rates.append(round(saved_per_s(sales, until - CROWD_S, until)))
        capacity, start = max(rates), time.monotonic() + 3
        surge = start + 2 + USUAL_S
        calm, end = surge + SURGE_S, surge + SURGE_S + AFTER_S
        beside = pool.submit(
            run, others, "customers", TILLS // 4, start, [(end, OTHER_SALES_PER_S)]
        )
        each = capacity / processes
        sales = in_all(
            "customers", TILLS, start, [(surge, each / 2), (calm, each * 3), (end, each / 2)]
        )
        other_sales = beside.result()
    usual = p99_ms(sales, surge - USUAL_S, surge - 1)
    after = [p99_ms(sales, calm + it, calm + it + 1) for it in range(AFTER_S)]
    worst = [max(after[it : it + RECOVERED_S]) for it in range(AFTER_S - RECOVERED_S + 1)]
    back = next((it for it, p99 in enumerate(worst) if p99 <= RECOVERED_FACTOR * usual), math.inf)
    print(
        f"{kind}: capacity {capacity}/s of {rates};"
        f" saved {saved_per_s(sales, surge, calm) / capacity:.0%} of it in the surge;"
        f" usual p99 {usual:.0f} ms, and again after {back} s;"
        f" other shops' p99 {p99_ms(other_sales, surge - USUAL_S, surge - 1):.0f} ms,"
        f" and {p99_ms(other_sales, surge, calm):.0f} in the surge"
    )
    seconds = range(-2, SURGE_S + AFTER_S)
    print("  saved:", *(f"{saved_per_s(sales, surge + it, surge + it + 1):.0f}" for it in seconds))
    print("  p99 afterwards:", *(f"{it:.0f}" for it in after))
    print("  failed:", dict(Counter(it.error for it in sales if it.error)), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("url")
    parser.add_argument("kinds", nargs="+", choices=KINDS)
    parser.add_argument("--processes", type=int, default=3)
    options = parser.parse_args()
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    for kind in options.kinds:
        measure(options.url, kind, options.processes)


if __name__ == "__main__":
    main()
