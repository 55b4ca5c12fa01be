"""What a till may index, or add as a default, has the same value in every SQLite at hand."""

import ast
import itertools
import os
import re
import sqlite3
import subprocess
import sys
from pathlib import Path
from random import Random

import fencepost

ROOT = Path(__file__).parents[2]
OLDEST = {"LD_PRELOAD": str(ROOT / ".tools/sqlite-3.38/lib/libsqlite3.so.0")}
PYTHONS = [
    (sys.executable, OLDEST),
    (sys.executable, {}),
    (ROOT / ".tools/python-3.12/bin/python", {}),
]
ASK = """import sqlite3, sys
db = sqlite3.connect(sys.argv[1])
print(ascii([sqlite3.sqlite_version, db.execute(sys.argv[2]).fetchall()]))"""
TABLE = """CREATE TABLE t(id INTEGER PRIMARY KEY, name VARCHAR(9), n INTEGER, x REAL, doc JSON, any,
    later AS (upper(low)), low TEXT AS (lower(name)), rounded AS (round(x, 2)), shown TEXT AS (x),
    kept AS (x * 2) STORED, fixed AS (round(x, 2)) STORED)"""
LISTED = """lower(name); upper(name) COLLATE NOCASE DESC; trim(name), ltrim(name, 'é '), rtrim(name)
    substr(name, 2), substring(name, -3, 2), substr(name, instr(name, '@') + 1); hex(name)
    replace(name, 'a', ''), replace(name, '', 'b'); length(name), unicode(name), typeof(any)
    name || '-' || id; abs(x), -n; x * n / 3 - 1.175 + n % 7; n & 0xF0 | 1 << 3
    coalesce(any, 0.1), ifnull(name, ''), nullif(n, 0), iif(n > 0, x, name), min(x, n), max(any, 1)
    CASE WHEN n < 0 THEN 'refund' ELSE name END, CASE name WHEN 'tea' THEN 1 END
    CAST(x * 100 + 0.5 AS INTEGER), CAST(name AS INTEGER), CAST(n AS REAL), CAST(id AS TEXT)
    CAST(x * n AS NUMERIC), CAST(coalesce(n, CAST('0.50' AS NUMERIC)) AS DECIMAL(9, 2))
    CAST(json_extract(doc, '$."a"') AS VARCHAR), CAST(id AS varchar(5)), CAST(name AS CHAR)
    CAST(name AS BLOB); n BETWEEN 1 AND x, name NOT IN ('a', 1.5), x >= '2.25', any IS NOT NULL
    NOT n, name != x'61'; any ISNULL OR any NOT NULL AND n IS TRUE; later, ('low'), kept
    json_extract(doc, '$.a.b'), doc ->> 'a', doc -> '$.a', lower(doc ->> '$.a'), (doc ->> 'a') * 2
    json_type(doc, '$.a'), json_array_length(doc, '$.a'), doc ->> '$.a[1]' = 'é'
    CASE WHEN json_type(doc, '$."a"') IN ('true', 'null') THEN 0 ELSE doc ->> '$."a"."b"' END"""
UNLISTED = """round(x, 2); round(x); x || ''; n || ''; lower(any); lower(x); name + 1; any * 2
    printf('%d', n); julianday(name); date(name); strftime('%s', name); CAST(name AS REAL)
    CAST(x AS TEXT); pow(x, 2); CAST(name AS NUMERIC); name LIKE 'a%'; name NOT GLOB 'a*'
    x * 0.1234567; x > 1e-3; name = x; x = '0.1234567'; quote(x); substr(name, n); doc ->> '0'
    doc ->> '$.größe'; doc ->> '$'; json(doc); json_extract(doc, '$.a', '$.b')
    lower(coalesce(name, x)); rounded; 'rounded' DESC; shown; (rounded) + 1; "ROUND" (x, 1)
    x = 'a' COLLATE NOCASE || x; substr(CAST(name AS BLOB), 2); fixed"""
TYPES = "TEXT", "", "INTEGER", "DECIMAL(9, 2)", "REAL"
DEFAULTS = """NULL; 0; -1; 007; 9999999999; 0x10; 0x1FFFFFFFF; 0.0; -0.0; 1.0; 1.5; 1.50; (-1.50)
    .5; 5.; 0.0001; 8766.206142; 1e2; TRUE; 'a'; '1.50'; '8766.206142'; -'1.0'; x'31'; bare
    (CAST(1.50 AS TEXT))"""


def parts(text):
    return re.split(r"; |\n *", text)


def rows():
    rng = Random(1)
    texts = [None, "", " Té@a.b ", "İß😀", "tea", "12abc", "1.5", "-7.25e1", "9" * 20, b"a@b"]
    numbers = [
        None,
        0,
        -1,
        7,
        2**53 + 1,
        2**63 - 1,
        0.5,
        -2.5,
        0.49999999999999994,
        1e300,
        0.1 + 0.2,
    ]
    members = r"""null; true; -0; 1.50; 19.9999; 9223372036854775807; "É\n\u00e9\ud83d\ude00"; "7"
        [1, "\u00e9", 2.50]; {"b": 1.25}; {"b": [ ]}; 1, "a": 2"""
    for name, x, member in itertools.product(texts, numbers, parts(members)):
        n, real = rng.choice(numbers), rng.choice([x, rng.random() * 100])
        yield name, n, real, f'{{"a": {member}}}', rng.choice([name, x])


