"""A full-text index keeps no word of a real that a till and a node print differently."""

import sqlite3
from random import Random

import pytest

from .test_conversions import SEED, build, on_till
from .test_other_imports import by_python

__all__ = ["build", "on_till"]

ITEMS = """CREATE TABLE items(id INTEGER PRIMARY KEY, name TEXT, price REAL, kg REAL);
    CREATE VIEW labels AS SELECT id, name, 'at ' || price AS label FROM items;"""
EXTERNAL = "fts5(name, price, content=items, content_rowid=id)"
MATCH = "SELECT rowid FROM search WHERE search MATCH '21'"


def shop(module=EXTERNAL, column="price", value="@.price"):
    """With the triggers that SQLite's manual gives for each kind."""
    new, old = (f"{it}.id, {it}.name, {value.replace('@', it)}" for it in ("new", "old"))
    remove = "DELETE FROM search WHERE rowid = old.id"
    if "fts5" in module and "content=" in module:
        remove = f"INSERT INTO search(search, rowid, name, {column}) VALUES ('delete', {old})"
    key = "rowid" if "fts5" in module else "docid"
    return f"""BEGIN; {ITEMS} CREATE VIRTUAL TABLE search USING {module};
        CREATE TRIGGER added AFTER INSERT ON items BEGIN
            INSERT INTO search({key}, name, {column}) VALUES ({new}); END;
        CREATE TRIGGER gone BEFORE DELETE ON items BEGIN {remove}; END; COMMIT;"""


@pytest.mark.parametrize(
    "schema",
    [
        shop(),
        shop("fts5(name, price)"),
        shop("fts5(name, price, content='')"),
        shop("fts5(name, label, content=labels, content_rowid=id)", "label", "'at ' || @.price"),
        shop("fts4(name, price)"),
    ],
    ids=["external", "own", "none", "view", "fts4"],
)
def test_a_node_removes_every_word_that_a_till_has_added(commands, on_till, schema):
    rng = Random(SEED)
    prices = [rng.randint(1, 99999) / 100, 7, "1.2100000000000002 each", 1.1 * 1.1, 1e15]
    prices += [float(f"{rng.random():.{digits}}e{rng.randint(-5, 16)}") for digits in range(12, 18)]
    # FTS4 drops all words with its last row.
    commands.values(f"{schema} INSERT INTO items(name) VALUES ('jam')")
    answers = on_till(*(("INSERT INTO items(name, price) VALUES ('tea', ?)", it) for it in prices))
    assert answers[:3] == [[]] * 3
    words = " OR ".join(f"{start}*" for start in "0123456789t")
    left = f"SELECT rowid FROM search WHERE search MATCH '{words}'"
    assert commands.values(f"DELETE FROM items WHERE id > 1; {left}") == []


def test_reals_that_it_does_not_index_pass(till):
    till.executescript(shop("fts5(name, price UNINDEXED, content=items, content_rowid=id)"))
    till.executescript("""INSERT INTO items VALUES (1, 'tea', 1.1 * 1.1, 1.1 * 1.1);
        CREATE VIRTUAL TABLE notes USING fts5(kg UNINDEXED, text);
        INSERT INTO notes VALUES (1.1 * 1.1, 'green tea at ' || (1.1 * 1.1))""")
    assert till.execute("SELECT count(*) FROM search('tea'), notes('tea')").fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("label", "is_real"),
    [("upper(name)", False), ("name || gross", True), ("price", True), ("id / 3.0", True)],
)
@pytest.mark.parametrize("content", ["''", "shelf"])
def test_only_the_indexed_results_of_a_view_count(commands, till, refusal, content, label, is_real):
    commands.values(f"""{ITEMS}
        CREATE VIEW priced AS SELECT *, price * 1.2 AS gross FROM items WHERE kg * 2 > 0.5;
        CREATE VIEW shelf AS SELECT id, gross, {label} AS text FROM priced;
        CREATE VIRTUAL TABLE search USING fts5(gross UNINDEXED, text, content={content});
        CREATE TRIGGER added AFTER INSERT ON items BEGIN INSERT INTO search(rowid, gross, text)
            SELECT -id, gross * 1.5, text FROM shelf WHERE id = new.id; END""")
    insert = "INSERT INTO items VALUES (1, 'tea', 1.1 * 1.1, 1.1 * 1.1)"
    if is_real:
        assert "SQL over HTTP" in refusal(insert)
    else:
        till.execute(insert)
        assert commands.values("SELECT rowid FROM search('tea')") == [-1]


TOTALS = "SELECT id, {} AS text, kg * 2.5 AS total FROM items"
JAM = "SELECT 0 AS id, 'jam' AS text, 0 AS total"
ADDED = "TRIGGER added AFTER INSERT ON items BEGIN INSERT INTO search"


