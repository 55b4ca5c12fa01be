"""No index is made that a till with another version of SQLite would read wrongly."""

import sqlite3
from contextlib import closing

import pytest
from hrana import COUNT_TO, SELL, SHOP, TEA, SqlError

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


@pytest.fixture(params=["UTF-8", "UTF-16be"])
def misrounded(request, cluster, volume, stream, tmp_path):
    """A stream on a shop whose indexes were filled by an SQLite that rounds 2.675 to 9."""
    with closing(sqlite3.connect(tmp_path / "shop.db")) as file:
        file.create_function("round", 2, lambda *_: 9.0, deterministic=True)
        file.executescript(f"""PRAGMA encoding = '{request.param}';
            CREATE TABLE sales(pounds, till); CREATE INDEX rounded ON sales(round(pounds, 2));
            CREATE INDEX by_till ON sales(till); INSERT INTO sales VALUES (2.675, 1);
            CREATE TABLE prices(a, b AS (round(a, 2)) UNIQUE); INSERT INTO prices VALUES (2.675);
            CREATE TABLE voids(a); CREATE TRIGGER void AFTER INSERT ON voids
            BEGIN DELETE FROM sales WHERE round(pounds, 2) = round(new.a, 2); END""")
    cluster.run("import", volume, tmp_path / "shop.db")
    return stream()


FIND = "SELECT count(*) FROM sales WHERE round(pounds, 2) = round(2.675, 2)"


def test_no_answer_comes_from_an_index_that_another_sqlite_has_rounded(misrounded):
    for statements in (
        [FIND],
        ["SELECT a FROM prices WHERE b = round(2.675, 2)"],
        ["INSERT OR IGNORE INTO prices VALUES (2.675)"],
        ["UPDATE sales SET till = 2 WHERE round(pounds, 2) = round(2.675, 2)"],
        ["INSERT INTO voids VALUES (2.675)"],
        ["BEGIN", "SAVEPOINT s", "REINDEX", FIND, "ROLLBACK TO s", FIND],
        ["ALTER TABLE prices RENAME TO p", "SELECT a FROM p WHERE b = 1"],
    ):
        with pytest.raises(SqlError, match=r"SQLITE_CORRUPT_INDEX.* rounds"):
            misrounded.run(*statements)
        misrounded.send({"type": "close"})


def test_other_statements_go_on_beside_such_an_index_and_can_mend_it(misrounded):
    misrounded.run("INSERT INTO sales VALUES (1, 2)")
    assert misrounded.one("SELECT pounds FROM sales WHERE till = 1") == 2.675
    assert misrounded.one(FIND.replace("sales", "sales NOT INDEXED")) == 1
    assert misrounded.one("PRAGMA integrity_check(1)") != "ok"
    misrounded.run("ANALYZE", "VACUUM", "REINDEX", "DROP TABLE prices")
    assert misrounded.one(FIND) == 1


@pytest.mark.parametrize("column", ["TEXT DEFAULT 0.00", "varchar(9) NOT NULL DEFAULT (-1.50)"])
def test_an_index_on_a_default_that_versions_spell_differently_is_refused(till, column):
    with pytest.raises(SqlError, match=r"INVALID.* in quotes"):
        till.script(f"ALTER TABLE stock ADD a {column}; CREATE INDEX i ON stock(a)")
    till.script("""CREATE TABLE t(a TEXT DEFAULT '0.00', b TEXT DEFAULT 0, c TEXT DEFAULT 1.5,
        d REAL DEFAULT 0.00, e DECIMAL(9, 2) DEFAULT 0.00, f TEXT DEFAULT 0.00);
        CREATE INDEX i ON t(a, b, c, d, e)""")


@pytest.fixture
def imported(cluster, volume, stream, tmp_path):
    """Runs a script with another function of this name, and gives a stream on the result."""

    def start(name, function, script):
        with closing(sqlite3.connect(tmp_path / "shop.db")) as file:
            file.create_function(name, -1, function, deterministic=True)
            file.executescript(script)
        cluster.run("import", volume, tmp_path / "shop.db")
        return stream()

    return start


def test_the_faults_of_one_index_do_not_hide_those_of_another(imported):
    script = f"""CREATE TABLE t(a, b); CREATE INDEX i ON t(round(a, 2));
        CREATE INDEX j ON t(round(b, 2));
        {COUNT_TO.format(200)} INSERT INTO t SELECT 1, iif(i < 200, 9, 1) FROM n"""
    with pytest.raises(SqlError, match="SQLITE_CORRUPT_INDEX"):
        imported("round", lambda *_: 9.0, script).run("SELECT * FROM t WHERE round(b, 2) = 1")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the check takes the request's time")
def test_a_sound_index_that_rounds_can_be_searched_however_long_its_check(imported):
    script = f"""CREATE TABLE t(a, b); CREATE INDEX slow ON t(a, round(hex(zeroblob(b)), 2));
        {COUNT_TO.format(50_000)} INSERT INTO t SELECT i, 2000000 FROM n"""
    try:
        assert imported("zeroblob", lambda _: b"\0", script).one("SELECT b FROM t WHERE a = 5")
    except SqlError as error:
        assert "the index slow" in str(error)
        raise TimeoutError from error
