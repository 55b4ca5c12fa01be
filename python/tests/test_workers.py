"""Workers that share a consumer, and consumers that start at the head."""

import json
import socket
import sqlite3
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, closing
from urllib.request import ProxyHandler, build_opener

import pytest

import fencepost
from fencepost import Write

HTTP = build_opener(ProxyHandler({}))


def sell(client, volume):
    return client.transact(volume, lambda tx: tx.write(0, b"%d" % time.time_ns())).lsn


def until(condition):
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Chain(ExitStack):
    """Twenty stores, and workers that note the commits which they get."""

    def __init__(self, cluster, binary):
        super().__init__()
        self.cluster, self.binary = cluster, binary
        self.client = self.enter_context(fencepost.Client(cluster.urls[::-1]))
        self.heads, self.got = {}, {}
        self.stores = [f"store-{number}" for number in range(20)]

    def trade(self):
        """Sells once in each store, and gives those commits."""
        self.heads |= {store: sell(self.client, store) for store in self.stores}
        return set(self.heads.items())

    def command(self, name, node, volumes="--prefix=store-", **pipes):
        nodes = ",".join(self.cluster.urls[node:] + self.cluster.urls[:node])
        options = [volumes, "--consumer", "audit", "--worker", "--json", "--node"]
        command = [self.binary, "follow", "--save-printed", *options, nodes]
        process = subprocess.Popen(command, env=self.cluster.env, stdout=subprocess.PIPE, **pipes)
        self.enter_context(process)
        self.callback(process.kill)
        self.collect(name, ((e["volume"], e["lsn"]) for e in map(json.loads, process.stdout)))
        return process

    def library(self, name):
        client = self.enter_context(fencepost.Client(self.cluster.urls))
        feed = self.enter_context(client.follow(prefix="store-", consumer="audit", worker=True))

        def handle():
            for event in feed:
                feed.ack(event)
                yield event.volume, event.lsn

        self.collect(name, handle())
        return feed

    def collect(self, name, commits):
        got = self.got[name] = []
        threading.Thread(target=lambda: [got.append(c) for c in commits], daemon=True).start()

    def counts(self):
        return Counter(commit for got in self.got.values() for commit in list(got))

    def trade_until_shared_by(self, *names):
        def is_shared():
            commits = self.trade()
            until(lambda: commits <= set(self.counts()))
            return {name for name, got in self.got.items() if commits & set(got)} == set(names)

        until(is_shared)

    def all_commits(self):
        return {(store, lsn + 1) for store, head in self.heads.items() for lsn in range(head)}


def test_workers_that_come_and_go_get_each_commit_once(own_cluster, binary):
    with Chain(own_cluster, binary) as chain:
        first = chain.library("first")
        chain.trade_until_shared_by("first")
        second = chain.command("second", node=1)
        chain.trade_until_shared_by("first", "second")
        chain.stores += [f"store-new-{number}" for number in range(10)]
        chain.command("third", node=2)
        chain.trade_until_shared_by("first", "second", "third")
        first.close()
        second.terminate()
        chain.trade_until_shared_by("third")
        assert second.wait() == 0
        assert chain.counts() == dict.fromkeys(chain.all_commits(), 1)


def test_a_killed_workers_volumes_are_taken_over_with_no_gap(own_cluster, binary):
    with Chain(own_cluster, binary) as chain:
        doomed = chain.command("doomed", node=1)
        chain.library("library")
        chain.command("command", node=0)
        chain.trade_until_shared_by("doomed", "library", "command")
        chain.trade()
        doomed.kill()
        own_cluster.nodes[0].kill()
        chain.trade_until_shared_by("library", "command")
        assert set(chain.counts()) == chain.all_commits()
        until(lambda: not any(at.lag for at in chain.client.consumers()["audit"].values()))


def test_a_worker_whose_share_has_no_named_volume_outlives_its_node(own_cluster, binary):
    def getter():
        [commit] = chain.trade()
        until(lambda: commit in chain.counts())
        return next(name for name, got in chain.got.items() if commit in got)

    with Chain(own_cluster, binary) as chain:
        del chain.stores[1:]
        chain.trade()
        workers = {name: chain.command(name, 0, "store-0", stderr=subprocess.PIPE) for name in "ab"}
        assert all(b"Joined" in worker.stderr.readline() for worker in workers.values())
        for node in own_cluster.nodes:
            getter()
            node.kill()
            node.start()
        workers.pop(getter()).terminate()
        [(name, idle)] = workers.items()
        until(lambda: idle.poll() is not None or getter() == name)
        assert idle.poll() is None


