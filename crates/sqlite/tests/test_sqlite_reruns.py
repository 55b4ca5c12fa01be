"""A statement that runs again by itself does what its first run would have done."""

from threading import Timer

import pytest
from volumes import fails, in_another_thread, one, sell


@pytest.fixture
def db(connect, shop):
    """Its function `overtake` makes it lose its turn, once."""
    shop.executescript("CREATE TABLE orders(x); CREATE TABLE lines(x, y)")
    db, due = connect(1, turn=0.01), [shop]
    db.create_function("overtake", 0, lambda: in_another_thread(sell, due.pop()) if due else None)
    db.execute("INSERT INTO orders(rowid) VALUES (41)")
    return db


def test_it_sees_the_rowid_of_the_statement_before(db):
    db.execute("INSERT INTO lines VALUES (last_insert_rowid(), overtake())")
    assert one(db, "SELECT x FROM lines") == 41


@pytest.mark.parametrize("trigger", [None, "TRIGGER", "TEMP TRIGGER"])
def test_it_fails_if_it_may_count_the_changes_of_the_statement_before(db, trigger):
    statement = "INSERT INTO lines VALUES (Changes (), overtake())"
    if trigger:
        db.execute(f"CREATE {trigger} t BEFORE DELETE ON orders BEGIN {statement}; END")
        statement = "DELETE FROM orders"
    with fails("SQLITE_BUSY_SNAPSHOT"):
        db.execute(statement)


def test_a_table_may_be_named_for_changes(db):
    db.execute("CREATE TABLE changes ( -- of prices\n x)")
    db.execute("INSERT INTO changes(x) VALUES (overtake())")
    assert one(db, "SELECT count(*) FROM changes") == 1


def test_a_guess_runs_again_whatever_the_schema_calls(connect, shop):
    shop.execute("CREATE VIEW counted AS SELECT changes()")
    db, other = connect(1), connect(2)
    db.execute("PRAGMA busy_timeout = 0")
    other.execute("BEGIN IMMEDIATE")
    sell(other)
    commit = Timer(0.3, other.commit)
    commit.start()
    try:
        in_another_thread(db.execute, "CREATE TABLE IF NOT EXISTS orders(x)")
    finally:
        commit.join()
    assert one(shop, "SELECT count(*) FROM orders") == 0
