"""A transfer goes on while pings wait behind it, and a node that is dead is still left."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from select import select
from threading import Thread
from types import SimpleNamespace

import pytest

import fencepost
import fencepost._nodes

BYTES_A_SECOND = 100_000
# They take 7 s, and pings have 4.
WRITES = [fencepost.Write(page, os.urandom(4096)) for page in range(170)]


def pump(source, sink, forgotten):
    with suppress(OSError), sink:
        while data := source.recv(5000):
            if source in forgotten:
                source.shutdown(socket.SHUT_RDWR)
            if {source, sink} & forgotten:
                continue
            time.sleep(len(data) / BYTES_A_SECOND)
            sink.sendall(data)


@pytest.fixture
def slow_link(cluster):
    """Each connection through it has that speed, in each direction."""

    def accept():
        with suppress(OSError):
            while True:
                ends = [server.accept()[0], socket.create_connection(node)]
                clients.append(ends[0])
                for way in ends, ends[::-1]:
                    Thread(target=pump, args=[*way, forgotten], daemon=True).start()

    clients, forgotten = [], set()
    node = ("127.0.0.1", cluster.nodes[0].port)
    with socket.create_server(("127.0.0.1", 0)) as server:
        Thread(target=accept, daemon=True).start()
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        # As a router that restarts: it passes nothing more, and resets a client that sends.
        yield SimpleNamespace(url=url, forget=lambda: forgotten.update(clients))
        server.shutdown(socket.SHUT_RDWR)


def test_each_kind_of_transfer_passes_at_its_second_try(client, volume, slow_link, tmp_path):
    client.commit(volume, 0, WRITES)
    client.snapshot(volume).export(tmp_path / "pages")
    pages = range(len(WRITES))

    def follow(distant):
        with distant.follow({volume: 0}) as feed:
            next(feed)

    transfers = {
        "follow": follow,
        "commit": lambda distant: distant.commit(f"{volume}-a", 0, WRITES),
        "import": lambda distant: distant.import_file(f"{volume}-b", tmp_path / "pages"),
        "export": lambda distant: distant.snapshot(volume).export(tmp_path / "copy"),
        "read": lambda distant: distant.snapshot(volume).read_many(pages),
        "transact": lambda distant: distant.transact(volume, lambda tx: tx.read_many(pages)),
    }

    def run(transfer):
        def leave(_, why):
            failures.append(why)
            assert len(failures) == 1, failures

        with fencepost.Client(slow_link.url) as distant:
            failures, distant._nodes.leave = [], leave
            transfer(distant)

    with ThreadPoolExecutor(len(transfers)) as pool:
        runs = {name: pool.submit(run, transfer) for name, transfer in transfers.items()}
    assert {name: run.exception() for name, run in runs.items()} == dict.fromkeys(transfers)


def test_so_does_the_commands_export(cluster, client, volume, slow_link, tmp_path):
    client.commit(volume, 0, WRITES)
    cluster.run("export", volume, tmp_path / "copy", "--node", slow_link.url)
    assert (tmp_path / "copy").read_bytes() == b"".join(write.data for write in WRITES)


def test_a_frozen_node_is_left_long_before_a_slow_link_would_be(start_cluster, monkeypatch):
    monkeypatch.setattr(fencepost._nodes, "_ANSWER_TIME_MAX_S", 600)
    cluster = start_cluster(nodes=1)

    def freeze(tx):
        cluster.nodes[0].pause()
        time.sleep(0.1)
        tx.read(0)

    with fencepost.Client(cluster.urls) as client:
        client.commit("shop", 0, WRITES[:1])
    with fencepost.Client(cluster.urls, timeout=0) as client:
        began = time.monotonic()
        with pytest.raises(fencepost.Unavailable):
            client.transact("shop", freeze)
        assert time.monotonic() - began < 12


def test_a_connection_that_is_dead_does_not_pass_for_slow(client, volume, slow_link, monkeypatch):
    monkeypatch.setattr(fencepost._nodes, "_ANSWER_TIME_MAX_S", 40)
    client.commit(volume, 0)
    with fencepost.Client(slow_link.url) as distant, distant.follow(volume) as feed:
        for base in 1, 2:
            began = time.monotonic()
            slow_link.forget()
            assert client.commit(volume, base) == next(feed).lsn
            assert time.monotonic() - began < 20


def test_a_connection_that_has_failed_a_probe_gets_no_other(monkeypatch):
    monkeypatch.setattr(fencepost._nodes, "_PROBE_TIME_MAX_S", 0.1)
    # Otherwise gRPC would dial again by itself.
    options = [("grpc.enable_http_proxy", 0), ("grpc.min_reconnect_backoff_ms", 600_000)]
    monkeypatch.setattr(fencepost._nodes, "_MAIN_OPTIONS", options)
    with socket.create_server(("127.0.0.1", 0)) as silent, ExitStack() as stack:
        node = fencepost._nodes.Node(f"127.0.0.1:{silent.getsockname()[1]}", None, None)
        stack.callback(node.close)
        connections, deadline = [], time.monotonic() + 30
        while len(connections) < 2:
            assert time.monotonic() < deadline
            with pytest.raises(fencepost.Unavailable):
                node.check_silence(3, 12)
            if select([silent], [], [], 0)[0]:
                connections.append(stack.enter_context(silent.accept()[0]))
