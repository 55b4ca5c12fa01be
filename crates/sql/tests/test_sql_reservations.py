"""When a shop's transactions are concurrent, and how other writers take turns with them."""

import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from hrana import SELL, TEA, SqlError, Stream, metrics

import fencepost

SCHEMA = """
CREATE TABLE stock(item PRIMARY KEY, count); INSERT INTO stock VALUES ('tea', 1000);
CREATE TABLE sales(id INTEGER PRIMARY KEY, at DEFAULT (julianday()));
CREATE TABLE log(id INTEGER PRIMARY KEY)
"""
SALE = "INSERT INTO sales DEFAULT VALUES RETURNING *"
LOG = "INSERT INTO log DEFAULT VALUES RETURNING id"


@pytest.fixture
def volume(volume, request):
    return volume if "mode" in request.fixturenames else f"concurrent-{volume}"


@pytest.fixture
def shop(stream, cluster, volume):
    """A stream of a busy shop."""
    till = stream().script(SCHEMA)
    cluster.make_busy(volume)
    return till


def transact(till, *statements, pause=0.0):
    for sql in ["BEGIN IMMEDIATE", *statements]:
        till.run(sql)
        time.sleep(pause)
    till.run("COMMIT")


def reservations(cluster):
    return sum(metrics(url)["reservations_total"] for url in cluster.urls)


def through_extension(url, volume):
    with closing(sqlite3.connect(fencepost.sqlite_uri(volume, url), uri=True, timeout=30)) as db:
        db.executescript(f"BEGIN IMMEDIATE; {SALE}; COMMIT")


def serially(url, volume, opening="BEGIN IMMEDIATE", **options):
    rival = Stream(url, volume, **options)
    rival.run("SELECT 1", opening, SALE)
    rival.run("COMMIT")


def after_a_pragma(url, volume):
    rival = Stream(url, volume).script("PRAGMA foreign_keys = ON; BEGIN IMMEDIATE")
    rival.run(SALE)
    rival.run("COMMIT")


def migrate(url, volume):
    transact(Stream(url, volume), f"ALTER TABLE sales ADD c{time.monotonic_ns()}", SALE)


RIVALS = {
    "unsaved": lambda urls, volume: serially(urls[0], volume, unsaved=True),
    "savepoint": lambda urls, volume: serially(urls[0], volume, "SAVEPOINT s"),
    "script": lambda urls, volume: after_a_pragma(urls[0], volume),
    "migration": lambda urls, volume: migrate(urls[0], volume),
    "migrating batch": lambda urls, volume: Stream(urls[0], volume).run(
        "BEGIN IMMEDIATE", f"ALTER TABLE sales ADD c{time.monotonic_ns()}", SALE, "COMMIT"
    ),
    "extension": lambda urls, volume: through_extension(urls[0], volume),
    "extension elsewhere": lambda urls, volume: through_extension(urls[1], volume),
}


@pytest.mark.parametrize("rival", RIVALS)
def test_another_writer_waits_for_an_open_sale(cluster, volume, shop, extension, rival):
    [told] = shop.run("BEGIN IMMEDIATE", SALE)[1]
    with ThreadPoolExecutor(1) as pool:
        other = pool.submit(RIVALS[rival], cluster.urls, volume)
        for _ in range(30):
            time.sleep(0.01)
            shop.run(SELL)
        assert not other.done(), other.exception()
        shop.run("COMMIT")
    other.result()
    rows = shop.run("SELECT id, at FROM sales")[0]
    assert len(rows) == 2 and rows[0] == told and rows[1][1] >= told[1]


@pytest.mark.parametrize("rival", ["unsaved", "extension elsewhere"])
def test_tills_on_all_nodes_and_another_writer_neither_fail_nor_starve(
    cluster, volume, shop, stream, extension, rival
):
    is_over, before = threading.Event(), reservations(cluster)

    def sell(till):
        sales = 0
        while not is_over.is_set():
            transact(till, SALE, SELL)
            sales += 1
        return sales

    with ThreadPoolExecutor(6) as pool:
        tills = [pool.submit(sell, stream(till % 3)) for till in range(6)]
        try:
            for _ in range(20):
                RIVALS[rival](cluster.urls, volume)
        finally:
            is_over.set()
    sales = [till.result() for till in tills]
    assert min(sales) >= 2 and reservations(cluster) >= before + 5
    assert shop.one("SELECT count(*) FROM sales") == sum(sales) + 20


