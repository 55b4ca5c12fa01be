"""An index on which versions of SQLite may differ is for the nodes alone."""

import sqlite3
from contextlib import closing

import pytest

import fencepost

SHOP = """CREATE TABLE sales(id INTEGER PRIMARY KEY, kg REAL, price REAL, memo);
    CREATE INDEX by_kg ON sales(kg); CREATE TABLE stock(count); INSERT INTO stock VALUES (10);
    WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 999)
    INSERT INTO sales(kg, price, memo)
    SELECT 0.25 * (1 + i % 8), (101 + i / 8 * 7) / 100.0, zeroblob(iif(i = 500, 20000, 90))
    FROM n;"""
TOTAL = "round(kg * price, 2)"
INDEX = f"CREATE INDEX by_total ON sales({TOTAL});"
FIND = f"SELECT id FROM sales WHERE {TOTAL} = 0.25"
COUNT = "SELECT count(*) FROM sales NOT INDEXED"
CHECK = "PRAGMA integrity_check"


@pytest.fixture
def shop(commands):
    commands.values(SHOP)
    code, printed = commands.migrate({"1.sql": INDEX})
    assert code == 0, printed
    return commands


def test_a_node_uses_it_freely(shop):
    shop.values("DELETE FROM sales WHERE id > 900; CREATE INDEX shown ON sales(kg || '')")
    assert (shop.values(FIND), shop.values(CHECK)) == ([1], ["ok"])


@pytest.mark.parametrize(
    "sql",
    [
        FIND,
        CHECK,
        "INSERT INTO sales(kg, price) VALUES (1, 2.675)",
        "DELETE FROM sales WHERE id > 0",
        "DELETE FROM sales",
        "REINDEX by_total",
        f"BEGIN; DROP INDEX by_total; DELETE FROM sales WHERE id = 1; {INDEX} COMMIT",
        "BEGIN; PRAGMA quick_check; DELETE FROM sales WHERE id = 1; COMMIT",
        f"BEGIN; PRAGMA quick_check; {FIND}",
        f"VACUUM; {FIND}",
        f"BEGIN; DROP INDEX by_total; ROLLBACK; {FIND}",
        f"BEGIN; SAVEPOINT a; DROP INDEX by_total; ROLLBACK TO a; {FIND}",
    ],
)
def test_a_till_neither_searches_it_nor_writes_to_its_table(shop, refusal, sql):
    why = refusal(sql)
    assert all(part in why for part in ('"by_total"', "round()", "SQL over HTTP")), why
    assert (shop.values(COUNT), shop.values(CHECK)) == ([1000], ["ok"])


@pytest.mark.parametrize("before", ["", "VACUUM;", "UPDATE stock SET count = 9;"])
@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO sales(kg, price) VALUES (1, 2.675)",
        # Only the last page of the value changes.
        "UPDATE sales SET memo = CAST(zeroblob(19999) || x'01' AS BLOB) WHERE id = 501",
    ],
)
def test_nor_when_it_would_leave_a_partial_index_alone(commands, till, refusal, before, write):
    commands.values(f"{SHOP} CREATE INDEX big ON sales(id) WHERE {TOTAL} > 1000")
    till.backup(sqlite3.connect(":memory:"))
    till.executescript(f"SELECT max(memo) FROM sales; {before}")
    assert "may not write to its table" in refusal(write)


@pytest.mark.parametrize("walk", ["ANALYZE", "PRAGMA quick_check"])
def test_nor_while_a_cursor_keeps_the_lock_of_a_statement_that_walked_it(shop, till, refusal, walk):
    with closing(till.execute("SELECT id FROM sales NOT INDEXED")):
        till.execute(walk).fetchall()
        assert "by_total" in refusal(lambda: till.execute(FIND))


def test_nor_while_a_check_waits_at_its_row(shop, till, refusal):
    def search():
        with closing(till.execute("SELECT * FROM pragma_quick_check UNION ALL VALUES (1), (2)")):
            till.execute(FIND)

    assert "by_total" in refusal(search)


def test_the_package_raises_the_remedy(shop, cluster, extension):
    with closing(fencepost.connect(shop.volume, cluster.urls)) as db:
        for sql in FIND, "DELETE FROM sales", "CREATE INDEX i ON stock(round(count))":
            with pytest.raises(sqlite3.OperationalError, match="SQL over HTTP"), db:
                db.execute(sql)


def test_a_refused_statement_leaves_no_entry_in_another_index(shop, till):
    shop.values("CREATE INDEX by_price ON sales(price)")
    till.execute("BEGIN")
    with pytest.raises(sqlite3.OperationalError):
        till.execute("INSERT INTO sales(kg, price) VALUES (1, 1)")
    assert not till.in_transaction


