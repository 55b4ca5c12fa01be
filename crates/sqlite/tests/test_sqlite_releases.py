"""After an outermost `RELEASE` fails to commit, SQLite is inside an empty transaction."""

import sqlite3
from contextlib import suppress

import pytest
from volumes import fails, in_another_thread, sell, tea


@pytest.fixture
def lose_a_release(connect, shop):
    def lose_a_release(db):
        db.execute("SAVEPOINT a")
        sell(db)
        in_another_thread(shop.execute, "INSERT INTO stock VALUES (random(), 0)")
        with fails("SQLITE_BUSY_SNAPSHOT"):
            db.execute("RELEASE a")

    return lose_a_release


@pytest.fixture(params=["no authorizer", "an authorizer"])
def db(request, connect, lose_a_release):
    db = connect(turn=0.2)
    if request.param == "an authorizer":
        db.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
    # The driver keeps these statements.
    for sql in "BEGIN", "ROLLBACK", "BEGIN", "COMMIT", "SAVEPOINT a", "ROLLBACK TO a", "RELEASE a":
        db.execute(sql)
    lose_a_release(db)
    return db


@pytest.mark.parametrize(
    "between", ["", "SELECT * FROM stock", "SAVEPOINT b; ROLLBACK TO b; RELEASE b"]
)
def test_a_lone_write_after_a_failed_release_fails_or_is_saved(db, shop, between):
    for sql in between.split(";"):
        db.execute(sql).fetchall()
    with fails("SQLITE_IOERR"):
        sell(db)
    assert not db.in_transaction
    db.executescript("BEGIN; PRAGMA user_version = 7; COMMIT")
    assert (tea(shop), shop.execute("PRAGMA user_version").fetchall()) == (10, [(7,)])


@pytest.mark.parametrize(
    "steps",
    [
        "ROLLBACK",
        "ROLLBACK; BEGIN",
        "BEGIN; ROLLBACK; BEGIN",
        "COMMIT; BEGIN IMMEDIATE",
        "RELEASE a",
        "RELEASE a; SAVEPOINT a",
        "ROLLBACK TO a",
        "ROLLBACK TO a; RELEASE a; SAVEPOINT a",
    ],
)
def test_a_program_that_ends_it_or_rolls_back_goes_on(request, db, shop, steps):
    for sql in steps.split("; "):
        if sql == "BEGIN" and db.in_transaction:
            with fails("SQLITE_ERROR"):
                db.execute(sql)
        else:
            db.execute(sql)
    try:
        db.execute("PRAGMA user_version = 7")
    except sqlite3.OperationalError:
        # Without its own authorizer, the extension has not heard those steps.
        assert request.node.callspec.params["db"] == "an authorizer" and not db.in_transaction
        db.executescript("BEGIN; PRAGMA user_version = 7")
    db.commit()
    assert (tea(shop), shop.execute("PRAGMA user_version").fetchall()) == (10, [(7,)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite calls no volume for it")
def test_a_second_release_does_not_succeed_with_nothing_saved(connect, shop, lose_a_release):
    db = connect(turn=0.2)
    lose_a_release(db)
    with suppress(sqlite3.Error):
        db.execute("RELEASE a")
        assert tea(shop) == 9