def test_a_shop_is_concurrent_only_while_writers_queue_and_its_setting_allows(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.set_transactions("concurrent")

    def is_concurrent(volume, overlaps):
        before, till = reservations(cluster), Stream(cluster.urls[0], volume).script(SCHEMA)
        if overlaps:
            Stream(cluster.urls[0], volume).run("BEGIN IMMEDIATE")
        for _ in range(3):
            transact(till, SALE)
        return reservations(cluster) > before

    assert not is_concurrent("quiet", overlaps=False)
    assert is_concurrent("shop-1", overlaps=True)
    cluster.run("transactions", "concurrent", "--volume", "shop-70")
    shown = cluster.run("transactions", "serial", "--prefix", "shop-7")
    assert shown == "all volumes: concurrent\nbut shop-7*: serial\nbut shop-70: concurrent\n"
    assert not is_concurrent("shop-71", overlaps=True)
    assert is_concurrent("shop-70", overlaps=True)


def test_transactions_that_each_come_in_one_request_are_never_concurrent(start_cluster, stream):
    cluster = start_cluster(nodes=1)
    shop = stream(on=cluster).script(SCHEMA)
    cluster.make_busy(shop.volume)
    before = reservations(cluster)
    for ending in "ROLLBACK", "COMMIT":
        shop.run("BEGIN", SALE, ending)
    assert reservations(cluster) == before


def test_a_program_may_change_other_rows_through_a_second_connection(shop, stream):
    [told] = shop.run("BEGIN IMMEDIATE", LOG)[1]
    stream().run(SELL)
    shop.run("COMMIT")
    assert shop.run("SELECT id FROM log") == [[told]]


def test_a_migration_that_has_read_under_a_lock_waits_for_an_open_sale(shop, stream):
    migration = stream()
    for _ in range(10):
        transact(shop, "SELECT * FROM stock", SALE)
        transact(migration, "SELECT count(*) FROM log")
    migration.run("BEGIN IMMEDIATE", "SELECT count(*) FROM log")
    shop.run("BEGIN IMMEDIATE", "SELECT * FROM stock")
    with ThreadPoolExecutor(1) as pool:
        change = pool.submit(migration.run, "ALTER TABLE stock ADD price", "COMMIT")
        for _ in range(30):
            time.sleep(0.01)
            shop.run("SELECT 1")
        shop.run(SALE, "COMMIT")
    change.result()
    assert shop.run("SELECT * FROM stock") == [[("tea", 1000, None)]]


def test_a_transaction_that_has_made_no_change_of_schema_keeps_nobody_waiting(shop, stream):
    for _ in range(3):
        transact(shop, TEA, SELL)
    shop.run("BEGIN", TEA)
    shop.run("CREATE TABLE IF NOT EXISTS log(id)")
    with ThreadPoolExecutor(1) as pool:
        other = pool.submit(transact, stream(), LOG)
        time.sleep(0.05)
        shop.run(SELL, "COMMIT")
    other.result()
    assert shop.one(TEA) == 996


def test_tills_that_begin_by_reading_are_concurrent_from_their_start(start_cluster, stream):
    cluster = start_cluster(nodes=1)
    stream(on=cluster).script(SCHEMA)
    # On a busy machine, two need not begin at about the same time.
    for _ in range(20):
        tills = [stream(on=cluster) for _ in range(2)]
        for till in tills:
            till.run("BEGIN", TEA)
        tills[0].run("COMMIT")
        tills[1].run(SALE)
        tills[1].run("COMMIT")
        if reservations(cluster):
            return
    pytest.fail("they were all serial")


def test_a_slow_client_finishes_on_a_busy_row(shop, stream):
    is_over = threading.Event()

    def sell(till):
        while not is_over.is_set():
            transact(till, TEA, SELL)

    with ThreadPoolExecutor(2) as pool:
        tills = [pool.submit(sell, stream()) for _ in range(2)]
        try:
            transact(stream(), TEA, LOG, SELL, pause=0.9)
        finally:
            is_over.set()
    for till in tills:
        till.result()
    assert shop.one("SELECT count(*) FROM log") == 1


def test_a_deadlocks_victim_goes_on_alone_if_all_that_it_was_told_still_holds(shop, stream):
    shop.script("CREATE TABLE counter(n); INSERT INTO counter VALUES (0)")
    steps = ["UPDATE counter SET n = n + 1", "INSERT INTO log SELECT n FROM counter"]
    # A shop lets transactions pass each other once it has seen them do no harm.
    for _ in range(70):
        transact(shop, steps[0])
    tills, counted = [stream() for _ in range(3)], threading.Barrier(3)

    def number(till):
        till.run("BEGIN IMMEDIATE", steps[0])
        # They are all in at once, unless the shop already keeps them apart.
        with suppress(threading.BrokenBarrierError):
            counted.wait(0.3)
        till.run(steps[1])
        till.run("COMMIT")

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(number, tills))
    assert shop.run("SELECT id FROM log") == [[(71,), (72,), (73,)]]


def test_no_sale_is_told_anything_while_another_writer_keeps_the_volume(
    cluster, volume, shop, extension
):
    uri = fencepost.sqlite_uri(volume, cluster.urls[1])
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as db:
        db.execute("BEGIN IMMEDIATE")
        db.execute(SELL)
        with pytest.raises(SqlError, match="UNAVAILABLE"):
            shop.run("BEGIN IMMEDIATE", TEA)
        db.execute("COMMIT")
    assert shop.run("BEGIN IMMEDIATE", TEA)[1] == [(999,)]


def test_a_small_shop_with_one_till_on_each_node_goes_concurrent(start_cluster, stream):
    cluster = start_cluster(latency="150")
    cluster.set_transactions("concurrent")
    stream(on=cluster).script(SCHEMA)

    def sell(node):
        for _ in range(4):
            transact(stream(node, cluster), SALE)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(sell, range(3)))
    assert reservations(cluster) > 0
