"""Sinks that share a target, volumes that wait, skips, and starts from a snapshot."""

import json
import random
import signal
import sqlite3
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, closing
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import pytest
from test_sink import CURRENT_ROWS, BucketSink, Sink, sell, sold

import fencepost
from fencepost import Write

HTTP = build_opener(ProxyHandler({}))


def until(condition, *processes):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline and all(each.poll() is None for each in processes)
        time.sleep(0.05)


@pytest.fixture(params=[Sink, BucketSink])
def sink(request, start_cluster, binary, volume, tmp_path):
    return request.param(start_cluster(nodes=1), binary, volume, tmp_path)


def is_level(client, consumer, shops):
    positions = client.consumers().get(consumer, {})
    return positions.keys() == set(shops) and not any(at.lag for at in positions.values())


def test_each_row_is_written_once_while_workers_are_killed_frozen_and_stopped(
    sink, extension, volume
):
    if isinstance(sink, BucketSink):
        kinds = ["lose_reply", "conflict", {"land_late": {"after_ms": 100}}]
        sink.cluster.set_store_faults(
            *({"kind": k, "client": "sink", "share": 0.03} for k in kinds)
        )
    draws, done, sales = random.Random(1), threading.Event(), []
    shops = [f"{volume}-{number}" for number in range(12)]

    def till(shop):
        with closing(fencepost.connect(shop, sink.cluster.urls)) as db:
            db.executescript("CREATE TABLE sales(id INT); CREATE TABLE lines(id INT)")
            while not done.wait(0.05):
                with db:
                    for table in "sales", "lines":
                        db.execute(f"INSERT INTO {table} VALUES (?)", [sale := len(sales)])
                        sales.append((table, shop, sale))

    def wait_for_files(count):
        files = len(sink.files())
        until(lambda: len(sink.files()) >= files + count)

    tills = [threading.Thread(target=till, args=[shop]) for shop in shops]
    with ExitStack() as stack, fencepost.Client(sink.cluster.urls) as client:

        def start(consumer="lake"):
            options = ["--worker", "--consumer", consumer, "--every", "0.1"]
            return stack.enter_context(sink.start(*options))

        try:
            for each in tills:
                each.start()
            workers = [start() for _ in range(3)]
            for how in [signal.SIGTERM, signal.SIGKILL, signal.SIGTERM]:
                wait_for_files(20)
                time.sleep(draws.random() * 0.1)
                workers.pop(0).send_signal(how)
                workers.append(start())
            (frozen := workers[0]).send_signal(signal.SIGSTOP)
            heads = {shop: client.head(shop).lsn for shop in shops}

            def has_passed():
                positions = client.consumers()["lake"]
                return all(
                    shop in positions and positions[shop].after > heads[shop] for shop in shops
                )

            until(has_passed)
            frozen.send_signal(signal.SIGCONT)
            # Under another name it takes every volume for its own, as a worker does after a freeze.
            rival = start("rival")
            wait_for_files(60)
        finally:
            done.set()
            for each in tills:
                each.join()
        rival.kill()
        sell(sink, shops[0], -1)
        sales.append(("sales", shops[0], -1))
        until(lambda: len(sink.query("sales", "1")) * 2 > len(sales), frozen)
    assert sink.once().returncode == 0
    found = [row for t in ("sales", "lines") for row in sink.query(t, f"'{t}', volume, after.id")]
    assert Counter(found) == Counter(sales) and len(sales) > 100


def test_workers_go_on_from_a_lone_sink_and_start_at_the_head_once(sink, volume):
    shops = [f"{volume}-{number}" for number in range(8)]
    for shop in shops:
        sell(sink, shop, 1)
    options = ["--worker", "--consumer", "lake", "--every", "0", "--start-at-head"]
    with fencepost.Client(sink.cluster.urls) as client:
        with sink.start(*options) as one, sink.start(*options) as other:
            until(lambda: is_level(client, "lake", shops), one, other)
            for shop in shops:
                sell(sink, shop, 2)
            until(lambda: is_level(client, "lake", shops), one, other)
            for worker in one, other:
                worker.terminate()
                assert worker.wait() == 0
        sell(sink, shops[0], 3)
        assert sink.once().returncode == 0
        sell(sink, shops[0], 4)
        with sink.start(*options) as again:
            until(lambda: is_level(client, "lake", shops), again)
    assert sorted(sold(sink)) == [2] * 8 + [3, 4]


