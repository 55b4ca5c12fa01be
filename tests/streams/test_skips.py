"""A sink whose target does not take a row goes on once that row is skipped."""

import sqlite3
from contextlib import closing
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import pytest

import fencepost

from .support import until

OLD = Path(__file__).parents[2] / ".tools/release-0.6/fencepost"


def has_a_feed(node):
    with build_opener(ProxyHandler({})).open(f"{node.url}/metrics") as answer:
        return b"\nfencepost_subscribers 1" in answer.read()


@pytest.mark.parametrize(("options", "skipped"), [([], "2-3"), (["--snapshot"], "1-3")])
def test_a_sink_that_retries_a_row_notices_its_skip(cluster, hook, post, volume, options, skipped):
    hook.answer = lambda request: 204 if len(request.body) < 600_000 else None
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1 n")
    cluster.run("sql", volume, "INSERT INTO t VALUES (randomblob(600000))")
    assert any("may be too large" in line for line in post(*options).stderr)
    cluster.run("sql", volume, "DELETE FROM t WHERE n != 1")
    with fencepost.Client(cluster.urls) as client:
        until(lambda: options or 1 in (at.after for at in client.consumers()[volume].values()))
    cluster.run("skip", volume, skipped, "--consumer", volume)
    cluster.run("sql", volume, "INSERT INTO t VALUES (7)")
    until(lambda: {it["value"]["after"]["n"] for it in hook.messages} == {1, 7}, 60)


@pytest.mark.skipif(not OLD.exists(), reason="needs scripts/build-last-release")
@pytest.mark.parametrize("reconnects", [False, True])
def test_a_sink_of_0_6_gets_the_snapshot_that_a_skip_has_moved(
    start_cluster, hook, spawn, volume, tmp_path, reconnects
):
    cluster = start_cluster(nodes=1)
    with closing(sqlite3.connect(tmp_path / "large.db")) as db:
        db.executescript("CREATE TABLE t AS SELECT zeroblob(17000000) n")
    cluster.run("import", volume, tmp_path / "large.db")
    options = ["--prefix", volume, "--consumer", volume, "--snapshot", "--worker"]
    sink = spawn("sink", hook.url, *options, cluster=cluster, binary=OLD)
    assert any("waits" in line for line in sink.stderr)
    if reconnects:
        cluster.nodes[0].kill()
        cluster.nodes[0].start()
        until(lambda: has_a_feed(cluster.nodes[0]))
    cluster.run("sql", volume, "UPDATE t SET n = 1")
    cluster.run("skip", volume, "1-2", "--consumer", volume)
    cluster.run("sql", volume, "INSERT INTO t VALUES (7)")
    until(lambda: [it["value"]["after"]["n"] for it in hook.messages] == [1, 7], 60)
