"""A streaming call, which runs in threads of its own.

gRPC's streams take locks in Python code. An exception from a signal's handler can leave one locked,
and that stops the whole channel. So the caller's thread only touches queues that are written in C.
"""

import _thread
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from queue import Empty, SimpleQueue
from threading import Thread
from typing import TYPE_CHECKING, Generic, TypeVar, cast

import grpc
from google.protobuf.message import Message

from ._errors import Unreachable

if TYPE_CHECKING:
    from ._nodes import Node

# Longer than a feed's pause between two heartbeats.
_QUIET_S = 2.5

M = TypeVar("M")
Start = Callable[[Iterator[Message]], Iterator[M]]


class Stream(Generic[M]):
    """The answers of the call that `start` makes. `close` may come from any thread.

    It fails if an answer is awaited and nothing moves for `limit_s`, or sooner if the node is dead.
    """

    def __init__(
        self, node: "Node", start: Start[M], requests: Iterable[Message], limit_s: float
    ) -> None:
        self.node = node
        self._call = call = _Call[M](node, limit_s)
        call.owner = weakref.ref(self, call.closing.put)
        thread = Thread(target=call.run, args=[start, requests], name="fencepost-call", daemon=True)
        # `start` takes such a lock too.
        _thread.start_new_thread(thread.start, ())

    def __iter__(self) -> "Stream[M]":
        return self

    def __next__(self) -> M:
        call = self._call
        self.wait()
        if not call.answers and call.end:
            raise call.end
        call.quiet_since = None
        call.room.put(None)
        return call.answers.popleft()

    def wait(self) -> None:
        """Returns once `next` would. An exception loses nothing, not even the time so far."""
        call = self._call
        call.quiet_since = call.quiet_since or time.monotonic()
        while not (call.answers or call.end):
            call.news.get()

    def close(self) -> None:
        self._call.close()


class _Call(Generic[M]):
    def __init__(self, node: "Node", limit_s: float) -> None:
        self._node, self._limit_s = node, limit_s
        self.answers: deque[M] = deque()
        # What follows the answers.
        self.end: Exception | None = None
        # Set while an answer is awaited.
        self.quiet_since: float | None = None
        self._sent_at = 0.0
        # These wake the caller, the reader and the watcher.
        self.news, self.room, self.closing = [SimpleQueue[object]() for _ in range(3)]
        # Closes the call when its stream is dropped.
        self.owner: object = None

    def finish(self, end: Exception) -> None:
        self.end = self.end or end
        self.closing.put(None)
        self.room.put(None)
        self.news.put(None)

    def run(self, start: Start[M], requests: Iterable[Message]) -> None:
        answers = None
        try:
            answers = start(map(self._note_sending, requests))
            Thread(target=self._read, args=[answers], name="fencepost-reader", daemon=True).start()
            self._watch()
        except Exception as error:
            self.finish(error)
        self.close()
        if answers is not None:
            cast(grpc.Call, answers).cancel()

    def close(self) -> None:
        self.finish(Unreachable("the call was closed"))

    def _note_sending(self, request: Message) -> Message:
        self._sent_at = time.monotonic()
        return request

    def _read(self, answers: Iterator[M]) -> None:
        try:
            for answer in answers:
                self._node.has_ever_answered = True
                self.answers.append(answer)
                if self.news.empty():
                    self.news.put(None)
                self.room.get()
                if self.end:
                    break
            self.finish(StopIteration())
        except grpc.RpcError as status:
            self.finish(self.end or self._node.error_of(status))
        except Exception as error:
            self.finish(error)

    def _watch(self) -> None:
        """Returns once the call is closed."""
        pause_s = _QUIET_S
        while True:
            with suppress(Empty):
                self.closing.get(timeout=pause_s)
                return
            if (quiet_s := self._quiet_s()) < _QUIET_S:
                pause_s = _QUIET_S - quiet_s
            else:
                self._node.check_silence(quiet_s, self._limit_s)
                pause_s = _QUIET_S

    def _quiet_s(self) -> float:
        since = self.quiet_since
        return 0 if since is None or self.answers else time.monotonic() - max(since, self._sent_at)