def spoil(client, shop):
    """Two commits, of which the first leaves no database and the second mends it."""
    head = client.head(shop).lsn
    page = client.snapshot(shop).read(0)
    client.commit(shop, head, [Write(0, b"no database here", 0)])
    client.commit(shop, head + 1, [Write(0, bytes(page[:16]), 0)])
    return f"{head + 1}-{head + 2}"


def skip(sink, *arguments):
    command = [sink.command[0], "skip", *arguments, "--node", sink.cluster.urls[0]]
    return subprocess.run(command, env=sink.cluster.env, capture_output=True, text=True)


def test_a_bad_volume_waits_until_an_operator_skips_its_commits(sink, volume):
    good, bad, target = f"{volume}-good", f"{volume}-bad", ["--sink", sink.command[2]]
    with fencepost.Client(sink.cluster.urls) as client:
        sell(sink, bad, 1)
        gap = spoil(client, bad)
    first, last = map(int, gap.split("-"))
    sell(sink, bad, 2)
    sell(sink, good, 3)
    once = sink.once()
    assert once.returncode != 0 and f"{bad} waits after LSN {first - 1}" in once.stderr
    assert sorted(sold(sink)) == [1, 3]
    with sink.start("--every", "0", stderr=subprocess.PIPE) as process:
        assert b"fencepost skip" in process.stderr.readline()
        assert f"must begin at {first}" in skip(sink, bad, str(last), *target).stderr
        assert skip(sink, bad, f"{first}-99", *target).returncode != 0
        assert skip(sink, bad, gap, *target, "--reason", "a stray write").returncode == 0
        until(lambda: sorted(sold(sink)) == [1, 2, 3], process)
    gaps = sink.query("fencepost.gaps", "volume, first_lsn, last_lsn, reason")
    assert gaps == [(bad, first, last, "a stray write")]


def test_running_workers_go_on_after_a_skip_and_the_consumer_shows_the_gap(
    own_cluster, binary, tmp_path
):
    sink, got = Sink(own_cluster, binary, "shop", tmp_path), {"library": [], "command": []}
    options = ["--prefix", "shop", "--rows", "--worker", "--consumer", "command", "--json"]
    command = [binary, "follow", "--save-printed", *options, "--node", own_cluster.urls[0]]

    def handle():
        for event in feed:
            got["library"].append(event.lsn)
            feed.ack(event)

    with ExitStack() as stack:
        client = stack.enter_context(fencepost.Client(own_cluster.urls))
        sell(sink, "shop", 1)
        gap = spoil(client, "shop")
        first, last = map(int, gap.split("-"))
        sell(sink, "shop", 2)
        options = {"consumer": "library", "worker": True, "rows": True, "on_trouble": print}
        feed = stack.enter_context(client.follow(prefix="shop", **options))
        process = subprocess.Popen(command, env=own_cluster.env, stdout=subprocess.PIPE)
        stack.enter_context(process)
        stack.callback(process.kill)
        lines = (got["command"].append(json.loads(line)["lsn"]) for line in process.stdout)
        for work in handle, lambda: list(lines):
            threading.Thread(target=work, daemon=True).start()
        expected = [*range(1, first), *range(last + 1, client.head("shop").lsn + 1)]
        for name, lsns in got.items():
            skipping = ["shop", gap, "--consumer", name, "--reason", "a stray write"]
            until(lambda it=skipping: skip(sink, *it).returncode == 0, process)
            until(lambda lsns=lsns: lsns == expected, process)
            assert skip(sink, *skipping).returncode == 0
            [shown] = json.loads(own_cluster.run("consumers", name, "--json"))["consumers"]
            [told] = shown["gaps"]
            assert (told["volume"], told["first"], told["last"]) == ("shop", first, last)
            assert "a stray write" in own_cluster.run("consumers", name)
    assert "no such consumer" in skip(sink, "shop", "1", "--consumer", "nobody").stderr


