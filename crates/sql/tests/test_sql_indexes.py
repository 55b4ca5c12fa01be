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
        "CREATE INDEX i ON stock(printf(('%.2f'), count))",
        "CREATE INDEX i ON stock(format('%.2' || 'f', count))",
        "CREATE INDEX i ON stock(printf(item, count))",
        "CREATE TABLE t(a, c AS (b + 1) UNIQUE, b AS (round(a, 2)))",
        f"{TABLE}; CREATE INDEX main.i ON t(b)",
        f"{TABLE}; ALTER TABLE t RENAME b TO d; ALTER TABLE t RENAME TO u; CREATE INDEX i ON U(d)",
        'CREATE TABLE "t t"(a, "b b" AS (round(a, 2)), UNIQUE (a, "b b"))',
    ],
)
def test_an_index_that_rounds_is_refused_with_its_whole_request(till, sql):
    with pytest.raises(SqlError, match=r"INVALID.* rounds"):
        till.script(f"{SELL}; {sql}")
    assert (till.one(TEA), till.one("SELECT count(*) FROM sqlite_schema")) == (10, 2)


def test_a_statement_that_once_did_nothing_is_refused_when_it_makes_the_index(till):
    make = "CREATE INDEX IF NOT EXISTS i ON stock(round(count, 2))"
    with pytest.raises(SqlError, match=r"INVALID.* rounds"):
        till.run("CREATE INDEX i ON stock(count)", make, "DROP INDEX i", make)


def test_a_text_or_a_function_is_no_column_of_that_name(till):
    till.script("""CREATE TABLE t(a, date AS (round(a, 2)));
        CREATE INDEX i ON t(a ->> 'date', coalesce(a, 'date'), date(a)) WHERE a = 'date'""")
    assert till.one("SELECT count(*) FROM pragma_index_list('t')") == 1


def test_other_indexes_are_made(till):
    till.script(f"""{TABLE}; CREATE INDEX stored ON t(c); CREATE INDEX whole ON t(round(a));
        CREATE TABLE pragma_index_info(a UNIQUE, b AS (round(a, 2)));
        CREATE INDEX padded ON t(printf(('%05d of 100%%f'), a), format("%s", a), round(a, (0)));
        EXPLAIN CREATE INDEX never ON t(b); VACUUM""")
    assert till.one("SELECT count(*) FROM sqlite_schema WHERE type = 'index'") == 5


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


@pytest.mark.parametrize("column", ["TEXT DEFAULT 0.00", "varchar(9) NOT NULL DEFAULT (-1.50)"])
def test_an_index_on_a_default_that_versions_spell_differently_is_refused(till, column):
    with pytest.raises(SqlError, match=r"INVALID.* in quotes"):
        till.script(f"ALTER TABLE stock ADD a {column}; CREATE INDEX i ON stock(a)")
    till.script("""CREATE TABLE t(a TEXT DEFAULT '0.00', b TEXT DEFAULT 0, c TEXT DEFAULT 1.5,
        d REAL DEFAULT 0.00, e DECIMAL(9, 2) DEFAULT 0.00, f TEXT DEFAULT 0.00);
        CREATE INDEX i ON t(a, b, c, d, e)""")


@pytest.fixture
def misrounded(cluster, volume, stream, tmp_path):
    """A stream on a shop whose indexes were filled by an SQLite that rounds 2.675 to 9."""
    with closing(sqlite3.connect(tmp_path / "shop.db")) as file:
        file.create_function("round", 2, lambda *_: 9.0, deterministic=True)
        file.executescript(f"""{SHOP}; CREATE TABLE prices(a, b AS (round(a, 2)) UNIQUE);
            CREATE INDEX rounded ON prices(round(a, 2)); INSERT INTO prices VALUES (2.675)""")
    cluster.run("import", volume, tmp_path / "shop.db")
    return stream()


FIND = "SELECT count(*) FROM prices WHERE round(a, 2) = round(2.675, 2)"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the index is searched as it is")
def test_a_node_finds_a_row_in_an_index_that_another_sqlite_has_rounded(misrounded):
    assert misrounded.one(FIND) == 1


def test_such_an_index_can_be_mended(misrounded):
    assert misrounded.one("PRAGMA integrity_check(1)") != "ok"
    misrounded.run("ANALYZE", "VACUUM", "REINDEX")
    assert misrounded.one(FIND) == 1


def test_changes_are_counted_beside_such_an_index(misrounded):
    add = "INSERT INTO prices SELECT 1 WHERE changes() = 1"
    misrounded.run("BEGIN IMMEDIATE", SELL, add, "COMMIT")
    assert misrounded.one("SELECT count(*) FROM prices NOT INDEXED") == 2


def test_keys_are_deferred_beside_such_an_index(misrounded):
    misrounded.script("CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(id REFERENCES p)")
    inserts = "INSERT INTO c VALUES (1)", "INSERT INTO p VALUES (1)"
    misrounded.run("PRAGMA defer_foreign_keys = ON", "BEGIN", *inserts, "COMMIT")
    assert misrounded.one("SELECT count(*) FROM c") == 1


def test_a_table_with_such_a_constraint_can_be_rebuilt_and_gets_no_more(misrounded):
    misrounded.script("""BEGIN; CREATE TABLE n(a, code UNIQUE, b AS (round(a, 2)) UNIQUE);
        INSERT INTO n(a) SELECT a FROM prices; DROP TABLE prices; ALTER TABLE n RENAME TO prices;
        CREATE INDEX rounded ON prices(round(a, 2)); COMMIT""")
    assert misrounded.one(FIND) == 1
    with pytest.raises(SqlError, match=r"INVALID.* rounds.* for more"):
        misrounded.run("CREATE INDEX more ON prices(b, a)")
