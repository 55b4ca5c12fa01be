"""A till works out no entry of a shared index for a value on which versions differ."""

import json
import sqlite3
import subprocess
from contextlib import closing
from random import Random

import pytest

import fencepost

from .test_listed_expressions import PYTHONS

TABLE = """CREATE TABLE t(id INTEGER PRIMARY KEY,
    shown TEXT AS (iif(length(doc), doc ->> 'a', NULL)),
    other TEXT, doc TEXT);"""
RARE = [
    ("doc ->> 'a'", r'{"\u0061": 1}'),
    ("json_type(doc, '$.a')", r'{"\u0061": 1}'),
    ("doc ->> 'a'", r'{"a": "x\u0000y"}'),
    ("json_extract(doc, '$.b.\"a\"')", '{"b": {"a" :\n 1.5e-320}}'),
    ("doc ->> '$.a[1]'", '{"a": [0, 718312804077961669.97E-5]}'),
    ("lower(doc ->> 'a')", '{"a": 0.30000000000000004}'),
    ("shown", '{"a": 95271014252.289}'),
    ("substr(doc, 1, 9)", b""),
]
NUL = r"\u0000"


def literal(value):
    return f"x'{value.hex()}'" if isinstance(value, bytes) else f"'{value}'"


@pytest.mark.parametrize(("term", "value"), RARE)
def test_a_row_with_a_rare_value_is_left_to_the_nodes(commands, till, refusal, term, value):
    till.executescript(f"{TABLE} CREATE INDEX i ON t({term})")
    insert = f"INSERT INTO t(id, doc) VALUES (1, {literal(value)})"
    assert "SQL over HTTP" in refusal(insert)
    commands.values(insert)
    till.executescript(
        "INSERT INTO t(id, doc) VALUES (2, '{}'); VACUUM; UPDATE t SET id = 3 WHERE id = 2"
    )
    for sql in ("DELETE FROM t", "REINDEX", f"CREATE INDEX j ON t(id, {term})"):
        assert "SQL over HTTP" in refusal(sql), sql
    assert commands.values("SELECT id FROM t ORDER BY id") == [1, 3]
    assert commands.values("PRAGMA integrity_check") == ["ok"]


def test_a_till_leaves_no_entry_behind_in_a_partial_index(commands, till, refusal):
    till.executescript(f"{TABLE} CREATE INDEX i ON t(other) WHERE doc ->> 'a' = 1")
    commands.values(r"""INSERT INTO t(id, doc) VALUES (1, '{"\u0061": 1}')""")
    for sql in ("DELETE FROM t WHERE id = 1", "UPDATE t SET other = 2"):
        assert "SQL over HTTP" in refusal(sql), sql


@pytest.mark.parametrize("kind", ["", "WITHOUT ROWID"])
@pytest.mark.parametrize("key", [1, -300])
def test_a_row_that_is_deleted_and_put_back_is_seen(commands, till, refusal, kind, key):
    insert = rf"""INSERT INTO t VALUES ('{{"\u0061": 7}}', {key})"""
    commands.values(f"""CREATE TABLE t(doc TEXT, id INTEGER PRIMARY KEY) {kind};
        CREATE INDEX i ON t(doc ->> 'a'); {insert}""")
    assert "escapes" in refusal(f"BEGIN; DELETE FROM t; {insert}; COMMIT")
    till.execute("INSERT INTO t VALUES ('{}', 2)")


def test_a_write_to_the_end_of_a_long_row_is_seen(commands, till, refusal):
    till.executescript(f"{TABLE} CREATE INDEX i ON t(other) WHERE doc ->> 'a' = 1")
    start = '{"b": "' + "x" * 20000
    commands.values(f"""INSERT INTO t(doc) VALUES ('{start}", "abcdef": 1}}')""")
    assert "escapes" in refusal(rf"""UPDATE t SET doc = '{start}", "\u0061": 1}}'""")


def test_everyday_values_pass(commands, till):
    till.executescript(
        f"{TABLE} CREATE INDEX i ON t(lower(doc ->> 'email'), substr(doc, 2));"
        "CREATE INDEX j ON t(doc ->> 'a')"
    )
    rng = Random(1)
    for _ in range(200):
        real = rng.random() * 10 ** rng.randint(-9, 18)
        doc = {"email": "É\n\x1f@1e999", "a": real, "b": 1e300, "card": 2**62}
        row = [rng.choice([b"", NUL]), json.dumps(doc).replace("@", r"\u003c\u002B")]
        till.execute("INSERT INTO t(other, doc) VALUES (?, ?)", row)
    assert commands.values("PRAGMA integrity_check") == ["ok"]


