"""Connections to nodes, and the one policy for trying again on another."""

import logging
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from functools import partial
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from ._errors import (
    Blocked,
    CutShort,
    Error,
    Invalid,
    NoGrpc,
    NoSuchVolume,
    NoTrailers,
    Unavailable,
    Unreachable,
    from_status,
)
from ._patience import Patience
from ._settings import address_of
from ._stream import Stream
from ._values import MESSAGE_PAGES_MAX, PAGE_BYTES
from .v1 import fencepost_pb2 as pb

# A node answers within 10 s, whatever has failed behind it.
_ANSWER_TIME_MAX_S = 12.0
# Only a node whose work goes on takes longer than this to say that it has no result.
_REQUEST_TIME_MAX_S = 8.0
# One message may take longer on a slow link. So each silence doubles the next limit, for this long.
_SLOW_LINK_S = 600.0
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Despite its name, this is how long one attempt to connect may take.
    ("grpc.min_reconnect_backoff_ms", 4000),
]
# Otherwise all of a process's channels with the same options have one connection.
_UNSHARED = ("grpc.use_local_subchannel_pool", 1)
_PING_LIMITS = ("grpc.keepalive_timeout_ms", "grpc.http2.ping_timeout_ms")
# Pings find a frozen or cut-off node sooner than its silence does.
_MAIN_OPTIONS = [*_CHANNEL_OPTIONS, *((limit, 4000) for limit in _PING_LIMITS)]
# But on a slow link they wait behind the data. So after a break, transfers get a connection on
# which both ends wait longer. A call that is quiet there asks on the main one if its node lives.
_BULK_OPTIONS = [
    *_CHANNEL_OPTIONS,
    *((limit, 120_000) for limit in _PING_LIMITS),
    _UNSHARED,
]
_BULK_HEADER = ("fencepost-bulk", "1")
_PROBE_TIME_MAX_S = 3.5
_SHORT_PAGES_MAX = 16
_LONG_ANSWERS = ("Consumers", "Diff", "List", "Log")

log = logging.getLogger("fencepost")

T = TypeVar("T")
M = TypeVar("M", bound=Message)


def _path(method: str) -> str:
    return f"/fencepost.v1.Fencepost/{method}"


def _encode(message: Message) -> bytes:
    return message.SerializeToString()


def _open_channel(
    url: str, authorities: bytes | None, options: list[tuple[str, int]]
) -> grpc.Channel:
    is_secure, address = address_of(url, Invalid)
    if not is_secure:
        return grpc.insecure_channel(address, options)
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(authorities), options)


