"""Waiting for a turn, and losing one."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from volumes import fails, in_another_thread, one, sell, tea


@contextmanager
def turn_held(db):
    """By another thread, since a thread does not wait for itself."""
    with ThreadPoolExecutor(1) as holder:
        holder.submit(db.execute, "BEGIN IMMEDIATE").result()
        try:
            yield
        finally:
            holder.submit(db.commit).result()


@pytest.mark.parametrize("start", ["", "BEGIN", "BEGIN; SELECT * FROM stock"])
def test_a_busy_timeout_bounds_the_wait(connect, shop, start):
    db = connect(1)
    db.executescript(f"PRAGMA busy_timeout = 1000; {start}")
    with turn_held(shop):
        began = time.monotonic()
        with fails("SQLITE_BUSY"):
            sell(db)
        assert 1 <= time.monotonic() - began < 2
    assert one(db, "PRAGMA busy_timeout") == 1000
    sell(db)
    db.commit()
    assert tea(shop) == 9


def test_a_busy_timeout_does_not_count_against_a_slow_node(own_cluster, connect):
    db = connect(on=own_cluster)
    db.executescript("CREATE TABLE t(x); PRAGMA busy_timeout = 1")
    own_cluster.nodes[0].pause()
    threading.Timer(0.3, own_cluster.nodes[0].resume).start()
    db.execute("INSERT INTO t VALUES(1)")
    assert one(db, "SELECT x FROM t") == 1


def test_an_interrupt_ends_the_wait(connect, shop):
    db = connect(1)
    assert tea(db) == 10
    with turn_held(shop):
        threading.Timer(0.3, db.interrupt).start()
        with fails("SQLITE_INTERRUPT"):
            sell(db)
    sell(db)
    assert tea(shop) == 9


def test_a_statement_with_nothing_to_do_does_not_wait(connect, shop):
    db = connect(1)
    db.execute("PRAGMA busy_timeout = 1")
    with turn_held(shop):
        db.execute("CREATE TABLE IF NOT EXISTS stock(item)")
        db.execute("/* migration 7 */ drop index if exists absent")
        with fails("SQLITE_BUSY"):
            db.execute("CREATE TABLE IF NOT EXISTS sales(item)")


def test_a_statement_that_loses_every_turn_says_so(connect, shop):
    slow, runs = connect(1, turn=0.01), []

    def overtaken(count):
        runs.append(count)
        # A new schema makes SQLite prepare the statement once more for each run.
        in_another_thread(shop.execute, f"CREATE TABLE t{len(runs)}(x)")
        return count + 1

    slow.create_function("overtaken", 1, overtaken)
    with fails("SQLITE_BUSY_SNAPSHOT"):
        slow.execute("UPDATE stock SET count = overtaken(count)")
    assert "nothing was saved" in one(slow, "SELECT fencepost_error()")
    assert len(runs) > 1 and tea(shop) == 10


def test_a_blob_that_loses_its_turn_says_so(connect, shop, capfd):
    shop.executescript("CREATE TABLE t(x); INSERT INTO t VALUES(zeroblob(2))")
    slow = connect(1, turn=0.01)
    slow.execute("PRAGMA fencepost_confirms_blobs")
    # Python drops the code that closing returns.
    with slow.blobopen("t", "x", 1) as blob:
        blob.write(b"hi")
        in_another_thread(sell, shop)
    assert "nothing was saved" in one(slow, "SELECT fencepost_error()")
    assert "nothing was saved" in capfd.readouterr().err
    assert one(shop, "SELECT x FROM t") == bytes(2)


@pytest.mark.parametrize("begin", ["", "BEGIN"])
def test_a_reader_that_has_lost_a_race_does_not_wait_out_a_writer(connect, shop, begin):
    db = connect(1)
    db.executescript("BEGIN; SELECT * FROM stock")
    sell(shop)
    with fails("SQLITE_BUSY_SNAPSHOT"):
        sell(db)
    db.rollback()
    with turn_held(shop):
        began = time.monotonic()
        db.execute(begin)
        assert tea(db) == 9 and time.monotonic() - began < 10


def test_a_wait_for_the_own_thread_ends_in_a_shop_with_full_text(shop, connect):
    """There the extension runs a statement at each lock, which starts SQLite's own count again."""
    shop.executescript("CREATE VIRTUAL TABLE search USING fts5(name); BEGIN IMMEDIATE")
    second, rescue = connect(), threading.Timer(20, shop.rollback)
    second.execute("PRAGMA busy_timeout = 100")
    rescue.start()
    with fails("SQLITE_BUSY"):
        second.execute("BEGIN IMMEDIATE")
    rescue.cancel()
