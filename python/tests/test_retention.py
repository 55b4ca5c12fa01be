import json
import signal
import subprocess
import time
from contextlib import ExitStack, suppress

import pytest

import fencepost


def test_history_expires_up_to_a_named_cursor_and_no_further(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    client = fencepost.Client(cluster.urls)
    heads = {"free": 0, "held": 0}

    def sell():
        for name, head in heads.items():
            heads[name] = client.commit(
                name, head, [fencepost.Write(0, f"{head + 1:8}".encode(), 0)]
            )

    def oldest(name):
        try:
            return next(client.log(name)).lsn - 1
        except fencepost.Expired as expired:
            return expired.oldest

    def restart():
        cluster.nodes[0].stop()
        cluster.nodes[0].start()

    for _ in range(10):
        sell()
    client.save_cursors("audit", {"held": 5})
    cluster.run("retention", "1s", "--short")
    restart()
    while oldest("free") <= 10 or oldest("held") == 0:
        sell()
        time.sleep(0.3)

    restart()
    assert oldest("held") == 5
    with client.follow("held", consumer="audit", detail="pages") as feed:
        assert [int(next(feed).writes[0].data[:8]) for _ in range(5)] == [6, 7, 8, 9, 10]
    with pytest.raises(fencepost.Expired):
        next(client.follow({"free": 5}))
    assert int(client.snapshot("free").read(0)[:8]) == heads["free"]

    with pytest.raises(fencepost.Expired, match="free"):
        client.save_cursors("audit", {"held": 10, "free": 5})
    assert client.consumers()["audit"].keys() == {"held"}
    assert client.consumers()["audit"]["held"].after < 10


def with_an_expired_shop(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    client = fencepost.Client(cluster.urls)
    cluster.run("retention", "1s", "--short")
    cluster.run("sql", "shop-old", "CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
    while True:
        cluster.run("sql", "shop-old", "REPLACE INTO t VALUES (1, randomblob(50000));" * 20)
        try:
            client.snapshot("shop-old", 1)
        except fencepost.Expired:
            break
    cluster.run("retention", "30d")
    # The node's window may still have the first commits.
    cluster.nodes[0].stop()
    cluster.nodes[0].start()
    return cluster, client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sink's worker looks the same")
def test_a_first_worker_that_fails_leaves_no_consumer(start_cluster):
    _, client = with_an_expired_shop(start_cluster)
    options = {"prefix": "shop-", "consumer": "audit", "worker": True}
    with suppress(fencepost.Expired), client.follow(**options) as feed:
        next(feed)
    assert client.consumers() == {}


def test_an_expired_and_a_malformed_volume_wait_while_another_delivers(start_cluster):
    cluster, client = with_an_expired_shop(start_cluster)
    for name in ("shop-bad", "shop-good"):
        cluster.run("sql", name, "CREATE TABLE t(x)")
    client.commit("shop-bad", 1, [fencepost.Write(1, b"\x07" * fencepost.PAGE_BYTES)])

    # Without rows the feed ends, and must say for which volume.
    with pytest.raises(fencepost.Expired, match="shop-old"), client.follow(prefix="shop-") as feed:
        list(feed)
    with pytest.raises(AssertionError, match="shop-old: that is older"):
        cluster.run("follow", "--prefix", "shop-", "--after", "0")

    # A new consumer whose feed cannot start must not stay, and hold retention back.
    with pytest.raises(fencepost.Expired, match="shop-old"):
        client.follow(prefix="shop-", consumer="by-prefix")
    with pytest.raises(fencepost.Expired, match="shop-old"):
        client.follow(["shop-good", "shop-old"], consumer="by-name")
    with pytest.raises(fencepost.NoSuchVolume):
        client.follow("misspelt", prefix="shop-", consumer="misspelt", rows=True)
    assert client.consumers() == {}

    with client.follow(prefix="shop-", rows=True, on_trouble=lambda _: None) as feed:
        while len(feed.troubles) < 2:
            cluster.run("sql", "shop-good", "INSERT INTO t VALUES (1)")
            next(feed)
        found = {name: (each.after, type(each.error)) for name, each in feed.troubles.items()}
        assert found == {
            "shop-old": (0, fencepost.Expired),
            "shop-bad": (1, fencepost.MalformedDatabase),
        }
        cluster.run("sql", "shop-good", "INSERT INTO t VALUES (2)")
        assert any(row.after == {"x": 2} for event in feed for row in event.rows)
        assert (feed.cursors["shop-old"], feed.cursors["shop-bad"]) == (0, 1)


def test_workers_that_wake_go_on_past_handled_history_that_has_expired(start_cluster, binary):
    cluster = start_cluster(nodes=1, latency="0")
    client = fencepost.Client(cluster.urls)
    cluster.run("retention", "1s", "--short")

    def sell():
        return client.transact("shop", lambda tx: tx.write(0, b"%d" % time.time_ns())).lsn

    def restart():
        cluster.nodes[0].stop()
        cluster.nodes[0].start()

    sell()
    restart()
    follow = [binary, "follow", "shop", "--consumer=command", "--worker", "--json"]
    with ExitStack() as stack:
        command = subprocess.Popen(
            [*follow, "--save-printed", "--node", cluster.urls[0]],
            env=cluster.env,
            stdout=subprocess.PIPE,
        )
        stack.enter_context(command)
        stack.callback(command.kill)
        library = stack.enter_context(client.follow("shop", consumer="library", worker=True))
        assert next(library).lsn == json.loads(command.stdout.readline())["lsn"] == 1
        command.send_signal(signal.SIGSTOP)
        restart()
        with pytest.raises(fencepost.Expired):
            while handled := sell():
                for consumer in "command", "library":
                    client.save_cursors(consumer, {"shop": handled})
                client.snapshot("shop", 2)
        restart()
        due = sell()
        command.send_signal(signal.SIGCONT)
        assert json.loads(command.stdout.readline())["lsn"] == due
        assert next(library).lsn == due


def test_workers_that_wake_inside_a_large_commit_that_has_expired_drop_it_and_go_on(
    start_cluster, binary
):
    cluster = start_cluster(nodes=1, latency="0")
    client, node = fencepost.Client(cluster.urls), cluster.nodes[0]
    for shop in "shop", "shop-2":
        cluster.run("sql", shop, "CREATE TABLE t(x)")
    numbers = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 3000) SELECT i FROM n"
    cluster.run("sql", "shop", f"INSERT INTO t SELECT randomblob(8000) FROM ({numbers})")
    troubles = {"alone": [], "among": []}
    with ExitStack() as stack:

        def library(name, at, **options):
            feed = stack.enter_context(client.follow(consumer=name, worker=True, **options))
            next(it for it in feed if (it.volume, it.lsn) == ("shop", at))
            return feed

        def command(name, *options):
            line = [binary, "follow", "--consumer", name, "--worker", "--json", "--save-printed"]
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
            process = subprocess.Popen([*line, *options, "--node", node.url], **pipes)
            stack.enter_context(process)
            stack.callback(process.kill)
            events = map(json.loads, process.stdout)
            assert next(it for it in events if it["lsn"] == 2)["more"]
            process.send_signal(signal.SIGSTOP)
            return process, events

        feeds = [
            library("alone", 2, volumes="shop", rows=True, on_trouble=troubles["alone"].append),
            library("among", 2, prefix="shop", rows=True, on_trouble=troubles["among"].append),
        ]
        commands = [
            command("pages", "shop", "--detail=pages"),
            command("rows", "--prefix=shop", "--rows"),
        ]
        node.kill()
        node.start()
        cluster.run("sql", "shop", "DELETE FROM t WHERE rowid = 1")
        for consumer in *troubles, "pages", "rows":
            client.save_cursors(consumer, {"shop": 3})
        node.stop()
        erase = [binary, "erase", "shop", "--without-vacuum", "--store", cluster.store_url]
        erasing = subprocess.Popen(erase, env=cluster.env, stderr=subprocess.PIPE)
        stack.enter_context(erasing)
        stack.callback(erasing.kill)
        assert erasing.stderr.readline().startswith(b"Waiting")
        node.start()
        cluster.run("sql", "shop", "INSERT INTO t VALUES (4)")
        with pytest.raises(fencepost.Expired):
            while client.snapshot("shop", 2):
                time.sleep(0.1)
        node.stop()
        node.start()

        for feed, told in zip(feeds, troubles.values(), strict=True):
            assert next(it for it in feed if it.volume == "shop" and not it.more).lsn == 4
            assert [(it.volume, it.after, it.error.code) for it in told] == [
                ("shop", 1, "unavailable")
            ]
            assert not feed.troubles
        for process, events in commands:
            process.send_signal(signal.SIGCONT)
            whole = (it for it in events if it["volume"] == "shop" and not it.get("more"))
            assert next(whole)["lsn"] == 4
            process.terminate()
            assert b"retention" not in process.communicate()[1]
