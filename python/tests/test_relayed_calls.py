"""What clients send, as seen by a relay between them and their node."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import grpc
import pytest

import fencepost
from fencepost import _commit, _nodes
from fencepost.v1 import fencepost_pb2 as pb


class Relay(grpc.GenericRpcHandler):
    def __init__(self, channel):
        self._channel = channel
        self.on_request = lambda method, request: None
        self.time_allowed_s = {}

    def service(self, details):
        method = details.method.rpartition("/")[2]

        def seen(requests):
            for request in requests:
                self.on_request(method, request)
                yield request

        def relay(requests, context):
            self.time_allowed_s[method] = context.time_remaining()
            context.send_initial_metadata(())
            return self._channel.stream_stream(details.method)(seen(requests))

        return grpc.stream_stream_rpc_method_handler(relay)


@pytest.fixture
def relay(cluster):
    options = [*_nodes._CHANNEL_OPTIONS, ("grpc.http2.max_ping_strikes", 0)]
    with grpc.insecure_channel(f"127.0.0.1:{cluster.nodes[0].port}", options) as channel:
        relay = Relay(channel)
        server = grpc.server(ThreadPoolExecutor(16), [relay], options=options)
        relay.url = f"http://127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        yield relay
        server.stop(0).wait()


def test_a_large_commit_has_time_for_a_slow_link(relay, client, volume, monkeypatch):
    client.transact(volume, lambda tx: tx.write(0, b"a"))
    writes = [fencepost.Write(page=page, data=b"b" * 4096, offset=0) for page in range(7000)]
    monkeypatch.setattr(_nodes, "Stream", streams := Mock(wraps=_nodes.Stream))
    with fencepost.Client(relay.url) as distant:
        assert distant.commit(volume, base=1, writes=writes) == 2
    # Its 29 MB may come at 250 kB/s.
    assert relay.time_allowed_s["Commit"] > 116
    *_, silence_allowed_s = streams.call_args.args
    assert silence_allowed_s > 116


def test_an_import_that_cannot_be_sent_conflicts_with_the_current_head(client, volume, tmp_path):
    (path := tmp_path / "pages").write_bytes(b"a" * 4096)
    request = pb.CommitRequest(volume=volume, id="import", base=0, page_count=1)
    outgoing = _commit.from_file(request, path)
    path.write_bytes(b"b" * 8192)
    for base in range(2):
        client.commit(volume, base, [fencepost.Write(0, b"s" * 4096)])
    with pytest.raises(fencepost.Conflict) as refusal:
        outgoing.send(client._nodes, in_doubt=True)
    assert refusal.value.head == 2


def test_forked_children_wait_for_turns_under_numbers_of_their_own(
    extension, relay, cluster, volume
):
    def note(method, request):
        if method == "Session":
            waiters.extend(call.begin.waiter for call in pb.Calls.FromString(request).calls)

    cluster.run("sql", volume, "CREATE TABLE sales(till)")
    waiters, relay.on_request = [], note
    program = f"""
import os, fencepost
db = fencepost.connect({volume!r}, {relay.url!r}, isolation_level=None)
db.execute("INSERT INTO sales VALUES (0)")
for till in 1, 2:
    if os.fork() == 0:
        db.execute("INSERT INTO sales VALUES (?)", [till])
        os._exit(0)
    assert os.wait()[1] == 0
"""
    subprocess.run([sys.executable, "-c", program], check=True)
    numbers = [waiter for waiter in waiters if waiter]
    assert len(set(numbers)) >= 3, numbers
