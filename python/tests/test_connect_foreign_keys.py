"""SQLite ignores `PRAGMA foreign_keys` in a transaction, which a file's block is not at first."""

import sqlite3
from contextlib import closing, suppress

import pytest

import fencepost

SHOP = """BEGIN; CREATE TABLE stock(item PRIMARY KEY); INSERT INTO stock VALUES ('tea');
    CREATE TABLE sales(item REFERENCES stock ON DELETE CASCADE); INSERT INTO sales VALUES ('tea');
    COMMIT; PRAGMA foreign_keys = ON"""
OFF, DROP, SALE = "PRAGMA foreign_keys = OFF", "DROP TABLE stock", "INSERT INTO sales SELECT 'tea'"


@pytest.fixture
def db(extension, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls)) as db:
        db.executescript(SHOP)
        yield db


def sales(db):
    return len(db.execute("SELECT * FROM sales").fetchall())


@pytest.mark.parametrize("off", [OFF, 'pragma main."Foreign_Keys"(0);', "PRAGMA foreign_keys==0"])
@pytest.mark.parametrize("isolation_level", ["IMMEDIATE", None])
def test_a_block_may_start_by_turning_keys_off(db, off, isolation_level):
    db.isolation_level = isolation_level
    with db:
        for sql in off, SALE, DROP:
            db.execute(sql)
    assert sales(db) == 2


def test_or_on_and_is_still_a_transaction(db):
    db.execute(OFF)
    with suppress(KeyError), db:
        db.execute("PRAGMA foreign_keys = ON")
        db.execute(DROP)
        assert sales(db) == 0
        raise KeyError
    with db:
        db.execute(SALE)
    assert sales(db) == 2


def test_a_read_before_it_loses_no_update(db, cluster, volume):
    def sell_once(sql):
        if sql.startswith("BEGIN") and not sold:
            sold.append(cluster.run("sql", volume, SALE))

    sold = []
    with pytest.raises(sqlite3.OperationalError, match="changed since"), db:
        sales(db)
        db.set_trace_callback(sell_once)
        db.execute(OFF)
        db.execute("DELETE FROM sales")


def test_after_a_definition_it_waits_for_the_end_and_so_must_rows(db):
    with db:
        for sql in "PRAGMA user_version", OFF, DROP, "PRAGMA foreign_keys = yes":
            db.execute(sql).fetchall()
        with pytest.raises(sqlite3.OperationalError, match="before the"):
            db.execute(SALE)
    assert db.execute("PRAGMA foreign_keys").fetchall() == [(1,)] and sales(db) == 1


@pytest.mark.parametrize("begin", ["BEGIN IMMEDIATE", SALE])
def test_where_a_file_ignores_it_too_no_table_is_dropped(db, begin):
    db.execute(begin)
    db.execute(OFF)
    with pytest.raises(sqlite3.OperationalError, match="still on"):
        db.execute(DROP)
    db.execute("DROP TABLE sales")
    db.rollback()
    db.execute(DROP)


@pytest.mark.parametrize("name", ["माल", '"5"" nails"'])
def test_nor_is_one_with_a_mark_or_a_quote_in_its_name(db, name):
    db.executescript(f"ALTER TABLE stock RENAME TO {name}")
    db.execute("BEGIN IMMEDIATE")
    db.execute(OFF)
    with pytest.raises(sqlite3.OperationalError, match="still on"):
        db.execute(f"DROP TABLE {name}")
    assert sales(db) == 1
