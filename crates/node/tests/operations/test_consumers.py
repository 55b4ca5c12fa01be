"""What is said about a change of a consumer is true, and a long list of consumers is cheap."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode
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


def test_more_cursors_than_one_answer_has_room_for_are_listed(start_cluster):
    cluster = start_cluster(nodes=1, latency="0", node_args=["--memory", "1GiB"])
    shops = [f"shop-{number}" for number in range(130_000)]
    with fencepost.Client(cluster.urls, timeout=60) as client:
        for first in range(0, len(shops), 65_000):
            client.save_cursors("audit", dict.fromkeys(shops[first : first + 65_000], 0))
        client.save_cursors("few", {"shop-7": 0})
        listed = client.consumers()
    assert list(listed["audit"]) == sorted(shops) and list(listed["few"]) == ["shop-7"]
    rows = [line.split()[:2] for line in cluster.run("consumers").splitlines()[1:]]
    assert rows == [["audit", "130000"], ["few", "1"]]
    rows = cluster.run("consumers", "audit").splitlines()[1:]
    assert [row.split()[0] for row in rows] == sorted(shops)


@pytest.mark.parametrize("node_args", [[], ["--many-volumes", "5"]])
def test_the_pages_of_consumers_add_up_to_the_whole(start_cluster, node_args):
    cluster = start_cluster(nodes=1, latency="0", node_args=node_args)
    [node], shops = cluster.nodes, [f"{chain}-{number}" for chain in "abc" for number in range(12)]
    with fencepost.Client(cluster.urls) as client:
        for shop in shops:
            client.commit(shop, 0, [Write(0, b"sale", 0)])
        client.save_cursors("all", dict.fromkeys(shops, 1))
        client.save_cursors("some", dict.fromkeys([*shops[::5], "z"], 0))
        for name, prefix in [("first", "a-"), ("last", "c-")]:
            with client.follow(prefix=prefix, consumer=name) as feed:
                next(iter(feed))

    def get(path, **query):
        with HTTP.open(f"{node.url}/v1/consumers{path}?{urlencode(query)}", timeout=30) as answer:
            page = json.load(answer)
        found = page.get("consumers", [page])
        places = [(at["volume"], it["name"], at["after"]) for it in found for at in it["positions"]]
        return sorted(places), page.get("next")

    for path, count in [("", 69), ("/all", 36), ("/last", 12)]:
        whole, _ = get(path)
        assert len(whole) == count
        for limit in (1, 7):
            paged, after = [], ""
            while after is not None:
                places, after = get(path, after=after, limit=limit)
                assert len(places) <= 2 * limit + 2
                paged += places
            assert paged == whole
