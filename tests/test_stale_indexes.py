"""`erase` refuses a shop whose full-text index or R-tree may still hold a deleted row."""

import json
import re
import sqlite3
from contextlib import closing
from urllib.request import urlopen

import pytest

CUSTOMERS = """CREATE TABLE customers(id INTEGER PRIMARY KEY, email TEXT UNIQUE, x, is_listed);"""
ADD = "INSERT INTO {0}(rowid, email) VALUES (new.id, new.email)"
DELETE = "DELETE FROM {0} WHERE rowid = old.id"
COMMAND = "INSERT INTO {0}({0}, rowid, email) VALUES ('delete', old.id, old.email)"
# Each index has its module, and the statements of its two triggers.
INDEXES = {
    "outer5": ("fts5(email, content=customers, content_rowid=id)", ADD, COMMAND),
    "bare5": ("fts5(email, Content = 'customers', detail=none, columnsize=0)", ADD, COMMAND),
    "outer4": ("FTS4(email, content=customers)", ADD, DELETE),
    "hexed": (
        "fts5(email, content=customers)",
        ADD.replace("new.email", "hex(new.email)"),
        COMMAND.replace("old.email", "hex(old.email)"),
    ),
    "empty5": ("fts5(email, content='')", ADD, COMMAND),
    "deleting5": ("fts5(email, content='', contentless_delete=1)", ADD, DELETE),
    "own5": ("fts5(email)", "INSERT INTO {0}(rowid, email) SELECT new.rowid, new.email", DELETE),
    "own3": ("fts3(email)", ADD, DELETE),
    "a map": ("rtree(id, a, b)", "INSERT INTO {0} VALUES (new.id, new.x, new.x)", DELETE),
}


