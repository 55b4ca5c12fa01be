"""Times one busy shop through each way in which Python opens a volume.

    python benches/drivers.py --tills 40 --seconds 15

It needs a running cluster, such as `fencepost dev --latency 20-80`. Its tills are spread over the
nodes that FENCEPOST_NODE names. Each is a process that begins a sale as soon as its last has ended.
"""

import argparse
import os
import random
import secrets
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial

import fencepost

ITEMS, STOCK = 20_000, 1_000_000
WARM_UP_S = 4
SETUP = f"""
BEGIN IMMEDIATE;
CREATE TABLE items(id INTEGER PRIMARY KEY, name TEXT, pence INTEGER, stock INTEGER);
CREATE TABLE sales(item INTEGER, pence INTEGER);
WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT {ITEMS})
INSERT INTO items SELECT i, hex(randomblob(40)), 100 + i % 400, {STOCK} FROM n;
COMMIT;
"""


def plain(volume: str, node: str, unsaved: bool = False) -> sqlite3.Connection:
    return sqlite3.connect(fencepost.sqlite_uri(volume, node, unsaved=unsaved), uri=True)


WAYS: dict[str, Callable[[str, str], sqlite3.Connection]] = {
    "fencepost.connect": fencepost.connect,
    "sqlite3": plain,
    "sqlite3 with unsaved=1": partial(plain, unsaved=True),
}


def sell(db: sqlite3.Connection) -> None:
    item = random.randrange(ITEMS)
    with db:
        if not db.in_transaction:
            db.execute("BEGIN IMMEDIATE")
        [(pence,)] = db.execute("SELECT pence FROM items WHERE id = ?", [item])
        db.execute("UPDATE items SET stock = stock - 1 WHERE id = ?", [item])
        db.execute("INSERT INTO sales VALUES (?, ?)", [item, pence])


def run_till(way: str, volume: str, end: float, node: str) -> list[float]:
    """When each of its sales was saved."""
    times = []
    with closing(WAYS[way](volume, node)) as db:
        while time.time() < end:
            sell(db)
            times.append(time.time())
    return times


def sales_per_second(way: str, tills: int, seconds: float) -> float:
    volume = f"drivers-{secrets.token_hex(4)}"
    nodes = os.environ.get("FENCEPOST_NODE", "http://127.0.0.1:7400").split(",")
    with closing(fencepost.connect(volume)) as db:
        db.executescript(SETUP)
    start = time.time() + WARM_UP_S
    places = [nodes[till % len(nodes)] for till in range(tills)]
    with ProcessPoolExecutor(tills) as pool:
        ran = pool.map(partial(run_till, way, volume, start + seconds), places)
        times = [at for till in ran for at in till]
    with closing(fencepost.connect(volume)) as db:
        books = f"SELECT (SELECT count(*) FROM sales), sum({STOCK} - stock) FROM items"
        assert db.execute(books).fetchall() == [(len(times), len(times))], "the books are wrong"
    return sum(start <= at < start + seconds for at in times) / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description="Times one busy shop through each driver.")
    parser.add_argument("--tills", type=int, default=40)
    parser.add_argument("--seconds", type=float, default=15)
    args = parser.parse_args()
    for way in WAYS:
        print(f"{way}: {sales_per_second(way, args.tills, args.seconds):.0f} sales a second")


if __name__ == "__main__":
    main()
