"""The three examples, on one shop."""

import random
import re
import subprocess
import sys
import time
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

import fencepost


class Examples:
    def __init__(self, cluster, extension):
        self.cluster = cluster
        self.env = cluster.env | {
            "FENCEPOST_NODE": ",".join(cluster.urls),
            "FENCEPOST_EXTENSION": str(extension),
        }

    @contextmanager
    def start(self, name, *args):
        command = [sys.executable, Path(__file__).with_name(name), *args]
        with subprocess.Popen(command, env=self.env, stdout=subprocess.PIPE, text=True) as process:
            try:
                yield process
            finally:
                process.kill()

    def run(self, name, *args):
        with self.start(name, *args) as process:
            output = process.stdout.read()
            assert process.wait() == 0
            return output

    def connect(self, shop):
        return closing(fencepost.connect(shop, self.cluster.urls[::-1]))


@pytest.fixture
def examples(own_cluster, extension):
    return Examples(own_cluster, extension)


def test_tills_sell_what_there_is_replenishment_orders_more_and_the_audit_finds_prices(examples):
    output = examples.run("tills.py", "shop-7")
    books = {
        name: (int(a), int(b)) for name, a, b in re.findall(r"(\w+): (\d+) sold, (\d+)", output)
    }
    assert books["jam"] == (20, 0)
    assert sum(books["bread"]) == sum(books["tea"]) == 500
    sold = sum(count for count, _ in books.values())
    assert output.endswith(f"made {sold} sales; the shop is at LSN {sold + 1}\n")
    assert examples.cluster.run("log", "shop-7", "--json").count("sold jam") == 20
    assert examples.run("price_audit.py", "shop-7") == ""

    with examples.start("replenish.py") as replenish:
        assert replenish.stdout.readline().startswith("shop-7 ran low on jam")
    with examples.connect("shop-7") as db:
        assert db.execute("SELECT item FROM orders").fetchall() == [("jam",)]
        db.executescript("""
            UPDATE items SET pence = 350 WHERE name = 'tea';
            INSERT INTO items VALUES ('milk', 95, 10);
            DELETE FROM items WHERE name = 'jam';
            UPDATE items SET pence = 150 WHERE name = 'bread';
        """)
    assert examples.run("price_audit.py", "shop-7", "2", str(sold + 5)).splitlines() == [
        "jam: 2.75 -> not listed",
        "milk: not listed -> 0.95",
        "tea: 3.20 -> 3.50",
    ]
    assert "bread: 1.40 -> 1.50" in examples.run("price_audit.py", "shop-7")


def test_each_shortage_is_ordered_once_across_crashes(examples):
    draws, shortages = random.Random(1), {}

    def trade(shops):
        shop, item = f"shop-{draws.randrange(shops)}", f"item-{draws.randrange(3)}"
        with examples.connect(shop) as db:
            with db:
                db.execute("CREATE TABLE IF NOT EXISTS items(name TEXT PRIMARY KEY, stock)")
                [(stock,)] = db.execute(
                    "INSERT INTO items VALUES (?, 5) ON CONFLICT DO "
                    "UPDATE SET stock = iif(stock > 3, stock - 1, 6) RETURNING stock",
                    [item],
                )
            [(lsn,)] = db.execute("SELECT fencepost_lsn()")
        shortages.setdefault(shop, []).extend([(lsn, item)] if stock == 4 else [])

    def lag():
        with fencepost.Client(examples.cluster.urls) as client:
            saved = client.consumers().get("replenish", {})
        return sum(saved[shop].lag if shop in saved else 1 for shop in shortages)

    for life in range(4):
        for _ in range(15):
            trade(shops=2 + life)
        with examples.start("replenish.py") as consumer:
            assert "ran low" in consumer.stdout.readline()
            if life == 2:
                examples.cluster.nodes[0].kill()
            for _ in range(25):
                trade(shops=2 + life)
            while life == 3 and lag():
                assert consumer.poll() is None
                time.sleep(0.2)

    assert sum(map(len, shortages.values())) > 20
    for shop, orders in shortages.items():
        with examples.connect(shop) as db:
            assert not orders or db.execute("SELECT * FROM orders").fetchall() == orders


def test_a_replaced_row_and_a_deleted_shop_get_no_order(examples):
    items = "CREATE TABLE items(name TEXT PRIMARY KEY, stock); INSERT INTO items VALUES ('tea', 1);"
    examples.cluster.run("sql", "shop-closed", items)
    examples.cluster.run("sql", "shop-open", items)
    examples.cluster.run("sql", "shop-open", "REPLACE INTO items VALUES ('tea', 0)")
    with fencepost.Client(examples.cluster.urls) as client:
        client.delete("shop-closed")
        with examples.start("replenish.py") as consumer:
            saved = {}
            while len(saved) < 2 or any(position.lag for position in saved.values()):
                assert consumer.poll() is None
                time.sleep(0.1)
                saved = client.consumers().get("replenish", {})
        with pytest.raises(fencepost.NoSuchVolume):
            client.head("shop-closed")
    with examples.connect("shop-open") as db:
        assert db.execute("SELECT item FROM orders").fetchall() == [("tea",)]
