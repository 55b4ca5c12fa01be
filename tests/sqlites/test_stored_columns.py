"""Any update works a STORED column out anew, so its index needs one SQLite."""

import re
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

TABLE = """CREATE TABLE sales(id INTEGER PRIMARY KEY, price REAL, paid, memo,
    total AS (round(price, 2)) STORED, twice AS (total * 2));"""
ROWS = "INSERT INTO sales(price) VALUES (1.234), (9);"
INDEX = "CREATE INDEX by_total ON sales(total);"
PAY_AND_CHECK = "UPDATE sales SET paid = 1; PRAGMA integrity_check"


@pytest.fixture
def other(till):
    """A till whose SQLite rounds in its own way."""
    till.create_function("round", 2, lambda *_: 9.0, deterministic=True)
    return till


def test_a_till_does_not_update_rows_behind_such_an_index(commands, other, refusal):
    commands.values(TABLE + INDEX + ROWS)
    assert '"by_total"' in refusal("UPDATE sales SET paid = 1")
    assert commands.values("SELECT id FROM sales WHERE total = 1.23") == [1]


@pytest.mark.parametrize("index", [INDEX, "CREATE INDEX i ON SALES(id) WHERE Twice > 9;"])
@pytest.mark.parametrize("by_migration", [False, True])
def test_a_node_indexes_only_its_own_values(commands, other, index, by_migration):
    def make():
        if by_migration:
            return commands.migrate({"1.sql": index})
        return commands.run("sql", commands.volume, index)

    # In so large a shop, a migration would build any other index by itself.
    other.executescript(f"{TABLE} {ROWS} CREATE TABLE big AS SELECT zeroblob(9000000)")
    commands.values("CREATE INDEX by_price ON sales(round(price))")
    code, printed = make()
    remedy = re.search(r"first run: (UPDATE .*2 \)\))", printed)
    assert code == 1 and remedy, printed
    commands.values(remedy[1])
    assert make()[0] == 0
    assert commands.values(PAY_AND_CHECK) == ["ok"]


@pytest.mark.parametrize("price", [1.234, 9])
def test_sales_during_a_migration_bring_no_other_values_into_its_index(commands, other, price):
    """The rows are the node's own when it starts. Only on a price of 9 does the till agree."""
    commands.values(TABLE + ROWS)
    other.execute("CREATE TABLE big AS SELECT zeroblob(9000000)")
    sale, sold = f"INSERT INTO sales(price) VALUES ({price})", 0
    other.executescript(f"BEGIN IMMEDIATE; {sale}")
    with ThreadPoolExecutor() as pool:
        migration = pool.submit(commands.migrate, {"1.sql": INDEX})
        # Meanwhile it can read the shop, and cannot see the first sale.
        with pytest.raises(TimeoutError):
            migration.result(1)
        other.commit()
        while not migration.done():
            try:
                other.execute(sale)
                sold += 1
            except sqlite3.Error:
                assert '"by_total"' in other.execute("SELECT fencepost_error()").fetchone()[0]
    code, printed = migration.result()
    assert (code, "first run: UPDATE" in printed) == (price != 9, price != 9), printed
    assert commands.values(PAY_AND_CHECK) == ["ok"]
    assert commands.values("SELECT count(*) FROM sales WHERE total IN (1.23, 9)") == [3 + sold]


def test_also_in_a_table_that_is_new_in_its_transaction(commands, other):
    other.executescript(TABLE + ROWS)
    copy = TABLE.replace("sales", "new") + "INSERT INTO new SELECT * FROM sales; DROP TABLE sales;"
    script = f"BEGIN; {copy} ALTER TABLE new RENAME TO sales; {INDEX} COMMIT"
    code, printed = commands.run("sql", commands.volume, script)
    assert code == 1 and "first run: UPDATE" in printed, printed


def test_an_import_gives_it_the_nodes_values(commands, file):
    trigger = "CREATE TRIGGER t AFTER UPDATE OF memo ON sales BEGIN DELETE FROM sales; END;"
    code, printed = commands.run("import", commands.volume, file(TABLE + INDEX + trigger + ROWS))
    assert code == 0 and "in 1 rows" in printed, printed
    assert commands.values(PAY_AND_CHECK) == ["ok"]
    assert commands.values("SELECT total FROM sales ORDER BY total") == [1.23, 9]


def test_it_is_shared_if_it_is_listed_or_a_program_s_own(commands, till, tmp_path):
    with closing(sqlite3.connect(tmp_path / "shop.db")) as db:
        db.create_function("own", 1, str, deterministic=True)
        db.executescript("""CREATE TABLE t(a INT, b AS (a * 2) STORED UNIQUE,
            c AS (own(a)) STORED UNIQUE, d AS (round(a)) STORED); INSERT INTO t VALUES (4)""")
        db.backup(till)
    assert commands.values("SELECT b FROM t WHERE c = '4'") == [8]
