"""A node judges each index at the cost of its own statement, and not of its table's."""

import pytest

from .test_other_imports import by_python

LONG = "x" * 300_000


@pytest.mark.parametrize(
    "columns",
    [f"a TEXT DEFAULT '{LONG}'", f"b, a TEXT AS (CAST(b AS {LONG}))"],
    ids=["default", "name"],
)
def test_many_indexes_take_no_copies_of_a_long_column(start_cluster, file, columns):
    cluster = start_cluster(nodes=1)
    cluster.run("sql", "first", "CREATE TABLE t(a)")
    at_rest = cluster.nodes[0].peak_bytes()
    indexes = "".join(f"CREATE INDEX i{n} ON t(substr(a, {n}));" for n in range(600))
    cluster.run("import", "shop", str(file(f"BEGIN; CREATE TABLE t({columns}); {indexes} COMMIT")))
    cluster.run("sql", "shop", "SELECT count(*) FROM t")
    assert cluster.nodes[0].peak_bytes() - at_rest < 60 << 20


def test_an_index_may_name_a_generated_column_many_times(commands, file):
    among = ", ".join(["1"] * 20_000 + ["g"] * 20_000)
    indexes = "".join(f"CREATE INDEX i{n} ON t(a) WHERE a IN ({among});" for n in range(5))
    path = file(f"CREATE TABLE t(a INTEGER, g AS (a + 1)); {indexes}")
    assert commands.run("import", commands.volume, path)[0] == 0
    assert commands.values("SELECT count(*) FROM t") == [0]


def test_an_import_does_not_trace_a_long_view_for_each_full_text_index(cluster, volume, file):
    view = f"CREATE VIEW v AS SELECT a FROM t WHERE a IN ({'1, ' * 50_000} 1);"
    indexes = "".join(f"CREATE VIRTUAL TABLE s{n} USING fts5(a, content=v);" for n in range(100))
    path = file(f"BEGIN; CREATE TABLE t(a TEXT); {view} {indexes} COMMIT")
    assert "rare values" in (by_python(cluster, volume, path) or "it came")


def test_a_statement_of_very_many_words_is_charged_before_it_is_judged(start_cluster, file):
    cluster = start_cluster(nodes=1, node_args=["--memory", "1GiB"])
    cluster.run("sql", "first", "CREATE TABLE t(a)")
    index = f"CREATE INDEX i ON t(a) WHERE a IN ({'a,' * 1_000_000} a)"
    cluster.run("import", "shop", str(file(f"CREATE TABLE t(a); {index}")))
    at_rest = cluster.nodes[0].peak_bytes()
    with pytest.raises(AssertionError, match="MiB of memory"):
        cluster.run("sql", "shop", "SELECT count(*) FROM t")
    assert cluster.nodes[0].peak_bytes() - at_rest < 60 << 20
