"""`fencepost.connect`, used as people use `sqlite3`."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

import fencepost


@pytest.fixture
def connect(extension, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls)) as db, db:
        db.execute("CREATE TABLE stock(count)")
        db.execute("INSERT INTO stock VALUES (100)")
    return lambda node=0, **more: closing(fencepost.connect(volume, cluster.urls[node], **more))


def stock(db):
    [(count,)] = db.execute("SELECT count FROM stock")
    return count


def sell_in_a_block(db):
    with db:
        db.execute("UPDATE stock SET count = ?", [stock(db) - 1])


def sell_and_commit(db):
    while True:
        try:
            db.cursor().execute("UPDATE stock SET count = ?", [stock(db) - 1])
            return db.commit()
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"


@pytest.mark.parametrize("sell", [sell_in_a_block, sell_and_commit])
def test_no_update_is_lost(connect, sell):
    def till(number):
        with connect(number % 3) as db:
            for _ in range(10):
                sell(db)

    with ThreadPoolExecutor(4) as pool, connect() as db:
        list(pool.map(till, range(4)))
        assert stock(db) == 60


@pytest.mark.parametrize(
    "write",
    [
        "update stock set count = 1",
        "-- a 'sale\n/* SELECT */ DELETE FROM stock",
        "WITH n AS (SELECT 1) INSERT INTO stock SELECT * FROM n",
    ],
)
def test_reads_are_fresh_and_a_write_after_a_stale_one_is_refused(connect, write):
    with connect() as db, connect(1) as other:
        assert stock(db) == 100
        sell_in_a_block(other)
        assert stock(db) == 99
        db.execute("WITH n AS (SELECT replace('delete', 'd', '')) SELECT * FROM n").fetchall()
        with pytest.raises(sqlite3.OperationalError, match="changed since"):
            db.execute(write)
        assert not db.in_transaction and stock(db) == 99
        db.execute(write)
        db.rollback()
        assert stock(other) == 99


def test_a_block_that_raises_saves_nothing_and_the_past_is_readable(connect):
    with connect() as db:
        with pytest.raises(ZeroDivisionError), db:
            db.execute("DROP TABLE stock")
            raise ZeroDivisionError
        sell_in_a_block(db)
        with connect(lsn=1) as past:
            assert (stock(past), stock(db)) == (100, 99)
