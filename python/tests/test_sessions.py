"""A transaction's stream, with several threads at one end or silence at the other."""

import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

import fencepost
from fencepost import _commit, _nodes

PAGES = range(64)


def test_threads_that_read_in_one_transaction_get_their_own_pages(cluster, client, volume):
    client.transact(volume, lambda tx: [tx.write(page, bytes([page])) for page in PAGES])

    def read_all(tx):
        with ThreadPoolExecutor(8) as pool:
            return [page[0] for page in pool.map(tx.read, PAGES)]

    assert client.transact(volume, read_all).value == list(PAGES)


def test_a_commit_whose_node_was_lost_goes_to_the_next_at_once(start_cluster, monkeypatch):
    cluster, asked, reach = start_cluster(nodes=1), [], _nodes.Node.reach
    cluster.add_node("--no-lanes")
    spare, own = cluster.nodes
    monkeypatch.setattr(_nodes.Node, "reach", lambda it, v: asked.append(it.url) or reach(it, v))
    with fencepost.Client([own.url, spare.url]) as till:
        assert till.transact("shop", lambda tx: (tx.write(0, b"a"), own.kill())).lsn == 1
    assert asked[0] == spare.url


class MuteStreams(grpc.GenericRpcHandler):
    """Answers pings and `Head`, and nothing on a stream, like a proxy whose node has frozen."""

    def __init__(self, node):
        self.ended = threading.Event()
        self._channel = grpc.insecure_channel(f"127.0.0.1:{node.port}", _nodes._CHANNEL_OPTIONS)

    def service(self, details):
        if details.method.endswith("/Head"):
            head = self._channel.unary_unary(details.method)
            return grpc.unary_unary_rpc_method_handler(lambda request, _: head(request))
        return grpc.stream_stream_rpc_method_handler(self._wait)

    def _wait(self, _requests, _context):
        self.ended.wait()
        yield from ()


@pytest.mark.parametrize("call", ["transact", "follow", "upload"])
def test_a_stream_leaves_a_node_that_is_silent(cluster, client, volume, monkeypatch, call):
    client.transact(volume, lambda tx: tx.write(0, b"a"))
    monkeypatch.setattr(_nodes, "_ANSWER_TIME_MAX_S", 1.0)
    monkeypatch.setattr(_commit, "MESSAGE_BYTES_MAX", 0)
    mute = MuteStreams(cluster.nodes[0])
    proxy = grpc.server(ThreadPoolExecutor(4), [mute], options=[("grpc.http2.max_ping_strikes", 0)])
    urls = [f"127.0.0.1:{proxy.add_insecure_port('127.0.0.1:0')}", cluster.urls[1]]
    proxy.start()

    def work(behind):
        if call == "transact":
            return behind.transact(volume, lambda tx: tx.read(0)).lsn
        if call == "upload":
            return (
                behind.commit(volume, base=1, writes=[fencepost.Write(page=0, data=b"b", offset=0)])
                - 1
            )
        with behind.follow({volume: 0}) as feed:
            return next(feed).lsn

    with fencepost.Client(urls) as behind, ThreadPoolExecutor(1) as pool:
        try:
            assert pool.submit(work, behind).result(timeout=20) == 1
        finally:
            mute.ended.set()
            proxy.stop(0).wait()
