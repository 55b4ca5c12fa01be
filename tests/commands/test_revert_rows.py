"""`fencepost revert` tells rows, columns and tables apart, and undoes ordinary changes whole."""

import sqlite3
from contextlib import closing

import pytest

from .revert_shop import ITEMS, Shop

STOCK = """CREATE TABLE stock(item TEXT PRIMARY KEY, cents, count);
INSERT INTO stock VALUES ('egg', 50, 5), ('jam', 200, 5), ('tea', 100, 5);
DELETE FROM stock WHERE item = 'egg';"""
PRICES = "SELECT cents FROM stock ORDER BY item"
SEARCH = """CREATE TABLE item(id INTEGER PRIMARY KEY, name);
CREATE VIRTUAL TABLE f USING fts5(name, content=item, content_rowid=id);
CREATE TRIGGER i AFTER INSERT ON item BEGIN
  INSERT INTO f(rowid, name) VALUES (new.id, new.name); END;"""
FORGET = """CREATE TRIGGER d AFTER DELETE ON item BEGIN
  INSERT INTO f(f, rowid, name) VALUES ('delete', old.id, old.name); END;"""


@pytest.fixture
def shop(commands):
    return Shop(commands)


def rebuild(columns, values="*"):
    return (
        f"PRAGMA foreign_keys = OFF; BEGIN; CREATE TABLE new({columns});"
        f"INSERT INTO new SELECT {values} FROM stock; DROP TABLE stock;"
        "ALTER TABLE new RENAME TO stock; COMMIT; PRAGMA foreign_keys = ON;"
    )


def test_a_push_by_replace_is_an_update(shop):
    shop.sql(STOCK + "CREATE TABLE sale(item REFERENCES stock); INSERT INTO sale VALUES ('jam')")
    shop.push("REPLACE INTO stock VALUES ('tea', 1, 5), ('jam', 1, 5)")
    shop.sql("REPLACE INTO stock VALUES ('tea', 1, 4)")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT cents, count FROM stock ORDER BY item") == [200, 5, 100, 4]


def test_a_later_rebuild_that_keeps_the_values_is_no_change(shop):
    shop.sql(STOCK)
    shop.push("UPDATE stock SET cents = 1")
    shop.sql(rebuild("count, item TEXT PRIMARY KEY, cents CHECK (cents)", "count, item, cents"))
    assert shop.revert()[0] == 0
    assert shop.sql(PRICES) == [200, 100]


def test_no_old_value_goes_into_a_column_that_a_rebuild_has_converted(shop):
    shop.sql(STOCK)
    shop.push("DELETE FROM stock WHERE item = 'tea'")
    shop.sql(rebuild("item TEXT PRIMARY KEY, cents, count", "item, cents * 100, count"))
    assert shop.revert()[2] == [("stock", "tea", "changed")]


def load(shop, cluster, folder, sql):
    with closing(sqlite3.connect(folder / "shop.db")) as db:
        db.executescript(sql)
    cluster.run("import", shop.commands.volume, folder / "shop.db")


def remake(columns, values):
    return (
        f"CREATE TABLE n({columns}); INSERT INTO n SELECT {values} FROM p;"
        "DROP TABLE p; ALTER TABLE n RENAME TO p;"
    )


@pytest.mark.parametrize("key", ["INTEGER PRIMARY KEY", ""])
@pytest.mark.parametrize("way", ["auto_vacuum", "twice", "copied back", "by a column"])
def test_a_conversion_counts_although_the_table_keeps_its_first_page(
    shop, cluster, tmp_path, way, key
):
    columns = f"id {key}, price"
    later = {
        "auto_vacuum": remake(columns, "id, price * 100"),
        "twice": remake(columns, "id, price * 100") + remake(columns, "*"),
        "copied back": "CREATE TABLE b AS SELECT * FROM p; DROP TABLE p;"
        f"CREATE TABLE p({columns});"
        "INSERT INTO p SELECT id, price * 100 FROM b; DROP TABLE b;",
        "by a column": "ALTER TABLE p ADD t; UPDATE p SET t = price * 100;"
        "ALTER TABLE p DROP price; ALTER TABLE p RENAME t TO price;",
    }[way]
    first = f"PRAGMA auto_vacuum = {int(way == 'auto_vacuum')}; CREATE TABLE p({columns});"
    load(shop, cluster, tmp_path, first + "INSERT INTO p VALUES (1, 2), (2, 3)")
    shop.push("DELETE FROM p WHERE id = 2")
    shop.sql(f"BEGIN; {later} COMMIT")
    assert shop.revert()[2] == [("p", 2, "changed")]
    assert shop.sql("SELECT price FROM p") == [200]


