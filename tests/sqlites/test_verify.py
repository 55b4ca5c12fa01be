"""`fencepost verify` names what an earlier release may have left in a shop."""

import json

import pytest

from .test_records import ADD, CUT, NEWER, ROWS


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1)


@pytest.mark.parametrize("is_compacted", [False, True])
def test_it_lists_the_indexes_that_are_not_shared(cluster, volume, file, plant, is_compacted):
    plant(file("CREATE TABLE t(a); CREATE INDEX mine ON t(own(a))"))
    table = f"CREATE TABLE t(a TEXT, {'b' * 9000}); CREATE INDEX i ON t(lower(a));"
    for name in "shared", "dated", "mended", "deleted":
        cluster.run("sql", name, table + "CREATE INDEX day ON t(date(a))" * (name != "shared"))
    cluster.run("sql", "mended", "DROP INDEX day")
    cluster.run("delete", "deleted")
    if is_compacted:
        cluster.nodes[0].stop()
        assert cluster.keys("shards/")
    findings = json.loads(cluster.run("verify", "--json"))["findings"]
    assert set(findings) == {"dated", volume} and "own()" in findings[volume][0]
    assert '\ndated: the index "day" of table "t" belongs to the nodes' in cluster.run("verify")


@pytest.mark.parametrize(("change", "cause"), [(CUT, "was cut"), (ADD, "in quotes")])
def test_it_finds_records_that_are_read_differently(cluster, volume, file, plant, change, cause):
    plant(file(ROWS.format("") + change + NEWER))
    assert cause in cluster.run("verify", "--records")
    cluster.run("sql", volume, "UPDATE t SET w = w")
    assert volume not in cluster.run("verify", "--records")


@pytest.mark.parametrize(
    "schema",
    [
        "t(a, doc TEXT); CREATE INDEX i ON t(round(a, 2))",
        "t(a, doc TEXT); CREATE INDEX i ON t(a) WHERE round(a, 2) = 9",
        "t(a PRIMARY KEY, doc TEXT) WITHOUT ROWID; CREATE INDEX i ON t(doc ->> 'a')",
        "t(a, doc TEXT, b AS (round(a, 2)) STORED UNIQUE)",
        "t(a, doc TEXT, b AS (doc ->> 'a') STORED); CREATE INDEX i ON t(b)",
    ],
)
def test_it_finds_an_index_that_another_sqlite_has_spoiled(cluster, volume, file, plant, schema):
    plant(file(rf"""CREATE TABLE {schema}; INSERT INTO t VALUES (1.5, '{{"\u0061": 1}}')"""))
    [*_, finding] = json.loads(cluster.run("verify", "--records", "--json"))["findings"][volume]
    cluster.run("sql", volume, finding.split("can miss rows; run through a node: ")[1])
    printed = cluster.run("verify", "--records")
    assert "can miss" not in printed and "could not" not in printed
    assert "ok" in cluster.run("sql", volume, "UPDATE t SET a = a; PRAGMA integrity_check").split()
