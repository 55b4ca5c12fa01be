"""`fencepost revert` puts back what a commit did, and nothing that came later."""

import json
import random
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from .revert_shop import ITEMS, Shop


@pytest.fixture
def shop(commands):
    return Shop(commands)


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
    assert (code, line["rows"]) == (5, {"inserted": 1, "updated": 1, "deleted": 1})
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
    assert cluster.run("log", shop.commands.volume).count("revert of LSN") == 3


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
def test_a_total_that_a_trigger_keeps_is_put_back_once_or_listed(shop, later):
    shop.sql(
        ITEMS + "CREATE TABLE total(id INTEGER PRIMARY KEY, n); INSERT INTO total VALUES (1, 100);"
        "CREATE TRIGGER up AFTER UPDATE OF count ON item BEGIN "
        "UPDATE total SET n = n + new.count - old.count; END;"
    )
    shop.push("UPDATE item SET count = count + 5 WHERE sku = 1")
    shop.sql(f"UPDATE item SET count = count + {5 * later} WHERE sku = 2")
    assert shop.revert()[2] == [("total", 1, "changed", "n")] * later
    assert shop.sql("SELECT n FROM total") == [[100], [110]][later]
    shop.sql("UPDATE item SET count = count + 1 WHERE sku = 3")
    assert shop.sql("SELECT n FROM total") == [[101], [111]][later]


def test_no_trigger_and_no_action_of_a_key_touches_a_later_sale(shop):
    shop.sql(
        "CREATE TABLE item(sku PRIMARY KEY, code UNIQUE); INSERT INTO item VALUES ('old', 1);"
        "CREATE TABLE sale(id, sku, code REFERENCES item(code) ON UPDATE SET NULL);"
        "CREATE TRIGGER t AFTER DELETE ON item BEGIN DELETE FROM sale WHERE sku = old.sku; END;"
    )
    schema = shop.sql("SELECT sql FROM sqlite_schema")
    shop.push("INSERT INTO item VALUES ('new', 2); UPDATE item SET code = 3 WHERE sku = 'old'")
    shop.sql("INSERT INTO sale VALUES (1, 'new', NULL), (2, 'old', 3)")
    assert shop.revert()[2] == [("item", "old", "referred", "code")]
    assert shop.sql("SELECT concat(sku, code) FROM sale") == ["new", "old3"]
    assert shop.sql("SELECT sql FROM sqlite_schema") == schema


def test_a_later_change_is_kept_although_it_gives_the_same_value(shop):
    shop.sql(ITEMS)
    shop.push("UPDATE item SET count = 0 WHERE sku IN (1, 4); INSERT INTO item VALUES (5, 5, 5)")
    shop.sql("UPDATE item SET count = 7 WHERE sku = 1; DELETE FROM item WHERE sku >= 4")
    shop.sql("UPDATE item SET count = 0 WHERE sku = 1")
    shop.sql("INSERT INTO item(price, count) VALUES (44, 0), (5, 5)")
    later = shop.sql("SELECT * FROM item")
    rehearsed = shop.revert("--dry-run")
    assert rehearsed == shop.revert() and len(rehearsed[2]) == 3
    assert shop.sql("SELECT * FROM item") == later


def test_a_column_that_a_sale_has_given_its_old_value_is_listed(shop):
    shop.sql(ITEMS)
    shop.push("UPDATE item SET count = count + 1 WHERE sku = 1")
    shop.sql("UPDATE item SET count = count - 1 WHERE sku = 1")
    assert shop.revert()[2] == [("item", 1, "changed", "count")]


def test_a_row_that_a_trigger_ignores_is_listed_and_not_counted(shop):
    shop.sql(ITEMS + "CREATE TRIGGER t BEFORE INSERT ON item BEGIN SELECT RAISE(IGNORE); END;")
    shop.push("DELETE FROM item WHERE sku = 1")
    _, line, left = shop.revert()
    assert (line["rows"]["inserted"], left) == (0, [("item", 1, "trigger")])


def test_no_reference_comes_back_to_a_key_that_another_row_has_taken(shop):
    shop.sql(
        "CREATE TABLE guest(id INTEGER PRIMARY KEY, who); INSERT INTO guest VALUES (1, 'Ann');"
        "CREATE TABLE bill(id PRIMARY KEY, guest REFERENCES guest ON DELETE SET NULL);"
        "INSERT INTO bill VALUES (1, 1)"
    )
    shop.push("DELETE FROM guest")
    shop.sql("INSERT INTO guest(who) VALUES ('Bob')")
    assert shop.revert()[2] == [("bill", 1, "parent", "guest"), ("guest", 1, "changed")]
    assert shop.sql("SELECT guest FROM bill; SELECT id || who FROM guest") == [None, "1Bob"]