def test_a_correction_beside_additions_to_the_schema_is_no_conversion(shop):
    shop.sql(ITEMS)
    shop.push("UPDATE item SET price = 1")
    shop.sql(
        "BEGIN; CREATE TABLE t(a UNIQUE); CREATE INDEX i ON item(price); ALTER TABLE item ADD size;"
        "UPDATE item SET price = 7 WHERE sku = 1; COMMIT"
    )
    assert shop.revert()[2] == [("item", 1, "changed", "price")]


WIDER = remake("id INTEGER PRIMARY KEY, unit, price", "id, NULL, price")


@pytest.mark.parametrize(
    ("auto_vacuum", "slip", "later"),
    [
        (1, "UPDATE p SET price = 0", WIDER),
        (0, "UPDATE p SET price = 0", WIDER + 'CREATE TABLE "old"(id, price, until);'),
        (0, "DELETE FROM p", WIDER + "CREATE TABLE old(id, price);"),
        (0, "DELETE FROM p", WIDER + 'CREATE TABLE "staff"(id, name);'),
        (
            0,
            "UPDATE p SET price = 0",
            "ALTER TABLE p RENAME TO backup; CREATE TABLE p(id INTEGER PRIMARY KEY, price);"
            "INSERT INTO p SELECT * FROM backup;",
        ),
    ],
)
def test_a_rebuild_is_not_taken_for_a_rename(shop, cluster, tmp_path, auto_vacuum, slip, later):
    first = f"PRAGMA auto_vacuum = {auto_vacuum}; CREATE TABLE p(id INTEGER PRIMARY KEY, price);"
    load(shop, cluster, tmp_path, first + "INSERT INTO p VALUES (1, 250), (2, 310)")
    shop.push(slip)
    shop.sql(f"BEGIN; {later} COMMIT")
    shop.sql("CREATE TABLE last(a)")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT price FROM p") == [250, 310]


@pytest.mark.parametrize("slip", ["UPDATE p SET price = 0", "DELETE FROM p"])
@pytest.mark.parametrize(
    "later",
    [
        "ALTER TABLE p RENAME price TO old; ALTER TABLE p ADD price DEFAULT 0",
        "ALTER TABLE p RENAME TO old; CREATE TABLE p(id INTEGER PRIMARY KEY, price)",
    ],
)
def test_nor_is_a_rename_taken_for_a_rebuild_where_no_value_shows_it(shop, slip, later):
    shop.sql("CREATE TABLE p(id INTEGER PRIMARY KEY, price); INSERT INTO p VALUES (1, 250)")
    shop.push(slip)
    shop.sql(f"BEGIN; {later}; COMMIT")
    assert "renamed" in shop.refusal()


@pytest.mark.parametrize(
    "later",
    [
        "ALTER TABLE item RENAME price TO old; ALTER TABLE item ADD price",
        "ALTER TABLE item RENAME TO x; ALTER TABLE twin RENAME TO item;"
        "ALTER TABLE x RENAME TO twin",
        "DROP TABLE item; " + ITEMS.split(";")[0],
    ],
)
def test_a_name_that_one_commit_has_used_again_is_refused(shop, later):
    shop.sql(ITEMS + ITEMS.replace("item", "twin"))
    shop.push("DELETE FROM item WHERE sku = 4")
    shop.sql(f"BEGIN; {later}; COMMIT")
    shop.sql("VACUUM")
    assert "since" in shop.refusal()


def test_unique_values_change_places_again_and_only_updates_fire(shop):
    shop.sql(
        "CREATE TABLE t(k TEXT PRIMARY KEY, place UNIQUE);"
        "CREATE VIRTUAL TABLE f USING fts5(place);"
        "CREATE TABLE label(place REFERENCES t(place) DEFERRABLE INITIALLY DEFERRED);"
        "INSERT INTO t VALUES ('a', 1), ('b', 2), ('c', 3); INSERT INTO label VALUES (1);"
        "INSERT INTO f(rowid, place) SELECT rowid, place FROM t;"
        "CREATE TRIGGER u AFTER UPDATE ON t BEGIN "
        "UPDATE f SET place = new.place WHERE rowid = new.rowid; END;"
        "CREATE TRIGGER d BEFORE DELETE ON t BEGIN SELECT RAISE(ABORT, 'never'); END;"
    )
    shop.push("UPDATE t SET place = -place; UPDATE t SET place = -place % 3 + 1")
    assert shop.revert()[0] == 0
    places = "SELECT t.place a, f.place b FROM t JOIN f ON f.rowid = t.rowid ORDER BY k"
    assert shop.sql(places) == [1, 1, 2, 2, 3, 3]