class Node:
    """Single calls to one node, with failures as this package's errors."""

    def __init__(self, url: str, token: str | None, authorities: bytes | None) -> None:
        self.url = url
        self._open = partial(_open_channel, url, authorities)
        self._main = self._open(_MAIN_OPTIONS)
        self._bulk, self._bulk_until = self._open(_BULK_OPTIONS), 0.0
        self._metadata = (("authorization", f"Bearer {token}"),) if token else ()
        self._answered = self.has_ever_answered = False
        self._passes_trailers = False
        self.anew: Callable[[], Node] = lambda: Node(url, token, authorities)
        self._silences: list[float] = []

    def call(self, method: str, request: Message, reply: type[M]) -> M:
        pages = request.ByteSize() // PAGE_BYTES
        wanted = len(request.pages) if isinstance(request, pb.ReadRequest) else 0
        if max(pages, wanted) > _SHORT_PAGES_MAX or method in _LONG_ANSWERS:
            # It has as long as its parts would have in a stream.
            return self.transfer(method, [request], reply, parts=1 + pages // MESSAGE_PAGES_MAX)
        call = self._main.unary_unary(_path(method), _encode, reply.FromString)
        try:
            answer = call(request, timeout=_ANSWER_TIME_MAX_S, metadata=self._metadata)
        except grpc.RpcError as status:
            raise self.error_of(status) from None
        self._answered = self.has_ever_answered = self._passes_trailers = True
        return answer

    def transfer(
        self, method: str, requests: Iterable[Message], reply: type[M], parts: int = 1
    ) -> M:
        """A call with one answer, which may take long on a slow link."""
        with closing(self.stream(method, requests, reply, parts)) as answers:
            for answer in answers:
                self._answered = True
                return answer
        raise Unreachable(f"{self.url} ended the call with no answer")

    def stream(
        self, method: str, requests: Iterable[Message], reply: type[M], parts: int = 1
    ) -> Stream[M]:
        channel, headers = self._main, []
        if time.monotonic() < self._bulk_until:
            channel, headers = self._bulk, [_BULK_HEADER]
        call = channel.stream_stream(_path(method), _encode, reply.FromString)
        self._silences = [at for at in self._silences if time.monotonic() - at < _SLOW_LINK_S]
        limit_s = _ANSWER_TIME_MAX_S * parts * 2 ** len(self._silences)
        metadata = (*self._metadata, *headers)
        return Stream(self, lambda sent: call(sent, metadata=metadata), requests, limit_s)

    def reach(self, volume: str) -> None:
        """Fails if the node is known not to answer, before a commit's outcome is put in doubt."""
        if not self._answered:
            with suppress(NoSuchVolume):
                self.call("Head", pb.HeadRequest(volume=volume), pb.VolumeState)

    def check_silence(self, quiet_s: float, limit_s: float) -> None:
        """Raises if a stream that has been quiet for so long is to end."""
        if quiet_s < limit_s:
            if self._lives():
                return
            # The probe may be behind a transfer, whose bytes stay in the sockets when it ends.
            self._main = self._open([*_MAIN_OPTIONS, _UNSHARED])
        elif not self._passes_trailers:
            self._check_trailers()
        # Calls that fall silent together count once.
        now = time.monotonic()
        if quiet_s >= limit_s and all(now - at > limit_s / 2 for at in self._silences):
            self._silences.append(now)
        # No ping would soon tell if that connection is dead. It ends with the last of its calls.
        self._answered, self._bulk = False, self._open(_BULK_OPTIONS)
        self._bulk_until = now + _SLOW_LINK_S
        raise Unreachable(f"{self.url} was silent for over {quiet_s:.0f} s")

    def error_of(self, status: grpc.RpcError) -> Error:
        error = from_status(self.url, status)
        self._answered &= not isinstance(error, Unavailable)
        if isinstance(error, Unreachable):
            self._bulk_until = time.monotonic() + _SLOW_LINK_S
        return error

    def close(self) -> None:
        self._main.close()
        self._bulk.close()

    def _check_trailers(self) -> None:
        """Behind a proxy that drops them, more patience would be in vain."""
        call = self._main.unary_unary(_path("List"), _encode, pb.ListReply.FromString)
        try:
            call(pb.ListRequest(limit=1), _PROBE_TIME_MAX_S, self._metadata)
            self._passes_trailers = True
        except grpc.RpcError as status:
            if isinstance(self.error_of(status), CutShort) and self._lives():
                raise NoTrailers(
                    f"a proxy at {self.url} passes calls on as HTTP/1.1; give a Fencepost node's "
                    "own address, or that of a proxy which passes gRPC or TCP"
                ) from None

    def _lives(self) -> bool:
        """A node refuses a call that names no volume at once, and needs no bucket for that."""
        call = self._main.unary_unary(_path("Head"), _encode, pb.VolumeState.FromString)
        try:
            call(pb.HeadRequest(), _PROBE_TIME_MAX_S, self._metadata, wait_for_ready=True)
        except grpc.RpcError as status:
            return not isinstance(from_status(self.url, status), Unreachable)
        return True


class Nodes:
    """Keeps to one node until it fails, and then moves on to the next."""

    def __init__(self, nodes: Sequence[Node], timeout_s: float) -> None:
        self.timeout_s = timeout_s
        self.current = nodes[0]
        self._all = nodes

    def anew(self) -> "Nodes":
        """The same nodes, on connections of their own, whether or not these are closed."""
        first = self._all.index(self.current)
        in_order = [*self._all[first:], *self._all[:first]]
        return Nodes([node.anew() for node in in_order], self.timeout_s)

    def leave(self, node: Node, why: Exception) -> None:
        log.info("%s failed: %s", node.url, why)
        if self.current is node:
            self.current = self._all[(self._all.index(node) + 1) % len(self._all)]

    def insist(self, work: Callable[[Node], T], *, stay: bool = False) -> T:
        """Does work that is safe to repeat, on one node after another.

        `stay` is for long work that goes on in a node after its answer is due, and that a second
        request joins. It keeps to a node for as long as that answers only at its deadline.
        """
        patience, blocked = Patience(self.timeout_s), set[Node]()
        while True:
            node, began = self.current, time.monotonic()
            try:
                return work(node)
            except Unavailable as error:
                is_working = stay and time.monotonic() - began > _REQUEST_TIME_MAX_S
                if isinstance(error, Unreachable) or not is_working:
                    self.leave(node, error)
                # Where gRPC has worked, that is a balancer's own page while its node is away.
                is_away = isinstance(error, NoGrpc) and node.has_ever_answered
                if isinstance(error, Blocked) and not is_away:
                    blocked.add(node)
                    if len(blocked) == len(self._all):
                        raise
                patience.wait(error)

    def call(self, method: str, request: Message, reply: type[M]) -> M:
        return self.insist(lambda node: node.call(method, request, reply))

    def close(self) -> None:
        for node in self._all:
            node.close()
