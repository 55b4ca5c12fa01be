"""Commits that `sqlite3` makes in a call whose error it drops."""

import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

import fencepost

# From 3.12, Python takes only one row for a statement with `RETURNING`.
ITEMS = [["lost"]] + [["lost", "tea"], ["tea", "lost"]] * (sys.version_info < (3, 12))


@pytest.fixture
def connect(extension, cluster, volume):
    """A connection whose turns are easily lost."""
    uri = fencepost.sqlite_uri(volume, cluster.urls, turn=0.01)
    return lambda **more: closing(fencepost.Connection(uri, uri=True, **more))


@pytest.fixture
def overtake(extension, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls, check_same_thread=False)) as db:
        db.executescript("CREATE TABLE sales(item); CREATE TABLE labels AS SELECT x'00' AS data")

        def overtake():
            with ThreadPoolExecutor(1) as pool:
                pool.submit(db.executescript, "INSERT INTO labels VALUES (1)").result()

        yield overtake


@pytest.mark.parametrize("cached", [0, 128])
@pytest.mark.parametrize("items", ITEMS, ids="-".join)
def test_executemany_with_returning_raises_a_failed_commit(connect, overtake, items, cached):
    with connect(isolation_level=None, cached_statements=cached) as db:
        db.create_function("sell", 1, lambda item: (item == "lost" and overtake()) or item)
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            db.executemany("INSERT INTO sales VALUES (sell(?)) RETURNING item", zip(items))
        assert db.execute("SELECT item FROM sales").fetchall() == []


SALE = "INSERT INTO sales VALUES (sell())"
LONE_SALES = {
    "execute": lambda db: db.execute(f"{SALE} RETURNING item"),
    "script": lambda db: db.executescript(f"{SALE} RETURNING item"),
    "counted": lambda db: db.execute("PRAGMA count_changes = ON").execute(SALE),
    "counted script": lambda db: db.execute("PRAGMA count_changes = ON").executescript(SALE),
}


@pytest.mark.parametrize("way", LONE_SALES)
def test_a_lone_write_that_gives_rows_is_saved_or_raises(connect, overtake, way):
    with connect(isolation_level=None) as db, connect() as other:
        db.create_function("sell", 0, overtake)
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            LONE_SALES[way](db)
        db.create_function("sell", 0, lambda: "tea")
        unread = LONE_SALES[way](db)
        assert other.execute("SELECT item FROM sales").fetchall() == [("tea",)]
        assert unread.fetchall() == {"execute": [("tea",)], "counted": [(1,)]}.get(way, [])


@pytest.mark.parametrize("way", LONE_SALES)
def test_it_is_refused_after_a_failed_transaction(connect, overtake, way):
    with connect(isolation_level=None) as db:
        db.create_function("sell", 0, overtake)
        db.execute("BEGIN").execute(SALE)
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            db.execute("COMMIT")
        db.create_function("sell", 0, lambda: "half")
        for _ in range(2):
            with pytest.raises(sqlite3.OperationalError, match="failure has ended a transaction"):
                LONE_SALES[way](db)
        assert db.execute("SELECT item FROM sales").fetchall() == []


def test_django_gives_no_id_of_a_lost_row_and_goes_on(connect, overtake, cluster, volume):
    django = pytest.importorskip("django")
    from django.conf import settings
    from django.db import OperationalError
    from django.db.utils import ConnectionHandler

    if not settings.configured:
        settings.configure()
        django.setup()
    database = {
        "ENGINE": "django.db.backends.sqlite3",
        "NAME": fencepost.sqlite_uri(volume, cluster.urls, turn=0.01),
        "OPTIONS": {"transaction_mode": "IMMEDIATE", "factory": fencepost.Connection},
    }
    sale = "INSERT INTO sales VALUES (coalesce(%s, overtake())) RETURNING rowid"
    with closing(ConnectionHandler({"default": database})["default"]) as db, db.cursor() as cursor:
        db.connection.create_function("overtake", 0, overtake)
        with pytest.raises(OperationalError, match="locked"):
            cursor.execute(sale, [None])
        db.set_autocommit(False, force_begin_transaction_with_broken_autocommit=True)
        cursor.execute(sale, [None]).fetchall()
        with pytest.raises(OperationalError, match="locked"):
            db.commit()
        db.rollback()
        assert cursor.execute(sale, ["tea"]).fetchone() == (1,)
        with connect() as other:
            assert other.execute("SELECT item FROM sales").fetchall() == [("tea",)]


