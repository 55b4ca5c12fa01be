"""A file of another program is refused by name, and a node never answers wrongly from one."""

import sqlite3
from contextlib import closing
from random import Random

import libsql
import pytest

ITEMS = """CREATE TABLE items(id INTEGER PRIMARY KEY, name, about, look);
    INSERT INTO items(id) VALUES (1), (2);"""
COUNT = "SELECT count(*) FROM items"
VECTORS = """CREATE TABLE items(id INTEGER PRIMARY KEY, name TEXT, about TEXT, look F32_BLOB(3));
    CREATE INDEX similar ON items(libsql_vector_idx(look));
    INSERT INTO items(look) VALUES (vector32('[1, 2, 3]')), (vector32('[3, 2, 1]'));"""


def of_libsql(path, script, **options):
    db = libsql.connect(str(path), **options)
    db.cursor().executescript(script)
    db.commit()
    db.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
    db.close()
    return path


def patched(path, at, data):
    with path.open("r+b") as file:
        file.seek(at)
        file.write(data)
    return path


def stated(sql):
    return f"""{ITEMS} CREATE INDEX i ON items(name); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = '{sql}' WHERE name = 'i'"""


FOREIGN = {
    "similar": lambda file: of_libsql(file(""), VECTORS),
    "ROWID": lambda file: of_libsql(file(""), "CREATE TABLE items(name) RANDOM ROWID;"),
    "own()": lambda file: file(f"{ITEMS} CREATE INDEX i ON items(own(name))"),
    '"sqlite_autoindex_items_1"': lambda file: file(
        "CREATE TABLE items(a, b, c AS (own(a)) UNIQUE, d)"
    ),
    "USING": lambda file: file(stated("CREATE INDEX i ON items USING fts (name)")),
    "NULLS LAST": lambda file: file(stated("CREATE INDEX i ON items(name NULLS LAST)")),
    # A later format, of the file and of its schema.
    "not a database": lambda file: patched(file(ITEMS), 18, b"\xff\xff"),
    "unsupported file format": lambda file: patched(file(ITEMS), 47, b"\5"),
    # A cipher that hides the magic text, and one that leaves the header's first 32 bytes.
    "encrypted": lambda file: of_libsql(file(""), ITEMS, encryption_key="k"),
    "decrypted": lambda file: patched(
        patched(file(ITEMS), 20, b"\x50"), 100, Random(1).randbytes(3996)
    ),
}


@pytest.mark.parametrize("name", FOREIGN)
def test_the_command_refuses_it_by_name(commands, file, name):
    commands.values("CREATE TABLE old AS SELECT 7")
    code, printed = commands.run("import", commands.volume, FOREIGN[name](file))
    assert code == 1 and name in printed, printed
    assert commands.values("SELECT * FROM old") == [7]


@pytest.mark.parametrize("name", FOREIGN)
def test_a_node_gives_an_error_however_it_got_there(commands, file, plant, name):
    plant(FOREIGN[name](file))
    code, printed = commands.run("sql", commands.volume, COUNT)
    assert code == 1, printed
    if name in ("ROWID", "USING", "NULLS LAST"):
        assert "dialect" in printed and "restore" not in printed


def test_a_node_can_read_around_a_vector_index_and_drop_it(commands, file, plant):
    plant(FOREIGN["similar"](file))
    assert commands.values(f"{COUNT} NOT INDEXED") == [2]
    for sql in "SELECT id FROM items", f"BEGIN; DROP INDEX similar; ROLLBACK; {COUNT}":
        code, printed = commands.run("sql", commands.volume, sql)
        assert code == 1 and '"similar"' in printed, printed
    assert commands.values(f"DROP INDEX similar; CREATE INDEX i ON items(name); {COUNT}") == [2]


def test_a_collation_that_nodes_lack_gives_errors_and_no_wrong_order(commands, tmp_path):
    with closing(sqlite3.connect(tmp_path / "shop.db")) as db:
        db.create_collation("backwards", lambda a, b: (a < b) - (a > b))
        db.executescript("""CREATE TABLE t(a TEXT, b); CREATE INDEX i ON t(a COLLATE backwards);
            INSERT INTO t(a) VALUES ('a'), ('b'), ('c')""")
    assert commands.run("import", commands.volume, tmp_path / "shop.db")[0] == 0
    assert commands.values("SELECT a FROM t WHERE a >= 'b' ORDER BY a") == ["b", "c"]
    code, printed = commands.run("sql", commands.volume, "INSERT INTO t(a) VALUES ('d')")
    assert code == 1 and "backwards" in printed


def test_reserved_bytes_alone_are_read_rightly(commands, file):
    """The SQLite of macOS leaves some in every file."""
    path = file("PRAGMA user_version = 1")
    patched(patched(path, 20, b"\x0c"), 105, (4096 - 12).to_bytes(2, "big"))
    file(f"{ITEMS} UPDATE items SET about = printf('%9000d', id)")
    assert commands.run("import", commands.volume, path)[0] == 0
    assert commands.values("SELECT trim(about) FROM items; PRAGMA integrity_check") == [
        "1",
        "2",
        "ok",
    ]


def test_a_database_that_is_only_damaged_comes_with_a_warning(commands, file):
    code, printed = commands.run(
        "import", commands.volume, file(stated("CREATE INDEX i ON items("))
    )
    assert code == 0 and "is damaged" in printed, printed
    assert commands.run("sql", commands.volume, COUNT)[0] == 1