def test_a_push_at_the_stated_limit_is_undone_and_a_larger_one_is_refused(shop):
    shop.sql(
        "CREATE TABLE t(ean TEXT PRIMARY KEY, price, since);"
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 66667)"
        "INSERT INTO t SELECT printf('%013d', i), 2.99, '2027-01-01' FROM n"
    )
    shop.push("UPDATE t SET price = 0.01, since = '2027-01-02' WHERE rowid > 1")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT DISTINCT price, since FROM t") == [2.99, "2027-01-01"]
    shop.push("UPDATE t SET price = 0.01, since = '2027-01-02'", note="larger")
    assert "too large to undo" in shop.refusal(note="larger")


def test_new_rows_that_refer_to_each_other_go_however_deep(shop):
    shop.sql("CREATE TABLE t(id INTEGER PRIMARY KEY, up REFERENCES t)")
    shop.push(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000)"
        "INSERT INTO t SELECT i, i % 3000 + 1 FROM n"
    )
    assert shop.revert()[1]["rows"]["deleted"] == 3000


def test_a_row_whose_id_one_commit_may_have_reused_is_left(shop):
    shop.sql("CREATE TABLE t(id INTEGER PRIMARY KEY, who, state)")
    shop.sql("INSERT INTO t(who, state) VALUES ('Al', 'open'), ('Di', 'open'), ('Ann', 'open')")
    shop.push("UPDATE t SET state = 'paid'")
    shop.sql(
        "BEGIN; UPDATE t SET who = 'Alf' WHERE id = 1; DELETE FROM t WHERE id = 3;"
        "INSERT INTO t(who, state) VALUES ('Bob', 'paid'); COMMIT"
    )
    assert shop.revert()[2] == [("t", 3, "replaced", "state")]
    assert shop.sql("SELECT state FROM t") == ["open", "open", "paid"]


@pytest.mark.parametrize("kind", ["", "WITHOUT ROWID"])
def test_a_voucher_that_was_redeemed_under_its_new_code_stays_gone(shop, kind):
    shop.sql(f"CREATE TABLE v(code TEXT PRIMARY KEY, cents) {kind}")
    shop.sql("INSERT INTO v VALUES ('ab', 5), ('cd', 6)")
    shop.push("UPDATE v SET code = upper(code)")
    shop.sql("DELETE FROM v WHERE code = 'AB'")
    assert set(shop.revert()[2]) == {("v", "AB", "deleted"), ("v", "ab", "rekeyed")}
    assert shop.sql("SELECT code FROM v") == ["cd"]


def test_a_row_whose_key_and_unique_value_both_changed_does_not_come_back_twice(shop):
    shop.sql("CREATE TABLE t(id INTEGER PRIMARY KEY, place UNIQUE, name, n)")
    shop.sql("INSERT INTO t VALUES (1, 1, 'jam', 0), (2, 2, 'tea', 0)")
    shop.push("DELETE FROM t WHERE id = 2; UPDATE t SET id = 7, place = 2")
    shop.sql("UPDATE t SET n = 1")
    shop.revert()
    assert shop.sql("SELECT id FROM t WHERE name = 'jam'") == [7]


def test_an_inserted_row_whose_key_has_changed_since_is_listed(shop):
    shop.sql(ITEMS)
    shop.push("INSERT INTO item VALUES (5, 1, 1), (6, 1, 1)")
    shop.sql("UPDATE item SET sku = 50 WHERE sku = 5")
    shop.sql("DELETE FROM item WHERE sku = 6")
    assert shop.revert()[2] == [("item", 5, "deleted")]


def test_a_later_row_in_another_case_stays(shop):
    shop.sql("CREATE TABLE v(code TEXT COLLATE NOCASE, PRIMARY KEY (code COLLATE BINARY))")
    shop.push("INSERT INTO v VALUES ('ab')")
    shop.sql("INSERT INTO v VALUES ('AB')")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT code FROM v") == ["AB"]


