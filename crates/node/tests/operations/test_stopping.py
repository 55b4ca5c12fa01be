"""What a node does between the signal to stop and its exit."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from selling import Access

BODY = b'{"cursors": {}}'
HEAD = b"POST /v1/consumers/audit HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"


def test_a_stopping_node_keeps_its_mark_for_as_long_as_it_answers(start_cluster):
    cluster = start_cluster(nodes=1)
    [node], marks = cluster.nodes, cluster.keys("nodes/")
    assert len(marks) == 1
    with (
        socket.create_connection(("127.0.0.1", node.port)) as busy,
        socket.create_connection(("127.0.0.1", node.port)) as idle,
        ThreadPoolExecutor() as threads,
    ):
        idle.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert b" 200 " in idle.recv(4096)
        busy.sendall(HEAD + b"Content-Length: %d\r\n\r\n" % len(BODY))
        assert b" 100 " in busy.recv(4096)
        threads.submit(node.stop)
        # A server that stops closes its idle connections first.
        while idle.recv(4096):
            pass
        # Time for a delete that was sent beside that to land.
        time.sleep(0.2)
        assert cluster.keys("nodes/") == marks
        busy.sendall(BODY)
        assert busy.recv(4096).startswith(b"HTTP/1.1 ")
    assert cluster.keys("nodes/") == []


def test_a_stopping_node_finishes_open_sales_and_begins_no_other(start_cluster):
    cluster = start_cluster(nodes=1)
    [node], sql = cluster.nodes, Access().sql
    for shop in "open", "new":
        sql(node.url, shop, "CREATE TABLE sales(id)")
    baton, _ = sql(node.url, "open", "BEGIN IMMEDIATE", "INSERT INTO sales VALUES (1)")
    with ThreadPoolExecutor() as threads:
        threads.submit(node.stop)
        with pytest.raises(AssertionError, match=r"UNAVAILABLE.*is stopping"):
            while True:
                early, _ = sql(node.url, "new", "BEGIN IMMEDIATE", "INSERT INTO sales VALUES (2)")
                sql(node.url, "new", "ROLLBACK", baton=early)
        sql(node.url, "open", "COMMIT", baton=baton)
    node.start()
    assert len(sql(node.url, "open", "SELECT id FROM sales")[1]) == 1
