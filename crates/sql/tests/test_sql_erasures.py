"""A node confirms an erasure only once nothing on it can give out an erased state."""

import json
import secrets
import socket
import subprocess
import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection, IncompleteRead

import pytest
from hrana import COUNT_TO, HTTP, SqlError, Stream

# They share a shard.
SHOPS = ("n7", "shop")
RECEIPTS_MB = 20


def slow_export(stack, node, volume):
    client = stack.enter_context(closing(HTTPConnection("127.0.0.1", node.port, timeout=60)))
    client.connect()
    client.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    client.request("GET", f"/v1/volumes/{volume}/export")
    return client.getresponse()


def is_on_disk(folder, name):
    return any(name.encode() in file.read_bytes() for file in folder.glob("volumes/*.pages"))


def test_no_transaction_export_or_cache_file_outlives_an_erasure(start_cluster, binary):
    cluster, name = start_cluster(nodes=1), secrets.token_hex(16)
    cluster.add_node("--no-lanes", "--disk-cache-size", "256MiB")
    hub, edge = cluster.nodes
    receipts = f"{COUNT_TO.format(RECEIPTS_MB)} SELECT zeroblob(1e6) FROM n"
    for shop in SHOPS:
        Stream(edge.url, shop).script(f"""CREATE TABLE customers AS SELECT '{name}' name;
            CREATE TABLE sales AS {receipts}""")
        Stream(edge.url, shop).run("SELECT * FROM customers", "SELECT max(quote(rowid)) FROM sales")
    # A node that stops saves its cache.
    edge.stop()
    edge.start()
    assert is_on_disk(folder := cluster.folder / "node-1", name)

    with ExitStack() as stack:
        readers = [Stream(edge.url, shop) for shop in SHOPS]
        for reader in readers:
            assert reader.run("BEGIN", "SELECT count(*) FROM customers")[1] == [(1,)]
        export = slow_export(stack, edge, "n7")
        for shop in SHOPS:
            Stream(hub.url, shop).run("DELETE FROM customers")
        env = cluster.env | {"FENCEPOST_STORE": cluster.store_url, "FENCEPOST_NODE": hub.url}
        erase = subprocess.Popen([binary, "erase", *SHOPS], env=env, stderr=subprocess.PIPE)
        stack.enter_context(erase)
        stack.callback(erase.kill)
        assert erase.stderr.readline().startswith(b"Waiting")
        # A node that starts looks for erasures at its first flush.
        hub.stop()
        hub.start()
        for shop in SHOPS:
            Stream(hub.url, shop).run("INSERT INTO sales VALUES (1)")
        ended = []
        while erase.poll() is None:
            export.read(1 << 14)
            for reader in [it for it in readers if it not in ended]:
                try:
                    reader.run("SELECT 1")
                except SqlError as error:
                    assert "older than the retention" in str(error)
                    ended.append(reader)
            time.sleep(0.5)
        assert erase.returncode == 0, erase.stderr.read()

        for reader in [it for it in readers if it not in ended]:
            with pytest.raises(SqlError, match="older than the retention"):
                reader.run("SELECT name FROM customers")
        with pytest.raises(IncompleteRead) as cut:
            export.read()
        # The sockets' buffers had some of it.
        assert len(cut.value.partial) < RECEIPTS_MB * 1e6 / 2
    assert not is_on_disk(folder, name)

    assert Stream(edge.url, "n7").one("SELECT count(*) FROM sales") == RECEIPTS_MB + 1
    with HTTP.open(f"{edge.url}/v1/volumes/n7/feed?after=2&rows=true", timeout=60) as feed:
        event = next(json.loads(it[5:]) for it in feed if it.startswith(b"data:") and b"rows" in it)
        assert event["lsn"] == 3
