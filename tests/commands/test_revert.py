"""`fencepost revert` puts back what a commit did, and nothing that came later."""

import json
import random
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

ITEMS = """CREATE TABLE item(sku INTEGER PRIMARY KEY, price, count);
INSERT INTO item VALUES (1, 100, 10), (2, 200, 20), (3, 300, 30), (4, 400, 40);"""


@pytest.fixture
def shop(commands):
    return Shop(commands)


class Shop:
    def __init__(self, commands):
        self.commands = commands

    def sql(self, sql):
        return self.commands.values(sql)

    def push(self, sql, note="push"):
        self.sql(f"BEGIN; SELECT fencepost_note('{note}'); {sql}; COMMIT")

    def revert(self, *options, note="push"):
        """The exit code, the volume's line, and what was left."""
        volume = ["--volume", self.commands.volume]
        code, printed = self.commands.run("revert", *volume, "--note", note, "--json", *options)
        lines = [json.loads(line) for line in printed.splitlines()]
        left = [it for it in lines if "left" in it]
        left = [(it["table"], *it["key"].values(), it["left"], *it["columns"]) for it in left]
        return code, lines[0], left

    def refusal(self, *options):
        volume = self.commands.volume
        log = self.commands.run("log", volume)
        code, line, _ = self.revert(*options)
        assert (code, line["state"]) == (1, "failed")
        assert self.commands.run("log", volume) == log
        return line["message"]


def test_it_goes_by_column_and_applies_once(shop):
    shop.sql(ITEMS)
    shop.push(
        "UPDATE item SET price = 1 WHERE sku < 4; DELETE FROM item WHERE sku = 4;"
        "INSERT INTO item VALUES (5, 1, 50), (6, 1, 60)"
    )
    shop.sql("UPDATE item SET count = count - 1 WHERE sku IN (1, 6)")
    shop.sql("UPDATE item SET price = 222 WHERE sku = 2; DELETE FROM item WHERE sku = 3")
    sold = shop.sql("SELECT * FROM item")

    rehearsed = shop.revert("--dry-run")
    assert shop.sql("SELECT * FROM item") == sold
    assert shop.revert("--dry-run") == rehearsed == shop.revert()
    code, line, left = rehearsed
    assert (code, line["rows"]) == (0, {"inserted": 1, "updated": 1, "deleted": 1})
    assert left == [("item", 2, "changed", "price"), ("item", 3, "deleted"), ("item", 6, "changed")]
    rows = shop.sql("SELECT concat_ws(' ', sku, price, count) FROM item")
    assert rows == ["1 100 9", "2 222 20", "4 400 40", "6 1 59"]

    shop.sql("UPDATE item SET price = 1")
    assert shop.revert()[1]["state"] == shop.revert("--dry-run")[1]["state"] == "done"
    assert shop.sql("SELECT DISTINCT price FROM item") == [1]


def test_copies_that_run_together_undo_each_commit_once_and_the_newest_first(shop, cluster):
    shop.sql(ITEMS)
    for _ in range(3):
        shop.push("UPDATE item SET price = price + 1")
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(lambda _: shop.revert(), range(4)))
    assert [(code, left) for code, _, left in runs] == [(0, [])] * 4
    assert shop.sql("SELECT price FROM item") == [100, 200, 300, 400]
    assert cluster.run("log", shop.commands.volume).count("revert of push") == 3


def test_since_and_table_narrow_it(shop):
    shop.sql(ITEMS + "CREATE TABLE audit(what)")
    shop.push("UPDATE item SET count = 0")
    last = shop.commands.run("log", shop.commands.volume, "--json")[1].splitlines()[-1]
    shop.push("UPDATE item SET price = 0; INSERT INTO audit VALUES ('prices')")
    assert "no table items" in shop.refusal("--table=items")
    assert shop.revert("--since", json.loads(last)["time"], "--table=ITEM")[0] == 0
    assert shop.sql("SELECT sum(price) a, sum(count) b FROM item") == [1000, 0]
    assert shop.sql("SELECT * FROM audit") == ["prices"]


def test_a_migration_is_counted_and_undone_by_its_name_and_does_not_run_again(shop, commands):
    shop.sql(ITEMS)
    scripts = {"001-Raise.sql": "UPDATE item SET price = 0; DELETE FROM item WHERE sku = 1"}
    assert "rows: 0 inserted, 3 updated, 1 deleted" in commands.migrate(scripts, "--dry-run")[1]
    assert commands.migrate(scripts)[0] == 0
    code, printed = commands.run("revert", "--prefix", commands.volume, "--note=001-Raise.sql")
    assert code == 1 and 'did you mean "001-raise"?' in printed
    assert shop.revert(note="001-raise")[0] == 0
    assert "1 already current" in commands.migrate(scripts)[1]
    assert shop.sql("SELECT price FROM item") == [100, 200, 300, 400]


@pytest.mark.parametrize(
    "change", ["ALTER TABLE item ADD size", "CREATE INDEX i ON item(price)", "CREATE TABLE t(a)"]
)
def test_a_change_of_the_schema_is_refused_before_anything_is_undone(shop, change):
    shop.sql(ITEMS)
    shop.push(f"UPDATE item SET price = 0; {change}")
    shop.push("UPDATE item SET count = 0")
    assert "changed the schema" in shop.refusal()