@pytest.mark.parametrize("pragma", ["auto_vacuum = FULL", "cache_size = 5"])
@pytest.mark.parametrize("kind", ["", "WITHOUT ROWID"])
def test_just_the_commits_with_a_rare_row_are_refused(commands, cluster, till, pragma, kind):
    """Long rows are overwritten in place, pages split and are freed, and two tills take turns."""
    till.executescript(
        f"""PRAGMA {pragma}; CREATE TABLE plain(id INTEGER PRIMARY KEY, doc TEXT);
        CREATE TABLE t(doc TEXT, id INTEGER PRIMARY KEY) {kind}; CREATE INDEX i ON t(doc ->> 'a')"""
    )
    uri, rng, rows = fencepost.sqlite_uri(commands.volume, cluster.urls), Random(1), {}
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as second:
        for step in range(400):
            db, key = second if step % 50 == 49 else till, rng.randrange(60)
            table, end = rng.choice(["t", "t", "plain"]), rng.choice([NUL, "abcdef", f"{step:06}"])
            doc = f'{{"b": "{"x" * [9, 900, 9000][key % 3]}{end}"}}'
            put = f"INSERT INTO {table}(id, doc) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET doc = ?2"
            if rng.random() < 0.1:
                db.execute(f"DELETE FROM {table} WHERE id = ?", [key])
                rows.pop((table, key), None)
            elif (table, end) == ("t", NUL):
                with pytest.raises(sqlite3.Error):
                    db.execute(put, [key, doc])
                assert NUL in db.execute("SELECT fencepost_error()").fetchone()[0]
            else:
                db.execute(put, [key, doc])
                rows[table, key] = doc
    kept = [doc for (table, _), doc in sorted(rows.items()) if table == "t"]
    assert [doc for (doc,) in till.execute("SELECT doc FROM t ORDER BY id")] == kept


def test_a_file_with_a_rare_value_comes_through_the_command(commands, till, file):
    path = file(
        rf"""{TABLE} CREATE INDEX i ON t(json_type(doc, '$.a'));
        CREATE INDEX j ON t(substr(other, 1));
        INSERT INTO t(other, doc) VALUES (x'', '{{"\u0061": 1}}')"""
    )
    with closing(sqlite3.connect(path)) as source, pytest.raises(sqlite3.Error):
        source.backup(till)
    assert commands.run("import", commands.volume, path)[0] == 0
    assert commands.values("PRAGMA integrity_check") == ["ok"]


@pytest.mark.parametrize("reindex", ["REINDEX", "; /* again */ reindex main.I"])
def test_a_till_never_refills_an_index_over_a_rare_value(commands, till, refusal, reindex):
    till.executescript(f"{TABLE} CREATE INDEX i ON t(doc ->> 'a')")
    sale = "INSERT INTO t(doc) VALUES ('{}')"
    till.executescript(f"BEGIN; {sale}; {reindex}; COMMIT")
    commands.values(r"""INSERT INTO t(doc) VALUES ('{"\u0061": 1}')""")
    assert "escapes" in refusal(f"BEGIN; {sale}; {reindex}; COMMIT")
    till.execute(sale)
    assert commands.values("PRAGMA integrity_check") == ["ok"]


@pytest.mark.parametrize("kind", ["", "WITHOUT ROWID"])
@pytest.mark.parametrize(("term", "value"), [RARE[0], RARE[5], RARE[-1]])
def test_an_older_row_holds_its_column_s_default(commands, till, refusal, kind, term, value):
    till.executescript(
        f"""CREATE TABLE t(other, id INTEGER PRIMARY KEY) {kind}; INSERT INTO t VALUES (0, 1);
        ALTER TABLE t ADD doc TEXT DEFAULT {literal(value)}"""
    )
    assert "SQL over HTTP" in refusal(f"CREATE INDEX i ON t({term})")
    commands.values(f"CREATE INDEX i ON t({term})")
    assert "SQL over HTTP" in refusal("DELETE FROM t")
    till.execute("INSERT INTO t VALUES (0, 2, '{}')")
    assert commands.values("PRAGMA integrity_check") == ["ok"]


