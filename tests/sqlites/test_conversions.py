"""Whatever a till with any build may write, it converts between text and reals as a node does."""

import json
import os
import sqlite3
from contextlib import closing
from functools import cache
from random import Random

import pytest

import fencepost

from .builds import BUILDS, run
from .test_other_imports import by_python

SEED = int(os.environ.get("FENCEPOST_SEED", "1"))
MISREAD = "8766.206142"
QUOTED, BARE = '{"a": "#"}', '{"a": #}'
# A table's columns, an index, and what goes into `v`, with a number in the place of #.
CASES = [
    ("(v REAL)", "(CAST(v AS REAL))", "# N"),
    ("(v INTEGER)", "(v * 1)", "\t#°"),
    ("(v DECIMAL(9, 2))", "(abs(coalesce(v, 0)))", b"#"),
    ("(v REAL, k TEXT PRIMARY KEY DEFAULT (random())) WITHOUT ROWID", "(-v)", "#\u2032"),
    ("(v REAL)", "(v / 2)", "# kg"),
    ("(v REAL, w AS (+v), g AS (w / 2) STORED)", "(g)", "#e"),
    ("(v TEXT)", "(CAST(v ->> 'a' AS REAL))", QUOTED),
    ("(v TEXT)", "((v ->> '$.a[1]') + 0)", '{"a": [0, "\\n# kg"]}'),
    ("(v TEXT, g REAL AS (v ->> 'a'))", "(g)", QUOTED),
    ("(v TEXT, g TEXT AS (v ->> 'a'))", "(g)", BARE),
    ("(v TEXT)", "(lower(coalesce(v ->> 'a', '')))", BARE),
    ("(v TEXT)", "(lower(v) ->> 'a')", '{"A": #}'),
    ("(v TEXT)", "(v ->> 'b' ->> 'a')", json.dumps({"b": '{"a":\n#}'})),
    ("(v TEXT)", "(v ->> 'a')", "{a /* it's north */ : #}"),
    ("(v TEXT)", "(v ->> 'a')", "{'a'\u00a0:\v// north\r#,}"),
    ("(v BLOB)", "(v ->> 'a')", ("jsonb(?)", '{"a": #, "lon": 1}')),
]


@cache
def numbers(build, extension):
    """A tidy one, a few of any kind, and the first that the build misreads or prints briefly."""
    rng = Random(SEED)
    kinds = [
        lambda: f"{rng.uniform(-90, 90):.{rng.randint(5, 9)}f}",
        lambda: repr(rng.randint(1, 999) / 100 * 1.1),
        lambda: f"{rng.randrange(10 ** rng.randint(1, 22))}e{rng.randint(-330, 300)}",
    ]
    drawn = [rng.choices(kinds, [30, 1, 1])[0]() for _ in range(30_000)]
    ask = """SELECT CAST(value AS REAL), ('[' || value || ']') ->> 0, value + 0 || ''
        FROM json_each(?)"""
    [rows] = run(build, extension, ":memory:", [(ask, json.dumps(drawn))])
    chosen = ["12.25", "-Inf", *drawn[:2]]
    for answers in zip(*rows, strict=True):
        wrong = [it for it, got in zip(drawn, answers, strict=True) if float(it) != float(got)]
        chosen += wrong[:1] + [it for it in wrong if "e" not in it][:1]
    return list(dict.fromkeys(chosen))


@pytest.fixture(params=BUILDS)
def build(request):
    return request.param


@pytest.fixture
def on_till(build, extension, cluster, volume):
    return lambda *steps: run(build, extension, fencepost.sqlite_uri(volume, cluster.urls), steps)


def insert(table, form, number):
    value, form = form if isinstance(form, tuple) else ("?", form)
    filled = number.encode() if isinstance(form, bytes) else form.replace("#", number)
    return f"INSERT INTO {table}(v) VALUES ({value})", filled