@pytest.mark.parametrize("indexed", ["name", "price"])
@pytest.mark.parametrize(
    "source",
    [
        "VIEW shelf(id, text, total) AS SELECT id, {}, kg * 2.5 AS text FROM items",
        f"VIEW shelf AS {JAM} UNION ALL SELECT id, {{}}, kg * 2.5 AS text FROM items",
        f"VIEW shelf AS WITH t(id, b, total) AS MATERIALIZED ({TOTALS}) SELECT *, b text FROM t",
        "VIEW shelf(id, a, b, c, text, total) AS SELECT *, {}, kg * 2.5 FROM items",
        f"{ADDED} VALUES (new.{{}}, new.kg * 2.5); END",
        f"{ADDED} VALUES (CASE WHEN new.kg * 2.5 > 1 THEN new.{{}} || '' END, 0); END",
        f"{ADDED} VALUES (iif(new.kg * 2.5 < 1, '', new.{{}}), 0); END",
        f"{ADDED} VALUES ((SELECT {{}} FROM items WHERE kg * 2.5 > 1), 0); END",
        f"{ADDED} SELECT column1, 0 FROM (VALUES (''), (new.{{}})); END",
        f"VIEW v AS {TOTALS}; CREATE VIEW shelf AS SELECT * FROM v UNION SELECT w.* FROM v AS w",
        "VIEW v(id, name, price, kg) AS SELECT * FROM items;"
        "CREATE VIEW shelf AS SELECT id, {} text, 0 total FROM v",
        f"VIEW v AS SELECT {{}}, kg FROM items; CREATE {ADDED} SELECT * FROM v LIMIT 1; END",
        f"VIEW v AS SELECT {{}} FROM items; CREATE {ADDED} VALUES ((SELECT * FROM v), 0); END",
        f"{ADDED} VALUES ((SELECT {{}} FROM items ORDER BY kg), 0); END",
        "VIEW shelf AS SELECT id, (text COLLATE NOCASE), total "
        f"FROM ({JAM}) UNION SELECT id, {{}}, kg FROM items",
    ],
    ids=[
        *("list", "union", "with", "star", "unindexed", "case", "iif", "where", "values", "stars"),
        *("listed star", "inserted star", "scalar star", "order", "collate"),
    ],
)
def test_results_count_by_their_places_and_not_by_conditions(
    commands, till, refusal, source, indexed
):
    content = "shelf, content_rowid=id" if "VIEW" in source else "''"
    commands.values(f"""{ITEMS}
        CREATE VIRTUAL TABLE search USING fts5(text, total UNINDEXED, content={content});
        CREATE {source.format(indexed)}""")
    insert = "INSERT INTO items VALUES (1, 'tea', 1.1 * 1.1, 1.1 * 1.1)"
    if indexed == "price":
        assert "SQL over HTTP" in refusal(insert)
    else:
        assert till.execute(insert).rowcount == 1


@pytest.mark.parametrize(
    "query",
    [
        "SELECT *, kg * 2.5 FROM aisles JOIN items ON aisles.id = items.id",
        "SELECT * FROM aisles a, main.items AS i WHERE a.id = i.id",
        "SELECT * FROM aisles LEFT JOIN items USING (id)",
        "SELECT * FROM aisles NATURAL LEFT OUTER JOIN items",
        "SELECT i.*, aisles.* FROM aisles CROSS JOIN items i USING (id)",
        "SELECT * FROM (SELECT *, kg * 2.5 FROM (SELECT name, price, kg FROM items)), aisles",
        "WITH t AS (SELECT * FROM items), u(x) AS (VALUES (1)) SELECT * FROM u, t",
        "WITH aisles AS (SELECT price, name FROM items) SELECT * FROM aisles",
    ],
    ids=["on", "comma", "using", "natural", "qualified", "subquery", "with", "namesake"],
)
def test_each_place_of_a_renamed_star_counts_by_itself(till, refusal, query):
    insert = "INSERT INTO items VALUES (1, 'tea', 1.1 * 1.1, 1.1 * 1.1)"
    till.executescript(f"""{ITEMS} CREATE TABLE aisles(id INTEGER PRIMARY KEY, sign TEXT);
        BEGIN; INSERT INTO aisles VALUES (1, 'drinks'); {insert}""")
    [row] = till.execute(query)
    till.rollback()
    columns = [f"c{place}" for place in range(len(row))]
    till.execute(f"CREATE VIEW shelf({', '.join(columns)}) AS {query}")
    for column, value in zip(columns, row, strict=True):
        till.execute(f"CREATE VIRTUAL TABLE search USING fts5({column}, content=shelf)")
        if isinstance(value, float):
            assert "SQL over HTTP" in refusal(insert), column
        else:
            till.execute(insert)
        till.executescript("DROP TABLE search; DELETE FROM items")