@pytest.mark.parametrize("kind", ["STORED", "VIRTUAL"])
def test_a_reference_to_a_generated_column_is_kept(shop, kind):
    shop.sql(
        f"CREATE TABLE item(id INTEGER PRIMARY KEY, sku TEXT, code AS (upper(sku)) {kind} UNIQUE);"
        "CREATE TABLE sale(code REFERENCES item(code) ON UPDATE SET NULL);"
        "INSERT INTO item VALUES (1, 'old')"
    )
    shop.push("UPDATE item SET sku = 'new'")
    shop.sql("INSERT INTO sale VALUES ('NEW')")
    assert shop.revert()[2] == [("item", 1, "referred", "sku")]
    assert shop.sql("SELECT code FROM sale") == ["NEW"]


def test_a_trigger_cannot_delete_later_rows_of_a_virtual_table(shop):
    shop.sql(
        "CREATE TABLE item(id INTEGER PRIMARY KEY); CREATE VIRTUAL TABLE review USING fts5(item);"
        "CREATE TRIGGER d AFTER DELETE ON item BEGIN DELETE FROM review WHERE item = old.id; END;"
    )
    shop.push("INSERT INTO item VALUES (1)")
    shop.sql("INSERT INTO review VALUES (1)")
    assert "rows of the virtual table review" in shop.refusal()


def test_nor_can_it_change_a_later_box_of_an_r_tree(shop):
    shop.sql(
        "CREATE TABLE item(id INTEGER PRIMARY KEY); CREATE VIRTUAL TABLE r USING rtree(id, a, b);"
        "CREATE TRIGGER d AFTER DELETE ON item BEGIN UPDATE r SET b = 9; END;"
    )
    shop.push("INSERT INTO item VALUES (1)")
    shop.sql("INSERT INTO r VALUES (7, 1, 2)")
    assert "rows of the virtual table r" in shop.refusal()


def test_a_value_that_would_not_be_stored_as_it_was_fails_the_check(shop):
    shop.sql(STOCK + "UPDATE stock SET cents = '007' WHERE item = 'tea'")
    shop.push("UPDATE stock SET cents = 1")
    shop.sql(rebuild("item TEXT PRIMARY KEY, cents INTEGER, count"))
    assert "would not be as it was" in shop.refusal()


def test_an_index_of_words_must_be_put_back_by_its_triggers(shop):
    shop.sql(SEARCH)
    shop.push("INSERT INTO item VALUES (1, 'recall')")
    assert "virtual table f" in shop.refusal()
    shop.sql(FORGET)
    shop.push("INSERT INTO item VALUES (2, 'jam')", note="second")
    assert shop.revert(note="second")[0] == 0
    assert shop.sql("SELECT rowid FROM f('jam OR recall')") == [1]
    shop.push("UPDATE item SET name = 'x'; INSERT INTO f(f) VALUES ('rebuild')", note="third")
    assert "virtual table f" in shop.refusal(note="third")


@pytest.mark.parametrize("index", ["fts5(name, content='', contentless_delete=1)", "fts4(name)"])
def test_parents_come_back_before_the_triggers_of_their_children_run(shop, index):
    shop.sql(
        f"CREATE VIRTUAL TABLE f USING {index}; CREATE TABLE brand(id INTEGER PRIMARY KEY, name);"
        "CREATE TABLE item(id INTEGER PRIMARY KEY, brand REFERENCES brand ON DELETE CASCADE);"
        "CREATE TRIGGER i AFTER INSERT ON item BEGIN "
        "INSERT INTO f(rowid, name) SELECT new.id, name FROM brand WHERE id = new.brand; END;"
        "CREATE TRIGGER d AFTER DELETE ON item BEGIN DELETE FROM f WHERE rowid = old.id; END;"
        "INSERT INTO brand VALUES (1, 'acme'); INSERT INTO item VALUES (7, 1)"
    )
    shop.push("DELETE FROM brand")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT rowid FROM f WHERE f MATCH 'acme'") == [7]


REFILL = "DELETE FROM f; INSERT INTO f(rowid, name) VALUES (1, 'jam'), (2, 'tea')"


