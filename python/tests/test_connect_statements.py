"""`fencepost.connect` knows what a statement reads and writes, however that is worded."""

import os
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, nullcontext

import pytest

import fencepost
from fencepost import _statements


@pytest.fixture
def connect(extension, cluster, volume):
    with ExitStack() as stack:

        def connect(**more):
            db = fencepost.connect(volume, cluster.urls, check_same_thread=False, **more)
            return stack.enter_context(closing(db))

        connect().executescript("CREATE TABLE stock AS SELECT 10 AS n")
        yield connect


@pytest.fixture
def elsewhere(connect):
    db = connect()

    def run(script="UPDATE stock SET n = n + 1"):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(db.executescript, script).result()

    return run


def stock(db):
    [(n,)] = db.execute("SELECT n FROM stock")
    return n


def refused():
    return pytest.raises(sqlite3.OperationalError, match="database is locked")


TILL = """
import sys, fencepost
db, office = (fencepost.connect(*sys.argv[1:]) for _ in range(2))
for n in range(40):
    with db:
        db.execute("UPDATE stock SET n = n - ? RETURNING n", [1]).fetchall()
    office.execute(f"CREATE TABLE offers_{n}(item TEXT PRIMARY KEY, pence INTEGER)")
"""


def test_a_till_outlives_changes_of_the_schema(connect, cluster, volume):
    connect().execute("DROP TABLE stock")
    connect().executescript("CREATE TABLE stock(n INT) STRICT; INSERT INTO stock VALUES (50)")
    # The C library then overwrites all that is freed.
    env = os.environ | {"GLIBC_TUNABLES": "glibc.malloc.perturb=85:glibc.malloc.tcache_count=0"}
    subprocess.run([sys.executable, "-c", TILL, volume, cluster.urls[0]], env=env, check=True)
    assert stock(connect()) == 10


def test_what_a_query_reads_follows_the_schema(connect, elsewhere):
    db = connect()
    elsewhere("CREATE VIEW shelf AS SELECT 1")
    db.execute("SELECT * FROM shelf").fetchall()
    elsewhere("DROP VIEW shelf; CREATE VIEW shelf AS SELECT n FROM stock")
    stock(db)
    db.rollback()
    db.execute("SELECT * FROM shelf").fetchall()
    elsewhere()
    with refused():
        db.execute("UPDATE stock SET n = 9")


@pytest.mark.parametrize("how", ["block", "execute", "executescript"])
@pytest.mark.parametrize(
    "definition",
    [
        "DROP TABLE stock",
        "DROP TABLE IF EXISTS orders",
        "CREATE TABLE audit(line)",
        "ALTER TABLE stock RENAME TO old",
        "PRAGMA user_version = 1",
        'pragma "main".[application_id](1)',
    ],
)
def test_a_definition_after_a_stale_read_is_refused(connect, elsewhere, definition, how):
    db = connect()
    stock(db)
    elsewhere("CREATE TABLE orders AS SELECT 'tea'")
    head = db.execute("SELECT fencepost_head()").fetchall()
    with refused(), db if how == "block" else nullcontext():
        getattr(db, how, db.execute)(definition)
    assert not db.in_transaction and db.execute("SELECT fencepost_head()").fetchall() == head
    stock(db)
    getattr(db, how, db.execute)(definition)
    assert not db.in_transaction and db.execute("SELECT fencepost_head()").fetchall() > head


@pytest.mark.parametrize("how", ["execute", "executescript"])
@pytest.mark.parametrize("theirs", [0, 5])
def test_a_user_version_is_checked_in_the_turn_that_sets_it(connect, how, theirs):
    db, till = connect(), connect()
    db.execute("PRAGMA user_version").fetchall()
    with ThreadPoolExecutor(1) as pool:
        with till:
            till.execute(f"PRAGMA user_version = {theirs}")
            setting = pool.submit(getattr(db, how), "PRAGMA user_version = 1")
            wait([setting], timeout=0.3)
        with refused() if theirs else nullcontext():
            setting.result()
    assert till.execute("PRAGMA user_version").fetchall() == [(theirs or 1,)]


def test_a_migration_goes_on_beside_sales_and_vouches_for_no_later_row(connect, elsewhere):
    db = connect()
    stock(db)
    for step in range(2):
        db.execute(f"CREATE TABLE step_{step}(x)")
        elsewhere()
    with refused():
        db.execute("UPDATE stock SET n = 9")


def test_what_can_undo_no_update_is_not_refused(connect, elsewhere):
    db = connect()
    stock(db)
    elsewhere()
    for sql in (
        "CREATE TABLE IF NOT EXISTS stock(n)",
        "DROP TABLE IF EXISTS none",
        "CREATE TEMP TABLE notes(x)",
        "PRAGMA foreign_keys = ON",
        "PRAGMA optimize",
        "ANALYZE",
        "VACUUM",
    ):
        db.execute(sql)
    with refused():
        db.execute("UPDATE stock SET n = 9")


@pytest.mark.parametrize("copy", ["serialize", "backup"])
def test_a_copy_counts_as_a_read(connect, elsewhere, copy):
    db = connect()
    with closing(sqlite3.connect(":memory:")) as target:
        db.backup(target) if copy == "backup" else db.serialize()
    elsewhere()
    with refused():
        db.execute("UPDATE stock SET n = 9")


CLAUSES = [
    "WITH r AS (SELECT n FROM stock WHERE n > :update)",
    "WITH r AS (SELECT n, :update AS replace FROM stock)",
    "with recursive replace(\"insert)\", [(]) as not materialized (values (')', :update)),"
    "r(n) AS (SELECT n FROM stock) -- ) DELETE\n/* ) UPDATE */",
]


