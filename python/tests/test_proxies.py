"""A proxy that cannot pass a call on is named, and is not tried until the timeout."""

import socketserver
import threading
from base64 import b64encode
from collections import Counter
from contextlib import contextmanager, suppress

import pytest

import fencepost
from fencepost.v1 import fencepost_pb2 as pb

HTTP_1 = b"HTTP/1.1 400 Bad Request\r\ncontent-length: 0\r\n\r\n"
DATA, HEADERS, SETTINGS, PING = 0, 1, 4, 6
END_STREAM = ACK = 1
END_HEADERS = 4


def frame(kind, flags, stream=bytes(4), body=b""):
    return len(body).to_bytes(3, "big") + bytes([kind, flags]) + stream + body


def header(name, value):
    return bytes([0, len(name)]) + name + bytes([len(value)]) + value


class SpeaksOnlyHttp1(socketserver.StreamRequestHandler):
    def handle(self):
        with suppress(OSError):
            self.wfile.write(HTTP_1)
            self.rfile.read()


class TakesOnlySmallRequests(socketserver.StreamRequestHandler):
    """It answers those with an empty message."""

    def handle(self):
        self.rfile.read(24)
        self.wfile.write(frame(SETTINGS, 0) + frame(SETTINGS, ACK))
        answered = set()
        with suppress(OSError):
            while head := self.rfile.read(9):
                body, stream = self.rfile.read(int.from_bytes(head[:3], "big")), head[5:]
                if head[3] == DATA and stream not in answered:
                    answered.add(stream)
                    self.wfile.write(self.answer(stream, len(body)))

    def answer(self, stream, size):
        if size > 1000:
            return frame(HEADERS, END_HEADERS | END_STREAM, stream, header(b":status", b"413"))
        start = header(b":status", b"200") + header(b"content-type", b"application/grpc")
        end = frame(HEADERS, END_HEADERS | END_STREAM, stream, header(b"grpc-status", b"0"))
        return frame(HEADERS, END_HEADERS, stream, start) + frame(DATA, 0, stream, bytes(5)) + end


@contextmanager
def proxy(kind):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), kind) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_address[1]}"
        server.shutdown()


@pytest.mark.parametrize(
    ("kind", "cause"),
    [(SpeaksOnlyHttp1, "speaks only HTTP/1.1"), (TakesOnlySmallRequests, "limits the size")],
)
def test_it_is_named_at_once_unless_another_node_serves(cluster, volume, caplog, kind, cause):
    caplog.set_level("INFO", "fencepost")
    with proxy(kind) as url:
        with fencepost.Client(url) as client, pytest.raises(fencepost.Unavailable, match=cause):
            client.commit(volume, 0, [fencepost.Write(0, bytes(4096))])
        assert caplog.text.count(cause) == 1
        with fencepost.Client([url, cluster.urls[0]]) as client:
            assert client.commit(volume, 0, [fencepost.Write(0, bytes(4096))]) == 1


class HasASorryPage(TakesOnlySmallRequests):
    """A balancer whose node is away for its second and third connections."""

    def handle(self):
        self.server.count = getattr(self.server, "count", 0) + 1
        (SpeaksOnlyHttp1 if self.server.count in (2, 3) else TakesOnlySmallRequests).handle(self)

    def answer(self, stream, size):
        if self.server.count == 1 and stream != (1).to_bytes(4, "big"):
            raise OSError
        return super().answer(stream, size)


def test_an_address_that_has_served_is_waited_for():
    with proxy(HasASorryPage) as url, fencepost.Client(url) as client:
        assert [client.consumers(), client.consumers()] == [{}, {}]


def test_so_is_one_that_has_served_only_a_stream():
    with proxy(HasASorryPage) as url, fencepost.Client(url) as client:
        request = pb.FollowRequest()
        next(client._nodes.current.stream("Follow", [request], pb.FeedMessage))
        assert client.consumers() == {}


class PassesCallsOnAsHttp1(TakesOnlySmallRequests):
    """Like nginx's `proxy_pass`, it waits for a request's end, and drops an answer's trailers."""

    def handle(self):
        self.rfile.read(24)
        self.wfile.write(frame(SETTINGS, 0) + frame(SETTINGS, ACK))
        sizes = Counter()
        with suppress(OSError):
            while head := self.rfile.read(9):
                body, stream = self.rfile.read(int.from_bytes(head[:3], "big")), head[5:]
                if head[3:5] == bytes([PING, 0]):
                    self.wfile.write(frame(PING, ACK, body=body))
                sizes[stream] += len(body) if head[3] == DATA else 0
                if head[3] == DATA and head[4] & END_STREAM:
                    self.wfile.write(self.answer(stream, sizes[stream]))

    def answer(self, stream, size):
        start = header(b":status", b"200") + header(b"content-type", b"application/grpc")
        if size > 5:
            body = frame(DATA, END_STREAM, stream, bytes(5))
            return frame(HEADERS, END_HEADERS, stream, start) + body
        # A refusal has no body, so it passes.
        why = b64encode(pb.Failure(code="invalid").SerializeToString())
        refusal = header(b"grpc-status", b"3") + header(b"fencepost-failure-bin", why)
        return frame(HEADERS, END_HEADERS | END_STREAM, stream, start + refusal)


def test_one_that_passes_calls_on_as_http_1_is_named_at_the_first_silence(monkeypatch, caplog):
    caplog.set_level("INFO", "fencepost")
    monkeypatch.setattr("fencepost._nodes._ANSWER_TIME_MAX_S", 0.4)
    monkeypatch.setattr("fencepost._stream._QUIET_S", 0.2)
    with (
        proxy(PassesCallsOnAsHttp1) as url,
        fencepost.Client(url, timeout=2) as client,
        pytest.raises(fencepost.Unavailable, match="passes calls on as HTTP"),
    ):
        client.transact("shop", print)
    assert caplog.text.count("failed") == 1


class CutsItsFirstAnswersShort(TakesOnlySmallRequests):
    """gRPC sometimes reports a proxy's own page so, and not by its status."""

    def answer(self, stream, size):
        self.server.count = getattr(self.server, "count", 0) + 1
        if self.server.count > 2:
            return super().answer(stream, size)
        return PassesCallsOnAsHttp1.answer(self, stream, 100)


def test_an_answer_that_is_cut_short_is_tried_again():
    with proxy(CutsItsFirstAnswersShort) as url, fencepost.Client(url) as client:
        assert client.head("shop").lsn == 0


class StartsWithASorryPage(TakesOnlySmallRequests):
    def handle(self):
        self.server.count = getattr(self.server, "count", 0) + 1
        if self.server.count > 2:
            return super().handle()
        with suppress(OSError):
            self.wfile.write(HTTP_1.replace(b"400 Bad Request", b"503 Sorry"))
            self.rfile.read()


def test_a_balancers_page_is_waited_out_at_the_first_call_too():
    with proxy(StartsWithASorryPage) as url, fencepost.Client(url) as client:
        assert client.consumers() == {}