@pytest.mark.parametrize(
    ("doc", "is_rare"),
    [
        (r'{"\x61": 1}', True),
        (r'{"a": "x\0y"}', True),
        ('{"a\\\n": 1}', True),
        (r'{"a": "\v"}', True),
        ('{"a": 0xFFFFFFFFFFFFFFFF}', True),
        ('{"a": -Infinity}', True),
        ("{a: /* tiny */ 1.5e-320}", True),
        ('{"a": "to: Infinity pool"}', False),
        ("{'a': 1.5e-320}", True),
        (r'{"a": "C:\\x64\\0"}', False),
    ],
)
def test_json5_hides_no_rare_value(commands, cluster, extension, doc, is_rare):
    commands.values("CREATE TABLE t(doc TEXT); CREATE INDEX i ON t(doc ->> 'a')")
    insert = """import sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
with sqlite3.connect(sys.argv[2], uri=True) as db:
    db.execute("INSERT INTO t VALUES (?)", sys.argv[3:])"""
    uri = fencepost.sqlite_uri(commands.volume, cluster.urls)
    command = [PYTHONS[-1][0], "-c", insert, extension, uri, doc]
    done = subprocess.run(command, text=True, capture_output=True)
    assert (done.returncode, "SQL over HTTP" in done.stderr) == (is_rare, is_rare), done.stderr


def test_a_node_indexes_no_stored_value_that_a_till_made_of_a_rare_one(commands, till):
    till.executescript(
        r"""CREATE TABLE t(doc TEXT, paid, a AS (doc ->> 'a') STORED);
        INSERT INTO t(doc) VALUES ('{"\u0061": 1}')"""
    )
    code, printed = commands.run("sql", commands.volume, "CREATE INDEX i ON t(a)")
    assert code == 1 and "first run: UPDATE" in printed, printed
    commands.values("UPDATE t SET paid = 0; CREATE INDEX i ON t(a); UPDATE t SET paid = 1")
    assert commands.values("PRAGMA integrity_check") == ["ok"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file does the same")
def test_a_till_finds_a_rare_value_with_and_without_the_index(commands, till):
    commands.values(rf"""{TABLE} CREATE INDEX i ON t(doc ->> 'a');
        INSERT INTO t(doc) VALUES ('{{"\u0061": 1}}')""")
    query = "SELECT id FROM t {} WHERE doc ->> 'a' = 1"
    for plan in "INDEXED BY i", "NOT INDEXED":
        assert till.execute(query.format(plan)).fetchall() == [(1,)], plan


@pytest.mark.parametrize(("term", "value"), RARE[:-1])
def test_a_till_searches_for_a_rare_value_as_in_a_file_of_a_newer_sqlite(
    commands, till, tmp_path, term, value
):
    """Nothing of Fencepost's touches the file. Only 3.55 differs on the last of those values."""
    script = f"""{TABLE} CREATE INDEX i ON t({term}); INSERT INTO t(doc) VALUES ({literal(value)});
        CREATE TABLE wanted(entry); INSERT INTO wanted SELECT {term} FROM t"""
    commands.values(script)
    write = "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])"
    subprocess.run([PYTHONS[-1][0], "-c", write, tmp_path / "plain.db", script], check=True)

    def search(db):
        query = f"SELECT id FROM t %s WHERE {term} IS (SELECT entry FROM wanted)"
        return [db.execute(query % plan).fetchall() for plan in ("INDEXED BY i", "NOT INDEXED")]

    with closing(sqlite3.connect(tmp_path / "plain.db")) as plain:
        assert search(till) == search(plain)
        if (term, value) == RARE[0] and sqlite3.sqlite_version_info < (3, 45):
            assert search(plain) == [[(1,)], []]


@pytest.mark.parametrize("term", ["replace(a, '!', '') ->> 'a'", "json_type(later, '$.a')"])
def test_json_that_an_index_puts_together_is_left_to_the_nodes(commands, refusal, term):
    commands.values(f"""CREATE TABLE t(a TEXT, later AS (b),
        b AS (substr(a, 1, 6) || substr(a, 8)));
        CREATE INDEX i ON t({term})""")
    assert "belongs to the nodes" in refusal(r"""INSERT INTO t VALUES ('{"\u00!61": 1}')""")
