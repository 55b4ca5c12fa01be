"""What SQLite answers from its copy of the schema, with no lock, is a read like any other."""

import sqlite3
from contextlib import closing

import pytest

import fencepost

from .builds import BUILDS, run

STOCK, TABLES = "CREATE TABLE stock(id INTEGER PRIMARY KEY)", "SELECT name FROM sqlite_schema"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite asks no file for it")
def test_a_kept_query_follows_a_view_of_no_table(commands, till):
    view = "CREATE VIEW vat AS WITH rates(percent) AS (VALUES ({})) SELECT * FROM rates"
    commands.values(view.format(20))
    before = till.execute("SELECT * FROM vat").fetchall()
    commands.values(f"DROP VIEW vat; {view.format(25)}")
    assert before + till.execute("SELECT * FROM vat").fetchall() == [(20,), (25,)]


@pytest.mark.xfail(strict=True, raises=sqlite3.Error, reason="SQLite asks no file for it")
def test_no_error_comes_from_an_old_schema(commands, till):
    till.execute(STOCK)
    commands.values("ALTER TABLE stock ADD count")
    till.execute("INSERT INTO stock VALUES (1, 10)")


@pytest.mark.parametrize(
    "pragma",
    [
        "index_list(sales)",
        "index_info(i)",
        "index_xinfo(i)",
        "foreign_key_list(sales)",
        "foreign_key_check",
    ],
)
def test_a_pragma_knows_of_a_new_table(commands, till, pragma):
    till.execute(STOCK)
    commands.values("CREATE TABLE sales(item REFERENCES stock); CREATE INDEX i ON sales(item)")
    commands.values("PRAGMA foreign_keys = 0; INSERT INTO sales SELECT 7; PRAGMA foreign_keys = 1")
    assert till.execute(f"PRAGMA {pragma}").fetchall()


def test_so_it_does_on_an_attached_volume(commands, extension, cluster, volume):
    commands.values(STOCK)
    office = fencepost.sqlite_uri(f"{volume}-office", cluster.urls)
    with closing(sqlite3.connect(office, uri=True)) as db:
        db.execute("ATTACH ? AS shop", [fencepost.sqlite_uri(volume, cluster.urls)])
        db.execute("SELECT * FROM stock").fetchall()
        commands.values("CREATE INDEX i ON stock(id)")
        assert db.execute("PRAGMA index_info(i)").fetchall() == [(0, 0, "id")]


def miss(till):
    with pytest.raises(sqlite3.OperationalError, match="no such table"):
        till.execute("SELECT * FROM stock")