def test_no_foreign_key_takes_a_later_sale_away(shop):
    shop.sql(
        "CREATE TABLE item(sku PRIMARY KEY, part_of REFERENCES item ON DELETE CASCADE);"
        "CREATE TABLE line(id INTEGER PRIMARY KEY, sku REFERENCES item ON DELETE CASCADE)"
    )
    shop.push(
        "INSERT INTO item VALUES ('a', NULL), ('b', 'a'), ('c', 'b'), ('sold', NULL);"
        "INSERT INTO line VALUES (1, 'c')"
    )
    shop.sql("INSERT INTO line VALUES (2, 'sold')")
    assert shop.revert()[2] == [("item", "sold", "referred")]
    assert shop.sql("SELECT * FROM line") == [2, "sold"]
    assert shop.sql("SELECT sku FROM item") == ["sold"]


def test_nor_does_a_constraint_that_replaces(shop):
    shop.sql("CREATE TABLE t(id INTEGER PRIMARY KEY, code UNIQUE ON CONFLICT REPLACE)")
    shop.sql("INSERT INTO t VALUES (1, 'a')")
    shop.push("UPDATE t SET code = 'b'")
    shop.sql("INSERT INTO t VALUES (2, 'a')")
    assert "UNIQUE" in shop.refusal()


@pytest.mark.parametrize("later", [0, 1])
def test_a_total_that_a_trigger_keeps_stays_right(shop, later):
    # With one later change, the undo's trigger gives the total just the value that the push did.
    shop.sql(
        ITEMS
        + "CREATE TABLE a_total(id INTEGER PRIMARY KEY, n); INSERT INTO a_total VALUES (1, 100);"
        "CREATE TRIGGER up AFTER UPDATE OF count ON item BEGIN "
        "UPDATE a_total SET n = n + new.count - old.count; END;"
    )
    shop.push("UPDATE item SET count = count + 5 WHERE sku = 1")
    shop.sql(f"UPDATE item SET count = count + {5 * later} WHERE sku = 2")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT n, (SELECT sum(count) FROM item) FROM a_total") == [100 + 5 * later] * 2


def test_a_full_text_index_follows_by_its_triggers_or_is_refused(shop):
    shop.sql(
        "CREATE TABLE item(id INTEGER PRIMARY KEY, name); CREATE VIRTUAL TABLE f USING fts5(name);"
        "CREATE VIRTUAL TABLE by_hand USING fts5(name);"
        "CREATE TRIGGER i AFTER INSERT ON item BEGIN "
        "INSERT INTO f(rowid, name) VALUES (new.id, new.name); END;"
        "CREATE TRIGGER d AFTER DELETE ON item BEGIN DELETE FROM f WHERE rowid = old.id; END;"
    )
    shop.push("INSERT INTO item VALUES (1, 'pushed tea'); INSERT INTO by_hand VALUES ('tea')")
    shop.sql("INSERT INTO item VALUES (2, 'later tea')")
    assert "virtual table by_hand" in shop.refusal()
    assert shop.revert("--table=item")[0] == 0
    assert shop.sql("SELECT name FROM f('tea')") == ["later tea"]


def test_a_rowid_that_has_gone_to_another_row_is_not_trusted(shop):
    shop.sql("CREATE TABLE t(name, price); INSERT INTO t VALUES ('a', 1), ('b', 2), ('c', 0)")
    shop.push("UPDATE t SET price = 0 WHERE name = 'b'")
    shop.sql("DELETE FROM t WHERE name = 'a'")
    shop.sql("VACUUM")
    assert shop.sql("SELECT name FROM t WHERE rowid = 2") == ["c"]
    assert len(shop.revert()[2]) == 1
    assert shop.sql("SELECT price FROM t WHERE name = 'c'") == [0]


VALUES = ["NULL", "1", "1.0", "'a'", "'A'", "'1'", "x'00ff'", "9e999", "-9e999", "0.1 + 0.2"]
VALUES += ["-9223372036854775808", "'it''s' || char(0, 10)", "CAST(x'ff' AS TEXT)", "''"]
TABLES = {
    "by_id": "(k INTEGER PRIMARY KEY, a, b TEXT COLLATE NOCASE, c REAL, g AS (k + 1) STORED)",
    "by_two": "(k, a, b, c, z DEFAULT 'z', PRIMARY KEY (z, k)) WITHOUT ROWID",
    "`by ``rowid`": "(k UNIQUE, a, b, c NUMERIC)",
}


@pytest.mark.parametrize("seed", range(3))
def test_any_values_come_back_exactly(shop, cluster, tmp_path, seed):
    dice = random.Random(seed)

    def writes(count):
        for _ in range(count):
            table, key = dice.choice(list(TABLES)), dice.randrange(40)
            a, b, c = dice.choices(VALUES, k=3)
            yield dice.choice(
                [
                    f"REPLACE INTO {table}(k, a, b, c) VALUES ({key}, {a}, {b}, {c})",
                    f"UPDATE {table} SET {dice.choice('abc')} = {a} WHERE k % 7 = {key % 7}",
                    f"DELETE FROM {table} WHERE k = {key}",
                ]
            )

    def content(name):
        cluster.run("export", shop.commands.volume, str(tmp_path / name))
        db = sqlite3.connect(tmp_path / name)
        db.text_factory = lambda text: ("text", text)
        rows = [repr(db.execute(f"SELECT * FROM {it} ORDER BY k").fetchall()) for it in TABLES]
        db.close()
        return rows

    shop.sql(";".join(f"CREATE TABLE {name}{rest}" for name, rest in TABLES.items()))
    shop.push(";".join(writes(400)), note="stock")
    first = content("first")
    shop.push(";".join(writes(100)))
    assert content("pushed") != first
    code, line, left = shop.revert()
    assert (code, left) == (0, []), line
    assert content("reverted") == first
