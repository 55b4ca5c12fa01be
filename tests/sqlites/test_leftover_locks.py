"""SQLite keeps its read lock after a failed write to an R-tree, and in older releases to FTS5."""

import sqlite3
from contextlib import suppress

import pytest

MODULES = {"rtree(id, west, east)": "new.id, 1, 2", "fts5(name)": "new.id"}
PRICE = "SELECT pence FROM prices"
STOCK = "SELECT name FROM sqlite_schema WHERE name = 'stock'"


def refuse_schema_pragmas(action, name, *_):
    is_refused = action == sqlite3.SQLITE_PRAGMA and name.startswith("schema")
    return sqlite3.SQLITE_DENY if is_refused else sqlite3.SQLITE_OK


@pytest.fixture
def authorizers():
    """Those that the program sets before its write."""
    return []


@pytest.fixture(params=MODULES)
def failed(request, commands, till, authorizers):
    """A till whose last statement has failed, before the price rose to 2."""
    for authorizer in authorizers:
        till.set_authorizer(authorizer)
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


@pytest.mark.parametrize("authorizers", [[refuse_schema_pragmas], [None]], ids=["own", "none"])
@pytest.mark.parametrize("first", ["", "BEGIN"])
def test_nor_with_another_authorizer(commands, failed, authorizers, first):
    commands.values("CREATE TABLE stock(count)")
    failed.execute(first)
    assert failed.execute(STOCK).fetchall() == [("stock",)]
    assert failed.execute(PRICE).fetchall() == [(2,)]
    if any(authorizers):
        with pytest.raises(sqlite3.DatabaseError, match="not authorized"):
            failed.execute("PRAGMA schema_version")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite asks no file for it")
@pytest.mark.parametrize("failed", ["rtree(id, west, east)"], indirect=True)
def test_nor_with_one_that_is_set_after_the_failure(commands, failed):
    failed.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
    commands.values("CREATE TABLE stock(count)")
    assert failed.execute(STOCK).fetchall() == [("stock",)]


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
