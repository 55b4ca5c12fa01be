"""Saving a named consumer's cursors in the background."""

import math
import secrets
import threading
import time
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from contextlib import closing, suppress
from typing import Any

from ._errors import Damaged, Error, Unavailable
from ._nodes import Nodes, log
from ._values import cursor_messages
from .v1 import fencepost_pb2 as pb

# The bucket takes one write a second for each consumer.
_SAVE_EVERY_S = 1.0
# While a volume waits, a worker looks this often whether an operator has moved its cursor.
_LOOK_EVERY_S = 5.0
# Thousands of volumes may expire at once. Retention takes longer than this to follow a cursor.
_COMPARE_EVERY_S = 1.0
# The positions that a node is asked for at once. The smallest node has room for twice as many.
_PAGE_POSITIONS = 20_000


def consumer_parts(nodes: Nodes, consumer: str = "") -> Iterator[pb.ConsumersReply.Consumer]:
    """One consumer or all, page by page. Each comes once for each page."""
    request = pb.ConsumersRequest(consumer=consumer, limit=_PAGE_POSITIONS)
    while True:
        reply = nodes.call("Consumers", request, pb.ConsumersReply)
        yield from reply.consumers
        if not reply.next:
            return
        request.after = reply.next


def save_cursors(
    nodes: Nodes, consumer: str, cursors: Mapping[str, int], *, all_or_none: bool = False
) -> None:
    listed = cursor_messages(cursors)
    request = pb.SaveCursorsRequest(consumer=consumer, cursors=listed, all_or_none=all_or_none)
    nodes.call("SaveCursors", request, pb.Empty)


class Saver:
    def __init__(self, nodes: Nodes, consumer: str) -> None:
        self._nodes = nodes
        self._consumer = consumer
        self._unsaved: dict[str, int] = {}
        self._lock = threading.Lock()
        self._refusal: Error | None = None
        # Not an `Event`, whose lock an exception from a signal's handler can leave locked.
        self._is_closed = False

    def start(self) -> None:
        threading.Thread(target=self._run, name="fencepost-cursors", daemon=True).start()

    def advance(self, volume: str, lsn: int) -> None:
        if self._refusal:
            raise self._refusal
        with self._lock:
            self._unsaved[volume] = max(lsn, self._unsaved.get(volume, 0))

    def save(self) -> None:
        with self._lock:
            batch = dict(self._unsaved)
            send = self._prepare(batch)
        send()
        with self._lock:
            self._unsaved = {v: lsn for v, lsn in self._unsaved.items() if batch.get(v) != lsn}

    def close(self) -> None:
        self._is_closed = True
        self.save()

    def _prepare(self, batch: Mapping[str, int]) -> Callable[[], None]:
        """The call that saves a batch. This runs under the lock, and the call without it."""
        return lambda: save_cursors(self._nodes, self._consumer, batch) if batch else None

    def _run(self) -> None:
        while True:
            time.sleep(_SAVE_EVERY_S)
            if self._is_closed:
                return
            try:
                self.save()
            except Unavailable as error:
                log.warning("the cursors of %s are not saved yet: %s", self._consumer, error)
            except Error as error:
                self._refusal = error
                return


