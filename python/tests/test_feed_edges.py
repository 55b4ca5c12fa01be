"""Feeds that meet very large rows and commits, deleted volumes and old clients."""

import json
import socket
import sqlite3
import time
from contextlib import ExitStack, closing
from urllib.request import ProxyHandler, build_opener

import pytest

import fencepost
from fencepost import Write
from fencepost.v1 import fencepost_pb2 as pb

HTTP = build_opener(ProxyHandler({}))
MANY = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5000)"
# How long a client may keep a full node waiting in a transfer.
PATIENCE_S = 5


@pytest.fixture
def small(start_cluster):
    return start_cluster(1, "0", ["--memory", "1GiB"])


def load(cluster, volume, path, sql):
    with closing(sqlite3.connect(path)) as db:
        db.executescript(sql)
    cluster.run("import", volume, path)


def events(cluster, path):
    """Each event's last value of each field."""
    with HTTP.open(cluster.urls[0] + path, timeout=30) as lines:
        event = {}
        for line in lines:
            if line != b"\n":
                field, _, value = line.decode().rstrip("\n").partition(": ")
                event[field] = value
            elif "event" in event:
                yield event
                event = {}


def test_a_snapshot_that_is_cut_short_leaves_the_cursor_at_0(cluster, volume, tmp_path):
    for name in ("a", "b"):
        cluster.run("sql", f"{volume}-{name}", "CREATE TABLE t(x)")
    rows = f"{MANY} INSERT INTO t SELECT zeroblob(100) FROM r"
    too_large = "INSERT INTO t VALUES (zeroblob(17000000))"
    with closing(sqlite3.connect(tmp_path / "b.db")) as db:
        db.executescript(f"CREATE TABLE t(x); {rows}; {too_large}")
    with fencepost.Client(cluster.urls) as client:
        client.delete(f"{volume}-b")
    cluster.run("import", f"{volume}-b", tmp_path / "b.db")
    feed = events(cluster, f"/v1/feed?prefix={volume}-&snapshot=true")
    assert next(it for it in feed if it["event"] == "aborted")["id"] == f"{volume}-b:0"


def test_a_client_that_knows_no_steps_is_told_to_upgrade(cluster, client, volume):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1 AS x")

    def first_rows(**options):
        cursors = [pb.Cursor(volume=volume, after=0)]
        request = pb.FollowRequest(cursors=cursors, rows=pb.RowFilter(tables=["t"], **options))
        with closing(client._nodes.current.stream("Follow", [request], pb.FeedMessage)) as feed:
            return next(it for it in feed if it.events).events[0].rows.rows

    with pytest.raises(fencepost.Invalid, match="upgrade the client"):
        first_rows()
    assert len(first_rows(restate=True)) == len(first_rows(report_troubles=True)) == 1


def test_a_row_whose_json_is_larger_than_the_nodes_buffers_arrives(small, tmp_path):
    controls = "replace(hex(zeroblob(7000000)), '0', char(1))"
    load(small, "shop", tmp_path / "shop.db", f"CREATE TABLE t AS SELECT {controls} AS x")
    commit = next(events(small, "/v1/volumes/shop/feed?after=0&rows=true"))
    assert len(json.loads(commit["data"])["rows"][0]["after"]["x"]) == 14_000_000


def test_a_feeds_list_of_tables_counts_as_its_memory(small):
    small.run("sql", "shop", "CREATE TABLE t(x)")
    tables = [f"{number:01000}" for number in range(500)]
    with fencepost.Client(small.urls) as client, ExitStack() as feeds:
        request = pb.FollowRequest(
            cursors=[pb.Cursor(volume="shop")], rows={"tables": tables, "restate": True}
        )
        with pytest.raises(fencepost.Overloaded):
            for _ in range(300):
                feed = client._nodes.current.stream("Follow", [request], pb.FeedMessage)
                next(feeds.enter_context(closing(feed)))


def test_a_feed_that_is_behind_lists_the_pages_of_one_commit_at_a_time(small):
    [node], commits, subscribers = small.nodes, 14, 60
    with fencepost.Client(small.urls) as client:
        writes = [Write(page, b"x", 0) for page in range(200_000)]
        for base in range(commits):
            client.commit("shop", base, writes)
    before = node.peak_bytes()
    with ExitStack() as stack:
        for _ in range(subscribers):
            feed = stack.enter_context(socket.create_connection(("127.0.0.1", node.port), 30))
            feed.sendall(b"GET /v1/volumes/shop/feed?after=0&pages=true HTTP/1.1\r\n")
            feed.sendall(b"host: localhost\r\n\r\n")
            assert b"event: commit\n" in stack.enter_context(feed.makefile("rb"))
        assert node.peak_bytes() - before < subscribers * (5 << 20)


def test_a_sink_that_runs_once_writes_a_deleted_volumes_rows(cluster, client, volume, tmp_path):
    open_shop, closed_shop = f"{volume}-open", f"{volume}-closed"
    for shop in (open_shop, closed_shop):
        cluster.run("sql", shop, "CREATE TABLE t(x); INSERT INTO t VALUES (1)")
    client.delete(closed_shop)
    for target, shops in [("both", [open_shop, closed_shop]), ("one", [closed_shop])]:
        cluster.run("sink", tmp_path / target, *shops, "--once")
        assert list((tmp_path / target / "t").glob("*.parquet"))


def read_beside_exports(node):
    """Gives what went wrong, and how long the reader can have kept the node waiting."""
    with ExitStack() as stack:

        def get(path):
            link = stack.enter_context(socket.create_connection(("127.0.0.1", node.port)))
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            link.sendall(f"GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n".encode())
            return stack.enter_context(link.makefile("rb"))

        feed = get("/v1/feed?prefix=shop-&snapshot=true")
        # The node closes nobody until it is full, so these pauses may be longer.
        for _ in range(PATIENCE_S + 2):
            feed.read(1 << 20)
            time.sleep(1)
        began = time.monotonic()
        # More than the sockets hold, so the node sees it.
        feed.read(8 << 20)
        exports = [get("/v1/volumes/shop-1/export") for _ in range(10)]
        statuses = [export.readline() for export in exports]
        waited_s = time.monotonic() - began
        if len(feed.read(30 << 20)) < 30 << 20:
            return "the feed was closed", waited_s
        return None if any(b" 429 " in it for it in statuses) else "the node had room", waited_s


def test_a_steady_reader_is_not_closed_for_the_commits_that_wait_their_turn(small, tmp_path):
    for shop in "shop-1", "shop-2":
        rows = f"CREATE TABLE t(x); {MANY} INSERT INTO t SELECT zeroblob(4000) FROM r"
        load(small, shop, tmp_path / shop, rows)
    # A reader that the machine has held up was not steady, and its trial shows nothing.
    trials = (read_beside_exports(small.nodes[0]) for _ in range(5))
    assert next(wrong for wrong, waited_s in trials if waited_s < PATIENCE_S) is None
