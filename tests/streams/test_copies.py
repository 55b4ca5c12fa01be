"""A reader's copy stays right while sinks are cut short, replaced, and run side by side."""

import time
from collections import Counter
from itertools import islice

import pytest

import fencepost

from .support import copy_of, ends, new, new_in_0_5, numbers, until

# Several requests' worth.
ROWS = 4000


def take_only(hook, allowed):
    """The hook takes so many requests at each path. Gives the count of those that it refuses."""
    refused = Counter()

    def answer(request):
        allowed[request.path] -= 1
        refused[request.path] += allowed[request.path] < 0
        return 503 if allowed[request.path] < 0 else 204

    hook.answer = answer
    return refused


def has_row(hook, n):
    return any(it["value"]["after"] == {"n": n} for it in hook.messages)


@pytest.mark.parametrize("role", [[], ["--worker", "--hung-after", "2"]], ids=["alone", "workers"])
@pytest.mark.parametrize("is_new", [False, True], ids=["old shop", "new shop"])
def test_a_sink_that_was_replaced_inside_a_shops_first_rows_voids_none(
    cluster, hook, post, volume, role, is_new
):
    allowed = Counter({"/a": 1, "/b": 1})
    refused = take_only(hook, allowed)
    if is_new:
        ends(post("--snapshot", "--once"))
    cluster.run("sql", volume, f"CREATE TABLE t AS {numbers(ROWS)}")
    post("--snapshot", *role, path="a")
    until(lambda: refused["/a"])
    cluster.run("sql", volume, "DELETE FROM t WHERE n = 1")
    second = post("--snapshot", *role, path="b")
    until(lambda: refused["/b"])
    second.terminate()
    ends(second)
    cluster.run("sql", volume, f"INSERT INTO t VALUES ({ROWS + 1})")
    hook.answer = lambda _: 204
    until(lambda: has_row(hook, ROWS + 1))
    assert copy_of(hook.messages) == list(range(2, ROWS + 2))


@pytest.mark.parametrize("starts_over", [False, True])
def test_a_shop_that_is_emptied_after_half_a_snapshot_leaves_no_row(
    cluster, hook, post, volume, starts_over
):
    cluster.run("sql", volume, f"CREATE TABLE t AS {numbers(ROWS)}")
    refused, sink = take_only(hook, Counter({"/": 1})), post("--snapshot")
    until(lambda: refused["/"])
    sink.terminate()
    ends(sink)
    assert copy_of(hook.messages)
    cluster.run("sql", volume, "DELETE FROM t")
    if starts_over:
        cluster.run("consumers", volume, "--remove")
    hook.answer = lambda _: 204
    ends(post("--snapshot", "--once"))
    assert copy_of(hook.messages) == []
    last = hook.messages[-1]["value"]
    assert (last["op"], last["transaction"]["last"]) == ("t" if starts_over else "d", True)


@pytest.mark.parametrize("tables", [[], ["--table", "t"]], ids=["same tables", "other tables"])
def test_a_snapshot_that_was_begun_is_finished_without_the_option(
    cluster, hook, post, volume, tables
):
    cluster.run("sql", volume, f"CREATE TABLE t AS {numbers(ROWS)}")
    cluster.run("sql", volume, "DELETE FROM t WHERE n = 1")
    hook.answer = lambda _: 400 if hook.messages else 204
    ends(post("--snapshot", "--once"), 1)
    cluster.run("sql", volume, f"INSERT INTO t VALUES ({ROWS + 1})")
    hook.answer = lambda _: 204
    ends(post("--once", *tables))
    assert copy_of(hook.messages) == list(range(2, ROWS + 2))


def test_a_worker_without_the_option_gets_the_snapshots_that_are_due_and_no_other(cluster, volume):
    due, other = f"{volume}-a", f"{volume}-b"
    for shop in due, other:
        cluster.run("sql", shop, "CREATE TABLE t(n)")
        cluster.run("sql", shop, "INSERT INTO t VALUES (1)")
    with fencepost.Client(cluster.urls) as client:
        client.follow(prefix=due, consumer=volume, worker=True, snapshot=True).close()
        with client.follow(prefix=volume, consumer=volume, worker=True, rows=True) as feed:
            events = sorted((it.volume, it.lsn, it.origin == "snapshot") for it in islice(feed, 3))
    assert events == [(due, 2, True), (other, 1, False), (other, 2, False)]


