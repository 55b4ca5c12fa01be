"""SQLite refuses many a statement by its copy of the schema, which may be out of date."""

import sqlite3
from contextlib import closing, nullcontext

import pytest

import fencepost

# Another's change, and a statement that only that change allows.
CHANGES = {
    "values": ("ALTER TABLE stock ADD price", "INSERT INTO stock VALUES (1, 2, 3)"),
    "column": ("ALTER TABLE stock DROP count", "ALTER TABLE stock ADD count"),
    "index": ("DROP INDEX items", "CREATE INDEX items ON stock(count)"),
    "query": ("ALTER TABLE stock ADD price", "SELECT * FROM stock UNION SELECT 1, 2, 3"),
}


@pytest.fixture
def shop(extension, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls)) as db:
        db.executescript("CREATE TABLE stock(item, count); CREATE INDEX items ON stock(item)")
        yield db


@pytest.fixture
def change(shop, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls)) as db:
        yield db.executescript


@pytest.mark.parametrize("case", CHANGES)
@pytest.mark.parametrize("way", ["execute", "block"])
def test_no_error_comes_from_an_old_schema(shop, change, case, way):
    earlier, sql = CHANGES[case]
    change(earlier)
    with shop if way == "block" else nullcontext():
        shop.execute(sql).fetchall()
    shop.commit()
    assert shop.execute("SELECT count(*) FROM stock").fetchall() == [(case == "values",)]


def test_nor_for_many_rows(shop, change):
    change("ALTER TABLE stock ADD price")
    shop.executemany("INSERT INTO stock VALUES (?, 0, 0)", [[1], [2]])
    assert shop.execute("SELECT item FROM stock").fetchall() == [(1,), (2,)]


def test_many_rows_are_never_written_twice(shop, change):
    class Rows(list):
        """The table is away from the second row until the connection looks for it."""

        def __iter__(self):
            yield [1]
            if not moves:
                moves.append(change("ALTER TABLE stock RENAME TO away"))
                yield [2]

    def effects(sql):
        if "no_such_table" in sql:
            change("ALTER TABLE away RENAME TO stock")
        return plain(sql)

    moves, plain = [], shop._effects
    shop.isolation_level, shop._effects = None, effects
    with pytest.raises(sqlite3.OperationalError, match="no such table"):
        shop.executemany("INSERT INTO stock VALUES (?, 0)", Rows())


@pytest.mark.parametrize("script", ["{}", "PRAGMA foreign_keys = OFF; BEGIN; SELECT 1; {}; COMMIT"])
def test_nor_for_a_script(shop, change, script):
    earlier, sql = CHANGES["column"]
    change(earlier)
    shop.executescript(script.format(sql))
    assert shop.execute("SELECT count FROM stock").fetchall() == []


@pytest.mark.parametrize("way", ["execute", "block"])
def test_a_kept_query_follows_a_view_of_no_table(shop, change, way):
    view = "CREATE VIEW vat AS WITH rates(percent) AS (VALUES ({})) SELECT * FROM rates"
    for percent in 20, 25, 20:
        change(f"DROP VIEW IF EXISTS vat; {view.format(percent)}")
        with shop if way == "block" else nullcontext():
            assert shop.execute("SELECT * FROM vat WHERE ?", [1]).fetchall() == [(percent,)]
    shop.execute("SELECT * FROM vat WHERE ?", [1]).fetchall()
    change(f"DROP VIEW vat; {view.format(25)}")
    with pytest.raises(sqlite3.OperationalError, match="changed since"):
        shop.execute("INSERT INTO stock VALUES ('taxed', 20)")


def test_an_authorizer_that_is_set_after_a_failed_write_makes_no_read_stale(shop, change):
    change("""CREATE TABLE shops(id UNIQUE); CREATE VIRTUAL TABLE map USING rtree(id, west, east);
        CREATE TRIGGER added AFTER INSERT ON shops BEGIN INSERT INTO map VALUES (new.id, 1, 2); END;
        INSERT INTO shops VALUES (1)""")
    shop.isolation_level = None
    with pytest.raises(sqlite3.IntegrityError):
        shop.execute("INSERT INTO shops VALUES (2), (3), (1)")
    shop.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
    change("CREATE TABLE later(count)")
    assert shop.execute("SELECT 1 FROM sqlite_schema WHERE name = 'later'").fetchall() == [(1,)]


def test_local_tables_need_no_node(extension, start_cluster):
    cluster = start_cluster(nodes=1)
    with closing(fencepost.connect("shop", cluster.urls, isolation_level=None, timeout=1)) as db:
        db.executescript("CREATE TABLE stock(item); CREATE TEMP TABLE basket(item)")
        cluster.nodes[0].kill()
        db.executescript("INSERT INTO basket VALUES (1)")
        with pytest.raises(sqlite3.OperationalError, match="duplicate column"):
            db.execute("ALTER TABLE basket ADD item")


def test_an_error_is_that_of_the_current_schema(shop, change):
    change("DROP TABLE stock")
    with pytest.raises(sqlite3.OperationalError, match="no such table"):
        shop.execute("ALTER TABLE stock ADD count")


def test_a_statement_that_fails_as_it_runs_is_not_run_again(shop):
    calls = []
    shop.create_function("fail", 0, lambda: calls.append(1) or 1 / 0)
    with pytest.raises(sqlite3.OperationalError, match="function raised"):
        shop.execute("INSERT INTO stock VALUES (1, fail())")
    assert calls == [1]


def test_a_refused_statement_lets_no_sale_fail_its_transaction(shop, change):
    shop.execute("BEGIN")
    with pytest.raises(sqlite3.OperationalError, match="duplicate column"):
        shop.execute("ALTER TABLE stock ADD count")
    change("INSERT INTO stock VALUES (1, 1)")
    shop.execute("INSERT INTO stock VALUES (2, 2)")
    shop.commit()
    assert shop.execute("SELECT item FROM stock").fetchall() == [(1,), (2,)]
