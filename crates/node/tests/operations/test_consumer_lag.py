"""The consumers' lag in the metrics and the status, beside one that cannot be measured."""

import time
from urllib.request import ProxyHandler, build_opener

import pytest

import fencepost

HTTP = build_opener(ProxyHandler({}))
LAG = 'fencepost_consumer_lag_commits{consumer="erp"} 1'


def metrics_with(node, line):
    deadline = time.monotonic() + 30
    while True:
        with HTTP.open(f"{node.url}/metrics") as answer:
            lines = answer.read().decode().splitlines()
        if line in lines:
            return lines
        assert time.monotonic() < deadline, f"the metrics lack {line}"
        time.sleep(0.1)


def test_a_damaged_consumer_hides_no_others_lag(start_cluster):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    cluster.run("sql", "shop", "CREATE TABLE t(a)")
    cluster.run("sql", "shop", "INSERT INTO t VALUES (1)")
    with fencepost.Client(cluster.urls) as client:
        for name in "audit", "erp":
            client.save_cursors(name, {"shop": 1})
    assert "fencepost_consumer_lag_unknown 0" in metrics_with(node, LAG)

    stored = bytearray(cluster.s3("GET", "consumers/audit"))
    stored[12] ^= 1
    node.kill()
    cluster.s3("PUT", "consumers/audit", bytes(stored))
    node.start()
    cluster.run("sql", "shop", "SELECT * FROM t")
    assert "fencepost_consumer_lag_unknown 1" in metrics_with(node, LAG)
    status = cluster.run("status")
    assert "erp" in status and "consumers/audit" in status
    # A list of all consumers must not pass for whole.
    with fencepost.Client(cluster.urls) as client, pytest.raises(fencepost.Damaged):
        client.consumers()