def test_a_second_worker_gets_shops_while_the_first_is_inside_their_snapshots(
    cluster, hook, post, volume
):
    shops = [f"{volume}-{number}" for number in range(24)]
    cluster.run("sql", shops[0], f"CREATE TABLE t AS {numbers(200_000)}")
    cluster.run("fork", *shops)
    senders, has_ended = set(), []

    def answer(request):
        senders.add(request.path)
        has_ended.extend(it for it in request.messages if it["value"]["transaction"]["last"])
        request.messages.clear()
        time.sleep(0.05)
        return 204

    hook.answer = answer
    post("--snapshot", "--worker", path="a")
    until(lambda: senders)
    post("--snapshot", "--worker", path="b")
    until(lambda: "/b" in senders or len(has_ended) > len(shops) / 2, 60)
    assert "/b" in senders


@pytest.mark.parametrize("tables", [("sales", "cash,sales"), ("cash,sales", "sales")])
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_commit_that_comes_again_with_other_tables_counts_once(
    cluster, hook, post, volume, tables, is_killed
):
    both = f"CREATE TABLE cash AS SELECT 0 n; CREATE TABLE sales AS {numbers(3)}"
    cluster.run("sql", volume, f"BEGIN; {both}; COMMIT")

    def answer(_):
        until(lambda: sinks)
        sinks[0].kill() if is_killed else sinks[0].terminate()
        # Long enough for a sink that does not wait to be gone.
        time.sleep(0.5)
        return 204

    hook.answer, sinks = answer, []
    sinks.append(post("--table", tables[0]))
    ends(sinks[0], -9 if is_killed else 0)
    until(lambda: hook.messages)
    hook.answer = lambda _: 204
    ends(post("--table", tables[1], "--once"))
    taken = [it["value"] for it in (new if is_killed else new_in_0_5)(hook.messages)]
    assert [it["after"]["n"] for it in taken if it["source"]["table"] == "sales"] == [1, 2, 3]


def test_a_skip_moves_a_snapshot_past_a_row_that_is_too_large(cluster, hook, post, spawn, volume):
    hook.answer = lambda request: 413 if len(request.body) > 20_000 else 204
    cluster.run("sql", volume, "CREATE TABLE logos AS SELECT randomblob(30000) n")
    cluster.run("sql", volume, f"CREATE TABLE t AS {numbers(100)}")
    told = ends(post("--snapshot", "--once"), 1)
    assert '"logos"' in told and "delete the row, and move the snapshot" in told
    assert "its rows at LSN 2" in ends(spawn("skip", volume, "1-2", "--consumer", volume), 1)
    cluster.run("sql", volume, "DELETE FROM logos")
    cluster.run("skip", volume, "1-3", "--consumer", volume)
    ends(post("--snapshot", "--once"))
    assert copy_of(hook.messages) == list(range(1, 101))


def test_a_snapshot_that_comes_again_with_other_tables_is_a_later_one(cluster, hook, post, volume):
    for table, sign in ("cash", -1), ("sales", 1):
        rows = f"SELECT {sign} * n AS n FROM ({numbers(ROWS)})"
        cluster.run("sql", volume, f"CREATE TABLE {table} AS {rows}")
    hook.answer = lambda _: 400 if hook.messages else 204
    ends(post("--snapshot", "--once"), 1)
    cluster.run("sql", volume, "INSERT INTO sales VALUES (0)")
    hook.answer = lambda _: 204
    ends(post("--snapshot", "--once", "--table", "sales"))
    assert copy_of(hook.messages) == list(range(ROWS + 1))


def test_a_worker_that_starts_at_the_heads_gets_no_snapshot(cluster, volume):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1 n")
    options = {"consumer": volume, "worker": True, "snapshot": True, "start_at_head": True}
    with fencepost.Client(cluster.urls) as client, client.follow(prefix=volume, **options) as feed:
        cluster.run("sql", volume, "INSERT INTO t VALUES (2)")
        assert [row.after for row in next(feed).rows] == [{"n": 2}]
