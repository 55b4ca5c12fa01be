"""Feeds and listings by prefix while one shard is damaged, and once it is mended."""

import json
import subprocess
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import pytest
from test_sink import Sink, sell, sold
from test_sink_workers import until

import fencepost

HTTP = build_opener(ProxyHandler({}))


class Shops:
    """`shop-1` and `shop-2`, each with one sale. The shard of the first can be damaged."""

    def __init__(self, cluster, binary, folder):
        self.cluster, [self.node] = cluster, cluster.nodes
        self.sink = Sink(cluster, binary, "shop-", folder)
        self.sell(1, 1)
        self.node.stop()
        self.objects = {key: cluster.s3("GET", key) for key in cluster.keys("shards/")}
        self.node.start()
        self.sell(2, 2)

    def sell(self, shop, id):
        sell(self.sink, f"shop-{shop}", id)

    def damage(self):
        self.node.stop()
        [shard] = {key.rpartition("/")[0] for key in self.objects}
        self.objects = {key: self.cluster.s3("GET", key) for key in self.cluster.keys(f"{shard}/")}
        for key in self.objects:
            self.cluster.s3("DELETE", key)
        self.node.start()

    def mend(self):
        self.node.stop()
        for key, body in self.objects.items():
            self.cluster.s3("PUT", key, body)
        self.node.start()


@pytest.fixture
def shops(start_cluster, binary, tmp_path):
    return Shops(start_cluster(nodes=1), binary, tmp_path)


@pytest.mark.parametrize("worker", [False, True])
def test_a_feed_says_that_a_shard_is_damaged_and_misses_none_of_its_commits(shops, worker):
    with fencepost.Client(shops.node.url) as client:
        first = {name: state.lsn for name, state in client.volumes()}
        client.save_cursors("audit", first)
        shops.sell(1, 3)
        shops.damage()
        with client.follow(prefix="shop-", consumer="audit", worker=worker, rows=True) as feed:
            with pytest.raises(fencepost.Damaged):
                next(feed)
            shops.sell(2, 4)
            event = next(feed)
            assert (event.volume, event.lsn) == ("shop-2", first["shop-2"] + 1)
            feed.ack(event)
            feed.save()
            shops.mend()
            event = next(feed)
            assert (event.volume, event.lsn) == ("shop-1", first["shop-1"] + 1)


def test_a_running_feed_outlasts_the_damage(shops):
    shops.cluster.add_node("--no-lanes")
    with (
        fencepost.Client(shops.cluster.urls[1]) as client,
        client.follow(prefix="shop-", from_head=True) as feed,
    ):
        shops.damage()
        with pytest.raises(fencepost.Damaged):
            next(feed)
        shops.sell(2, 3)
        assert next(feed).volume == "shop-2"
        shops.mend()
        shops.sell(1, 4)
        assert next(feed).volume == "shop-1"


def test_a_sink_goes_on_beside_a_damaged_shard(shops, tmp_path):
    sink, log = shops.sink, tmp_path / "log"
    assert sink.once().returncode == 0
    shops.sell(1, 3)
    shops.damage()
    assert sink.once().returncode == 1
    options = ("--every", "0", "--consumer", "lake")
    with log.open("w") as stderr, sink.start(*options, stderr=stderr) as process:
        shops.sell(2, 4)
        until(lambda: sorted(sold(sink)) == [1, 2, 4], process)
        assert "is damaged" in log.read_text()
        shops.mend()
        until(lambda: sorted(sold(sink)) == [1, 2, 3, 4], process)


def test_only_those_who_are_told_get_the_healthy_shops_alone(shops, binary):
    shops.damage()
    for path in "volumes?prefix=shop-", "feed?prefix=shop-":
        with pytest.raises(HTTPError, match="500"):
            HTTP.open(f"{shops.node.url}/v1/{path}")
    with HTTP.open(f"{shops.node.url}/v1/volumes?partial=true") as answer:
        listing = json.load(answer)
    assert [it["name"] for it in listing["volumes"]] == ["shop-2"]
    assert listing["damage"]["error"] == "damaged"
    with HTTP.open(f"{shops.node.url}/v1/feed?prefix=shop-&partial=true") as feed:
        events = (line.split()[1] for line in feed if line.startswith(b"event: "))
        assert [next(events) for _ in range(3)] == [b"started", b"trouble", b"commit"]

    done = subprocess.run([binary, "volumes", "--node", shops.node.url], capture_output=True)
    assert done.returncode == 1 and b"shop-2" in done.stdout and b"is damaged" in done.stderr
    with fencepost.Client(shops.node.url) as client:
        healthy = client.volumes(partial=True)
        assert next(healthy)[0] == "shop-2"
        for listed in healthy, client.volumes():
            with pytest.raises(fencepost.Damaged):
                next(listed)
        with pytest.raises(fencepost.Damaged):
            client.follow(prefix="shop-", from_head=True)
