"""What is said about a change of a consumer is true, and a long list of consumers is cheap."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.request import ProxyHandler, build_opener

import pytest

import fencepost
from fencepost import Write

HTTP = build_opener(ProxyHandler({}))


def commit(client, base, text=b"sale"):
    return client.commit("shop", base, [Write(0, text, 0)])


def test_a_skip_or_a_removal_that_may_still_land_is_not_called_refused(start_cluster, binary):
    cluster = start_cluster(nodes=1)
    with fencepost.Client(cluster.urls, timeout=1) as client, ThreadPoolExecutor() as pool:
        for base in range(3):
            commit(client, base)
        for name in ("audit", "old"):
            client.save_cursors(name, {"shop": 1})
        late = {"kind": {"land_late": {"after_ms": 60_000}}, "path": "consumers/"}
        cluster.set_store_faults(late)
        removal = pool.submit(client.remove_consumer, "old")
        skip = [binary, "skip", "shop", "2", "--consumer", "audit", "--node", cluster.urls[0]]
        assert subprocess.run([*skip, "--timeout", "1"], env=cluster.env).returncode == 3
        with pytest.raises(fencepost.OutcomeUnknown):
            removal.result()


def test_the_log_says_why_a_confirmation_has_failed(start_cluster, binary, eventually):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    cluster.set_store_faults({"kind": "outage", "path": "lineage"})
    command = [binary, "consumers", "--confirm-all", "--node", node.url]
    with subprocess.Popen(command, env=cluster.env) as confirming:
        eventually(lambda: confirming.poll() or "cannot confirm" in node.log.read_text())
        confirming.kill()
    assert "cannot confirm consumers: " in node.log.read_text()


@pytest.mark.parametrize("how", ["save", "skip"])
def test_a_bare_cursor_is_stored_with_its_checksum(start_cluster, how):
    cluster = start_cluster(nodes=1)
    with fencepost.Client(cluster.urls) as client:
        for base in range(3):
            commit(client, base)
        client.save_cursors("audit", {"shop": 2 if how == "save" else 1})
        if how == "skip":
            cluster.run("skip", "shop", "2", "--consumer", "audit")
        lost = client.head("shop").cursor
        client.save_cursors("newest", {"shop": lost})
        kept = {key: cluster.s3("GET", key) for key in ("consumers/audit", "consumers/newest")}
        for process in (*cluster.nodes, cluster.store):
            process.kill()
        cluster.store.start()
        cluster.nodes[0].start()
        for key, content in kept.items():
            cluster.s3("PUT", key, content)
        for base in range(3):
            commit(client, base, b"another history")
        with pytest.raises(fencepost.Diverged), client.follow("shop", consumer="audit") as feed:
            next(iter(feed))
        with pytest.raises(fencepost.Diverged):
            client.save_cursors("newest", {"shop": lost})
        with pytest.raises(AssertionError, match="no longer has the checksum"):
            cluster.run("skip", "shop", "3", "--consumer", "audit")


def test_the_list_of_consumers_is_not_built_in_memory(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    [node], cursors = cluster.nodes, {f"shop-{number}": 0 for number in range(4000)}
    with fencepost.Client(cluster.urls) as client:
        for number in range(50):
            client.save_cursors(f"audit-{number}", cursors)
    before = node.peak_bytes()
    with HTTP.open(f"{node.url}/v1/consumers", timeout=30) as answer:
        listed = json.load(answer)["consumers"]
    assert [len(consumer["positions"]) for consumer in listed] == [4000] * 50
    assert node.peak_bytes() - before < 100 << 20