def test_two_changes_of_one_column_are_undone_in_turn(shop):
    shop.sql(ITEMS)
    shop.push("UPDATE item SET price = 1", note="first")
    shop.push("UPDATE item SET price = 2", note="second")
    assert shop.revert(note="second")[2] == shop.revert(note="first")[2] == []
    assert shop.sql("SELECT price FROM item") == [100, 200, 300, 400]


def test_lines_do_not_go_into_the_order_that_has_taken_their_orders_id(shop):
    shop.sql(
        "CREATE TABLE orders(id INTEGER PRIMARY KEY, who); INSERT INTO orders VALUES (1, 'Ann');"
        "CREATE TABLE line(item PRIMARY KEY, orders); INSERT INTO line VALUES ('tea', 1)"
    )
    shop.push("DELETE FROM orders; DELETE FROM line")
    shop.sql("INSERT INTO orders(who) VALUES ('Bob')")
    assert "wrong rows" in shop.refusal()


def test_a_key_that_differs_only_in_case_comes_back(shop):
    shop.sql("CREATE TABLE t(k PRIMARY KEY COLLATE NOCASE); INSERT INTO t VALUES ('fig')")
    shop.push("UPDATE t SET k = upper(k)")
    assert shop.revert()[2] == []
    assert shop.sql("SELECT k FROM t") == ["fig"]


def test_a_name_that_has_gone_to_another_column_is_refused(shop):
    shop.sql(ITEMS)
    shop.push("UPDATE item SET price = count")
    shop.sql("ALTER TABLE item RENAME price TO old; ALTER TABLE item RENAME count TO price")
    assert "renamed or dropped" in shop.refusal()


def test_rows_do_not_go_into_a_new_table_that_has_taken_the_name(shop):
    shop.sql(ITEMS)
    shop.push("DELETE FROM item WHERE sku = 4")
    create = ITEMS.split(";")[0]
    shop.sql(f"BEGIN; ALTER TABLE item RENAME TO last_year; {create}; COMMIT")
    assert "renamed since, to last_year" in shop.refusal()


def test_a_table_that_was_rebuilt_or_vacuumed_is_still_the_same(shop):
    shop.sql(f"CREATE TABLE first(a); {ITEMS} CREATE TABLE last(a)")
    shop.push("UPDATE item SET price = 1")
    create, copy = ITEMS.split(";")[0], "INSERT INTO item SELECT * FROM old"
    shop.sql(f"BEGIN; ALTER TABLE item RENAME TO old; {create}; {copy}; DROP TABLE old; COMMIT")
    shop.sql("DROP TABLE first")
    shop.sql("VACUUM")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT price FROM item") == [100, 200, 300, 400]


def test_a_direct_change_of_an_r_tree_is_not_passed_over(shop):
    shop.sql(
        "CREATE TABLE shelf(id INTEGER PRIMARY KEY, x);"
        "CREATE VIRTUAL TABLE r USING rtree(id, a, b);"
        "CREATE TRIGGER i AFTER INSERT ON shelf BEGIN "
        "INSERT INTO r VALUES (new.id, new.x, new.x); END;"
        "CREATE TRIGGER d AFTER DELETE ON shelf BEGIN DELETE FROM r WHERE id = old.id; END;"
    )
    shop.push("INSERT INTO shelf VALUES (1, 5); INSERT INTO r VALUES (2, 7, 7)")
    assert "the virtual table r" in shop.refusal()
    assert shop.revert("--table=shelf")[0] == 0
    assert shop.sql("SELECT id FROM r") == [2]


def test_a_number_that_refers_to_a_text_keeps_its_sale(shop):
    shop.sql(
        "CREATE TABLE item(code TEXT PRIMARY KEY);"
        "CREATE TABLE sale(id INTEGER PRIMARY KEY, code REFERENCES item ON DELETE CASCADE)"
    )
    shop.push("INSERT INTO item VALUES ('5012345'), ('tea')")
    shop.sql("INSERT INTO sale VALUES (1, 5012345)")
    assert shop.revert()[2] == [("item", "5012345", "referred")]
    assert shop.sql("SELECT code FROM sale") == [5012345]