def test_a_new_sink_starts_from_a_snapshot_only_where_history_has_expired(
    start_cluster, binary, extension, tmp_path
):
    cluster = start_cluster(nodes=1)
    cluster.run("retention", "--store", cluster.store_url, "1s", "--short")
    items = (
        "CREATE TABLE items(name TEXT PRIMARY KEY, pence INT); INSERT INTO items VALUES ('tea', 1)"
    )
    cluster.run("sql", "shop-old", f"{items}; CREATE TABLE churn(id INTEGER PRIMARY KEY, x)")
    with closing(fencepost.connect("shop-old", cluster.urls)) as db:

        def has_expired():
            for _ in range(20):
                db.executescript("REPLACE INTO churn VALUES (1, randomblob(50000))")
            try:
                HTTP.open(f"{cluster.urls[0]}/v1/volumes/shop-old?lsn=1").close()
            except HTTPError as error:
                return error.code == 410

        until(has_expired)
    cluster.run("retention", "--store", cluster.store_url, "30d")
    cluster.run("sql", "shop-new", items)
    sink = Sink(cluster, binary, "shop-", tmp_path)
    options = ["--table", "items", "--consumer", "lake"]
    assert sink.once(*options).returncode == 0
    origins = sink.query("items", "volume, origin", "ORDER BY volume")
    assert origins == [("shop-new", None), ("shop-old", "snapshot")]
    cluster.run("sql", "shop-old", "UPDATE items SET pence = 2")
    assert sink.once(*options).returncode == 0
    assert sorted(sink.run(CURRENT_ROWS)) == [("shop-new", "tea", 1), ("shop-old", "tea", 2)]

    asked = Sink(cluster, binary, "shop-new", tmp_path / "asked")
    assert asked.once("--snapshot").returncode == 0
    assert asked.query("items", "origin, after.pence") == [("snapshot", 1)]
    shared = Sink(cluster, binary, "shop-old", tmp_path / "shared")
    with shared.start("--worker", "--consumer", "shared", "--table", "items") as worker:
        until(shared.files, worker)
    assert shared.query("items", "origin, after.pence") == [("snapshot", 2)]


@pytest.mark.parametrize("step", [".pending/", "checkpoint.json", "/sales/"])
def test_a_worker_whose_bucket_hangs_gives_up_its_volumes_and_repeats_no_row(
    start_cluster, binary, volume, tmp_path, step
):
    sink = BucketSink(start_cluster(nodes=1), binary, volume, tmp_path)
    options = ["--worker", "--consumer", "lake", "--every", "0", "--hung-after", "3"]
    sell(sink, volume, 1)
    with sink.start(*options, key="hung", stderr=subprocess.PIPE) as hung:
        until(lambda: sink.files() and not sink.paths("/.pending"), hung)
        sink.cluster.set_store_faults({"kind": "hang", "client": "hung", "path": step})
        sell(sink, volume, 2)
        assert b"still trying" in hung.stderr.readline()
        with sink.start(*options) as healthy:
            sell(sink, volume, 3)
            until(lambda: sold(sink) == [1, 2, 3], hung, healthy)
            # The requests that hung now take effect.
            sink.cluster.set_store_faults()
            healthy.terminate()
            assert healthy.wait() == 0
        sell(sink, volume, 4)
        until(lambda: 4 in sold(sink), hung)
    assert sold(sink) == [1, 2, 3, 4]


def test_a_worker_whose_large_steps_count_as_hung_finishes_a_large_commit(
    start_cluster, binary, tmp_path
):
    cluster, slow = start_cluster(1, "0"), start_cluster(0, "200")
    with closing(sqlite3.connect(tmp_path / "shop.db")) as db, db:
        # More than the sink holds in memory, in files that take it 4 s.
        for number in range(24):
            db.execute(f"CREATE TABLE scans_{number} AS SELECT zeroblob(3 << 20) image")
    cluster.run("import", "shop", tmp_path / "shop.db")
    command = [binary, "sink", "s3://lake/shop", "shop", "--node", cluster.urls[0]]
    command += ["--consumer", "lake", "--worker", "--hung-after", "2"]
    with subprocess.Popen(command, env=slow.env, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "Rows written: 24.\n"
        finally:
            process.kill()
