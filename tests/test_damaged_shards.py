"""Feeds and listings by prefix while one shard is damaged, and once it is mended."""

import json
import shutil
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import pytest
from test_sink import Sink, sell, sold
from test_sink_workers import skip, spoil, until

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


@pytest.mark.parametrize("shop", ["shop-1", "shop-2"])
def test_a_commit_that_the_damage_cuts_comes_whole(shops, shop):
    with (
        fencepost.Client(shops.node.url) as client,
        client.follow(prefix="shop-", from_head=True, rows=True) as feed,
    ):
        count = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c LIMIT 4000)"
        fill = "INSERT INTO sales SELECT printf('%10000d.', x) || '.' FROM c"
        shops.cluster.run("sql", shop, f"{count} {fill}")
        parts = [next(feed)]
        shops.damage()
        shops.sell(2, 3)
        with pytest.raises(fencepost.Damaged):
            while True:
                parts.append(next(feed))
                assert parts[-1].more
        if shop == "shop-1":
            shops.mend()
        while parts[-1].more:
            parts.append(next(feed))
        assert {part.volume for part in parts} == {shop}
        ids = [int(row.after["id"].rstrip(".")) for part in parts for row in part.rows]
        assert ids == list(range(1, 4001))
        assert next(feed).rows[0].after["id"] == 3


def test_a_feed_that_cannot_go_on_does_not_spin(shops):
    with fencepost.Client(shops.node.url) as client, client.follow("shop-1") as feed:
        shops.damage()
        began = time.monotonic()
        for _ in range(4):
            with pytest.raises(fencepost.Damaged):
                next(feed)
        assert time.monotonic() - began > 1


def test_workers_go_on_after_a_skip_beside_a_damaged_shard(shops, binary):
    got = {"library": [], "command": []}
    options = ["--prefix", "shop-", "--rows", "--worker", "--consumer", "command", "--json"]
    command = [binary, "follow", "--save-printed", *options, "--node", shops.node.url]

    def handle():
        with suppress(StopIteration):
            while True:
                with suppress(fencepost.Damaged):
                    got["library"].append(next(feed).lsn)

    with ExitStack() as stack:
        client = stack.enter_context(fencepost.Client(shops.node.url))
        for name in got:
            client.save_cursors(name, {shop: state.lsn for shop, state in client.volumes()})
        gap = spoil(client, "shop-2")
        shops.sell(2, 3)
        sale, troubles = client.head("shop-2").lsn, []
        shops.damage()
        options = {"worker": True, "rows": True, "on_trouble": troubles.append}
        feed = stack.enter_context(client.follow(prefix="shop-", consumer="library", **options))
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        stack.enter_context(process)
        stack.callback(process.kill)
        lines = (got["command"].append(json.loads(line)["lsn"]) for line in process.stdout)
        for work in handle, lambda: list(lines):
            threading.Thread(target=work, daemon=True).start()
        assert any(b"shop-2 waits" in line for line in process.stderr)
        until(lambda: troubles, process)
        for name in got:
            assert skip(shops.sink, "shop-2", gap, "--consumer", name).returncode == 0
        until(lambda: all(sale in lsns for lsns in got.values()), process)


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


def test_a_sink_with_snapshots_starts_again_beside_a_damaged_shard(shops):
    sink = shops.sink
    assert sink.once("--snapshot").returncode == 0
    for shop, id in (1, 3), (2, 4), (3, 5), (3, 6):
        shops.sell(shop, id)
    shops.damage()
    with sink.start("--every", "0", "--snapshot") as process:
        until(lambda: sorted(sold(sink)) == [1, 2, 4, 5, 6], process)
        shops.mend()
        until(lambda: sorted(sold(sink)) == [1, 2, 3, 4, 5, 6], process)
    snapshots = sink.query("sales", "after.id", "WHERE origin = 'snapshot' ORDER BY 1")
    assert snapshots == [(1,), (2,), (5,), (6,)]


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its shard can still be listed")
def test_a_sink_goes_on_beside_a_segment_that_goes_while_its_node_runs(shops):
    shops.node.stop()
    shutil.rmtree(shops.cluster.folder / "node-0")
    shops.node.start()
    shops.cluster.run("volumes")
    [shard] = {key.rpartition("/")[0] for key in shops.objects}
    for key in shops.cluster.keys(f"{shard}/"):
        shops.cluster.s3("DELETE", key)
    with shops.sink.start("--every", "0") as process:
        for sale in 3, 4, 5:
            shops.sell(2, sale)
            until(lambda sale=sale: shops.sink.files() and sale in sold(shops.sink), process)