class Lease(Saver):
    """A worker's saver. Each save is a heartbeat, which gives the worker its share.

    Heartbeats show only that the process lives, so the worker must also come back for work.
    """

    def __init__(self, nodes: Nodes, request: pb.FollowRequest, hung_after_s: float) -> None:
        self._rows = request.rows
        self._hung_after_s = hung_after_s
        self._progress_at = time.monotonic()
        self._is_waiting = False
        # It counts as hung until it has taken up the empty share, and so forgotten where it was.
        self._is_hung = False
        self._worker = secrets.token_hex(8)
        self._granted = self._following = 0
        # One heartbeat at a time, or an old grant could replace a newer one.
        self._beating = threading.Lock()
        self._saved: dict[str, int] = {}
        self._compared_at = -math.inf
        self._look: threading.Timer | None = None
        # The LSNs of waiting volumes' snapshots. A skip moves those, and not their cursors.
        self.snapshots: dict[str, int] = {}
        super().__init__(nodes, request.consumer)

    def start(self) -> None:
        super().start()
        self.save()

    def waiting(self, wait: Callable[[], None]) -> None:
        """While the worker waits for an event, it is not hung."""
        try:
            self._is_waiting = True
            wait()
        finally:
            try:
                self._progress_at = time.monotonic()
            finally:
                self._is_waiting = False

    def advance(self, volume: str, lsn: int) -> None:
        self._progress_at = time.monotonic()
        super().advance(volume, lsn)

    def take_up_share(self) -> int:
        """The share to follow now. The next heartbeat frees all other shards."""
        if self._refusal:
            raise self._refusal
        with self._lock:
            self._following, self._is_hung = self._granted, False
            return self._following

    def save_unless_in(self, followed: Container[str]) -> None:
        """Saves now, if there are unsaved marks in any other volume."""
        with self._lock:
            is_due = any(lsn and volume not in followed for volume, lsn in self._unsaved.items())
        if is_due:
            self.save()

    def skips(self, waiting: Mapping[str, int]) -> dict[str, int]:
        """The saved cursors that are ahead of these, as far as that is known. It does not wait."""
        if waiting and not (self._look and self._look.is_alive()):
            self._look = threading.Timer(_LOOK_EVERY_S, self._look_for_skips, [dict(waiting)])
            self._look.daemon = True
            self._look.start()
        return self._ahead_of(waiting)

    def handled_past(self, cursors: Mapping[str, int]) -> dict[str, int]:
        """The saved cursors that are ahead of these now."""
        if time.monotonic() - self._compared_at > _COMPARE_EVERY_S:
            self._load_saved(cursors)
            self._compared_at = time.monotonic()
        return self._ahead_of(cursors)

    def _ahead_of(self, cursors: Mapping[str, int]) -> dict[str, int]:
        saved = self._saved
        return {v: saved[v] for v, lsn in cursors.items() if saved.get(v, 0) > lsn}

    def _look_for_skips(self, waiting: Mapping[str, int]) -> None:
        self.snapshots = {
            at.volume: at.snapshot
            for volume, lsn in waiting.items()
            if self._rows.snapshot and lsn == 0
            for at in self._start_of(volume, rows=self._rows, share=self._following)
        }
        self._load_saved(waiting)

    def _load_saved(self, waiting: Mapping[str, int]) -> None:
        if self._is_closed:
            return
        try:
            found = consumer_parts(self._nodes, self._consumer)
            self._saved = {at.volume: at.after for each in found for at in each.positions}
        except Damaged:
            # That answer needs the heads of all volumes. A feed's start needs only its own.
            self._saved = {at.volume: at.after for v in waiting for at in self._start_of(v)}
        except Error as error:
            log.warning("the cursors of %s could not be read: %s", self._consumer, error)

    def _start_of(self, volume: str, **more: Any) -> Iterable[pb.Cursor]:
        """Where the consumer's feed of this volume would start, if it can."""
        request = pb.FollowRequest(
            consumer=self._consumer, cursors=[pb.Cursor(volume=volume)], **more
        )
        if not self._is_closed:
            with (
                suppress(Error),
                closing(self._nodes.current.stream("Follow", [request], pb.FeedMessage)) as stream,
            ):
                return next(stream, pb.FeedMessage()).started
        return []

    def save(self) -> None:
        with self._beating:
            super().save()

    def _prepare(self, batch: Mapping[str, int]) -> Callable[[], None]:
        is_late = not self._is_waiting and time.monotonic() - self._progress_at > self._hung_after_s
        if is_late and not self._is_hung:
            log.warning(
                "a worker of %s has been busy for over %g s, and gives up its volumes",
                self._consumer,
                self._hung_after_s,
            )
            self._is_hung, self._granted = True, 0
        request = pb.HeartbeatRequest(
            consumer=self._consumer,
            worker=self._worker,
            cursors=cursor_messages(batch),
            # The feed may take up its grant while this heartbeat is on its way.
            holds=self._following | self._granted,
            leaves=self._is_closed or self._is_hung,
        )

        def send() -> None:
            self._granted = self._nodes.call("Heartbeat", request, pb.HeartbeatReply).share

        return send
