"""A transaction is refused for load at its first request, or never."""

import json
import resource
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from hrana import COUNT_TO, SELL, SHOP, TEA, SqlError, Stream, metrics
from test_sql_cold import wait_until

PLACES_OF_A_SHOP = 512


def test_a_transaction_keeps_its_place_while_its_request_runs(start_cluster):
    """The last of the shop's places is that of a sale whose statement waits for a lock."""
    [url] = start_cluster(nodes=1, node_args=["--memory", "9GiB"]).urls
    holder, waiter = Stream(url, "shop").script(SHOP), Stream(url, "shop")
    for _ in range(PLACES_OF_A_SHOP - 2):
        Stream(url, "shop").send({"type": "store_sql", "sql_id": 1, "sql": TEA})
    waiter.run("BEGIN")
    holder.run("BEGIN IMMEDIATE", SELL)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(waiter.run, SELL)
        while metrics(url)["open_transactions"] > 1:
            assert not waiting.done()
        with pytest.raises(SqlError, match="too many open transactions"):
            Stream(url, "shop").run("BEGIN", TEA)
        holder.run("COMMIT")
        waiting.result()
    waiter.run("COMMIT")
    assert holder.one(TEA) == 8


def test_idle_connections_leave_open_files_for_a_new_till(start_cluster):
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    [node] = start_cluster(nodes=1).nodes
    node.stop()
    node.start(["prlimit", "--nofile=256"])
    with ExitStack() as idle:
        for _ in range(300):
            idle.enter_context(socket.create_connection(("127.0.0.1", node.port)))
        assert Stream(node.url, "shop").script(SHOP).one(TEA) == 10


def test_an_open_transaction_goes_on_while_busy_connections_fill_their_room(start_cluster):
    [node] = start_cluster(nodes=1).nodes
    node.stop()
    node.start(["prlimit", "--nofile=256"])
    reader = Stream(node.url, "shop").script(SHOP)
    reader.run("BEGIN", TEA)
    head = "POST /v1/volumes/hog/commits HTTP/1.1\r\nHost: localhost"
    with ExitStack() as busy:
        with pytest.raises(SqlError, match="too many connections"):
            for _ in range(120):
                link = busy.enter_context(socket.create_connection(("127.0.0.1", node.port)))
                link.sendall(f"{head}\r\nContent-Length: 9\r\n\r\n".encode())
                Stream(node.url, "shop").run(TEA)
        assert reader.one(TEA) == 10
        reader.run("COMMIT")


def test_a_node_with_few_open_files_admits_few_transactions(start_cluster):
    [node] = start_cluster(nodes=1).nodes
    node.stop()
    node.start(["prlimit", "--nofile=256"])
    Stream(node.url, "shop").script(SHOP)
    with pytest.raises(SqlError, match="too many open transactions"):
        for _ in range(256 // 4):
            Stream(node.url, "shop").run("BEGIN")


def test_a_run_stops_when_its_client_has_left(start_cluster):
    [node] = start_cluster(nodes=1).nodes
    Stream(node.url, "shop").script(SHOP)
    endless = {"sql": f"{COUNT_TO.format(10**15)} SELECT count(*) FROM n"}
    body = json.dumps({"requests": [{"type": "execute", "stmt": endless}]})
    head = "POST /v1/volumes/shop/sql/v3/pipeline HTTP/1.1\r\nHost: localhost"
    with socket.create_connection(("127.0.0.1", node.port)) as link:
        link.sendall(f"{head}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        wait_until(lambda: node.thread_seconds("sql-reader") > 0.05)
        before = metrics(node.url)
    wait_until(lambda: metrics(node.url)["run_seconds_count"] > before["run_seconds_count"])
    assert metrics(node.url)["run_seconds_sum"] - before["run_seconds_sum"] < 4, "its limit is 5"
