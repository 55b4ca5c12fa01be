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


@pytest.mark.parametrize("begin", [None, "BEGIN", "begin immediate", "SAVEPOINT sale"])
@pytest.mark.parametrize("reads_inside", [False, True])
def test_a_read_before_a_transaction_counts_however_that_begins(connect, begin, reads_inside):
    def write(db, count):
        if begin:
            db.execute(begin)
        with db:
            if reads_inside:
                db.execute("SELECT * FROM sqlite_schema").fetchall()
            db.execute("UPDATE stock SET count = ?", [count])

    with connect() as db, connect(1) as other:
        write(db, stock(db) - 1)
        count = stock(db)
        sell_in_a_block(other)
        with pytest.raises(sqlite3.OperationalError, match="changed since"):
            write(db, count - 1)
        assert not db.in_transaction
        write(db, stock(db) - 1)
        assert stock(other) == 97


def read_in_a_block(db):
    with db:
        stock(db)


def read_between_statements(db):
    for statement in ["BEGIN", "SELECT * FROM stock", "COMMIT"]:
        db.execute(statement).fetchall()


@pytest.mark.parametrize(
    "end", [read_in_a_block, read_between_statements, lambda db: db.rollback()]
)
def test_the_end_of_a_transaction_forgets_earlier_reads(connect, end):
    with connect() as db, connect(1) as other:
        stock(db)
        sell_in_a_block(other)
        end(db)
        sell_in_a_block(db)
        assert stock(other) == 98


def test_a_block_that_raises_saves_nothing_and_the_past_is_readable(connect):
    with connect() as db:
        with pytest.raises(ZeroDivisionError), db:
            db.execute("DROP TABLE stock")
            raise ZeroDivisionError
        sell_in_a_block(db)
        with connect(lsn=1) as past:
            assert (stock(past), stock(db)) == (100, 99)


@pytest.mark.parametrize(
    "change", ["UPDATE stock SET count = 7", "ALTER TABLE stock ADD COLUMN note", "VACUUM"]
)
def test_the_lsn_after_a_commit_is_that_commits_whatever_others_commit(connect, change):
    with connect() as db, connect(1) as other:
        db.execute(change)
        db.commit()
        sell_in_a_block(other)
        assert db.execute("SELECT fencepost_lsn(), fencepost_head()").fetchall() == [(2, 3)]


def test_a_query_of_no_table_is_no_read_that_a_write_depends_on(connect):
    with connect() as db, connect(1) as other:
        db.execute("SELECT fencepost_note(?)", ["sale 193"]).fetchall()
        sell_in_a_block(other)
        sell_in_a_block(db)
        assert stock(other) == 98


@pytest.mark.parametrize("text_factory", [str, bytes])
@pytest.mark.parametrize("read", ["SELECT 100 IN stock", "SELECT * FROM pragma_page_count"])
def test_a_read_counts_however_it_is_worded(connect, read, text_factory):
    with connect() as db, connect(1) as other:
        db.text_factory = text_factory
        db.execute(read).fetchall()
        sell_in_a_block(other)
        with pytest.raises(sqlite3.OperationalError, match="changed since"):
            sell_in_a_block(db)
        assert db.text_factory is text_factory


@pytest.mark.parametrize(
    ("question", "tables"),
    [
        ("PRAGMA fencepost_error", 0),
        ("SELECT fencepost_error()", 200),
        ("SELECT fencepost_error()", 0),
    ],
)
def test_the_cause_of_a_failure_can_be_asked_for_while_no_node_answers(
    extension, start_cluster, question, tables
):
    cluster = start_cluster(nodes=1)
    if tables:
        script = "".join(f"CREATE TABLE shelf_{number}(item);" for number in range(tables))
        cluster.run("sql", "shop", f"BEGIN; {script} COMMIT")
    with closing(fencepost.connect("shop", cluster.urls, timeout=0.2)) as db:
        cluster.nodes[0].kill()
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            db.execute("CREATE TABLE stock(count)")
        [(cause,)] = db.execute(question)
        assert cluster.urls[0] in cause


def test_an_outage_leaves_no_empty_schema_behind(extension, start_cluster):
    cluster = start_cluster(nodes=1)
    with closing(fencepost.connect("shop", cluster.urls, timeout=1)) as db:
        cluster.nodes[0].kill()
        for _ in range(2):
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                sqlite3.Cursor(db).execute("SELECT * FROM stock")
        assert cluster.urls[0] in db.execute("SELECT fencepost_error()").fetchone()[0]
        cluster.nodes[0].start()
        cluster.run("sql", "shop", "CREATE TABLE stock(count)")
        assert sqlite3.Cursor(db).execute("SELECT name FROM sqlite_master").fetchall() == [
            ("stock",)
        ]