WAYS = {
    "query_only": ("PRAGMA query_only = 1; BEGIN", ""),
    "savepoint": ("BEGIN; SAVEPOINT probe", "ROLLBACK TO probe"),
    "only a savepoint": ("SAVEPOINT probe", "ROLLBACK TO probe"),
    "two volumes": ("ATTACH '{}' AS shop; SELECT * FROM prices; BEGIN", ""),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_missed_table_stays_missing_in_other_transactions(commands, till, cluster, volume, way):
    commands.values("CREATE TABLE sales(item)")
    cluster.run("sql", f"{volume}-shop", "CREATE TABLE prices(pence)")
    begin, then = WAYS[way]
    till.executescript(begin.format(fencepost.sqlite_uri(f"{volume}-shop", cluster.urls)))
    miss(till)
    till.execute(then)
    commands.values(STOCK)
    miss(till)
    assert till.execute("PRAGMA query_only").fetchall() == [(way == "query_only",)]
    till.commit()
    assert till.execute("SELECT * FROM stock").fetchall() == []


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing keeps the mark")
def test_nor_does_a_savepoint_find_it_with_temporary_tables_in_memory(commands, till):
    till.executescript("CREATE TABLE sales(item); PRAGMA temp_store = MEMORY; SAVEPOINT probe")
    miss(till)
    till.execute("ROLLBACK TO probe")
    commands.values(STOCK)
    miss(till)


@pytest.mark.parametrize("build", BUILDS)
@pytest.mark.parametrize("setting", ["temp_store = MEMORY", "temp.journal_mode = MEMORY"])
def test_a_journal_in_memory_keeps_no_later_transaction_back(
    commands, extension, cluster, volume, build, setting
):
    commands.values("CREATE TABLE sales(item)")
    uri = fencepost.sqlite_uri(volume, cluster.urls)
    script = f"""CREATE TEMP TABLE early(text); PRAGMA {setting}; CREATE TEMP TABLE notes(text);
        BEGIN; SELECT * FROM stock; ROLLBACK; ATTACH '{uri}' AS same; CREATE TABLE same.stock(id);
        DETACH same; BEGIN; INSERT INTO notes VALUES (1); SELECT * FROM stock"""
    assert run(build, extension, uri, [(sql,) for sql in script.split(";")])[-1] == []


@pytest.mark.parametrize("before", [[], [("sales",)]], ids=["empty", "made"])
def test_a_table_stays_missing_for_a_whole_transaction(commands, till, before):
    for (table,) in before:
        commands.values(f"CREATE TABLE {table}(item)")
    till.execute("BEGIN")
    miss(till)
    commands.values(STOCK)
    miss(till)
    assert till.execute(TABLES).fetchall() == before
    till.commit()
    assert till.execute("SELECT * FROM stock").fetchall() == []


def test_its_write_meets_a_new_table_but_no_sale(commands, till):
    sale = "INSERT INTO sales VALUES ('tea')"
    till.executescript("CREATE TABLE sales(item); BEGIN")
    miss(till)
    commands.values(sale)
    till.execute(sale)
    till.executescript("BEGIN")
    miss(till)
    commands.values(STOCK)
    till.execute(sale)
    with pytest.raises(sqlite3.OperationalError, match="locked"):
        till.commit()
    till.executescript(f"BEGIN; {sale}; COMMIT")
    assert commands.values("SELECT count(*) FROM sales") == [3]


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
@pytest.mark.parametrize("first", ["", "SELECT * FROM notes", "INSERT INTO notes VALUES (1)"])
def test_the_next_transaction_finds_the_table(commands, till, end, first):
    till.executescript("CREATE TABLE sales(item); CREATE TEMP TABLE notes(text); BEGIN")
    miss(till)
    till.execute(end)
    commands.values(STOCK)
    till.execute("BEGIN")
    till.execute(first).fetchall()
    assert till.execute(TABLES).fetchall() == [("sales",), ("stock",)]


def test_so_it_does_if_it_misses_another_on_a_second_volume(commands, till, cluster, volume):
    commands.values("CREATE TABLE sales(item)")
    cluster.run("sql", f"{volume}-shop", "CREATE TABLE prices(pence)")
    till.execute("ATTACH ? AS shop", [fencepost.sqlite_uri(f"{volume}-shop", cluster.urls)])
    till.executescript("BEGIN; SELECT * FROM sales")
    miss(till)
    till.rollback()
    cluster.run("sql", f"{volume}-shop", STOCK)
    till.execute("BEGIN")
    assert till.execute("SELECT * FROM stock").fetchall() == []


@pytest.mark.parametrize("change", [STOCK, "VACUUM"])
@pytest.mark.parametrize("first", ["", "BEGIN IMMEDIATE", "PRAGMA data_version"])
def test_no_row_is_written_by_the_schema_of_a_failed_alter(commands, till, change, first):
    commands.values("CREATE TABLE sales(till, pence); CREATE VIEW tills AS SELECT till FROM sales")
    till.execute("BEGIN IMMEDIATE")
    with pytest.raises(sqlite3.OperationalError, match="view"):
        till.execute("ALTER TABLE sales DROP till")
    till.commit()
    commands.values(change)
    till.execute(first).fetchall()
    till.execute("INSERT INTO sales(pence) VALUES (250)")
    till.commit()
    assert commands.values("SELECT pence FROM sales") == [250]