@pytest.mark.xfail(strict=True, raises=sqlite3.Error, reason="only a key limits what counts")
def test_a_real_beside_the_element_that_is_walked_passes(commands, till):
    commands.values(f"""{ITEMS} CREATE VIRTUAL TABLE search USING fts5(tag, content='');
        CREATE {ADDED} SELECT value FROM json_each(new.name, '$[0]'); END""")
    till.execute("""INSERT INTO items(name) VALUES ('[["tea"], 51.50735091234567]')""")


@pytest.mark.parametrize(
    "schema",
    [
        "CREATE VIRTUAL TABLE search USING fts4(content=items)",
        """CREATE VIEW shelf(id, a, text, b) AS SELECT * FROM items;
        CREATE VIRTUAL TABLE search USING fts5(text, content=shelf, content_rowid=id)""",
        f"""CREATE VIEW shelf AS {JAM} UNION SELECT * FROM (SELECT id, price + 0, 0 FROM items);
        CREATE VIRTUAL TABLE search USING fts5(text, content=shelf, content_rowid=id)""",
    ],
    ids=["fts4", "list", "union"],
)
def test_a_column_counts_that_the_index_gets_without_its_name(commands, refusal, schema):
    commands.values(ITEMS + schema)
    assert "SQL over HTTP" in refusal("INSERT INTO items VALUES (1, 'tea', 1.1 * 1.1, 1)")


def test_only_the_part_of_a_document_that_is_walked_counts(commands, till, refusal):
    commands.values(f"""{ITEMS} CREATE VIRTUAL TABLE search USING fts5(tag, content='');
        CREATE {ADDED} SELECT value FROM json_each(new.name, '$.tags'); END""")
    insert, long = "INSERT INTO items(name) VALUES ('{%s}')", "51.50735091234567"
    till.execute(insert % f'"north": {long}, "tags": ["tea", 2.5], "at": [{long}]')
    assert commands.values("SELECT count(*) FROM search('tea')") == [1]
    for tags in long, f'[["tea"], {long}]', f'{{"tags": 1, "north": {long}}}':
        assert "SQL over HTTP" in refusal(insert % f'"tags": {tags}'), tags


def test_a_till_leaves_a_node_s_real_alone_and_still_sells(commands, till, refusal):
    commands.values(f"{shop()} INSERT INTO items VALUES (1, 'tea', 1.1 * 1.1, 9)")
    till.executescript("UPDATE items SET kg = 1.1 * 1.1; INSERT INTO items VALUES (2, 'jam', 2, 1)")
    for sql in (
        "DELETE FROM items",
        "UPDATE items SET price = 2",
        "INSERT INTO search(search) VALUES ('rebuild')",
        "INSERT INTO search(search, rowid, name, price) SELECT 'delete', 1, name, price FROM items",
    ):
        assert "SQL over HTTP" in refusal(sql), sql
    assert commands.values(MATCH) == []


@pytest.mark.parametrize("module", ["fts4", "fts5"])
def test_nor_does_it_rebuild_an_index_from_that_s_own_content(commands, till, refusal, module):
    commands.values(f"""CREATE VIRTUAL TABLE search USING {module}(price);
        INSERT INTO search VALUES (1.1 * 1.1)""")
    assert "SQL over HTTP" in refusal("INSERT INTO search(search) VALUES ('rebuild')")
    till.execute("INSERT INTO search VALUES ('tea')")
    till.execute("INSERT INTO search(search) VALUES ('optimize')")


def test_an_import_gives_it_the_nodes_words(commands, cluster, file):
    path = file(f"{shop()} INSERT INTO items VALUES (1, 'jam', 2.5, 1.1 * 1.1)")
    assert by_python(cluster, f"{commands.volume}-tidy", path) is None
    file("INSERT INTO items VALUES (2, 'tea', 1.1 * 1.1, 1)")
    assert "`fencepost import`" in (by_python(cluster, commands.volume, path) or "it came")
    assert commands.run("import", commands.volume, path)[0] == 0
    assert commands.values(f"DELETE FROM items; {MATCH}") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no page tells it from a text")
def test_a_real_that_no_table_holds_leaves_no_word_behind(commands, till):
    till.execute("CREATE VIRTUAL TABLE search USING fts5(price, content='')")
    till.execute("INSERT INTO search(rowid, price) VALUES (1, ?)", [1.1 * 1.1])
    remove = "INSERT INTO search(search, rowid, price) VALUES ('delete', 1, 1.1 * 1.1)"
    assert commands.values(f"{remove}; {MATCH}") == []
