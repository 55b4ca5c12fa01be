"""No index is made that a till with another version of SQLite would read wrongly."""

import sqlite3
from contextlib import closing

import pytest
from hrana import SELL, SHOP, TEA, SqlError

TABLE = "CREATE TABLE t(a, b AS (round(a, 2)), c AS (round(a, 2)) STORED)"


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE INDEX i ON stock(ROUND(count, 2))",
        f"{TABLE}; CREATE INDEX i ON t(a, ('b') DESC)",
        "CREATE UNIQUE INDEX i ON stock(item) WHERE printf('%.2f', count) > '1'",
        f"{TABLE}; CREATE INDEX main.i ON t(b)",
        f"{TABLE}; ALTER TABLE t RENAME b TO d; ALTER TABLE t RENAME TO u; CREATE INDEX i ON U(d)",
        'CREATE TABLE "t t"(a, "b b" AS (round(a, 2)), UNIQUE (a, "b b"))',
    ],
)
def test_an_index_that_rounds_is_refused_with_its_whole_request(till, sql):
    with pytest.raises(SqlError, match=r"INVALID.* rounds"):
        till.script(f"{SELL}; {sql}")
    assert (till.one(TEA), till.one("SELECT count(*) FROM sqlite_schema")) == (10, 2)


def test_a_statement_that_once_did_nothing_is_refused_when_it_makes_the_index(
    cluster, volume, stream, tmp_path
):
    make = "CREATE INDEX IF NOT EXISTS i ON stock(round(count, 2))"
    with closing(sqlite3.connect(tmp_path / "shop.db")) as file:
        file.executescript(f"{SHOP}; {make}")
    cluster.run("import", volume, tmp_path / "shop.db")
    with pytest.raises(SqlError, match=r"INVALID.* rounds"):
        stream().run(make, "DROP INDEX i", make)


def test_a_text_or_a_function_is_no_column_of_that_name(till):
    till.script("""CREATE TABLE t(a, date AS (round(a, 2)));
        CREATE INDEX i ON t(a ->> 'date', coalesce(a, 'date'), date(a)) WHERE a = 'date'""")
    assert till.one("SELECT count(*) FROM pragma_index_list('t')") == 1


def test_other_indexes_are_made(till):
    till.script(f"""{TABLE}; CREATE INDEX stored ON t(c); CREATE INDEX whole ON t(round(a));
        CREATE TABLE pragma_index_info(a UNIQUE, b AS (round(a, 2)));
        EXPLAIN CREATE INDEX never ON t(b); VACUUM""")
    assert till.one("SELECT count(*) FROM sqlite_schema WHERE type = 'index'") == 4


def test_a_shop_that_has_such_an_index_can_still_be_looked_after(cluster, volume, stream, tmp_path):
    with closing(sqlite3.connect(tmp_path / "shop.db")) as file:
        file.executescript(f"{SHOP}; CREATE INDEX i ON stock(round(count, 2))")
    cluster.run("import", volume, tmp_path / "shop.db")
    till = stream().script(f"""{SELL}; VACUUM; REINDEX; ANALYZE; CREATE INDEX j ON stock(count);
        CREATE INDEX IF NOT EXISTS i ON stock(round(count, 2)); ALTER TABLE stock ADD a;
        ALTER TABLE stock DROP a; ALTER TABLE stock RENAME count TO n;
        ALTER TABLE stock RENAME TO s""")
    assert till.one("PRAGMA integrity_check") == "ok"
    cluster.run("restore", volume, "--lsn", "1")
    assert till.one(TEA) == 10
