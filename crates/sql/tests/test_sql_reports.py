"""Reads that pass a request's limits, and run again on spare CPU with their sorts on disk."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from pathlib import Path

import pytest
from hrana import COUNT_TO, SELL, SHOP, TEA, SqlError, Stream, metrics

SMALL_NODE = ["--memory", "1GiB", "--report-time"]
ROWS = 60_000
# It sorts 60 MB, where a request on such a node has about 20.
GROUPS = (
    f"{COUNT_TO.format(ROWS)} SELECT count(*), sum(length(pad)) FROM (SELECT i, printf('%.1000c', "
    "char(97 + i % 3)) AS pad FROM n, stock) GROUP BY pad"
)
# It spills 40 MB, and then only computes.
ENDLESS = (
    f"{COUNT_TO.format(10**15)} SELECT printf('%.1000c', i) FROM n, stock "
    "WHERE i <= 40000 ORDER BY -i"
)


def start(start_cluster, time_max, nodes=1):
    cluster = start_cluster(nodes=nodes, node_args=[*SMALL_NODE, time_max])
    Stream(cluster.urls[0], "shop").script(SHOP)
    return cluster


def spills(cluster, node=0):
    """The node's open files that lie in its folder, and have no name there."""
    names = []
    for link in Path(f"/proc/{cluster.nodes[node]._process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            names.append(str(link.readlink()))
    folder = str(cluster.folder / f"node-{node}")
    return [name for name in names if name.startswith(folder) and name.endswith("(deleted)")]


def nicest_thread(node):
    values = []
    for thread in Path(f"/proc/{node._process.pid}/task").iterdir():
        with suppress(OSError):
            values.append(int((thread / "stat").read_text().rpartition(")")[2].split()[16]))
    return max(values)


def wait_until(holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_a_sort_past_a_requests_memory_finishes_through_any_node_and_on_a_past_state(start_cluster):
    cluster = start(start_cluster, "5m", nodes=2)
    for _ in range(3):
        Stream(cluster.urls[0], "shop").run(SELL)
    for url, place in [
        (cluster.urls[0], "shop"),
        (cluster.urls[1], "shop"),
        (cluster.urls[1], "shop/at/1"),
    ]:
        stream = Stream(url, place)
        assert stream.run(GROUPS, TEA)[0] == [(ROWS // 3, ROWS // 3 * 1000)] * 3
        assert url.endswith(stream.home) and stream.lsn == (4 if place == "shop" else 1)
    assert sum(metrics(url)['reruns_total{cause="report"}'] for url in cluster.urls) == 3
    assert spills(cluster, 0) == spills(cluster, 1) == []
    # A transaction that writes, or that stays open, keeps the usual limits.
    for statements in [(SELL, GROUPS), ("BEGIN", GROUPS)]:
        with pytest.raises(SqlError, match="SQLITE_NOMEM"):
            Stream(cluster.urls[0], "shop").run(*statements)


def test_a_large_request_that_turns_out_to_write_is_saved(start_cluster):
    cluster = start_cluster(nodes=1, node_args=["--memory", "16GiB", "--report-time", "5m"])
    till = Stream(cluster.urls[0], "shop").script(SHOP)
    # That is enough memory to become a report, and within a writer's limit.
    till.run(GROUPS.replace("%.1000c", "%.1500c"), "PRAGMA user_version = 5")
    assert metrics(cluster.urls[0])['reruns_total{cause="report"}'] == 1
    assert till.one("PRAGMA user_version") == 5


def test_a_report_has_the_lowest_priority_and_ends_with_its_client(start_cluster):
    cluster = start(start_cluster, "1h")
    [node] = cluster.nodes
    body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": ENDLESS}}]})
    with closing(HTTPConnection("127.0.0.1", node.port)) as client:
        client.request("POST", "/v1/volumes/shop/sql/v3/pipeline", body)
        wait_until(lambda: spills(cluster))
        assert nicest_thread(node) == 19
        assert Stream(node.url, "shop").run(SELL, TEA)[1] == [(9,)]
        assert metrics(node.url)["reports"] == 1
    wait_until(lambda: metrics(node.url)["reports"] == 0)
    assert spills(cluster) == []


def test_an_erasure_waits_for_the_end_of_a_report_on_its_volume(start_cluster):
    cluster = start(start_cluster, "1h")
    body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": ENDLESS}}]})
    with closing(HTTPConnection("127.0.0.1", cluster.nodes[0].port, timeout=60)) as client:
        client.request("POST", "/v1/volumes/shop/sql/v3/pipeline", body)
        wait_until(lambda: spills(cluster))
        Stream(cluster.urls[0], "shop").script("DELETE FROM stock")
        cluster.run("erase", "shop", "--without-vacuum")
        assert spills(cluster) == []
        assert b"history was erased" in client.getresponse().read()


def test_a_read_outlasts_a_requests_time_but_not_a_reports(start_cluster):
    cluster, endless = (
        start(start_cluster, "11s"),
        f"{COUNT_TO.format(10**15)} SELECT max(i) FROM n",
    )
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(Stream(cluster.urls[0], "shop").run, SELL, endless)
        with pytest.raises(SqlError, match="SQLITE_INTERRUPT: a read may take 11 s"):
            Stream(cluster.urls[0], "shop").run(endless)
        assert time.monotonic() - began >= 11
        with pytest.raises(SqlError, match="may take 5 s"):
            writer.result()


def test_one_tokens_endless_reports_do_not_keep_anothers_out(start_cluster):
    cluster = start(start_cluster, "1h")
    [node] = cluster.nodes
    greedy, other = (cluster.run("token", "--all", "--subject", it).strip() for it in "ab")
    body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": ENDLESS}}]})
    headers = {"Authorization": f"Bearer {greedy}"}
    with ExitStack() as stack:
        for _ in range(8):
            client = stack.enter_context(closing(HTTPConnection("127.0.0.1", node.port)))
            client.request("POST", "/v1/volumes/shop/sql/v3/pipeline", body, headers)
        wait_until(lambda: spills(cluster))
        assert len(Stream(node.url, "shop", other).run(GROUPS)[0]) == 3


def test_commits_on_their_way_fill_the_memory_which_makes_no_report_of_a_short_read(start_cluster):
    cluster = start(start_cluster, "1h")
    [url], megabytes = cluster.urls, COUNT_TO.format(16) + " SELECT randomblob(1e6) AS x FROM n"
    cluster.set_store_faults({"kind": "hang", "path": ".upload"})
    with ThreadPoolExecutor(20) as pool:
        for shop in range(20):
            push = pool.submit(Stream(url, f"shop-{shop}").run, f"CREATE TABLE t AS {megabytes}")
            held = (shop + 1) * 30e6
            wait_until(lambda it=push, held=held: it.done() or metrics(url)["memory_bytes"] > held)
            if push.done():
                break
        with pytest.raises(SqlError, match="memory for SQL is in use"):
            push.result(timeout=0)
        with pytest.raises(SqlError, match="memory for SQL is in use"):
            Stream(url, "shop").run("SELECT length(randomblob(6e6))")
        cluster.set_store_faults()
    assert metrics(url).get('reruns_total{cause="report"}', 0) == 0