@pytest.mark.parametrize(
    ("index", "slip"),
    [
        ("fts5(name)", REFILL),
        ("fts4(name)", REFILL),
        ("fts4(name, content=item)", REFILL),
        ("fts5(name)", f"{REFILL}; INSERT INTO item VALUES (3, 'oil')"),
        ("fts5(name)", "INSERT INTO f(f, rank) VALUES ('rank', 'bm25(0)')"),
    ],
)
def test_a_direct_change_of_the_rowids_or_settings_of_an_index_is_refused(shop, index, slip):
    shop.sql(
        f"CREATE TABLE item(id INTEGER PRIMARY KEY, name); CREATE VIRTUAL TABLE f USING {index};"
        "CREATE TRIGGER i AFTER INSERT ON item BEGIN "
        "INSERT INTO f(rowid, name) VALUES (new.id, new.name); END;"
        "CREATE TRIGGER d BEFORE DELETE ON item BEGIN DELETE FROM f WHERE rowid = old.id; END;"
        "INSERT INTO item VALUES (1, 'tea'), (2, 'jam')"
    )
    shop.push(slip)
    assert "virtual table f" in shop.refusal()
    shop.push("INSERT INTO item VALUES (9, 'tea')", note="by triggers")
    assert shop.revert(note="by triggers")[0] == 0


@pytest.mark.parametrize("rowid", [("", ""), ("rowid, ", "new.rowid, ")])
def test_triggers_may_give_a_text_another_rowid(shop, rowid):
    shop.sql(
        "CREATE TABLE item(name TEXT PRIMARY KEY, price); CREATE VIRTUAL TABLE f USING fts5(name);"
        "CREATE TRIGGER i AFTER INSERT ON item BEGIN DELETE FROM f WHERE name = new.name;"
        "INSERT INTO f({}name) VALUES ({}new.name); END;".format(*rowid)
    )
    shop.sql("INSERT INTO item VALUES ('tea', 1), ('jam', 2), ('oil', 3)")
    shop.push("REPLACE INTO item VALUES ('tea', 0), ('jam', 2)")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT price FROM f('tea') JOIN item USING (name)") == [1]


def test_an_r_tree_that_only_triggers_changed_goes_back(shop):
    shop.sql(
        "CREATE TABLE shelf(id INTEGER PRIMARY KEY);"
        "CREATE VIRTUAL TABLE r USING rtree(id, a, b, +c);"
        "CREATE TRIGGER i AFTER INSERT ON shelf BEGIN INSERT INTO r VALUES (new.id, 1, 2, 3); END;"
        "CREATE TRIGGER d AFTER DELETE ON shelf BEGIN DELETE FROM r WHERE id = old.id; END;"
    )
    shop.push("INSERT INTO shelf VALUES (1)")
    shop.sql("INSERT INTO shelf VALUES (2)")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT id FROM r") == [2]


def test_a_total_that_a_younger_trigger_keeps_is_listed_by_every_run(shop):
    shop.sql(ITEMS)
    shop.push("UPDATE item SET count = 0")
    shop.sql(
        "CREATE TABLE total(n); CREATE TRIGGER t AFTER UPDATE ON item BEGIN "
        "UPDATE total SET n = n + new.count - old.count; END;"
    )
    assert shop.revert()[2] == shop.revert()[2] == [("total", "new_trigger")]


def test_an_undo_leaves_the_schema_and_so_the_rowids_alone(shop):
    shop.sql(
        "CREATE TABLE t(a, b); INSERT INTO t VALUES (1, 1), (2, 2); CREATE TABLE audit(a);"
        "CREATE TRIGGER u AFTER UPDATE ON t BEGIN INSERT INTO audit VALUES (old.a); END;"
    )
    version = shop.sql("PRAGMA schema_version")
    shop.push("UPDATE t SET a = 0 WHERE rowid = 1")
    shop.push("UPDATE t SET a = 9 WHERE rowid = 1")
    shop.sql("UPDATE t SET b = 5 WHERE rowid = 1")
    assert shop.revert()[0] == 0
    assert shop.sql("SELECT * FROM t; SELECT * FROM audit") == [1, 5, 2, 2, 9]
    assert shop.sql("PRAGMA schema_version") == version


def test_a_version_and_a_sequence_go_back_or_are_listed(shop):
    shop.sql(
        "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO t VALUES (1), (3);"
        "DELETE FROM t WHERE id = 3; PRAGMA user_version = 1"
    )
    shop.push(
        "DELETE FROM t; DELETE FROM sqlite_sequence; PRAGMA user_version = 2;"
        "PRAGMA application_id = 7"
    )
    shop.sql("PRAGMA application_id = 8")
    assert shop.revert()[2] == [("PRAGMA application_id", "changed")]
    assert shop.sql("INSERT INTO t DEFAULT VALUES RETURNING id; PRAGMA user_version") == [4, 1]
    shop.sql("PRAGMA user_version = 2")
    assert shop.revert()[1]["state"] == "done"


