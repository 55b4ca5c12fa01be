"""Open connections, when their volume stops or starts being empty."""

import sqlite3
import subprocess
from contextlib import closing, suppress

import pytest
from volumes import OLD_SHELL, assert_sound, fails, in_another_thread, one, sell, tea, uri


def undo(db, statement, *afterwards):
    db.execute("SAVEPOINT trial")
    with suppress(sqlite3.Error):
        db.execute(statement)
    for step in "ROLLBACK TO trial", *afterwards, "RELEASE trial":
        db.execute(step)


@pytest.mark.parametrize("afterwards", [[], ["CREATE TABLE later(x)"]])
@pytest.mark.parametrize("last_look", ["none", "deleted"])
def test_a_rollback_to_a_savepoint_keeps_the_tables(
    connect, cluster, volume, shop, last_look, afterwards
):
    db, statement = connect(), "PRAGMA user_version = 3"
    if last_look == "deleted":
        cluster.run("delete", volume)
        assert one(db, "SELECT count(*) FROM sqlite_schema") == 0
        cluster.run("restore", volume, "--lsn", "1")
        statement = "CREATE TABLE stock(x)"
    undo(db, statement, *afterwards)
    assert tea(connect(1)) == 10
    assert_sound(db)


def test_a_rollback_to_a_savepoint_on_a_volume_that_was_just_deleted(
    connect, cluster, volume, shop
):
    tea(shop)
    cluster.run("delete", volume)
    undo(shop, "PRAGMA user_version = 3", "CREATE TABLE later(x)")
    assert one(connect(1), "SELECT name FROM sqlite_schema") == "later"
    assert_sound(shop)


@pytest.mark.parametrize("between", ["PRAGMA user_version = 1", "BEGIN IMMEDIATE; COMMIT"])
def test_no_schema_outlives_a_deletion(connect, cluster, volume, between):
    def make(*tables):
        return "".join(f"CREATE TABLE {name} AS SELECT '{name}' AS x;" for name in tables)

    db = connect()
    db.executescript(make("a", "b"))
    assert one(db, "SELECT x FROM a") == "a"
    cluster.run("delete", volume)
    db.executescript(between)
    connect(1).executescript(make("b", "a"))
    assert one(db, "SELECT x FROM a") == "a"
    db.execute("CREATE TABLE c(x)")
    assert one(connect(2), "PRAGMA schema_version") == 3


@pytest.mark.parametrize("idle", ["BEGIN IMMEDIATE; COMMIT", "VACUUM"])
def test_a_transaction_that_changes_nothing_leaves_a_volume_deleted(
    connect, cluster, volume, shop, idle
):
    cluster.run("delete", volume)
    shop.executescript(f"{idle}; {idle}")
    with fails("SQLITE_CANTOPEN"):
        connect(1, mode="rw")
    shop.executescript("CREATE TABLE stock(item, count); INSERT INTO stock VALUES('tea', 5)")
    sell(shop)
    assert tea(connect(1)) == 4


def test_a_rollback_to_a_savepoint_after_a_first_commit_has_failed(connect):
    db = connect(turn=0.01)
    db.executescript("BEGIN; CREATE TABLE stock(x)")
    in_another_thread(connect(1).execute, "CREATE TABLE stock AS SELECT 'tea' item, 10 count")
    with fails("SQLITE_BUSY_SNAPSHOT"):
        db.execute("COMMIT")
    db.execute("PRAGMA fencepost_resume")
    undo(db, "PRAGMA user_version = 3")
    assert tea(connect(1)) == 10


@pytest.mark.parametrize("before", ["", "PRAGMA user_version = 1"])
@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
def test_a_cached_statement_keeps_no_schema_after_a_deletion(
    connect, cluster, volume, before, begin
):
    db, staging = connect(), "CREATE TABLE staging(item)"
    db.execute(before)
    db.execute(staging)
    db.executescript("DROP TABLE staging; CREATE TABLE sales(item)")
    cluster.run("delete", volume)
    for step in begin, staging, "CREATE TABLE IF NOT EXISTS sales(item)":
        db.execute(step)
    db.execute("INSERT INTO sales VALUES ('tea')")
    db.execute("COMMIT")
    assert one(connect(1), "SELECT item FROM sales") == "tea"


def test_a_backup_inside_a_savepoint_fills_an_empty_volume(connect):
    db = connect()
    db.executescript("VACUUM; SAVEPOINT trial")
    with closing(sqlite3.connect(":memory:")) as file:
        file.execute("CREATE TABLE stock AS SELECT 'tea' item, 10 count")
        file.backup(db)
    assert tea(db) == 10


@pytest.mark.parametrize("is_filled", [False, True])
def test_a_copy_of_an_empty_volume_fails_and_leaves_no_page(connect, is_filled):
    db, other = connect(), connect(1)
    for _ in range(2):
        with pytest.raises(sqlite3.OperationalError, match="unable to serialize"):
            db.serialize()
        assert (one(db, "SELECT fencepost_head()"), one(db, "PRAGMA page_count")) == (0, 0)
    if is_filled:
        other.execute("CREATE TABLE jobs(x)")
    db.executescript("SAVEPOINT a; CREATE TABLE t(x); ROLLBACK TO a; CREATE TABLE u(x); RELEASE a")
    assert one(other, "SELECT count(*) FROM sqlite_schema") == 1 + is_filled
    assert one(other, "PRAGMA integrity_check") == "ok"


def test_an_old_sqlite_counts_no_pages_in_the_words_that_serialize_uses(extension, cluster, volume):
    script = [f".load {extension}", f".open {uri(volume, cluster.urls[0])}"]
    command = [OLD_SHELL, ":memory:", *script, 'PRAGMA "main".page_count']
    assert subprocess.run(command, text=True, capture_output=True).stdout == "0\n"
