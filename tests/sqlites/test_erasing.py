"""After a node's VACUUM, a shop's head has no byte of a deleted row."""

from random import Random

import pytest

CUSTOMERS = "CREATE TABLE customers(id INTEGER PRIMARY KEY, email TEXT UNIQUE);"
ADD = """CREATE TRIGGER added AFTER INSERT ON customers BEGIN
    INSERT INTO "by name"(rowid, email) VALUES (new.id, new.email); END;"""
DELETE = """DELETE FROM "by name" WHERE rowid = old.id"""
COMMAND = """INSERT INTO "by name"("by name", rowid, email) VALUES ('delete', old.id, old.email)"""


def left_after_erasing(commands, after_adding=""):
    """Customers come in batches, and nearly all are erased, from the newest on."""
    rng, path = Random(1), commands.folder / "head.db"
    names = [rng.randbytes(10).hex() for _ in range(60)]
    batches = (", ".join(f"('{it}')" for it in names[at : at + 3]) for at in range(0, 60, 3))
    commands.values("".join(f"INSERT INTO customers(email) VALUES {it};" for it in batches))
    commands.values(f"{after_adding} DELETE FROM customers WHERE id > 1")
    commands.values("VACUUM")
    assert commands.run("export", commands.volume, path)[0] == 0
    # A full-text index leaves out the start that a word shares with the one before.
    return names[0], [name for name in names if name[4:].encode() in path.read_bytes()]


def test_statistics_keep_no_sample_of_it(commands):
    commands.values(CUSTOMERS)
    kept, left = left_after_erasing(commands, "ANALYZE;")
    assert left == [kept]
    assert commands.values("SELECT stat FROM sqlite_stat1") == ["60 1"]


@pytest.mark.parametrize(("encoding", "tail"), [("UTF-8", ""), ("UTF-16be", "WITHOUT ROWID")])
def test_the_samples_of_other_rows_stay(commands, file, encoding, tail):
    shop = file(f"""PRAGMA encoding = '{encoding}';
        CREATE TABLE t(name TEXT COLLATE NOCASE PRIMARY KEY, due REAL, "a b") {tail};
        CREATE INDEX by_due ON t(due, "a b" DESC);
        CREATE INDEX by_term ON t(length(name) DESC, lower(name) COLLATE RTRIM);
        INSERT INTO t VALUES ('thé', 2, x'00ff'), ('7', -0.1, -70000), ('nil', 0, NULL),
            ('one', 1e300, '1'), ('Gone', 1, 1)""")
    assert commands.run("import", commands.volume, shop)[0] == 0
    samples = "SELECT count(*) FROM sqlite_stat4 GROUP BY idx"
    assert commands.values(f"ANALYZE; VACUUM; {samples}") == [5] * 3
    commands.values("UPDATE t SET name = 'gone ', due = 3 WHERE due = 1")
    assert commands.values(f"VACUUM; {samples}") == [4] * 3


@pytest.mark.parametrize(
    ("module", "remove"),
    [
        ("fts5(email)", DELETE),
        ("fts5(email, content=customers, content_rowid=id, prefix=18)", COMMAND),
        ("fts5(email, content='')", COMMAND),
        ("fts5(email, content='', contentless_delete=1)", DELETE),
        ("FTS4(email, content=customers)", DELETE),
        ("fts3(email)", DELETE),
    ],
)
def test_a_full_text_index_keeps_no_word_of_it(commands, module, remove):
    commands.values(f"""{CUSTOMERS} CREATE VIRTUAL TABLE "by name" USING {module}; {ADD}
        CREATE TRIGGER gone BEFORE DELETE ON customers BEGIN {remove}; END""")
    kept, left = left_after_erasing(commands)
    assert left == [kept]
    assert commands.values(f"""SELECT rowid FROM "by name" WHERE email MATCH '{kept}'""") == [1]


@pytest.mark.parametrize(
    ("module", "own"),
    [
        ("fts5(email, tokenize=porter)", "porter"),
        ("fts4(email, tokenize=porter, prefix='18', order=DESC)", "porter"),
        ("fts3(email, tokenize porter)", "porter"),
        ("fts4(content=people)", "people"),
    ],
)
def test_nor_does_one_that_only_its_program_can_open(commands, till, module, own):
    def edit(old, new):
        till.executescript(f"""PRAGMA writable_schema = ON; BEGIN; CREATE TABLE {new}_edit(a);
            UPDATE sqlite_schema SET sql = replace(sql, '{old}', '{new}') WHERE name = 'notes';
            COMMIT; PRAGMA writable_schema = RESET""")

    commands.values(f"""CREATE TABLE people(email); INSERT INTO people VALUES ('ann'), ('xyzzq');
        CREATE VIRTUAL TABLE notes USING {module};
        INSERT INTO notes(rowid, email) SELECT rowid, email FROM people;
        INSERT INTO notes(rowid, email) VALUES (3, 'ann'); DELETE FROM notes WHERE rowid = 2""")
    edit(own, "unknown")
    commands.values("VACUUM")
    assert commands.run("export", commands.volume, path := commands.folder / "head.db")[0] == 0
    assert path.read_bytes().count(b"xyzzq") == 1
    edit("unknown", own)
    assert commands.values("SELECT rowid FROM notes WHERE notes MATCH 'ann' ORDER BY 1") == [1, 3]
    assert module in commands.values("SELECT sql FROM sqlite_schema WHERE name = 'notes'")[0]


def test_it_names_an_index_that_it_cannot_clear(commands, till):
    till.executescript("CREATE VIRTUAL TABLE notes USING fts4(text); DROP TABLE notes_segdir")
    code, printed = commands.run("sql", commands.volume, "VACUUM")
    assert code == 1 and "full-text index" in printed and "'optimize'" in printed, printed


@pytest.mark.parametrize(
    ("module", "columns"),
    [
        ("rtree(id, a, b, +note)", "i, i, 'x'"),
        ('RTREE_I32(id, a, b, "c, d", e)', "i, i, -i, -i"),
        ("rtree(id, a, b,)", "i, i"),
    ],
)
def test_an_r_tree_keeps_no_cell_of_it(commands, module, columns):
    first, path = 0x1234_5678_9ABC_0000, commands.folder / "head.db"
    commands.values(f"""CREATE VIRTUAL TABLE "a map" USING {module};
        WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT 300)
        INSERT INTO "a map" SELECT {first} + i, {columns} FROM n;
        DELETE FROM "a map" WHERE id % 2""")
    commands.values("VACUUM")
    assert commands.run("export", commands.volume, path)[0] == 0
    head, kept = path.read_bytes(), list(range(first, first + 300, 2))
    assert [id for id in range(first, first + 300) if id.to_bytes(8, "big") in head] == kept
    assert commands.values('SELECT id FROM "a map" WHERE a >= 0 ORDER BY id') == kept
    assert commands.values("SELECT rtreecheck('a map')") == ["ok"]
