"""`exp`, `sin` and their like give one result on all nodes, and no index on them misses a row."""

import hashlib
import json
import math
import platform
from pathlib import Path

import pytest

OLD = Path(__file__).parents[3] / ".tools/release-0.6/fencepost"
NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {})"
FUNCTIONS = {
    **{name: getattr(math, name) for name in ["exp", "sin", "cos", "tan", "atan", "log10", "log2"]},
    **{name: getattr(math, name) for name in ["sinh", "cosh", "tanh", "asinh"]},
    "ln": math.log,
}
CALLS = {f"{name}(x)": function for name, function in FUNCTIONS.items()} | {
    "asin(x / 21)": lambda x: math.asin(x / 21),
    "acos(x / 21)": lambda x: math.acos(x / 21),
    "atanh(x / 21)": lambda x: math.atanh(x / 21),
    "acosh(x + 1)": lambda x: math.acosh(x + 1),
    "atan2(x, 3)": lambda x: math.atan2(x, 3),
    "pow(x, 1.7)": lambda x: x**1.7,
    "log(3, x)": lambda x: math.log(x, 3),
}


def rows(cluster, sql, *options):
    printed = cluster.run("sql", "shop", sql, "--json", *options)
    return [list(json.loads(line).values()) for line in printed.splitlines()]


def test_nodes_agree_whatever_their_processors(start_cluster):
    cluster = start_cluster(nodes=1)
    if platform.machine() == "x86_64":
        cluster.env["GLIBC_TUNABLES"] = "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4"
    cluster.add_node()
    rows(cluster, f"CREATE TABLE t AS {NUMBERS.format(5000)} SELECT i / 250.0 AS x FROM n")
    # The columns come in the order of their names.
    columns = ", ".join(f"{call} AS c{at:02}" for at, call in enumerate(["x", *CALLS]))
    query = f"SELECT {columns} FROM t"
    one, other = (rows(cluster, query, "--lsn", "1", "--node", url) for url in cluster.urls)
    assert [pair for pair in zip(one, other, strict=True) if pair[0] != pair[1]] == []
    for x, *results in one:
        assert results == pytest.approx([call(x) for call in CALLS.values()], rel=1e-15)
    # Nodes of the next release must give these too, on any machine.
    assert hashlib.sha256(repr(one).encode()).hexdigest()[:16] == "81ac80aa70272f43"


# Each has its columns, its index, and a condition that holds for the row whose x is `t.x`.
SHAPES = {
    "term": ("", "INDEX i_{0} ON {0}(exp(x))", "exp(s.x) = exp(t.x)"),
    "virtual": (", y AS (exp(x))", "INDEX i_{0} ON {0}(y)", "s.y = exp(t.x)"),
    "chained": (", z AS (y), y AS (EXP(x))", "INDEX i_{0} ON {0}(z)", "s.z = exp(t.x)"),
    "stored": (", y AS (exp(x)) STORED", "INDEX i_{0} ON {0}(y)", "s.y = t.y"),
    "only": ("", "UNIQUE INDEX i_{0} ON {0}(exp(x))", "exp(s.x) = exp(t.x)"),
}
COUNT = 300


@pytest.fixture
def upgraded(start_cluster):
    """Release 0.6 has filled each table and its index."""
    if not OLD.exists():
        pytest.skip("needs scripts/build-last-release")
    cluster = start_cluster(nodes=0)
    new, cluster.release = cluster.release, OLD
    cluster.add_node()
    script = "".join(
        f"""CREATE TABLE {name}(x REAL, note {columns}); CREATE {index.format(name)};
        {NUMBERS.format(COUNT)} INSERT INTO {name}(x) SELECT i / 16.0 FROM n;"""
        for name, (columns, index, _) in SHAPES.items()
    )
    rows(cluster, f"BEGIN; {script} COMMIT")
    [node] = cluster.nodes
    node.stop()
    node.binary = new
    node.start()
    return cluster


def found(cluster, name, *options):
    search = f"SELECT 1 FROM {name} AS s WHERE {SHAPES[name][2]}"
    return rows(cluster, f"SELECT sum((SELECT count(*) FROM ({search}))) FROM {name} t", *options)


def test_no_index_of_the_last_release_misses_a_row(upgraded, tmp_path):
    assert rows(upgraded, "PRAGMA integrity_check") != [["ok"]], "no entry differs"
    for name in SHAPES:
        assert found(upgraded, name) == found(upgraded, name, "--lsn", "1") == [[COUNT]], name
    among = "SELECT count(*) FROM term WHERE exp(x) IN (SELECT y FROM virtual)"
    assert rows(upgraded, among) == [[COUNT]]
    rows(upgraded, "VACUUM")
    upgraded.run("export", "shop", tmp_path / "shop.db")

    for name in SHAPES.keys() - {"only"}:
        rows(upgraded, f"UPDATE {name} SET note = 1; INSERT INTO {name}(x) VALUES (100)")
        assert found(upgraded, name) == [[COUNT + 1]], name
    assert rows(upgraded, "PRAGMA integrity_check(stored)") == [["ok"]]
    for name in SHAPES:
        rows(upgraded, f"DELETE FROM {name} WHERE x > 0")
    assert rows(upgraded, "PRAGMA integrity_check") == [["ok"]]

    upgraded.run("import", "copy", tmp_path / "shop.db")
    assert "ok" in upgraded.run("sql", "copy", "PRAGMA integrity_check").split()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an upgrade rebuilds no index")
def test_an_index_of_the_last_release_still_matches_its_table(upgraded):
    assert rows(upgraded, "PRAGMA integrity_check") == [["ok"]]


def test_a_unique_one_takes_no_row_twice(upgraded):
    again = "INSERT OR IGNORE INTO only SELECT * FROM only"
    for refused in again, "CREATE UNIQUE INDEX another ON term(sin(x))":
        with pytest.raises(AssertionError, match="cannot be kept UNIQUE"):
            rows(upgraded, refused)
    assert rows(upgraded, "SELECT count(*) FROM only") == [[COUNT]]
    rows(upgraded, "DROP INDEX i_only")
    rows(upgraded, again)


def test_other_indexes_of_such_a_table_are_searched(cluster, volume):
    table = "CREATE TABLE t(id PRIMARY KEY, x, y AS (exp(x)), z AS (sqrt(x))) WITHOUT ROWID"
    cluster.run("sql", volume, f"{table}; CREATE UNIQUE INDEX i ON t(z); CREATE INDEX j ON t(y)")
    for column, how in ("id", "SEARCH"), ("z", "SEARCH"), ("y", "SCAN"):
        plan = cluster.run("sql", volume, f"EXPLAIN QUERY PLAN SELECT * FROM t WHERE {column} = 1")
        assert how in plan
