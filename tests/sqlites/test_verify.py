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
