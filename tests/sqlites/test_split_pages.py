"""A node's SQLite splits an overfull page alone. Python's is unedited."""

import random
import sqlite3
from contextlib import closing

import pytest

SCHEMA = """
CREATE TABLE a(id INTEGER PRIMARY KEY, word, filler);
CREATE INDEX a_by_word ON a(word);
CREATE TABLE b(word, id, filler, PRIMARY KEY(word, id)) WITHOUT ROWID;
CREATE INDEX b_by_id ON b(id DESC);
"""


def rows(first, count, step):
    """Rows of many sizes. Long keys make deep trees, and some overflow their pages."""
    return f"""
    WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < {count - 1}),
    ids(id) AS (SELECT ({first} + i * {step}) % 1000003 FROM n)
    SELECT id, printf('%-*d', iif(id % 61, id % 190, 1500), id * 7919 % 100003) AS word,
        zeroblob(iif(id % 97, id % 50, 5000)) AS filler FROM ids"""


def insert(table, *which):
    return f"INSERT OR REPLACE INTO {table}(id, word, filler) {rows(*which)};"


def changes(dice, count):
    for _ in range(count):
        table, at = dice.choice("ab"), dice.randrange(1000, 1_000_000)
        within = f"WHERE id BETWEEN {at} AND {at + dice.choice([2000, 30_000])}"
        yield dice.choice(
            [
                insert(table, at, dice.choice([1, 40, 400]), dice.randrange(1, 999_999)),
                insert(table, at, 80, dice.choice([1, -1])),
                f"INSERT INTO a(word, filler) SELECT word, filler FROM ({rows(at, 60, 1)});",
                f"UPDATE {table} SET filler = zeroblob({dice.randrange(900)}) {within};",
                f"DELETE FROM {table} {within};",
            ]
        )


def pages_in_use(db):
    [(pages,)] = db.execute(
        "SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count"
    )
    return pages


def assert_same(edited, plain):
    assert edited.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    for query in ("SELECT * FROM a ORDER BY id", "SELECT * FROM b ORDER BY word, id"):
        assert edited.execute(query).fetchall() == plain.execute(query).fetchall()


@pytest.fixture
def plain():
    with closing(sqlite3.connect(":memory:")) as db:
        yield db


@pytest.fixture
def run_on_both(cluster, volume, plain, tmp_path):
    """Runs SQL on a node and on `plain`, compares them, and gives the ratio of their pages."""

    def run(sql):
        cluster.run("sql", volume, sql)
        plain.executescript(sql)
        cluster.run("export", volume, tmp_path / "shop.db")
        with closing(sqlite3.connect(tmp_path / "shop.db")) as edited:
            assert_same(edited, plain)
            return pages_in_use(edited) / pages_in_use(plain)

    run(SCHEMA)
    return run


@pytest.mark.parametrize("seed", range(2))
def test_both_sqlites_take_turns_on_one_file(seed, run_on_both, cluster, volume, plain, tmp_path):
    dice = random.Random(seed)
    assert 1.05 < run_on_both("".join(changes(dice, 200))) < 1.4
    sql = "".join(changes(dice, 100))
    plain.executescript(sql)
    with closing(sqlite3.connect(tmp_path / "shop.db")) as file:
        file.executescript(f"PRAGMA synchronous = OFF; {sql}")
        assert_same(file, plain)
    cluster.run("import", volume, tmp_path / "shop.db")
    assert run_on_both("".join(changes(dice, 100))) < 1.4
    assert run_on_both("DELETE FROM a WHERE id % 10; DELETE FROM b WHERE id % 10") < 1.1


def test_bulk_statements_leave_a_file_as_dense(run_on_both):
    assert run_on_both(insert("a", 1, 20_000, 7919)) < 1.02
    assert run_on_both("UPDATE a SET filler = zeroblob(length(filler) + 30)") < 1.02
