import random
import socket
import subprocess
import time

import pytest

import fencepost


@pytest.fixture
def eventually():
    """Polls until the probe gives something true. The test's own time limit ends it."""

    def poll(probe):
        while not (found := probe()):
            time.sleep(0.2)
        return found

    return poll


@pytest.fixture
def end_tokens(binary, eventually, start_cluster):
    """Revokes or retires, and gives the nodes only the time that they are promised to need.

    The command goes on to wait for running requests, and must succeed before its cluster stops.
    """
    commands = []

    def end(cluster, *options, notice_s=10):
        key = "identity" if "--retire" in options else "revoked"

        def stored():
            return [cluster.s3("GET", found) for found in cluster.keys(key)]

        before, command = stored(), [binary, "token", "--store", cluster.store_url]
        commands.append(ending := subprocess.Popen([*command, *options], env=cluster.env))
        eventually(lambda: ending.poll() is not None or stored() != before)
        time.sleep(notice_s)
        assert ending.poll() is None, "it returned before the token had to have ended"

    yield end
    assert [command.wait() for command in commands] == [0] * len(commands)


@pytest.fixture
def lagging(start_cluster):
    """One node with 300 commits of `store-7`, a consumer at LSN 10, a subscriber that keeps up,
    and one that has stopped reading, whose address is `stalled`."""
    cluster = start_cluster(nodes=1, latency="0")
    with fencepost.Client(cluster.urls) as client, socket.socket() as stalled:
        draws = random.Random(1)
        for base in range(300):
            writes = [fencepost.Write(page, draws.randbytes(4096)) for page in range(48)]
            client.commit("store-7", base, writes)
        client.save_cursors("audit", {"store-7": 10})
        stalled.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        stalled.connect(("127.0.0.1", cluster.nodes[0].port))
        path = b"/v1/volumes/store-7/feed?after=0&pages=true"
        stalled.sendall(b"GET " + path + b" HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert stalled.recv(12) == b"HTTP/1.1 200"
        cluster.stalled = "{}:{}".format(*stalled.getsockname())
        with client.follow("store-7"):
            yield cluster
