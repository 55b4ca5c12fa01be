"""Connections to nodes, and the one policy for trying again on another."""

import logging
import random
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Generic, TypeVar, cast

import grpc
from google.protobuf.message import Message

from ._errors import Invalid, NoSuchVolume, Unavailable, Unreachable, from_status
from ._silence import Watch
from ._values import MESSAGE_PAGES_MAX, PAGE_BYTES
from .v1 import fencepost_pb2 as pb

_URL = re.compile(r"((?P<scheme>https?)://)?(?P<host>[\w.-]+|\[[\da-f:.]+\])(:(?P<port>\d+))?/*")
# A node answers within 10 s, whatever has failed behind it.
_ANSWER_TIME_MAX_S = 12.0
# One message may take longer on a slow link. So each silence doubles the next limit, for this long.
_SLOW_LINK_S = 600.0
_BACKOFF_S = 0.01
_BACKOFF_MAX_S = 1.0
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    # Pings find a frozen or cut-off node sooner than its silence does.
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 4000),
    ("grpc.http2.ping_timeout_ms", 4000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Despite its name, this is how long one attempt to connect may take.
    ("grpc.min_reconnect_backoff_ms", 4000),
]

log = logging.getLogger("fencepost")

T = TypeVar("T")
M = TypeVar("M", bound=Message)


def _path(method: str) -> str:
    return f"/fencepost.v1.Fencepost/{method}"


def _encode(message: Message) -> bytes:
    return message.SerializeToString()


def _open_channel(url: str, authorities: bytes | None) -> grpc.Channel:
    found = _URL.fullmatch(url.lower())
    if not found:
        raise Invalid(f"a node is named http://HOST:PORT or https://HOST:PORT; got {url!r}")
    host, port = found["host"], found["port"]
    if found["scheme"] != "https":
        return grpc.insecure_channel(f"{host}:{port or 80}", _CHANNEL_OPTIONS)
    credentials = grpc.ssl_channel_credentials(authorities)
    return grpc.secure_channel(f"{host}:{port or 443}", credentials, _CHANNEL_OPTIONS)


class Node:
    """Single calls to one node, with failures as this package's errors."""

    def __init__(self, url: str, token: str | None, authorities: bytes | None) -> None:
        self.url = url
        self.channel = _open_channel(url, authorities)
        self._metadata = (("authorization", f"Bearer {token}"),) if token else ()
        self._answered = False
        self.anew: Callable[[], Node] = lambda: Node(url, token, authorities)
        self._silences: list[float] = []

    def call(self, method: str, request: Message, reply: type[M]) -> M:
        call = self.channel.unary_unary(_path(method), _encode, reply.FromString)
        # It has as long as its parts would have in a stream.
        parts = 1 + request.ByteSize() // (MESSAGE_PAGES_MAX * PAGE_BYTES)
        with self.translating():
            answer = call(request, timeout=_ANSWER_TIME_MAX_S * parts, metadata=self._metadata)
        self._answered = True
        return answer

    def upload(self, method: str, requests: Iterator[Message], reply: type[M]) -> M:
        call = self.channel.stream_unary(_path(method), _encode, reply.FromString)
        with self.watching(lambda: future.cancel()) as watch:

            def sent() -> Iterator[Message]:
                for request in requests:
                    watch.renew()
                    yield request

            future = call.future(sent(), metadata=self._metadata)
            try:
                return future.result()
            finally:
                future.cancel()

    def stream(self, method: str, requests: Iterable[Message], reply: type[M]) -> "Stream[M]":
        call = self.channel.stream_stream(_path(method), _encode, reply.FromString)
        return Stream(self, call(iter(requests), metadata=self._metadata))

    def reach(self, volume: str) -> None:
        """Fails if the node is known not to answer, before a commit's outcome is put in doubt."""
        if not self._answered:
            with suppress(NoSuchVolume):
                self.call("Head", pb.HeadRequest(volume=volume), pb.VolumeState)

    @contextmanager
    def watching(self, cancel: Callable[[], object]) -> Iterator[Watch]:
        """A wait in a streaming call, which has no deadline of its own."""
        self._silences = [at for at in self._silences if time.monotonic() - at < _SLOW_LINK_S]
        limit_s = _ANSWER_TIME_MAX_S * 2 ** len(self._silences)
        with self.translating(), Watch(limit_s, cancel) as watch:
            try:
                yield watch
            except (grpc.RpcError, grpc.FutureCancelledError):
                if not watch.has_fired:
                    raise
                # Calls that fall silent together count once.
                if not self._silences or time.monotonic() - self._silences[-1] > limit_s / 2:
                    self._silences.append(time.monotonic())
                self._answered = False
                raise Unreachable(f"{self.url} was silent for {limit_s:g} s") from None

    @contextmanager
    def translating(self) -> Iterator[None]:
        try:
            yield
        except grpc.RpcError as status:
            error = from_status(self.url, status)
            self._answered &= not isinstance(error, Unavailable)
            raise error from None


class Stream(Generic[M]):
    """The answers of a streaming call. `close` may come from any thread."""

    def __init__(self, node: Node, answers: Iterator[M]) -> None:
        self.node = node
        self._answers = answers

    def __iter__(self) -> "Stream[M]":
        return self

    def __next__(self) -> M:
        with self.node.watching(self.close):
            return next(self._answers)

    def close(self) -> None:
        cast(grpc.Call, self._answers).cancel()


class Patience:
    """Backs off between failures, until `timeout_s` have passed since the first."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._first_failure: float | None = None
        self._backoff_s = _BACKOFF_S

    def check(self, error: Exception) -> None:
        """Raises `error` if the time is up."""
        now = time.monotonic()
        if self._first_failure is None:
            self._first_failure = now
        if now - self._first_failure >= self._timeout_s:
            raise error

    def wait(self, error: Exception) -> None:
        self.check(error)
        time.sleep(random.uniform(self._backoff_s / 2, self._backoff_s))
        self._backoff_s = min(_BACKOFF_MAX_S, self._backoff_s * 2)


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
        request joins. It keeps to a node for as long as that answers at all.
        """
        patience = Patience(self.timeout_s)
        while True:
            node = self.current
            try:
                return work(node)
            except Unavailable as error:
                if isinstance(error, Unreachable) or not stay:
                    self.leave(node, error)
                patience.wait(error)

    def call(self, method: str, request: Message, reply: type[M]) -> M:
        return self.insist(lambda node: node.call(method, request, reply))

    def close(self) -> None:
        for node in self._all:
            node.channel.close()
