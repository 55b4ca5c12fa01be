"""SQLite keeps its read lock after a failed write to an R-tree, and in older releases to FTS5."""

import sqlite3
from contextlib import suppress

import pytest

MODULES = {"rtree(id, west, east)": "new.id, 1, 2", "fts5(name)": "new.id"}
PRICE = "SELECT pence FROM prices"


@pytest.fixture(params=MODULES)
def failed(request, commands, till):
    """A till whose last statement has failed, before the price rose to 2."""
    commands.values(f"""CREATE TABLE prices AS SELECT 1 AS pence; CREATE TABLE items(id UNIQUE);
        CREATE VIRTUAL TABLE search USING {request.param};
        CREATE TRIGGER added AFTER INSERT ON items BEGIN
            INSERT INTO search VALUES ({MODULES[request.param]}); END;
        INSERT INTO items VALUES (1)""")
    for kept in "BEGIN", PRICE, "COMMIT":
        till.execute(kept).fetchall()
    with pytest.raises(sqlite3.IntegrityError, match="UNIQUE"):
        till.execute("INSERT INTO items VALUES (2), (3), (1)")
    commands.values("UPDATE prices SET pence = 2; PRAGMA user_version = 2")
    return till


@pytest.mark.parametrize("first", ["", "BEGIN", "BEGIN IMMEDIATE"])
@pytest.mark.parametrize("query", [PRICE, "PRAGMA user_version"])
def test_the_next_read_is_not_stale(failed, first, query):
    failed.execute(first)
    assert failed.execute(query).fetchall() == [(2,)]


@pytest.mark.parametrize("first", ["", "BEGIN"])
def test_with_an_authorizer_of_its_own_that_read_may_fail_once(failed, first):
    failed.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
    failed.execute(first)
    with suppress(sqlite3.OperationalError):
        assert failed.execute(PRICE).fetchall() == [(2,)]
    assert failed.execute(PRICE).fetchall() == [(2,)]


def test_a_blob_of_the_program_keeps_its_snapshot(commands, till):
    till.executescript("CREATE TABLE items(name UNIQUE); INSERT INTO items VALUES ('tea')")
    with till.blobopen("items", "name", 1, readonly=True) as blob:
        with pytest.raises(sqlite3.IntegrityError):
            till.execute("INSERT INTO items VALUES ('jam'), ('tea')")
        commands.values("UPDATE items SET name = 'rice'")
        rows = till.execute("SELECT name FROM items, (VALUES (1), (2), (3))")
        assert blob.read() == b"tea"
    assert till.execute("SELECT name FROM items").fetchall() * 3 == rows.fetchall()
    assert till.execute("SELECT name FROM items").fetchall() == [("rice",)]
