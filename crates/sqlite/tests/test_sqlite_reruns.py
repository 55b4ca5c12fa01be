"""A statement that runs again by itself does what its first run would have done."""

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