@pytest.mark.parametrize("slip", ["DELETE FROM line", "UPDATE line SET Bill = NULL"])
def test_a_line_does_not_go_into_a_later_bill_with_its_bills_id(shop, slip):
    shop.sql(
        "CREATE TABLE Bill(id INTEGER PRIMARY KEY, name); INSERT INTO bill VALUES (1, 'Bob');"
        "CREATE TABLE line(id INTEGER PRIMARY KEY, bill REFERENCES bill);"
        "INSERT INTO line VALUES (1, 1)"
    )
    shop.push(slip)
    shop.sql("DELETE FROM bill")
    shop.sql("INSERT INTO bill(name) VALUES ('Cy')")
    assert [it[:3] for it in shop.revert()[2]] == [("line", 1, "parent")]
    assert shop.sql("SELECT bill FROM line") == ([] if "DELETE" in slip else [None])
    assert shop.sql("SELECT * FROM bill") == [1, "Cy"]


def test_nor_to_the_customer_who_has_been_given_its_card(shop):
    shop.sql(
        "CREATE TABLE guest(id INTEGER PRIMARY KEY, card UNIQUE);"
        "CREATE TABLE line(id INTEGER PRIMARY KEY, card REFERENCES guest(card));"
        "INSERT INTO guest VALUES (1, 'A'), (2, 'B'); INSERT INTO line VALUES (1, 'A')"
    )
    shop.push("DELETE FROM line")
    shop.sql("UPDATE guest SET card = 'C' WHERE id = 1; UPDATE guest SET card = 'A' WHERE id = 2")
    assert shop.revert()[2] == [("line", 1, "parent")]
    assert shop.sql("SELECT * FROM line") == []
    assert shop.sql("SELECT id || card FROM guest ORDER BY id") == ["1C", "2A"]


def test_a_sale_does_not_move_to_the_item_that_had_the_id_before_a_reload(shop):
    shop.sql("CREATE TABLE item(id INTEGER PRIMARY KEY, name UNIQUE, count)")
    shop.sql("INSERT INTO item VALUES (1, 'jam', 10), (2, 'tea', 10)")
    shop.push("DELETE FROM item; INSERT INTO item(name, count) VALUES ('rum', 10), ('fig', 10)")
    shop.sql("UPDATE item SET count = 9 WHERE name = 'rum'")
    assert shop.revert()[2] == [("item", 1, "changed", "name")]
    assert shop.sql("SELECT name || count FROM item ORDER BY id") == ["rum9", "tea10"]


def test_a_table_that_the_commit_left_alone_does_not_use_it_up(shop):
    shop.sql(f"{ITEMS} CREATE TABLE other(a)")
    shop.push("UPDATE item SET price = 1")
    assert "changed no row" in shop.refusal("--table=other")
    assert shop.revert()[1]["rows"]["updated"] == 4


def test_a_table_with_another_primary_key_is_refused(shop):
    shop.sql(ITEMS)
    shop.push("DELETE FROM item WHERE sku = 4")
    shop.sql(
        "BEGIN; CREATE TABLE new(sku, price INTEGER PRIMARY KEY, count);"
        "INSERT INTO new SELECT * FROM item; DROP TABLE item;"
        "ALTER TABLE new RENAME TO item; COMMIT"
    )
    assert "another primary key" in shop.refusal()


def test_rows_whose_keys_are_null_come_back(shop):
    shop.sql("CREATE TABLE t(k TEXT PRIMARY KEY, n); INSERT INTO t VALUES (NULL, 1), ('a', 2)")
    shop.push("UPDATE t SET n = 0")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT n FROM t ORDER BY k") == [1, 2]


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
    shop.push("DELETE FROM f", note="direct")
    assert "virtual table f" in shop.refusal(note="direct")


def test_a_row_without_a_key_is_found_after_a_nodes_vacuum(shop):
    shop.sql("CREATE TABLE t(name, price); INSERT INTO t VALUES ('a', 1), ('b', 2), ('c', 0)")
    shop.push("UPDATE t SET price = 0 WHERE name = 'b'")
    shop.sql("DELETE FROM t WHERE name = 'a'")
    shop.sql("VACUUM")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT name || price FROM t") == ["b2", "c0"]


def test_a_rowid_that_has_gone_to_another_row_is_not_trusted(shop, extension):
    shop.sql("CREATE TABLE t(name, price); INSERT INTO t VALUES ('a', 1), ('b', 2), ('c', 0)")
    shop.push("UPDATE t SET price = 0 WHERE name = 'b'")
    shop.sql("DELETE FROM t WHERE name = 'a'")
    shop.renumber()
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
