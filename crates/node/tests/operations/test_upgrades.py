"""Nodes are replaced one at a time, by a build that is one ahead in protocol and format."""

import shutil
import subprocess
import time
from urllib.error import HTTPError

import pytest
from selling import Access, Selling

FORMAT = 6
NOVELTY = "a novelty from "


@pytest.fixture
def next_release(binary):
    path = binary.with_name("fencepost-next")
    assert path.exists(), f"{path} is missing: run scripts/build-next-release"
    return path


def run(cluster, binary, *args):
    command = [binary, *args, "--store", cluster.store_url]
    done = subprocess.run(command, env=cluster.env, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def manifest_format(cluster):
    return int.from_bytes(cluster.s3("GET", "lanes/00/manifest")[4:6], "little")


def test_no_sale_fails_in_an_upgrade_or_on_its_way_back(
    start_cluster, extension, eventually, binary, next_release
):
    cluster = start_cluster(latency="20-80", node_args=["--drain", "1s", "--min-lanes", "2"])
    first, *others = cluster.nodes

    def replace(nodes, release):
        for node in nodes:
            node.stop()
            node.binary = release
            node.start()
            eventually(lambda: selling.ready == cluster.urls)
            selling.await_sales(f"{node.log.stem} to {release.name}")

    with Selling(cluster.urls) as selling:
        replace([first], next_release)
        assert not any(f"{NOVELTY}127.0.0.1:{it.port}" in first.log.read_text() for it in others)
        with pytest.raises(AssertionError, match=f"cannot read format .*:{others[0].port}"):
            run(cluster, next_release, "upgrade", "--finish")
        replace(others, next_release)
        assert any(
            f"{NOVELTY}127.0.0.1:{sender.port}" in node.log.read_text()
            for node in cluster.nodes
            for sender in set(cluster.nodes) - {node}
        )

        run(cluster, next_release, "retention", "90d")
        assert "can still go back" in run(cluster, next_release, "upgrade")
        replace(cluster.nodes, binary)
        assert "90d" in run(cluster, binary, "retention")

        replace(cluster.nodes, next_release)
        assert manifest_format(cluster) == FORMAT
        run(cluster, next_release, "upgrade", "--finish")
        eventually(lambda: manifest_format(cluster) == FORMAT + 1)
        selling.await_sales("finish")
        replace(cluster.nodes, next_release)

    with pytest.raises(pytest.fail.Exception, match="upgrade Fencepost"):
        cluster.add_node()
    for node in cluster.nodes:
        node.stop()
    run(cluster, next_release, "verify")


def test_a_node_that_was_taken_for_dead_stops_once_the_upgrade_is_finished(
    start_cluster, eventually, next_release
):
    cluster = start_cluster(nodes=2)
    upgraded, frozen = cluster.nodes
    cluster.run("sql", "shop", "CREATE TABLE sales(id); INSERT INTO sales VALUES (7)")
    frozen.pause()
    upgraded.stop()
    upgraded.binary = next_release
    upgraded.start()
    with pytest.raises(AssertionError, match=f": 127.0.0.1:{frozen.port};"):
        run(cluster, next_release, "upgrade", "--finish")
    run(cluster, next_release, "upgrade", "--finish", "--gone", frozen.url)
    assert "7" in cluster.run("sql", "shop", "UPDATE sales SET id = id * 11 RETURNING id")
    frozen.resume()
    eventually(lambda: len(cluster.keys("nodes/")) == 1)
    eventually(lambda: "upgrade Fencepost" in frozen.log.read_text())
    assert "77" in cluster.run("sql", "shop", "SELECT id FROM sales")


def test_an_upgrade_waits_for_each_of_two_nodes_with_one_address(start_cluster, next_release):
    cluster = start_cluster(nodes=1)
    for _ in range(2):
        cluster.add_node("--no-lanes", "--advertise", f"127.0.0.1:{cluster.store.port}")
    for node in cluster.nodes:
        with pytest.raises(AssertionError, match="cannot read format"):
            run(cluster, next_release, "upgrade", "--finish")
        node.stop()
        # The store's times, which are in seconds, now tell the new node's mark from the old one's.
        time.sleep(1)
        node.binary = next_release
        node.start()
    run(cluster, next_release, "upgrade", "--finish")


def test_a_node_that_once_crashed_leaves_nothing_behind_when_it_stops(start_cluster):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    node.kill()
    node.start()
    node.stop()
    assert f":{node.port} " not in cluster.run("upgrade")


def test_an_old_probe_keeps_no_node_ready_whose_bucket_hangs(start_cluster, eventually):
    cluster = start_cluster(nodes=1)

    def objection():
        try:
            return Access().http.open(f"{cluster.urls[0]}/readyz").close()
        except HTTPError as refusal:
            return refusal.read()

    eventually(lambda: objection() is None)
    cluster.set_store_faults({"kind": "hang", "path": "identity"})
    # A balancer's gap between two probes. Any longer one must do as well.
    time.sleep(2.5)
    assert objection() == b"this node cannot read its bucket\n"


def test_a_node_that_reads_its_bucket_but_has_no_sequencer_is_not_ready(start_cluster):
    cluster = start_cluster(nodes=0)
    cluster.set_store_faults({"kind": "outage", "path": "lanes/00/0"})
    cluster.add_node()
    with pytest.raises(HTTPError, match="503") as refusal:
        Access().http.open(f"{cluster.urls[0]}/readyz")
    assert b"no sequencer" in refusal.value.read()


def test_a_clone_of_a_disk_leaves_its_running_original_on_the_list(start_cluster, eventually):
    cluster = start_cluster(nodes=1)
    for _ in range(2):
        cluster.add_node("--no-lanes", "--advertise", f"127.0.0.1:{cluster.store.port}")
    _, original, clone = cluster.nodes
    clone.stop()
    marks = set(cluster.keys("nodes/"))
    # Paused, the original can neither object nor store its mark again.
    original.pause()
    note = "fencepost-marks"
    shutil.copy(cluster.folder / "node-1" / note, cluster.folder / "node-2" / note)
    clone.start()
    # A node has dealt with earlier marks once its note has only its own.
    eventually(lambda: len((cluster.folder / "node-2" / note).read_text().splitlines()) == 1)
    assert marks < set(cluster.keys("nodes/"))
