"""After an outermost `RELEASE` fails to commit, SQLite is inside an empty transaction."""

import sqlite3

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
        "ROLLBACK TO a; COMMIT; BEGIN IMMEDIATE",
        "SAVEPOINT b; ROLLBACK TO a; RELEASE a",
        "ROLLBACK TO a",
        "ROLLBACK TO a; RELEASE a; SAVEPOINT a",
    ],
)
def test_a_program_that_rolls_back_goes_on(db, shop, steps):
    for sql in steps.split("; "):
        if sql == "BEGIN" and db.in_transaction:
            with fails("SQLITE_ERROR"):
                db.execute(sql)
        else:
            db.execute(sql)
    db.execute("PRAGMA user_version = 7")
    db.commit()
    assert (tea(shop), shop.execute("PRAGMA user_version").fetchall()) == (10, [(7,)])


@pytest.mark.parametrize("between", ["", "SAVEPOINT b", "SAVEPOINT b; ROLLBACK TO b; RELEASE b"])
@pytest.mark.parametrize("end", ["RELEASE a", "COMMIT", "END"])
def test_a_second_release_does_not_succeed_with_nothing_saved(db, shop, between, end, capfd):
    for sql in between.split(";"):
        db.execute(sql)
    for _ in range(2):
        with fails("SQLITE_AUTH"):
            db.execute(end)
    assert "roll back" in capfd.readouterr().err
    db.rollback()
    db.executescript("SAVEPOINT a; PRAGMA user_version = 7; RELEASE a")
    assert (tea(shop), shop.execute("PRAGMA user_version").fetchall()) == (10, [(7,)])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it replaces our authorizer")
def test_a_commit_fails_after_a_failed_release_under_a_later_authorizer(connect, lose_a_release):
    lose_a_release(db := connect(turn=0.2))
    db.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
    with pytest.raises(sqlite3.Error):
        db.execute("COMMIT")