@pytest.mark.parametrize("clause", CLAUSES)
def test_only_a_write_begins_a_transaction(connect, clause):
    db = connect()
    assert db.execute(f"{clause} SELECT n FROM r", {"update": 0}).fetchall() == [(10,)]
    assert not db.in_transaction
    db.execute(f"{clause} REPLACE INTO stock SELECT n FROM r", {"update": 0})
    assert db.in_transaction


@pytest.mark.parametrize("how", ["execute", "executemany"])
@pytest.mark.parametrize("write", ["DELETE FROM gone", "UPDATE stock", "UPDATE stock SET n = ?"])
def test_a_write_that_cannot_run_begins_none(connect, write, how):
    db = connect()
    with pytest.raises(sqlite3.Error):
        getattr(db, how)(write, [()] * (how == "executemany"))
    assert not db.in_transaction


def test_a_pragma_that_the_authorizer_refuses_has_no_effect(connect):
    db = connect()
    db.set_authorizer(lambda _, name, value, *rest: int(name == "query_only" and bool(value)))
    with pytest.raises(sqlite3.DatabaseError, match="not authorized"):
        db.execute("PRAGMA query_only = 1")
    assert db.execute("PRAGMA query_only").fetchall() == [(0,)]


@pytest.mark.parametrize("end", ["method", "statement", "block"])
def test_a_commit_that_failed_does_not_succeed_when_it_is_tried_again(connect, elsewhere, end):
    db = connect(turn=0.01)
    with refused(), db if end == "block" else nullcontext():
        db.execute("UPDATE stock SET n = 0")
        elsewhere()
        if end != "block":
            db.commit() if end == "method" else db.execute("COMMIT")
    for _ in range(2):
        with pytest.raises(sqlite3.OperationalError, match="another commit saves nothing"):
            db.commit()
        assert stock(db) == 11
    db.rollback()
    db.commit()


@pytest.mark.parametrize("how", ["execute", "executescript"])
@pytest.mark.parametrize("write", ["DELETE FROM gone", "CREATE TABLE odd AS SELECT json('{')"])
@pytest.mark.parametrize("then", ["UPDATE stock SET n = 9", "DROP TABLE stock"])
def test_a_write_that_fails_vouches_for_no_later_one(connect, elsewhere, how, write, then):
    db = connect()
    stock(db)
    with pytest.raises(sqlite3.OperationalError, match=r"no such table|malformed"):
        getattr(db, how)(write)
    elsewhere()
    with refused():
        db.execute(then)


@pytest.mark.parametrize("setting", ["optimize = 0x10002", "max_page_count = 500000"])
def test_a_setting_is_no_read(connect, elsewhere, setting):
    db = connect()
    db.execute(f"PRAGMA {setting}").fetchall()
    elsewhere()
    with db:
        db.execute("UPDATE stock SET n = n - 2")
    assert stock(db) == 9


def test_a_script_is_not_parsed_again_at_each_semicolon_in_its_texts(connect, monkeypatch):
    db, parsed, is_trigger = connect(), [], _statements._is_trigger
    stock(db)
    monkeypatch.setattr(
        _statements, "_is_trigger", lambda *at: parsed.append(at) or is_trigger(*at)
    )
    db.executescript(
        """INSERT INTO stock SELECT 'a;'';' AS "b;" /* ; ' */ -- ; '\n; SELECT 1 [;];"""
    )
    assert len(parsed) == 2
    assert db.execute("SELECT n FROM stock").fetchall() == [(10,), ("a;';",)]


@pytest.mark.parametrize("definition", ["CREATE TABLE orders(x)", "ALTER TABLE stock ADD n"])
@pytest.mark.parametrize("begin", ["", "SAVEPOINT work"])
def test_a_definition_that_cannot_run_gives_its_own_error(connect, elsewhere, definition, begin):
    db = connect()
    stock(db)
    elsewhere("CREATE TABLE orders(x)")
    db.execute(begin)
    with pytest.raises(sqlite3.OperationalError, match=r"already exists|duplicate column"):
        db.execute(definition)
    assert db.in_transaction == bool(begin)
    with refused():
        db.execute("DROP TABLE orders")


def test_a_definition_that_a_cursor_rewrites_is_checked(connect, elsewhere):
    class Formats(sqlite3.Cursor):
        def execute(self, sql, name):
            return super().execute(sql % name)

    db = connect()
    stock(db)
    elsewhere()
    with refused():
        db.cursor(Formats).execute("DROP TABLE %s", "stock")


@pytest.mark.parametrize(
    ("read", "write"),
    [("SELECT n FROM stock", "DROP TABLE stock"), ("PRAGMA user_version", "PRAGMA user_version=1")],
)
def test_nor_does_a_step_vouch_for_a_later_drop_or_number(connect, elsewhere, read, write):
    db = connect()
    db.execute(read).fetchall()
    db.execute("CREATE TABLE step(x)")
    elsewhere("UPDATE stock SET n = 0; PRAGMA user_version = 5")
    with refused():
        db.execute(write)


def test_a_sale_does_not_stop_a_migration_at_the_drop_of_an_index(connect, elsewhere):
    db = connect()
    stock(db)
    db.execute("CREATE INDEX step ON stock(n)")
    elsewhere()
    db.execute("DROP INDEX step")
    assert not connect().execute("PRAGMA index_info(step)").fetchall()


def test_a_script_whose_first_commit_failed_does_not_succeed_when_tried_again(connect, elsewhere):
    db = connect(turn=0.01)
    db.execute("UPDATE stock SET n = 0")
    elsewhere()
    with refused():
        db.executescript("DELETE FROM stock")
    for again in lambda: db.executescript("DELETE FROM stock"), db.commit:
        with pytest.raises(sqlite3.OperationalError, match="another commit saves nothing"):
            again()
