"""`fencepost revert` beside restores, forks, expired history, other writers and faults."""

import re
import socket
import sqlite3
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest

from .revert_shop import ITEMS, Shop

PRICES = "SELECT price FROM item"
FIRST_PRICES = [100, 200, 300, 400]


@pytest.fixture
def shop(commands):
    shop = Shop(commands)
    shop.sql(ITEMS)
    return shop


class Proxy:
    """Stands before a node. It calls `on_undo` as the first undo's commit is on its way, and loses
    the answer if that returns true. It tells `on_answer` how many bytes the node has sent."""

    def __init__(self, url):
        host, port = url.removeprefix("http://").split(":")
        self.node, self.listener = (host, int(port)), socket.create_server(("127.0.0.1", 0))
        self.option = f"--node=http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.on_undo, self.on_answer = lambda: False, lambda _: None
        self.has_seen_undo, self.is_down, self.answered = False, False, 0
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while True:
                client, is_doomed = self.listener.accept()[0], threading.Event()
                node = socket.create_connection(self.node)
                for way in (client, node, self.passes_request), (node, client, self.passes_answer):
                    threading.Thread(target=self.copy, args=(*way, is_doomed), daemon=True).start()

    def copy(self, source, sink, passes, is_doomed):
        with suppress(OSError):
            while (data := source.recv(1 << 16)) and passes(data, is_doomed):
                sink.sendall(data)
        for end in source, sink:
            with suppress(OSError), end:
                end.shutdown(socket.SHUT_RDWR)

    def passes_request(self, data, is_doomed):
        if b"revert of LSN" in data and not self.has_seen_undo:
            self.has_seen_undo = True
            if self.on_undo():
                is_doomed.set()
        return is_doomed.is_set() or not self.is_down

    def passes_answer(self, data, is_doomed):
        self.answered += len(data)
        self.on_answer(self.answered)
        return not is_doomed.is_set()


@pytest.fixture
def proxy(cluster):
    proxy = Proxy(cluster.urls[0])
    with proxy.listener:
        yield proxy
        proxy.listener.shutdown(socket.SHUT_RDWR)
    assert proxy.has_seen_undo


def test_an_undo_that_is_overtaken_on_its_way_starts_again(shop, proxy):
    shop.push("INSERT INTO item(price) VALUES (1); UPDATE item SET price = 0 WHERE sku = 1")

    def sell_an_equal_row():
        shop.sql("DELETE FROM item WHERE sku = 5")
        shop.sql("INSERT INTO item(price) VALUES (1)")

    proxy.on_undo = sell_an_equal_row
    assert shop.revert(proxy.option)[2] == [("item", 5, "changed")]
    assert shop.sql(PRICES) == [*FIRST_PRICES, 1]


@pytest.mark.parametrize("stays_down", [False, True])
def test_what_is_left_is_listed_after_a_lost_answer_and_by_every_later_run(shop, proxy, stays_down):
    shop.sql("CREATE TABLE sale(sku REFERENCES item)")
    shop.push("INSERT INTO item VALUES (5, 1, 1); UPDATE item SET price = 0 WHERE sku = 1")
    shop.sql("INSERT INTO sale VALUES (5)")
    sold = [("item", 5, "referred")]

    def lose_the_answer():
        proxy.is_down = stays_down
        return True

    proxy.on_undo = lose_the_answer
    code, line, left = shop.revert(proxy.option, *["--timeout=8"] * stays_down)
    if stays_down:
        assert (code, line["state"]) == (3, "unknown")
    else:
        assert (line["rows"], left) == ({"inserted": 0, "updated": 1, "deleted": 0}, sold)
    code, line, left = shop.revert()
    assert (code, line["state"], left) == (5, "done", sold)
    assert shop.sql(PRICES) == [*FIRST_PRICES, 1]
    assert shop.sql("SELECT sku FROM sale") == [5]


def test_a_large_table_without_an_index_is_read_once_and_a_sale_meanwhile_counts(
    commands, cluster, proxy, tmp_path
):
    """The table is larger than the command's cache."""
    shop, file = Shop(commands), tmp_path / "shop.db"
    with closing(sqlite3.connect(file)) as db:
        db.executescript(
            f"{ITEMS} CREATE TABLE sale(sku REFERENCES item, receipt);"
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 17500)"
            "INSERT INTO sale SELECT 1, randomblob(4000) FROM n"
        )
    cluster.run("import", commands.volume, file)
    shop.push("INSERT INTO item(sku) VALUES (5), (6), (7)")
    shop.sql("INSERT INTO sale(sku) VALUES (7)")
    size, sales = file.stat().st_size, ["INSERT INTO sale(sku) VALUES (5)"]
    proxy.on_answer = lambda answered: answered > size / 2 and sales and shop.sql(sales.pop())
    assert shop.revert(proxy.option)[2] == [("item", 5, "referred"), ("item", 7, "referred")]
    assert shop.sql("SELECT sku FROM item") == [1, 2, 3, 4, 5, 7]
    assert proxy.answered < 1.5 * size


def test_a_change_is_undone_again_after_its_undo_was_undone(shop, cluster):
    state = "SELECT * FROM item; PRAGMA user_version"
    first = shop.sql(state)
    shop.push("UPDATE item SET price = 1 WHERE sku = 1; DELETE FROM item WHERE sku = 2")
    shop.push(
        "UPDATE item SET price = 2; INSERT INTO item(sku) VALUES (9); PRAGMA user_version = 1"
    )
    pushed = shop.sql(state)
    assert shop.revert()[0] == 0
    for lsn in 2, 3:
        assert shop.revert(note=f"revert of LSN {lsn}: push")[0] == 0
    assert shop.sql(state) == pushed
    code, line, _ = shop.revert()
    assert (code, line["state"], shop.sql(state)) == (0, "reverted", first)
    code, line, _ = shop.revert()
    assert (code, line["state"]) == (0, "done")