def test_a_till_does_all_else_and_is_free_once_it_has_dropped_the_index(shop, till, refusal):
    till.executescript("""UPDATE stock SET count = 9; ANALYZE; VACUUM; PRAGMA quick_check;
        ALTER TABLE sales ADD paid NOT NULL DEFAULT 1; CREATE INDEX by_price ON sales(price);
        ALTER TABLE sales RENAME TO s; ALTER TABLE s RENAME TO sales""")
    assert till.execute(FIND.replace("WHERE", "NOT INDEXED WHERE")).fetchall() == [(1,)]
    till.backup(sqlite3.connect(":memory:"))
    assert "by_total" in refusal(FIND)
    assert till.serialize() and "by_total" in refusal(FIND)
    assert shop.values(CHECK) == ["ok"]
    till.executescript("""DROP INDEX by_total; BEGIN; CREATE INDEX cents ON sales(kg * price);
        DELETE FROM sales WHERE id > 900; COMMIT; DELETE FROM sales WHERE id > 800""")
    assert (shop.values(COUNT), shop.values(CHECK)) == ([800], ["ok"])


def test_a_till_that_is_open_hears_of_a_new_one(commands, till, refusal):
    till.executescript(SHOP)
    commands.values(INDEX)
    assert "by_total" in refusal("DELETE FROM sales WHERE id = 1")


def test_a_till_keeps_an_index_on_its_own_function(commands, till):
    till.create_function("own", 1, str, deterministic=True)
    till.executescript(
        f"{SHOP} CREATE INDEX mine ON sales(own(id)); DELETE FROM sales WHERE id = 1"
    )
    assert till.execute("SELECT id FROM sales WHERE own(id) = '2'").fetchall() == [(2,)]


@pytest.mark.parametrize("mode", ["DELETE", "WAL", "piped"])
def test_the_command_rebuilds_what_it_imports(commands, file, mode):
    unique = "CREATE TABLE t(a, b AS (round(a, 2)) UNIQUE); INSERT INTO t VALUES (2.675)"
    path = file(f"PRAGMA journal_mode = {mode}; {SHOP} {INDEX} {unique}")
    before = path.read_bytes()
    with commands.start("import", commands.volume, "-" if mode == "piped" else path) as run:
        run.stdin.buffer.write(before if mode == "piped" else b"")
        printed, errors = run.communicate()
    assert run.returncode == 0 and "by_total" in printed, errors
    assert (commands.values(FIND), commands.values(CHECK)) == ([1], ["ok"])
    assert path.read_bytes() == before


def test_an_index_that_cannot_be_rebuilt_stops_the_import(commands, tmp_path):
    with closing(sqlite3.connect(tmp_path / "shop.db")) as db:
        db.create_function("round", 2, lambda value, _: value, deterministic=True)
        db.executescript("""CREATE TABLE t(a); CREATE UNIQUE INDEX once ON t(round(a, 1));
            INSERT INTO t VALUES (1.01), (1.02)""")
    code, printed = commands.run("import", commands.volume, tmp_path / "shop.db")
    assert code == 1 and '"once"' in printed and "UNIQUE" in printed, printed
    assert commands.run("head", commands.volume)[0] == 1


def test_a_copy_into_a_volume_cannot_rebuild_it(commands, cluster, till, refusal, file):
    with closing(sqlite3.connect(file(SHOP + INDEX), uri=True)) as db:
        assert "`fencepost import` rebuilds it" in refusal(lambda: db.backup(till))
        with pytest.raises(sqlite3.OperationalError):
            db.execute(
                "VACUUM INTO ?", [f"file:{commands.volume}?vfs=fencepost&node={cluster.urls[0]}"]
            )
    assert commands.run("head", commands.volume)[0] == 1


def test_one_that_a_till_has_filled_earlier_is_mended_by_reindex(commands, file, plant):
    plant(file(SHOP + INDEX))
    assert (commands.values(FIND), commands.values(COUNT)) == ([], [1000])
    commands.values("REINDEX")
    assert commands.values(FIND) == [1]


def test_an_export_comes_with_its_name(shop):
    code, printed = shop.run("export", shop.volume, shop.folder / "copy.db")
    assert code == 0 and '"by_total"' in printed and "NOT INDEXED" in printed, printed


def test_a_replica_keeps_its_state_unless_its_readers_can_take_it(commands):
    replica = "replica", commands.volume, commands.folder / "copy.db", "--once"
    commands.values(SHOP)
    assert commands.run(*replica)[0] == 0
    commands.values(INDEX)
    code, printed = commands.run(*replica)
    assert code == 1 and '"by_total"' in printed and "--any-index" in printed, printed
    with closing(sqlite3.connect(commands.folder / "copy.db")) as reader:
        assert (
            reader.execute("SELECT 1 FROM sqlite_schema WHERE name = 'by_total'").fetchall() == []
        )
    assert commands.run(*replica, "--any-index")[0] == 0
    commands.values("DROP INDEX by_total")
    assert commands.run(*replica)[0] == 0


def test_a_migration_says_when_it_has_made_one(commands):
    scripts = {"1.sql": SHOP}
    assert "Warning" not in commands.migrate(scripts)[1]
    assert 'Warning: the index "by_total"' in commands.migrate(scripts | {"2.sql": INDEX})[1]
