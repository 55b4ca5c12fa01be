"""An id that a node cannot look for is not taken for a new one."""

import random
import shutil
import time
from pathlib import Path

import pytest
from hrana import SELL, SHOP, TEA, SqlError, Stream
from test_sql_cold import segment_reads

import fencepost


def sale(id):
    return "BEGIN IMMEDIATE", f"SELECT fencepost_id({id})", SELL, "COMMIT"


def restart(node, through=()):
    node.stop()
    node.start(through)


def with_clock_ahead(minutes):
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return "env", f"LD_PRELOAD={library}", f"FAKETIME=+{minutes}m", "DONT_FAKE_MONOTONIC=1"


def test_a_sale_whose_commit_has_expired_does_not_apply_again(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    [node] = cluster.nodes
    till = Stream(node.url, "shop").script(f"{SHOP}; CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
    till.run(*sale("'a'"))
    till.run("INSERT INTO t VALUES (1, 1)")
    cluster.run("retention", "1s", "--short")
    restart(node)
    with fencepost.Client(cluster.urls) as client, pytest.raises(fencepost.Expired):
        while True:
            till.run("REPLACE INTO t VALUES (1, randomblob(1000))")
            time.sleep(0.3)
            client.snapshot("shop", 2)
    for through in (), with_clock_ahead(12):
        restart(node, through)
        with pytest.raises(SqlError, match=r"OUTCOME_UNKNOWN.* forgotten"):
            till.run(*sale("'a'"))
        assert till.one(TEA) == 9
    assert "ahead of the object store's" in node.log.read_text()


def test_a_cold_node_finds_an_id_without_the_pages_of_later_commits(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    [node] = cluster.nodes
    till = Stream(node.url, "shop").script(f"{SHOP}; CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
    till.run(*sale("'a'"))
    for _ in range(400):
        till.run("REPLACE INTO t VALUES (1, randomblob(200000))")
    node.stop()
    shutil.rmtree(cluster.folder / "node-0")
    node.start()
    till.one(TEA)
    before = segment_reads(cluster)
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        till.run(*sale("'a'"))
    assert segment_reads(cluster) - before < 10


def damage(cluster, needle):
    """Changes the first copy of some bytes in each segment, and says whether there was one."""
    found = False
    for key in cluster.keys("shards/"):
        if needle in (content := cluster.s3("GET", key)):
            cluster.s3("PUT", key, content.replace(needle, needle[::-1], 1))
            found = True
    return found


def test_a_damaged_commit_hides_no_other_id(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    [node], draws = cluster.nodes, random.Random(1)
    till = Stream(node.url, "shop").script(f"{SHOP}; CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
    till.run(*sale("'a'"))
    blobs = [draws.randbytes(3000) for _ in range(400)]
    for blob in blobs:
        till.run(f"REPLACE INTO t VALUES (1, x'{blob.hex()}')")
    node.stop()
    assert damage(cluster, blobs[200][1000:1016])
    shutil.rmtree(cluster.folder / "node-0")
    node.start()
    till.run(SELL)
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        till.run(*sale("'a'"))
    with pytest.raises(SqlError, match=r"OUTCOME_UNKNOWN.* forgotten"):
        till.run(*sale("'c'"))
    assert till.one(TEA) == 8