def test_feeds_that_are_not_workers_each_get_everything(client, volume):
    with (
        client.follow(prefix=volume, consumer=volume) as one,
        client.follow(prefix=volume, consumer=volume) as other,
    ):
        names = {f"{volume}-{number}" for number in range(8)}
        for name in names:
            sell(client, name)
        for feed in one, other:
            assert {next(feed).volume for _ in names} == names


def test_a_worker_over_http(cluster, client, volume):
    def beat(worker, **body):
        url = f"{cluster.urls[0]}/v1/consumers/{volume}/heartbeat"
        with HTTP.open(url, json.dumps({"worker": worker, **body}).encode()) as answer:
            return json.load(answer)["share"]

    def cursors(share):
        url = f"{cluster.urls[1]}/v1/feed?prefix={volume}&consumer={volume}&share={share}"
        with HTTP.open(url) as feed:
            return json.loads(next(line for line in feed if line[:5] == b"data:")[5:])["cursors"]

    heads = {name: sell(client, name) for name in (f"{volume}-{n}" for n in range(40))}
    whole = beat("a")
    assert (whole, beat("b")) == ("f" * 16, "0" * 16)
    half = beat("a", holds=[whole])
    assert beat("a", holds=[half], cursors=heads) == half
    mine, theirs = cursors(half), cursors(beat("b"))
    assert mine | theirs == heads and mine and theirs and not mine.keys() & theirs.keys()


def test_a_new_consumer_starts_at_the_head_and_only_once(cluster, client, volume):
    def first_commit(consumer, then):
        with client.follow(prefix=volume, consumer=consumer, start_at_head=True) as feed:
            then()
            event = next(feed)
            return event.volume, event.lsn

    client.follow(prefix=volume, consumer=f"{volume}-early", start_at_head=True).close()
    client.commit(volume, 0, [Write(0, b"old", 0)])
    assert first_commit(f"{volume}-early", lambda: None) == (volume, 1)
    assert first_commit(volume, lambda: sell(client, volume)) == (volume, 2)
    sell(client, volume)
    again = ["follow", volume, "--consumer", volume, "--start-at-head", "--limit", "1", "--json"]
    assert json.loads(cluster.run(*again))["lsn"] == 2
    with pytest.raises(fencepost.Invalid, match="named consumer"):
        client.follow(volume, start_at_head=True)
    with pytest.raises(fencepost.Invalid, match="a worker needs"):
        client.follow({volume: 1}, consumer=volume, worker=True)


@pytest.mark.parametrize("option", ["--rows", "--table=sales"])
def test_the_command_prints_rows_as_a_worker_too(cluster, volume, option):
    cluster.run("sql", volume, "CREATE TABLE sales AS SELECT 5 AS pence")
    follow = ["follow", volume, "--worker", option, "--limit", "1", "--consumer"]
    [row] = json.loads(cluster.run(*follow, volume, "--json"))["rows"]
    assert row["after"] == {"pence": 5}
    assert "insert sales rowid=1  pence: 5" in cluster.run(*follow, f"{volume}-text")


def test_a_hung_worker_gives_up_its_volumes_and_gets_some_when_it_is_back(own_cluster, binary):
    with Chain(own_cluster, binary) as chain:
        options = {"prefix": "store-", "consumer": "audit", "worker": True, "hung_after": 1}
        hung = chain.enter_context(chain.client.follow(**options))
        commits = chain.trade()
        next(hung)
        chain.library("healthy")
        until(lambda: commits <= set(chain.got["healthy"]))
        chain.collect("back", (hung.ack(e) or (e.volume, e.lsn) for e in hung))
        chain.trade_until_shared_by("healthy", "back")
        assert set(chain.counts()) == chain.all_commits()


def test_a_command_whose_output_is_not_read_gives_up_its_volumes(own_cluster, binary):
    with Chain(own_cluster, binary) as chain:
        for store in chain.stores:
            # Each of these commits is more than a pipe holds.
            chain.client.commit(store, 0, [Write(page, b"x" * 4096, 0) for page in range(64)])
        options = ["--prefix", "store-", "--consumer", "audit", "--worker", "--hung-after", "1"]
        command = [binary, "follow", *options, "--json", "--detail", "pages"]
        command += ["--save-printed", "--node", own_cluster.urls[0]]
        hung = subprocess.Popen(command, env=own_cluster.env, stdout=subprocess.PIPE)
        chain.enter_context(hung)
        chain.callback(hung.kill)
        assert hung.stdout.read(1)
        chain.library("healthy")
        until(lambda: set(chain.got["healthy"]) == {(store, 1) for store in chain.stores})
        assert hung.poll() is None


