"""The times that SQL gives on a busy shop."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from unittest.mock import patch

import pytest
from hrana import SqlError, Stream

NOW = "unixepoch('subsec')"
SCHEMA = f"""
CREATE TABLE holds(item INTEGER PRIMARY KEY, until); INSERT INTO holds VALUES (1, 0), (2, 0);
CREATE TABLE sales(id INTEGER PRIMARY KEY, at DEFAULT ({NOW}))
"""
SALE = "INSERT INTO sales DEFAULT VALUES RETURNING at"
STAMP = "UPDATE holds SET until = {} WHERE item = {}"


@pytest.fixture
def volume(volume):
    return f"concurrent-{volume}"


@pytest.fixture
def till(stream, cluster, volume):
    """A stream of a busy shop."""
    till = stream().script(SCHEMA)
    cluster.make_busy(volume)
    return till


def assert_in_order(till, count):
    times = [at for (at,) in till.run("SELECT at FROM sales ORDER BY id")[0]]
    assert times == sorted(times) and len(times) == count


def wait_for_next_time():
    time.sleep(0.003)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_sale_does_not_get_the_time_that_an_earlier_query_has_compared(till, stream, is_deleted):
    till.run("BEGIN", f"SELECT count(*) FROM holds WHERE item = 1 AND until > {NOW}")
    wait_for_next_time()
    stream().run(f"DELETE FROM holds WHERE item = 1 AND {is_deleted}", SALE)
    till.run(SALE)
    till.run("COMMIT")
    assert_in_order(till, 2)


def test_a_time_that_was_read_before_a_later_one_was_saved_is_not_saved(till, stream):
    [_, [(now,)]] = till.run("BEGIN", f"SELECT {NOW}")
    wait_for_next_time()
    stream().run(SALE)
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run(f"INSERT INTO sales(at) VALUES ({now})", "COMMIT")
    assert_in_order(stream(), 1)


@pytest.mark.parametrize(("begin", "is_busy"), [("BEGIN", False), ("SAVEPOINT s", True)])
def test_nor_is_it_in_a_serial_transaction(cluster, volume, stream, begin, is_busy):
    till = stream().script(SCHEMA)
    if is_busy:
        cluster.make_busy(volume)
    till.run(begin)
    now = till.one(f"SELECT {NOW}")
    wait_for_next_time()
    stream().run(SALE)
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run(f"INSERT INTO sales(at) VALUES ({now})")


def test_a_time_that_was_read_before_the_first_write_is_saved_if_none_has_passed_it(till):
    [_, [(now,)]] = till.run("BEGIN", f"SELECT {NOW}")
    wait_for_next_time()
    till.run(f"INSERT INTO sales(at) VALUES ({now})")
    assert till.run("COMMIT", "SELECT at FROM sales")[1] == [(now,)]


def test_a_time_that_is_pinned_by_a_later_statement_is_drawn_again_after_a_wait(till, stream):
    holder = stream()
    holder.run("BEGIN IMMEDIATE", "SELECT until FROM holds WHERE item = 2")
    till.run("BEGIN", STAMP.format(NOW, 1))
    with ThreadPoolExecutor(1) as pool:
        late = pool.submit(till.run, f"{STAMP.format(NOW, 2)} RETURNING until")
        wait([late], 0.3)
        sold_at = stream().one(SALE)
        holder.run("ROLLBACK")
    late.result()
    till.run("COMMIT")
    assert till.one("SELECT min(until) FROM holds") >= sold_at


def test_time_does_not_go_back_after_a_change_of_the_schema(till):
    for sql in ["BEGIN IMMEDIATE", SALE, SALE, "PRAGMA user_version = 1", SALE, "COMMIT"]:
        till.run(sql)
        wait_for_next_time()
    assert_in_order(till, 3)


def test_a_dead_till_stops_the_clock_for_five_seconds_at_most(till, stream):
    for sql in [SALE, STAMP.format(NOW, 1)] * 10:
        till.run("BEGIN IMMEDIATE", sql)
        till.run("COMMIT")
    stream().run("BEGIN IMMEDIATE", SALE)
    time.sleep(5.1)
    began = time.time()
    till.run("BEGIN IMMEDIATE", STAMP.format(NOW, 1))
    till.run("COMMIT")
    assert till.one("SELECT until FROM holds WHERE item = 1") > began - 0.01


def add_node(cluster, skew, *options):
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    with patch.dict(cluster.env, LD_PRELOAD=str(library), FAKETIME=skew, DONT_FAKE_MONOTONIC="1"):
        cluster.add_node(*options)


UNRECORDED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a commit records only its sequencer's time"
)


@pytest.mark.parametrize("skews", [("+0", "-60"), pytest.param(("+60", "+0"), marks=UNRECORDED)])
def test_times_do_not_go_back_when_a_node_with_a_slower_clock_takes_over(start_cluster, skews):
    cluster = start_cluster(nodes=1)
    for skew in skews:
        add_node(cluster, skew, "--no-lanes")
    first, second = (Stream(url, "shop") for url in cluster.urls[1:])
    first.script(SCHEMA).run(SALE)
    cluster.nodes[1].stop()
    second.run(SALE)
    assert_in_order(second, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the node does not see that time")
def test_times_that_a_program_takes_under_begin_immediate_rise_with_the_commits(till, stream):
    other = stream()
    for _ in range(10):
        till.run("BEGIN IMMEDIATE", STAMP.format(0, 1))
        till.run("COMMIT")
    till.run("BEGIN IMMEDIATE", STAMP.format(0, 1))
    earlier = time.time()
    other.run("BEGIN IMMEDIATE", STAMP.format(0, 2))
    other.run(f"INSERT INTO sales(at) VALUES ({time.time()})", "COMMIT")
    till.run(f"INSERT INTO sales(at) VALUES ({earlier})", "COMMIT")
    assert_in_order(till, 2)
