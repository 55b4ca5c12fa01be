"""Connections of one process, which share a page cache."""

import os
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from test_sqlite_page_cache import ITEMS, ROWS, contents, reads, reprice, warm
from volumes import assert_sound, fails, one, uri


def filled(cluster, volume, prices=100):
    """A volume that this process has never seen."""
    cluster.run("sql", volume, ITEMS.replace("i, 100,", f"i, {prices},"))
    return cluster


def requests_of_a_scan(cluster, db):
    before = reads(cluster)
    warm(db)
    return reads(cluster) - before


def test_a_new_connection_finds_the_pages_that_another_has_read(start_cluster, connect, volume):
    cluster = filled(start_cluster(nodes=1), volume)
    first, second = connect(on=cluster), connect(on=cluster)
    assert requests_of_a_scan(cluster, first) > 4
    assert requests_of_a_scan(cluster, second) <= 2
    first.close()
    second.close()
    assert requests_of_a_scan(cluster, connect(on=cluster)) > 4, "the last one frees the cache"


def test_all_volumes_share_the_largest_budget_that_is_asked_for(start_cluster, connect):
    cluster, names = start_cluster(nodes=1), [f"shop-{number}" for number in range(4)]
    # Each has 2 MiB.
    shops = [connect(on=filled(cluster, name), name=name, page_cache="4MiB") for name in names]

    def shops_that_fetch():
        for db in shops:
            warm(db)
        return sum(requests_of_a_scan(cluster, db) > 1 for db in shops)

    assert shops_that_fetch() >= 2
    large = connect(on=cluster, name="other", page_cache="64MiB")
    assert shops_that_fetch() == 0
    large.close()
    assert shops_that_fetch() >= 2


def test_volumes_of_one_name_in_two_clusters_stay_apart(start_cluster, connect, volume):
    shops = {price: connect(on=filled(start_cluster(nodes=1), volume, price)) for price in (1, 2)}
    for price, db in [*shops.items()] * 2:
        assert one(warm(db), "SELECT sum(price) FROM items") == price * ROWS


def test_each_reader_keeps_its_own_state(connect):
    office, readers = connect(), []
    office.executescript(ITEMS)
    for price in range(8):
        reprice(office, price, f"id % {price + 50} = 0")
        reader = connect()
        reader.executescript("PRAGMA cache_size = 10; BEGIN")
        lsn = one(reader, "SELECT fencepost_lsn() FROM items LIMIT 1")
        readers += [(db, contents(office)) for db in (reader, connect(lsn=lsn))]
    assert len({truth for _, truth in readers}) == 8
    for db, truth in readers + readers[::-1]:
        assert contents(db) == truth


def test_threads_that_write_and_scan_see_whole_commits(connect):
    connect().executescript(ITEMS)

    def work(number):
        db = connect()
        db.execute("PRAGMA cache_size = 10")
        for step in range(25):
            if number % 2:
                up, down = number * 100 + step, ROWS - step * number
                move = "UPDATE items SET price = price + iif(id = ?1, 1, -1) WHERE id IN (?1, ?2)"
                db.execute(move, [up, down])
            assert one(db, "SELECT sum(price) FROM items") == 100 * ROWS
        assert_sound(db)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(8)))


def test_a_token_that_may_not_read_gets_nothing_from_the_cache(extension, guarded, volume):
    def connect(token, **parameters):
        access = {"token": token.strip(), "ca_file": guarded.env["FENCEPOST_CA_FILE"]}
        return closing(
            sqlite3.connect(uri(volume, guarded.urls[0], **access, **parameters), uri=True)
        )

    with connect(guarded.env["FENCEPOST_TOKEN"]) as owner:
        owner.executescript(ITEMS)
        truth = contents(warm(owner))
        stranger = guarded.run("token", "--volume", "another", "--write")
        for token in "", stranger:
            for parameters in {}, {"lsn": 1}, {"mode": "ro"}:
                with fails("SQLITE_CANTOPEN"):
                    connect(token, **parameters)
        with connect(guarded.run("token", "--volume", volume)) as reader:
            assert contents(reader) == truth
            with fails("SQLITE_PERM"):
                reprice(reader, 1, "id = 1")


def test_a_forked_child_leaves_its_parents_cache_alone(connect):
    first, second = connect(), connect()
    first.executescript(ITEMS)
    warm(second)
    if (child := os.fork()) == 0:
        try:
            first.close()
            reprice(second, 0, "id % 2")
            os._exit(one(connect(), "SELECT sum(price) FROM items") != 50 * ROWS)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    assert one(first, "SELECT sum(price) FROM items") == 50 * ROWS


def test_a_writer_that_waits_fetches_the_tops_of_the_trees(start_cluster, connect, volume):
    cluster = filled(start_cluster(nodes=1), volume)
    holder, waiter = connect(on=cluster), connect(on=cluster)

    def is_cached(row):
        # A new connection has no misses behind it, and so reads nothing ahead.
        with closing(connect(on=cluster)) as db:
            one(db, "SELECT count(*) FROM sqlite_schema")
            before = reads(cluster)
            assert one(db, "SELECT price FROM items WHERE id = ?", row) == 100
            return reads(cluster) - before == 1

    assert not any(map(is_cached, [1000, 1500]))
    holder.execute("BEGIN IMMEDIATE")
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(reprice, waiter, 1, "id = 1")
        # Each of these rows is in a leaf of its own.
        has_come = any(time.sleep(0.2) or is_cached(row) for row in range(20, 900, 8))
        holder.execute("COMMIT")
        waiting.result()
    assert has_come


SCANS = """
import sys, fencepost
from concurrent.futures import ThreadPoolExecutor
peak_mib = lambda: int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) >> 10
options = {"page_cache": "2MiB", "check_same_thread": False}
dbs = [fencepost.connect(*sys.argv[1:], **options) for _ in range(31)]
def scan(rows):
    with ThreadPoolExecutor(len(dbs)) as pool:
        query = f"PRAGMA cache_size = 10; SELECT sum(length(x)) FROM t WHERE rowid <= {rows}"
        list(pool.map(lambda db: db.executescript(query), dbs))
    return peak_mib()
print(-scan(1) + scan(8000))
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="messages' buffers are not counted")
def test_many_scans_stay_within_the_budget(extension, cluster, volume):
    rows = "WITH n(i) AS (SELECT 1 UNION ALL SELECT 1 FROM n LIMIT 8000)"
    cluster.run("sql", volume, f"CREATE TABLE t AS {rows} SELECT zeroblob(1000) AS x FROM n")
    assert int(subprocess.check_output([sys.executable, "-c", SCANS, volume, cluster.urls[0]])) <= 2
