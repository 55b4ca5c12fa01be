"""A note ends with its transaction, however that began and ended."""

import sqlite3
from contextlib import closing

import pytest
from volumes import fails, one, sell

import fencepost

NOTE = "SELECT fencepost_note('refund')"


@pytest.mark.parametrize(
    ("work", "has_cursor"),
    [
        ("DELETE FROM jobs WHERE x = 3", False),
        ("DELETE FROM jobs WHERE x = 3", True),
        ("SELECT * FROM stock", False),
        ("", False),
        ("", True),
    ],
)
def test_the_note_of_a_rollback_goes_with_no_commit(cluster, volume, shop, work, has_cursor):
    shop.executescript("CREATE TABLE jobs(x); INSERT INTO jobs VALUES (1), (2), (3)")
    cursor = shop.execute("SELECT x FROM jobs")
    if not has_cursor:
        cursor.close()
    for statement in "BEGIN", work, NOTE, "ROLLBACK", "BEGIN":
        shop.execute(statement).fetchall()
    sell(shop)
    shop.execute("COMMIT")
    with fencepost.Client(cluster.urls[0]) as client:
        assert [event.note for event in client.log(volume, after=3)] == [""]


def test_nor_does_it_after_a_write_to_a_temporary_table(cluster, volume, shop):
    shop.executescript("CREATE TEMP TABLE jobs(x); INSERT INTO stock VALUES ('jam', 1)")
    cursor = shop.execute("SELECT * FROM stock")
    for statement in "BEGIN", NOTE, "ROLLBACK", "BEGIN", "INSERT INTO jobs VALUES (1)":
        shop.execute(statement).fetchall()
    sell(shop)
    shop.execute("COMMIT")
    cursor.close()
    with fencepost.Client(cluster.urls[0]) as client:
        assert [event.note for event in client.log(volume, after=2)] == [""]


def test_a_note_does_not_lock_the_temporary_database(shop):
    shop.executescript(f"BEGIN; {NOTE}; PRAGMA temp_store = MEMORY; COMMIT")
    assert (one(shop, "PRAGMA temp_store"), one(shop, "SELECT fencepost_head()")) == (2, 1)


def test_a_note_keeps_a_checkpoint_from_running_as_a_write_to_a_file_does(shop, tmp_path):
    with closing(sqlite3.connect(tmp_path / "file")) as file:
        for db, write in (file, "CREATE TABLE t(a)"), (shop, NOTE):
            db.executescript(f"BEGIN; {write}")
            with fails("SQLITE_LOCKED"):
                db.execute("PRAGMA wal_checkpoint")
            db.execute("COMMIT")
            assert db.execute("PRAGMA wal_checkpoint").fetchall() == [(0, -1, -1)]


def test_a_note_fails_where_a_write_would(connect, shop):
    shop.executescript("BEGIN; SELECT * FROM stock")
    sell(connect(1))
    with fails("SQLITE_BUSY_SNAPSHOT"):
        shop.execute(NOTE)
    shop.rollback()
    shop.executescript("PRAGMA query_only = 1; BEGIN")
    with fails("SQLITE_ERROR"):
        shop.execute(NOTE)


def test_a_note_outlasts_the_savepoint_that_it_was_set_in(cluster, volume, shop):
    shop.executescript(f"BEGIN; SAVEPOINT inside; {NOTE}; RELEASE inside")
    sell(shop)
    shop.execute("COMMIT")
    with fencepost.Client(cluster.urls[0]) as client:
        assert [event.note for event in client.log(volume, after=1)] == ["refund"]


@pytest.mark.parametrize("has_own_authorizer", [False, True])
@pytest.mark.parametrize(
    ("script", "note"),
    [
        ("BEGIN; SAVEPOINT a; {refund}; ROLLBACK TO a; RELEASE a", ""),
        ("SAVEPOINT a; {refund}; ROLLBACK TO a", ""),
        ("BEGIN; {sale}; SAVEPOINT a; SAVEPOINT b; {refund}; RELEASE b; ROLLBACK TO a", "sale"),
        ("BEGIN; SAVEPOINT a; {sale}; RELEASE a; SAVEPOINT b; {refund}; ROLLBACK TO b", "sale"),
        ("{sale}; BEGIN; SAVEPOINT a; {refund}; ROLLBACK TO a", "sale"),
    ],
)
def test_a_rollback_to_a_savepoint_brings_back_the_note_before_it(
    cluster, volume, shop, script, note, has_own_authorizer
):
    if has_own_authorizer:
        shop.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
    shop.executescript(script.format(refund=NOTE, sale="SELECT fencepost_note('sale')"))
    sell(shop)
    shop.execute("COMMIT")
    with fencepost.Client(cluster.urls[0]) as client:
        assert [event.note for event in client.log(volume, after=1)] == [note]


@pytest.mark.parametrize(
    "script",
    [
        "BEGIN; DELETE FROM stock; ROLLBACK",
        "BEGIN; DELETE FROM stock WHERE 0; COMMIT",
        "DELETE FROM stock WHERE 0",
    ],
)
def test_a_note_from_before_a_write_ends_with_that_write(cluster, volume, shop, script):
    shop.executescript(f"{NOTE}; {script}")
    sell(shop)
    shop.commit()
    with fencepost.Client(cluster.urls[0]) as client:
        assert [event.note for event in client.log(volume, after=1)] == [""]


def test_a_note_keeps_the_count_of_changes_where_there_are_no_savepoints(shop):
    shop.executescript(f"BEGIN; DELETE FROM stock; {NOTE}")
    assert one(shop, "SELECT changes()") > 0


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="only the main database's savepoints can be watched"
)
def test_a_rollback_to_a_savepoint_drops_the_note_of_an_attached_volume(
    cluster, connect, volume, shop
):
    db = connect(name=f"{volume}-main")
    db.execute("ATTACH ? AS shop", [fencepost.sqlite_uri(volume, cluster.urls[0])])
    db.executescript(
        "BEGIN; SAVEPOINT a; SELECT fencepost_note('refund', 'shop'); ROLLBACK TO a;"
        "DELETE FROM stock; COMMIT"
    )
    with fencepost.Client(cluster.urls[0]) as client:
        assert [event.note for event in client.log(volume, after=1)] == [""]