@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16le"])
def test_a_node_finds_each_row_that_a_till_may_write(
    commands, till, build, extension, on_till, encoding
):
    cases = dict(enumerate(CASES if encoding == "UTF-8" else CASES[2:7]))
    make = "CREATE TABLE t{0}{1}; CREATE INDEX i{0} ON t{0}{2};"
    schema = "".join(make.format(at, *case) for at, case in cases.items())
    till.executescript(f"PRAGMA encoding = '{encoding}'; BEGIN; {schema} COMMIT")
    tried = [(at, number) for at in cases for number in numbers(build, extension)]
    answers = on_till(*(insert(f"t{at}", cases[at][2], number) for at, number in tried))
    assert commands.values("PRAGMA integrity_check") == ["ok"]
    excuses = "decimals in JSON", "malformed JSON", "no such function: jsonb", "in UTF-16"
    for (at, number), answer in zip(tried, answers, strict=True):
        if number == "12.25":
            assert answer == [] or any(it in answer for it in excuses), cases[at]


def test_a_comparison_converts_too(commands, build, extension, on_till):
    commands.values("""CREATE TABLE t(v TEXT, x REAL, name TEXT);
        CREATE INDEX i ON t(v ->> 'a' = x, v ->> 'b' = name)""")
    put = "INSERT INTO t VALUES (?, ?, ?)"
    docs = [(it, form) for it in numbers(build, extension) for form in (QUOTED, '{"b": #}')]
    on_till(*((put, form.replace("#", it), float(it), it) for it, form in docs))
    assert commands.values("PRAGMA integrity_check") == ["ok"]


def test_texts_that_no_index_reads_as_long_numbers_pass(commands, till):
    till.executescript("""CREATE TABLE t(id UUID PRIMARY KEY, parent UUID, day DATE, kg REAL,
            doc TEXT) WITHOUT ROWID;
        CREATE INDEX i ON t(kg * 2, doc ->> 'id', (doc ->> 'kg') * 2)
            WHERE id != parent AND day > '2024-01-01'""")
    key = "1e999999-0000-4000-8000-000000000000"
    doc = json.dumps({"id": key, "kg": "1.5", "lat": MISREAD})
    for kg in "", "n/a", "1.5 kg":
        till.execute("INSERT INTO t VALUES (?, ?, '2025-02-03', ?, ?)", [key + kg, key, kg, doc])
    assert commands.values("PRAGMA integrity_check") == ["ok"]


def test_nobody_indexes_a_stored_value_that_another_build_has_misread(commands, cluster, extension):
    uri, index = fencepost.sqlite_uri(commands.volume, cluster.urls), "CREATE INDEX i ON t(g)"
    commands.values("CREATE TABLE t(v REAL, g AS (v * 1) STORED)")
    assert run("sqlite-3.38", extension, uri, [insert("t", "# N", MISREAD)]) == [[]]
    assert "another build" in run("python-3.12", extension, uri, [(index,)])[0]
    assert "first run: UPDATE" in commands.run("sql", commands.volume, index)[1]


def test_a_file_with_such_a_text_comes_only_through_the_command(
    commands, cluster, extension, till, refusal, file
):
    path = file("""CREATE TABLE t(name TEXT, v REAL); CREATE INDEX i ON t(v * 1);
        INSERT INTO t VALUES ('1.234567', 1.234567), ('', ''), ('', '2.5 kg')""")
    assert by_python(cluster, f"{commands.volume}-tidy", path) is None
    assert run("sqlite-3.38", extension, str(path), [insert("t", "# N", MISREAD)]) == [[]]
    assert "`fencepost import`" in (by_python(cluster, commands.volume, path) or "it came")
    with closing(sqlite3.connect(path)) as source:
        assert "`fencepost import`" in refusal(lambda: source.backup(till))
    assert commands.run("import", commands.volume, path)[0] == 0
    assert commands.values("PRAGMA integrity_check") == ["ok"]


@pytest.mark.parametrize(
    "term",
    [
        "substr(v, 5) ->> 'a'",
        f"""coalesce(v, '{{"a": {MISREAD}}}') ->> 'a'""",
        "NOT substr(v, 2)",
        "v = 95271014252.289",
    ],
)
def test_a_conversion_that_no_row_shows_belongs_to_the_nodes(refusal, term):
    assert "to the nodes" in refusal(f"CREATE TABLE t(v TEXT); CREATE INDEX i ON t({term})")
