"""Times the sales of one hot shop at a fixed rate, with baskets and tills of two kinds.

    python benches/hot_shop.py target/release/libfencepost_sqlite http://127.0.0.1:740{0..3}

It needs a running cluster, such as `fencepost dev --nodes 4 --latency 20-80`. Half the tills use
the extension, and half send batches over HTTP. A sale's time counts from when it was due.
"""

import argparse
import json
import random
import secrets
import sqlite3
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from http.client import HTTPConnection
from urllib.parse import urlsplit

ITEMS, STOCK = 20_000, 1_000_000
WARM_UP_S = 10
VOIDED, REFUNDED, LOOKED_UP = 0.02, 0.02, 0.1
SETUP = f"""
BEGIN IMMEDIATE;
CREATE TABLE items(id INTEGER PRIMARY KEY, name TEXT UNIQUE, pence INTEGER, stock INTEGER);
CREATE TABLE sales(id INTEGER PRIMARY KEY, till INTEGER, at REAL);
CREATE INDEX sales_by_till ON sales(till, at);
CREATE TABLE lines(sale INTEGER REFERENCES sales, item INTEGER REFERENCES items, count, pence);
CREATE INDEX lines_by_sale ON lines(sale);
CREATE INDEX lines_by_item ON lines(item);
WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT {ITEMS})
INSERT INTO items SELECT i, hex(randomblob(20)), 100 + i % 400, {STOCK} FROM n;
COMMIT;
"""
BOOKS = f"""
SELECT (SELECT count(*) FROM sales), (SELECT sum(count) FROM lines) - sum({STOCK} - stock)
FROM items
"""


@dataclass(frozen=True)
class Shop:
    volume: str
    extension: str
    nodes: list[str]
    opts_in: bool
    has_http_tills: bool


class ExtensionTill:
    def __init__(self, shop: Shop, node: str) -> None:
        loader = sqlite3.connect(":memory:")
        loader.enable_load_extension(True)
        loader.load_extension(shop.extension)
        uri = f"file:{shop.volume}?vfs=fencepost&node={node}{'&unsaved=1' * shop.opts_in}"
        self.db = sqlite3.connect(uri, uri=True, isolation_level=None, timeout=60)
        self.db.execute("PRAGMA foreign_keys = ON")

    def run(self, statements: list[str]) -> None:
        for statement in statements:
            self.db.execute(statement).fetchall()


class HttpTill:
    def __init__(self, shop: Shop, node: str) -> None:
        self.http = HTTPConnection(urlsplit(node).netloc)
        self.path = f"/v1/volumes/{shop.volume}/sql/{'unsaved/' * shop.opts_in}v2/pipeline"

    def run(self, statements: list[str]) -> None:
        steps = [{"stmt": {"sql": sql}} for sql in ["PRAGMA foreign_keys = ON", *statements]]
        requests = [{"type": "batch", "batch": {"steps": steps}}, {"type": "close"}]
        body = json.dumps({"requests": requests})
        self.http.request("POST", self.path, body, {"content-type": "application/json"})
        answer = json.load(self.http.getresponse())
        assert not any(answer["results"][0]["response"]["result"]["step_errors"]), answer


def sale(till: int, end: str) -> list[str]:
    count = -1 if random.random() < REFUNDED else 1
    statements = ["BEGIN IMMEDIATE", f"INSERT INTO sales(till, at) VALUES ({till}, {time.time()})"]
    for item in random.sample(range(ITEMS), random.randint(1, 9)):
        line = f"SELECT (SELECT max(id) FROM sales), id, {count}, pence FROM items"
        statements.append(f"INSERT INTO lines {line} WHERE id = {item}")
        statements.append(f"UPDATE items SET stock = stock - ({count}) WHERE id = {item}")
    return [*statements, end]


def run_till(
    shop: Shop, start: float, end: float, rate: float, number: int
) -> tuple[int, list[float]]:
    """How many sales it saved, and how long each of those after `start` took."""
    node = shop.nodes[number // 2 % len(shop.nodes)]
    till = HttpTill(shop, node) if number % 2 and shop.has_http_tills else ExtensionTill(shop, node)
    till.run(["SELECT sum(stock) FROM items"])
    due, saved, waits = time.time(), 0, []
    while (due := due + random.expovariate(rate)) < end:
        time.sleep(max(0, due - time.time()))
        if random.random() < LOOKED_UP:
            till.run([f"SELECT name, pence FROM items WHERE id = {random.randrange(ITEMS)}"])
        is_void = random.random() < VOIDED
        till.run(sale(number, "ROLLBACK" if is_void else "COMMIT"))
        saved += not is_void
        if due >= start:
            waits.append(time.time() - due)
    return saved, waits


def set_up(shop: Shop) -> None:
    ExtensionTill(shop, shop.nodes[0]).db.executescript(SETUP)


def main() -> None:
    parser = argparse.ArgumentParser(description="Times one hot shop's sales at a fixed rate.")
    parser.add_argument("extension")
    parser.add_argument("nodes", nargs="+")
    parser.add_argument("--tills", type=int, default=80)
    parser.add_argument("--rate", type=float, default=300)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--no-opt-in", action="store_true", help="do not ask for unsaved commits")
    parser.add_argument("--no-http", action="store_true", help="all tills use the extension")
    args = parser.parse_args()
    volume = f"hot-{secrets.token_hex(4)}"
    shop = Shop(volume, args.extension, args.nodes, not args.no_opt_in, not args.no_http)
    with ProcessPoolExecutor(args.tills) as pool:
        pool.submit(set_up, shop).result()
        start = time.time() + WARM_UP_S
        till = partial(run_till, shop, start, start + args.seconds, args.rate / args.tills)
        ran = list(pool.map(till, range(args.tills)))
    seconds = time.time() - start
    books = ExtensionTill(shop, shop.nodes[0]).db.execute(BOOKS).fetchall()
    assert books == [(sum(saved for saved, _ in ran), 0)], "the books are wrong"
    waits = [1000 * wait for _, own in ran for wait in own]
    cuts = statistics.quantiles(waits, n=100)
    print(f"{len(waits) / seconds:.0f} a second, p50 {cuts[49]:.0f} ms, p99 {cuts[98]:.0f} ms")


if __name__ == "__main__":
    main()