def test_lag_in_seconds_is_the_age_of_the_first_commit_that_waits(own_cluster):
    def metric():
        texts = "".join(HTTP.open(f"{url}/metrics").read().decode() for url in own_cluster.urls)
        name = 'fencepost_consumer_lag_seconds{consumer="audit"} '
        return [int(line[len(name) :]) for line in texts.splitlines() if line.startswith(name)]

    with fencepost.Client(own_cluster.urls) as client:
        cursors = {"busy": sell(client, "busy"), "level": sell(client, "level")}
        time.sleep(2)
        before = time.time()
        sell(client, "busy")
        time.sleep(3)
        sell(client, "busy")
        client.save_cursors("audit", cursors)
        positions = client.consumers()["audit"]
        assert 3 <= positions["busy"].lag_seconds <= time.time() - before
        assert positions["level"].lag_seconds == 0
    [shown] = json.loads(own_cluster.run("consumers", "audit", "--json"))["consumers"]
    assert [at["lag_seconds"] >= 3 for at in shown["positions"]] == [True, False]
    until(lambda: any(seconds >= 3 for seconds in metric()))


def test_a_worker_goes_on_after_a_skip_of_its_snapshot(cluster, client, volume, tmp_path):
    def mend(_):
        cluster.run("sql", volume, "DELETE FROM t")
        cluster.run("sql", volume, "INSERT INTO t VALUES (7)")
        cluster.run("skip", volume, "1-3", "--consumer", volume)
        patience.start()

    with closing(sqlite3.connect(tmp_path / "large.db")) as db:
        db.executescript("CREATE TABLE t AS SELECT zeroblob(17000000) n")
    cluster.run("import", volume, tmp_path / "large.db")
    options = {"consumer": volume, "worker": True, "snapshot": True, "on_trouble": mend}
    with client.follow(prefix=volume, **options) as feed:
        patience = threading.Timer(40, feed.close)
        event = next(event for event in feed if not event.more)
        patience.cancel()
    assert (event.lsn, [row.after for row in event.rows]) == (3, [{"n": 7}])


def test_a_long_line_is_one_write_so_that_workers_can_share_a_file(cluster, binary, volume):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT hex(zeroblob(40000)) AS text")
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    follow = [binary, "follow", volume, "--rows", "--json", "--after=0", "--limit=1"]
    follow += ["--node", cluster.urls[0]]
    with ours, theirs, subprocess.Popen(follow, env=cluster.env, stdout=theirs) as process:
        first_write = ours.recv(1 << 20)
        process.kill()
    assert first_write.endswith(b"}\n")


@pytest.mark.parametrize("option", ["", "rows", "snapshot"])
def test_a_consumers_feed_waits_for_a_saved_volume_that_is_yet_to_be_made(
    start_cluster, binary, option
):
    cluster = start_cluster(nodes=1)
    client = fencepost.Client(cluster.urls)
    for consumer in "audit", "command":
        client.save_cursors(consumer, {"first": 0, "second": 0})
    options = {option: True} if option else {}
    line = [binary, "follow", "--consumer=command", "--json", "--node", cluster.urls[0]]
    with (
        client.follow(consumer="audit", **options) as feed,
        subprocess.Popen(
            [*line, *(f"--{it}" for it in options)], stdout=subprocess.PIPE
        ) as command,
        ExitStack() as stack,
    ):
        stack.callback(command.kill)

        def both_get(volume, lsn):
            event, printed = next(feed), json.loads(command.stdout.readline())
            assert (event.volume, event.lsn) == (printed["volume"], printed["lsn"]) == (volume, lsn)

        cluster.run("sql", "first", "CREATE TABLE t(x)")
        both_get("first", 1)
        cluster.nodes[0].stop()
        cluster.nodes[0].start()
        cluster.run("sql", "first", "INSERT INTO t VALUES (1)")
        both_get("first", 2)
        cluster.run("sql", "second", "CREATE TABLE t(x)")
        both_get("second", 1)


@pytest.mark.parametrize("options", [{}, {"worker": True}, {"worker": True, "snapshot": True}])
def test_a_named_volume_is_waited_for_only_if_the_consumer_has_saved_it(
    cluster, client, volume, options
):
    client.save_cursors(volume, {volume: 0})
    with (
        pytest.raises(fencepost.NoSuchVolume, match="misspelt"),
        client.follow([volume, f"{volume}-misspelt"], consumer=volume, **options) as feed,
    ):
        next(feed)
    with client.follow(volume, consumer=volume, **options) as feed:
        cluster.run("sql", volume, "CREATE TABLE t(x)")
        assert next(feed).lsn == 1