def indexed(name, module, add, remove):
    return f"""CREATE VIRTUAL TABLE "{name}" USING {module};
        CREATE TRIGGER "{name} added" AFTER INSERT ON customers WHEN new.is_listed
            BEGIN {add.format(f'"{name}"')}; END;
        CREATE TRIGGER "{name} gone" BEFORE DELETE ON customers WHEN old.is_listed
            BEGIN {remove.format(f'"{name}"')}; END;"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1)


def named(cluster, *options):
    """What it says of each index. If it names none, it has begun to erase."""
    try:
        printed = cluster.run("erase", "shop", "--wait", "1s", "--without-vacuum", *options)
    except AssertionError as error:
        printed = str(error)
    lines = dict(re.findall(r'^ *In shop, the index "([^"]*)" (.*)', printed, re.MULTILINE))
    outcome = "nothing was erased" if lines else "still has old states|has no state|Waiting"
    assert re.search(outcome, printed), printed
    return lines


def test_it_names_each_index_that_has_outlived_a_replaced_row(cluster, tmp_path):
    def sql(script):
        return cluster.run("sql", "shop", script)

    sql(CUSTOMERS + "".join(indexed(name, *rest) for name, rest in INDEXES.items()))
    sql("""INSERT INTO customers VALUES (1, 'xyzzq', 1, 1), (2, 'bob', 2, 1), (3, 'unlisted', 3, 0),
        (4, 'gone', 4, 1); DELETE FROM customers WHERE id = 4""")
    # An index may hold only some rows.
    sql("VACUUM")
    assert named(cluster) == {}

    # A REPLACE runs no trigger for the row that it removes.
    sql("REPLACE INTO customers VALUES (5, 'xyzzq', 5, 1); DELETE FROM customers WHERE id = 5")
    sql("VACUUM")
    advice = named(cluster)
    assert set(advice) == set(INDEXES)
    assert all("does not account for (1 of them)" in line for line in advice.values()), advice
    assert set(named(cluster, "--trust-index", "A Map,own3")) == set(INDEXES) - {"a map", "own3"}

    cluster.run("export", "shop", path := tmp_path / "head.db")
    assert b"xyzzq" in path.read_bytes()
    for name, line in advice.items():
        if rebuild := re.search(r"run (INSERT .*'rebuild'\))", line):
            sql(rebuild[1])
        elif "search it" in line:
            sql(f'DELETE FROM "{name}" WHERE rowid = 1')
        else:
            sql(f"""BEGIN; DROP TABLE {name}; CREATE VIRTUAL TABLE {name} USING {INDEXES[name][0]};
                INSERT INTO {name}(rowid, email) VALUES (2, 'bob'); COMMIT""")
    sql("VACUUM")
    assert named(cluster) == {}
    cluster.run("export", "shop", path)
    assert b"xyzzq" not in path.read_bytes()


def test_it_names_each_index_that_it_cannot_compare(cluster, tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "shop.db")) as db:
        db.executescript("""CREATE TABLE people(email); CREATE TABLE lost(email);
            CREATE VIRTUAL TABLE unfed USING fts5(email, content='');
            CREATE VIRTUAL TABLE orphan USING fts5(email, content=lost);
            CREATE VIRTUAL TABLE stemmed USING fts4(email, content=people, tokenize=porter);
            CREATE VIRTUAL TABLE vectors USING rtree(id, a, b);
            CREATE VIRTUAL TABLE notes USING fts5(text);
            CREATE VIRTUAL TABLE words USING fts5vocab(notes, row);
            DROP TABLE lost; PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = replace(replace(sql, 'porter', 'own'), 'rtree', 'own')
        """)
    cluster.run("import", "shop", path)
    advice = named(cluster)
    assert set(advice) == {"unfed", "orphan", "stemmed", "vectors"}
    assert all("cannot be compared" in line for line in advice.values()), advice
    assert named(cluster, "--trust-index", ",".join(advice)) == {}


def test_nor_does_it_pass_one_that_inserts_do_not_fill_or_whose_words_hide_a_column(cluster):
    late = indexed("late", *INDEXES["own5"]).replace("AFTER INSERT", "AFTER UPDATE OF is_listed")
    module = (
        "fts5(word, email UNINDEXED, content='', contentless_delete=1, contentless_unindexed=1)"
    )
    cluster.run("sql", "shop", CUSTOMERS + late + indexed("hidden", module, ADD, DELETE))
    advice = named(cluster)
    assert set(advice) == {"late", "hidden"}
    assert all("cannot be compared" in line for line in advice.values()), advice


def test_it_compares_the_oldest_state_that_stays(cluster):
    cluster.run("sql", "shop", CUSTOMERS + indexed("search", *INDEXES["outer5"]))
    for email in ("xyzzq", "ann"):
        cluster.run("sql", "shop", f"REPLACE INTO customers VALUES (1, '{email}', 1, 1)")
    cluster.run("sql", "shop", "INSERT INTO search(search) VALUES ('rebuild')")
    with urlopen(f"{cluster.urls[0]}/v1/volumes/shop") as answer:
        head = json.load(answer)["head"]
    assert set(named(cluster, "--lsn", str(head - 1))) == {"search"}
    assert named(cluster) == {}


STAMP = "INSERT INTO {0}(rowid, email, at) VALUES (new.id, new.email, %s)"
PLACE = "INSERT INTO {0}(a, b, whose) VALUES (new.x, new.x, new.id)"
UNPLACE = "DELETE FROM {0} WHERE whose = old.id"
STAMPED = {
    "timed": ("fts5(email, at)", STAMP % "strftime('%H%M%f', 'now')", DELETE),
    "drawn": ("fts4(email, at)", STAMP % "CAST(abs(random()) AS TEXT)", DELETE),
    "bare": ("fts5(email, at, content='', contentless_delete=1)", STAMP % "random()", DELETE),
    "unnamed": ("rtree(id, a, b, +whose)", PLACE, UNPLACE),
    "null": (
        "rtree(id, a, b, +whose, +at)",
        "INSERT INTO {0} SELECT NULL, new.x, new.x, new.id, julianday()",
        UNPLACE,
    ),
}


def test_it_passes_over_stamps_and_new_ids_but_no_replaced_row(cluster):
    def sql(script):
        return cluster.run("sql", "shop", script)

    sql(CUSTOMERS + "".join(indexed(name, *rest) for name, rest in STAMPED.items()))
    sql("""INSERT INTO customers VALUES (1, 'gone', 1, 1), (2, 'bob', 2, 1), (3, 'xyzzq', 2, 1);
        DELETE FROM customers WHERE id = 1""")
    assert named(cluster) == {}
    sql("REPLACE INTO customers VALUES (5, 'xyzzq', 5, 1); DELETE FROM customers WHERE id = 5")
    assert set(named(cluster)) == set(STAMPED)


@pytest.mark.parametrize("value", ["new.x || random()", "(SELECT x || random() FROM customers)"])
def test_a_column_with_a_stamp_and_data_is_still_compared(cluster, value):
    index = indexed("search", "fts5(email, at)", STAMP % value, DELETE)
    cluster.run("sql", "shop", CUSTOMERS + index)
    cluster.run("sql", "shop", "INSERT INTO customers VALUES (1, 'ann', 1, 1)")
    advice = named(cluster)["search"]
    assert "what was to be erased, delete that" in advice and "--trust-index" in advice


def test_it_names_a_stale_index_after_a_vacuum_and_without_any_option(cluster):
    cluster.run("sql", "shop", CUSTOMERS + indexed("search", *INDEXES["own5"]))
    cluster.run("sql", "shop", "INSERT INTO customers VALUES (1, 'xyzzq', 1, 1)")
    cluster.run("sql", "shop", "REPLACE INTO customers VALUES (2, 'xyzzq', 2, 1)")
    cluster.run("sql", "shop", "DELETE FROM customers")
    cluster.run("sql", "shop", "VACUUM")
    with pytest.raises(AssertionError, match='the index "search"'):
        cluster.run("erase", "shop", "--wait", "1s")