def test_otherwise_its_last_row_is_saved_as_it_returns(connect, overtake):
    with connect(isolation_level=None) as db, connect() as other:
        kept = db.executemany("INSERT INTO sales VALUES (?) RETURNING item", [[1]])
        assert other.execute("SELECT item FROM sales").fetchall() == [(1,)]
        assert kept.fetchall() == [(1,)] * (sys.version_info >= (3, 12))


@pytest.mark.skipif(sys.version_info < (3, 11), reason="blobs are new in 3.11")
def test_close_raises_the_failure_of_a_blob_that_is_still_open(connect, overtake):
    with pytest.raises(sqlite3.OperationalError, match="commit of a blob failed"), connect() as db:
        blob = db.blobopen("labels", "data", 1)
        blob.write(b"t")
        db.commit()
        overtake()


@pytest.mark.skipif(sys.version_info < (3, 11), reason="blobs are new in 3.11")
def test_commit_raises_the_failure_of_a_blob_that_was_dropped(connect, overtake):
    with connect() as db:
        blob = db.blobopen("labels", "data", 1)
        blob.write(b"t")
        overtake()
        del blob
        with pytest.raises(sqlite3.OperationalError, match="commit of a blob failed"):
            db.commit()


def plain(cluster, volume):
    uri = fencepost.sqlite_uri(volume, cluster.urls, turn=0.01)
    return closing(sqlite3.connect(uri, uri=True, isolation_level=None))


@pytest.mark.parametrize("way", ["execute", "script", "plain"])
def test_a_write_after_a_failed_release_is_saved(connect, overtake, cluster, volume, way):
    steps = ["SAVEPOINT sale", "INSERT INTO sales VALUES (1)", "SELECT overtake()", "RELEASE sale"]
    with plain(cluster, volume) if way == "plain" else connect(isolation_level=None) as db:
        db.create_function("overtake", 0, overtake)
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            if way == "script":
                db.executescript(";".join(steps))
            else:
                for step in steps:
                    db.execute(step).fetchall()
        if way != "execute":
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                db.execute("INSERT INTO sales VALUES (3)")
            db.execute("PRAGMA fencepost_resume")
        db.execute("INSERT INTO sales VALUES (2)")
    with connect() as db:
        assert db.execute("SELECT item FROM sales").fetchall() == [(2,)]


def test_a_script_is_not_undone_for_a_release_that_never_ran(connect, overtake):
    with connect() as db:
        db.execute("PRAGMA max_page_count = 10")
        with pytest.raises(sqlite3.OperationalError, match="full"):
            db.executescript(
                "BEGIN; INSERT INTO sales VALUES (1); SAVEPOINT large;"
                "INSERT INTO sales SELECT zeroblob(1000000) FROM labels; RELEASE large"
            )
        db.execute("ROLLBACK TO large")
        db.commit()
        assert db.execute("SELECT item FROM sales").fetchall() == [(1,)]


def test_a_mistaken_release_undoes_nothing(connect, overtake):
    with connect() as db:
        with db:
            db.execute("INSERT INTO sales VALUES (1)")
            with pytest.raises(sqlite3.OperationalError, match="no such savepoint"):
                db.execute("RELEASE sale")
        assert db.execute("SELECT item FROM sales").fetchall() == [(1,)]