def test_tills_go_on_selling(shop):
    shop.push("UPDATE item SET price = 0")
    is_over = threading.Event()

    def sell():
        sold = 0
        while not is_over.is_set():
            shop.sql("UPDATE item SET count = count - 1 WHERE sku = 1")
            sold += 1
        return sold

    with ThreadPoolExecutor() as pool:
        tills = [pool.submit(sell) for _ in range(4)]
        try:
            assert shop.revert()[0] == 0
        finally:
            is_over.set()
    assert shop.sql(PRICES) == FIRST_PRICES
    assert shop.sql("SELECT 10 - count FROM item WHERE sku = 1") == [
        sum(it.result() for it in tills)
    ]


def test_a_second_run_undoes_the_tables_that_the_first_left_out(shop):
    shop.sql("CREATE TABLE other(a)")
    shop.push("UPDATE item SET price = 0; INSERT INTO other VALUES (1)")
    assert shop.revert("--table=item")[0] == 0
    shop.sql("UPDATE item SET price = 0")
    assert shop.revert()[1]["rows"] == {"inserted": 0, "updated": 0, "deleted": 1}
    assert shop.sql("SELECT sum(price) FROM item; SELECT * FROM other") == [0]


def test_a_change_that_a_restore_has_brought_back_is_undone_again(shop, cluster):
    shop.push("UPDATE item SET price = 0")
    assert shop.revert()[0] == 0
    cluster.run("restore", shop.commands.volume, "--lsn=2")
    assert shop.revert()[1]["state"] == "reverted"
    assert shop.sql(PRICES) == FIRST_PRICES
    cluster.run("restore", shop.commands.volume, "--lsn=1")
    code, printed = shop.commands.run("revert", "--volume", shop.commands.volume, "--note=push")
    assert code == 1 and "  none" in printed


def test_a_sale_with_the_note_of_a_restore_is_still_a_sale(shop):
    shop.push("UPDATE item SET price = 0")
    shop.push("UPDATE item SET price = 7 WHERE sku = 1", note="restore of LSN 1")
    assert shop.revert()[2] == [("item", 1, "changed", "price")]


def test_a_fork_undoes_its_parents_commit(shop, cluster):
    parent = shop.commands.volume
    shop.push("UPDATE item SET price = 0")
    shop.sql("UPDATE item SET price = 7 WHERE sku = 1")
    cluster.run("fork", parent, f"{parent}-fork")
    shop.commands.volume = f"{parent}-fork"
    shop.sql("UPDATE item SET price = 8 WHERE sku = 2")
    assert shop.revert("--dry-run") == shop.revert()
    assert shop.sql(PRICES) == [7, 8, 300, 400]
    assert shop.revert()[1]["state"] == "done"
    shop.commands.volume = parent
    assert shop.sql(PRICES) == [7, 0, 0, 0]
    cluster.run("fork", parent, f"{parent}-orphan")
    cluster.run("delete", parent)
    shop.commands.volume = f"{parent}-orphan"
    shop.revert()
    assert shop.sql(PRICES) == [7, 200, 300, 400]


def test_half_a_change_is_undone_only_with_since_but_a_migration_is_whole(
    start_cluster, binary, tmp_path
):
    cluster = start_cluster(1)
    push = "BEGIN; SELECT fencepost_note('push'); UPDATE item SET price = 0 WHERE sku = {}; COMMIT"

    def revert(*options):
        command = [binary, "revert", "--volume=shop", "--node", cluster.urls[0], *options]
        return subprocess.run(command, capture_output=True, text=True)

    for sql in ITEMS, push.format(1), "UPDATE item SET count = 0":
        cluster.run("sql", "shop", sql)
    cluster.run("erase", "shop", "--without-vacuum")
    cluster.run("sql", "shop", push.format(2))
    (tmp_path / "slip.sql").write_text("UPDATE item SET count = 1")
    cluster.run("migrate", tmp_path / "slip.sql", "--volume=shop")
    assert revert("--note=slip").returncode == 0
    for options in (
        ["--note=older"],
        ["--note=push"],
        ["--note=push", "--since=2020-01-01T00:00:00Z"],
    ):
        refused = revert(*options)
        assert refused.returncode == 1 and "have expired" in refused.stdout
    [since] = re.findall(r"--since (\S+)", refused.stdout)
    assert revert("--note=push", "--since", since).returncode == 0
    assert cluster.run("sql", "shop", "--csv", PRICES).split()[1:] == ["0", "200", "300", "400"]


def test_the_shell_gives_a_noted_transaction_a_commit_of_its_own(shop):
    shop.sql(
        "BEGIN; SELECT fencepost_note('good'); UPDATE item SET price = 1 WHERE sku = 1; COMMIT;\n"
        "BEGIN; SELECT fencepost_note('push'); UPDATE item SET price = 2 WHERE sku = 2; COMMIT;\n"
        "UPDATE item SET price = 3 WHERE sku = 3;\n"
        "SELECT fencepost_note('push');\nUPDATE item SET price = 4 WHERE sku = 4;\n"
        "INSERT INTO item(price) VALUES (5);\n"
    )
    assert shop.revert()[0] == 0
    assert shop.sql(PRICES) == [1, 200, 3, 400, 5]
