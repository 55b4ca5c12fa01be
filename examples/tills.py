"""Tills that sell from one shop's stock at the same time, each in a process of its own.

    python examples/tills.py shop-7 --tills 8 --sales 25

No item is sold that is not there, and the books balance.
"""

import argparse
import random
import sqlite3
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial

from fencepost import connect

SETUP = """
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS items(name TEXT PRIMARY KEY, pence INTEGER, stock INTEGER);
CREATE TABLE IF NOT EXISTS sales(till INTEGER, item TEXT REFERENCES items, pence INTEGER);
INSERT OR IGNORE INTO items VALUES ('bread', 140, 500), ('jam', 275, 20), ('tea', 320, 500);
COMMIT;
"""


def sell(db: sqlite3.Connection, till: int, item: str) -> bool:
    """Returns whether the item was in stock."""
    while True:
        try:
            with db:
                take = "UPDATE items SET stock = stock - 1 WHERE name = ? AND stock > 0"
                taken = db.execute(f"{take} RETURNING pence", [item]).fetchall()
                for (pence,) in taken:
                    db.execute("INSERT INTO sales VALUES (?, ?, ?)", [till, item, pence])
                    db.execute("SELECT fencepost_note(?)", [f"till {till} sold {item}"])
            return bool(taken)
        except sqlite3.OperationalError as error:
            # A node failed during the transaction, and nothing was saved.
            if not str(error).startswith("database is locked"):
                raise


def run_till(volume: str, sales: int, till: int) -> int:
    with closing(connect(volume)) as db:
        items = [name for (name,) in db.execute("SELECT name FROM items")]
        return sum(sell(db, till, random.choice(items)) for _ in range(sales))


def main() -> None:
    parser = argparse.ArgumentParser(description="Tills that sell from one shop's stock.")
    parser.add_argument("volume")
    parser.add_argument("--tills", type=int, default=8)
    parser.add_argument("--sales", type=int, default=25, help="customers at each till")
    args = parser.parse_args()

    with closing(connect(args.volume)) as db:
        db.executescript(SETUP)
    with ProcessPoolExecutor(args.tills) as pool:
        sold = sum(pool.map(partial(run_till, args.volume, args.sales), range(args.tills)))
    with closing(connect(args.volume)) as db:
        books = "SELECT name, (SELECT count(*) FROM sales WHERE item = name), stock FROM items"
        for name, count, stock in db.execute(f"{books} ORDER BY name"):
            print(f"{name}: {count} sold, {stock} left")
        [(lsn,)] = db.execute("SELECT fencepost_lsn()")
        print(f"{args.tills} tills made {sold} sales; the shop is at LSN {lsn}")


if __name__ == "__main__":
    main()
