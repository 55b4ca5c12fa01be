"""Scripts and copies on `fencepost.connect` keep to its rule, and to `sqlite3`'s."""

import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing

import pytest

import fencepost

SALE = "UPDATE stock SET count = count - 1"


@pytest.fixture
def connect(extension, cluster, volume):
    with ExitStack() as stack:

        def connect():
            db = fencepost.connect(volume, cluster.urls, check_same_thread=False)
            return stack.enter_context(closing(db))

        connect().executescript("CREATE TABLE stock(count); INSERT INTO stock VALUES (9), (9), (9)")
        yield connect


def total(db):
    return db.execute("SELECT sum(count) FROM stock").fetchone()[0]


@pytest.mark.parametrize(
    "script",
    [
        SALE,
        f"BEGIN; {SALE}; PRAGMA user_version = 1; COMMIT",
        f"BEGIN; CREATE TEMP TABLE t(n); INSERT INTO t VALUES (1); {SALE}; COMMIT",
        f"CREATE TEMP TABLE t AS VALUES (1); {SALE}",
    ],
)
def test_a_script_after_a_read_waits_for_its_turn(connect, script):
    db, till = connect(), connect()
    db.execute("PRAGMA user_version").fetchall()
    with ThreadPoolExecutor(1) as pool:
        with till:
            till.execute(SALE)
            running = pool.submit(db.executescript, script)
            wait([running], timeout=0.5)
        running.result()
    assert total(till) == 21


@pytest.mark.parametrize("verb", ["execute", "executescript"])
@pytest.mark.parametrize("table", ["TEMP TABLE plan", 'table "temp".plan'])
def test_a_copy_in_a_temporary_table_counts_as_a_read(connect, verb, table):
    db, till = connect(), connect()
    getattr(db, verb)(f"CREATE {table} AS SELECT count FROM stock")
    till.executescript(SALE)
    with pytest.raises(sqlite3.OperationalError, match="database is locked"), db:
        db.execute("UPDATE stock SET count = (SELECT count FROM plan) - 1")


def test_a_table_that_is_copied_within_the_volume_refuses_no_later_sale(connect):
    db, till = connect(), connect()
    db.execute("CREATE TABLE plan AS SELECT count FROM stock")
    db.execute("CREATE TEMP TABLE notes(text, size AS (length(text)))")
    till.executescript(SALE)
    db.executescript(SALE)
    assert total(till) == 21


def test_a_copy_inside_a_scripts_transaction_ends_with_it(connect):
    db, till = connect(), connect()
    db.executescript(f"BEGIN IMMEDIATE; CREATE TEMP TABLE old AS SELECT * FROM stock; {SALE}; END")
    till.executescript(SALE)
    with db:
        db.execute("UPDATE stock SET count = ?", [total(db)])
    assert total(till) == 63


def test_a_backup_beside_an_unfinished_cursor_has_every_commit(connect):
    db, till = connect(), connect()
    rows = db.execute("SELECT count FROM stock")
    rows.fetchone()
    till.executescript(SALE)
    with closing(sqlite3.connect(":memory:")) as copy:
        db.backup(copy)
        assert total(copy) == 24


@pytest.mark.skipif(sys.version_info < (3, 12), reason="`autocommit` is new in Python 3.12")
def test_without_autocommit_a_script_is_part_of_the_open_transaction(connect):
    db = connect()
    db.autocommit = False
    db.execute(SALE)
    db.executescript(SALE)
    db.rollback()
    assert total(db) == 27


def test_a_cursor_that_is_used_again_raises_no_earlier_error(connect):
    db = connect()
    cursor = db.cursor()
    for _ in range(2):
        cursor.execute("SELECT count FROM stock LIMIT 1").fetchone()
    with pytest.raises(sqlite3.OperationalError, match="duplicate column"):
        db.execute("ALTER TABLE stock ADD COLUMN count")
    assert cursor.execute("SELECT sum(count) FROM stock").fetchall() == [(27,)]
