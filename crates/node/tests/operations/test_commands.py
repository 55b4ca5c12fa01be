"""`fencepost status`, `retention`, `lanes` and `completions`, and the systemd unit."""

import json
import re
import subprocess
from pathlib import Path

import pytest

PACKAGING = Path(__file__).parents[4] / "packaging"


def test_status_names_who_is_behind(lagging):
    report = json.loads(lagging.run("status", "--json"))
    stalled, live = report["subscribers"]["furthest"]
    assert (stalled["name"], stalled["worst_volume"], live["commits"]) == (
        lagging.stalled,
        "store-7",
        0,
    )
    assert report["lanes"][0]["sequencer"] == report["address"]
    assert re.search(r"^audit +1 +290 +store-7 +\d+$", lagging.run("status"), re.MULTILINE)


def test_status_answers_while_the_store_hangs(own_cluster):
    own_cluster.set_store_faults({"kind": "hang"})
    assert "Named consumers: unknown" in own_cluster.run("status")


def test_status_names_a_damaged_shard(start_cluster, eventually):
    cluster = start_cluster(nodes=1)
    cluster.run("sql", "shop", "CREATE TABLE sales(id)")
    assert "is damaged" not in cluster.run("status")
    cluster.nodes[0].stop()
    [segment] = cluster.keys("shards/")
    cluster.s3("DELETE", segment)
    cluster.nodes[0].start()
    eventually(lambda: f"Shard {segment.split('/')[1]} is damaged" in cluster.run("status"))


def test_verify_reads_a_forks_parent_from_the_quarantine(start_cluster, eventually):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    cluster.run("sql", "shop", "CREATE TABLE sales(id)")
    node.stop()
    [segment] = cluster.keys("shards/")
    content = cluster.s3("GET", segment)
    node.start()
    cluster.run("sql", "shop", "SELECT * FROM sales")
    # The next commits stay in the log.
    cluster.set_store_faults({"kind": "hang", "path": ".young"})
    cluster.run("sql", "shop", "INSERT INTO sales VALUES (1)")
    cluster.run("fork", "shop", "copy")
    node.kill()
    cluster.set_store_faults()
    cluster.s3("DELETE", segment)
    node.start()
    eventually(lambda: any("quarantine" in key for key in cluster.keys("shards/")))
    node.stop()
    cluster.s3("PUT", segment, content)
    cluster.run("verify")


def test_status_moves_on_from_a_dead_node_and_says_what_is_wrong(guarded):
    guarded.nodes[0].kill()
    assert json.loads(guarded.run("status", "--json"))["address"] == guarded.urls[1]
    with pytest.raises(AssertionError, match='"error":"unauthenticated"'):
        guarded.run("status", "--json", "--token", "wrong")
    with pytest.raises(AssertionError, match="no node gave its status"):
        guarded.run("status", "--node", guarded.urls[0])


def test_retention(start_cluster):
    run = start_cluster(nodes=1).run
    assert "is off" in run("retention")
    assert "kept for 90d," in run("retention", " 90D")
    for slip, advice in [("6m", "months"), ("90", "unit"), ("0s", "positive")]:
        with pytest.raises(AssertionError, match=advice):
            run("retention", slip)
    with pytest.raises(AssertionError, match="no node has used"):
        run("retention", "--store", "s3://test/mistyped", "90d")
    assert "kept for 90d," in run("retention")
    assert "kept for 6m," in run("retention", "6m", "--short")
    assert "is off" in run("retention", "OFF")


def test_lanes(start_cluster):
    run = start_cluster(nodes=1).run
    assert "min-lanes: default (1," in run("lanes")
    assert "min-lanes: 3\nlane-rate: default (8000," in run("lanes", "--min-lanes", " 3")
    for slip in [
        "--min-lanes=0",
        "--min-lanes=65",
        "--lane-rate=0",
        "--lane-rate=8k",
        "--hub-bandwidth=1Gb",
    ]:
        with pytest.raises(AssertionError, match="or `default`"):
            run("lanes", slip)
    with pytest.raises(AssertionError, match="no node has used"):
        run("lanes", "--store", "s3://test/mistyped", "--min-lanes", "2")
    assert "min-lanes: 3\nlane-rate: 500" in run("lanes", "--lane-rate", "500", "--forget")
    assert "hub-bandwidth: 20 MB" in run("lanes", "--hub-bandwidth", "20")
    assert "hub-bandwidth: 20 MB" in run("lanes", "--forget")
    assert "min-lanes: default" in run("lanes", "--min-lanes", "Default")


def test_bash_completes_commands_and_options(cluster):
    def complete(*words):
        ask = f"COMP_WORDS=({' '.join(words)}); COMP_CWORD={len(words) - 1}"
        script = f'{ask}; _fencepost fencepost {words[-1]} {words[-2]}; echo "${{COMPREPLY[@]}}"'
        script = cluster.run("completions", "bash") + script
        return subprocess.check_output(["bash"], input=script, text=True).split()

    assert complete("fencepost", "ret") == ["retention"]
    assert complete("fencepost", "node", "--cache-d") == ["--cache-dir"]


def test_the_unit_sets_only_variables_that_a_node_reads(cluster):
    text = "".join((PACKAGING / name).read_text() for name in ("fencepost.service", "node.env"))
    used = set(re.findall(r"(FENCEPOST_\w+)=", text))
    known = set(re.findall(r"env: (FENCEPOST_\w+)", cluster.run("node", "--help")))
    assert {"FENCEPOST_STORE", "FENCEPOST_LISTEN", "FENCEPOST_CACHE_DIR"} <= used <= known


def test_status_follows_a_takeover(own_cluster, eventually):
    def settled(members):
        report = json.loads(own_cluster.run("status", "--json"))
        direct = [lane["sequencer"] for lane in report["lanes"] if lane["route"] == "direct"]
        return len(report["members"]) == members and direct

    [first] = eventually(lambda: settled(3))
    own_cluster.nodes[own_cluster.urls.index(f"http://{first}")].kill()
    [second] = eventually(lambda: settled(2))
    assert second != first
    assert json.loads(own_cluster.run("status", "--json", "--node", second))["takeovers"] >= 1