def test_a_vacuum_that_moves_equal_rows_is_not_taken_for_an_update(shop, extension):
    shop.sql("CREATE TABLE t(name, n); INSERT INTO t VALUES ('a', 1), ('b', 2), ('c', 0), ('c', 0)")
    shop.push("UPDATE t SET n = 0 WHERE name = 'b'")
    shop.sql("DELETE FROM t WHERE name = 'a'")
    shop.renumber()
    assert shop.revert()[2] == [("t", 2, "changed", "n")]
    assert shop.sql("SELECT n FROM t") == [0, 0, 0]


def test_a_later_row_with_an_old_ones_id_keeps_its_parent_when_keys_were_swapped(shop):
    shop.sql(
        "CREATE TABLE item(id INTEGER PRIMARY KEY, code UNIQUE);"
        "INSERT INTO item VALUES (1, 1), (2, 2);"
        "CREATE TABLE sale(id INTEGER PRIMARY KEY, who, code REFERENCES item(code));"
        "INSERT INTO sale VALUES (1, 'Ann', 1)"
    )
    shop.push(
        "PRAGMA defer_foreign_keys = ON; UPDATE item SET code = -code;"
        "UPDATE item SET code = code + 3"
    )
    shop.sql("DELETE FROM sale; INSERT INTO sale(who, code) VALUES ('Bob', 1)")
    assert "UNIQUE" in shop.refusal()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the pages are those of an update")
def test_a_key_that_one_commit_gave_to_another_row_on_purpose_is_not_trusted(shop):
    shop.sql("CREATE TABLE t(id INTEGER PRIMARY KEY, who, state)")
    shop.sql("INSERT INTO t VALUES (1, 'Ann', 'open'), (2, 'Di', 'open')")
    shop.push("UPDATE t SET state = 'paid' WHERE id = 1")
    shop.sql("BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'Bob', 'paid'); COMMIT")
    shop.revert()
    assert shop.sql("SELECT state FROM t WHERE who = 'Bob'") == ["paid"]


@pytest.mark.parametrize(
    ("later", "is_converted"),
    [
        (["cents = cents * 100"], True),
        (["cents = cents / 100.0"], True),
        (["cents = cents * 100", "cents = cents / 100"], False),
        (["cents = cents * 100 WHERE item = 'jam'"], False),
        (["cents = cents * 1.1"], False),
    ],
    ids=["pence", "pounds", "and back", "one row", "price rise"],
)
def test_no_old_value_goes_into_a_column_whose_unit_has_changed(shop, later, is_converted):
    shop.sql(STOCK + "INSERT INTO stock VALUES ('oil', 325, 1), ('bag', 0, 1), ('box', NULL, 1)")
    shop.push("DELETE FROM stock WHERE item = 'tea'")
    for change in later:
        shop.sql(f"UPDATE stock SET {change}")
    assert shop.revert()[2] == [("stock", "tea", "changed")] * is_converted
    assert (100 in shop.sql(PRICES)) != is_converted


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the pages show no conversion")
@pytest.mark.parametrize(
    ("slip", "later"),
    [
        ("DELETE FROM stock WHERE item = 'tea'", "UPDATE stock SET cents = cents * 1.17"),
        (
            "UPDATE stock SET cents = 0",
            rebuild("item TEXT PRIMARY KEY, cents, count", "item, cents * 100, count"),
        ),
    ],
)
def test_a_conversion_that_looks_like_a_price_rise_or_changes_no_value_counts(shop, slip, later):
    shop.sql(STOCK)
    shop.push(slip)
    shop.sql(later)
    shop.revert()
    assert 100 not in shop.sql(PRICES)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="pages do not show who moved a text")
def test_a_refill_by_hand_is_told_from_the_moves_of_triggers(shop):
    shop.sql(
        "CREATE TABLE item(name TEXT PRIMARY KEY, price); CREATE VIRTUAL TABLE f USING fts5(name);"
        "CREATE TRIGGER i AFTER INSERT ON item BEGIN INSERT INTO f VALUES (new.name); END;"
        "INSERT INTO item VALUES ('tea', 1), ('jam', 2)"
    )
    shop.push(f"UPDATE item SET price = 0; {REFILL}")
    assert shop.revert()[0] != 0 or shop.sql("SELECT rowid FROM f('tea')") == [1]