def assert_all_agree(commands, query):
    path = commands.folder / "shop.db"
    assert commands.run("export", commands.volume, path)[0] == 0
    versions, on_node = set(), commands.values(query)
    for python, env in PYTHONS:
        asked = [python, "-c", ASK, path, query]
        printed = subprocess.run(asked, env=os.environ | env, capture_output=True, check=True)
        version, answer = ast.literal_eval(printed.stdout.decode())
        assert [value for row in answer for value in row] == on_node, version
        versions.add(version)
    assert len(versions) >= 2


def test_every_sqlite_agrees_on_the_listed_expressions(commands, till):
    till.executescript(f"BEGIN; {TABLE}")
    till.executemany("INSERT INTO t(name, n, x, doc, any) VALUES (?, ?, ?, ?, ?)", rows())
    for number, terms in enumerate(parts(LISTED)):
        till.execute(f"CREATE INDEX i{number} ON t({terms}) WHERE t.n IS NOT 3 AND rowid > 0")
    till.execute("COMMIT")
    # Each check works every entry out anew, and looks for it in what the till's SQLite has stored.
    assert commands.values("PRAGMA integrity_check") == ["ok"]
    assert_all_agree(commands, "PRAGMA integrity_check")


def test_those_expressions_call_every_listed_function():
    source = (ROOT / "crates/dbfile/src/expression.rs").read_text()
    listed = re.findall(
        r'"([a-z_]+)"', source[source.index("const FUNCTIONS") : source.index("const OPERATORS")]
    )
    assert len(listed) > 20 and [name for name in listed if f"{name}(" not in LISTED] == []


def test_a_till_makes_no_index_on_any_other_expression(till, refusal):
    till.execute(TABLE)
    for term in parts(UNLISTED):
        assert "belongs to the nodes" in refusal(f"CREATE INDEX i ON t(id, {term})"), term
    for sql in (
        "CREATE INDEX i ON t(id) WHERE rounded > 1",
        "CREATE TABLE u(a, c AS (b) UNIQUE, b AS (round(a, 2)))",
        'CREATE TABLE u(a, "b b" AS (round(a, 2)), CHECK (a) UNIQUE (a, "b b"))',
        f"CREATE INDEX i ON t({'(' * 60}n{')' * 60} + 1)",
    ):
        assert "SQL over HTTP" in refusal(sql), sql
    assert till.execute("SELECT name FROM sqlite_schema").fetchall() == [("t",)]


def test_every_sqlite_agrees_on_the_defaults_that_can_be_added(commands, till):
    till.execute("CREATE TABLE t AS SELECT 1 AS id")
    added = {}
    for number, (kind, default) in enumerate(itertools.product(TYPES, parts(DEFAULTS))):
        try:
            till.execute(f"ALTER TABLE t ADD c{number} {kind} DEFAULT {default}")
            added[kind, default] = f"c{number}"
        except sqlite3.OperationalError:
            assert f"c{number}" in till.execute("SELECT fencepost_error()").fetchone()[0]
    usual = [
        ("TEXT", "'1.50'"),
        ("TEXT", "0"),
        ("REAL", "0.0"),
        ("DECIMAL(9, 2)", "1.50"),
        ("", "TRUE"),
    ]
    assert set(usual) < set(added) and ("TEXT", "1.50") not in added
    show = "SELECT '{0}' || typeof({0}) AS a, iif(typeof({0}) = 'real', {0}, hex({0})) AS b FROM t"
    assert_all_agree(commands, " UNION ALL ".join(map(show.format, added.values())))


def test_a_build_that_misreads_decimals_keeps_off_json_members(commands, cluster, extension, till):
    def on_oldest(path, sql):
        run = "import fencepost, sqlite3, sys; fencepost.sqlite_uri('any'); "
        run += "sqlite3.connect(sys.argv[1], uri=True).executescript(sys.argv[2])"
        command = [sys.executable, "-c", run, path, sql]
        return subprocess.run(command, env=os.environ | OLDEST, capture_output=True, text=True)

    table = "CREATE TABLE t(doc TEXT); CREATE INDEX i ON t(doc ->> 'lat');"
    insert = """INSERT INTO t VALUES ('{"lat": 8766.206142}')"""
    assert on_oldest(commands.folder / "old.db", table + insert).returncode == 0
    assert commands.run("import", commands.volume, commands.folder / "old.db")[0] == 0
    assert commands.values("PRAGMA integrity_check") == ["ok"]
    uri = fencepost.sqlite_uri(commands.volume, cluster.urls)
    assert "decimals in JSON" in on_oldest(uri, insert).stderr
    till.execute(insert)
    assert commands.values("SELECT count(*) FROM t WHERE doc ->> 'lat' = 8766.206142") == [2]
