"""Orders more of an item each time a shop runs low: exactly once, however often it restarts.

    python examples/replenish.py

It follows the table `items` of every `shop-*` that tills.py makes, and writes to that shop's
`orders`. Start it several times, and the processes share the shops.

The named consumer remembers how far it has come, but saves that only about once a second, so
after a crash some commits come again. An order's key is therefore the LSN that caused it.
"""

import sqlite3
from contextlib import closing, suppress

import fencepost

LOW = 5
ORDERS = "CREATE TABLE IF NOT EXISTS orders(lsn INTEGER, item TEXT, PRIMARY KEY (lsn, item))"


def is_low(item: dict[str, fencepost.Value] | None) -> bool:
    return item is not None and isinstance(item["stock"], int) and item["stock"] < LOW


def order(shop: str, lsn: int, item: fencepost.Value) -> bool:
    """Returns whether the order is new. A shop that has been deleted since gets none."""
    while True:
        try:
            with closing(fencepost.connect(shop)) as db, db:
                # A write would bring it back.
                if not db.execute("PRAGMA table_info(items)").fetchall():
                    db.rollback()
                    return False
                db.execute(ORDERS)
                insert = "INSERT OR IGNORE INTO orders VALUES (?, ?)"
                return db.execute(insert, [lsn, item]).rowcount == 1
        except sqlite3.OperationalError as error:
            # A node failed during the transaction, and nothing was saved.
            if not str(error).startswith("database is locked"):
                raise


def main() -> None:
    with (
        fencepost.Client() as client,
        client.follow(prefix="shop-", tables=["items"], consumer="replenish", worker=True) as feed,
    ):
        # For each commit, whether each item was low before it, and after it. A REPLACE or a
        # restore can delete a row and insert it again, even in different parts of the commit.
        commits: dict[tuple[str, int], dict[fencepost.Value, tuple[bool, bool]]] = {}
        for event in feed:
            lows = commits.setdefault((event.volume, event.lsn), {})
            for row in event.rows:
                was, now = lows.get(row.key["name"], (False, False))
                lows[row.key["name"]] = (was or is_low(row.before), now or is_low(row.after))
            if event.more:
                continue
            for item, (was, now) in lows.items():
                if now and not was and order(event.volume, event.lsn, item):
                    print(f"{event.volume} ran low on {item!s} at LSN {event.lsn}", flush=True)
            del commits[event.volume, event.lsn]
            feed.ack(event)


if __name__ == "__main__":
    with suppress(KeyboardInterrupt):
        main()
