"""Saving a named consumer's cursors in the background."""

import threading
from collections.abc import Mapping

from ._errors import Error, Unavailable
from ._nodes import Nodes, log
from ._values import cursor_messages
from .v1 import fencepost_pb2 as pb

# The bucket takes one write a second for each consumer.
_SAVE_EVERY_S = 1.0


def save_cursors(nodes: Nodes, consumer: str, cursors: Mapping[str, int]) -> None:
    listed = cursor_messages(cursors)
    nodes.call("SaveCursors", pb.SaveCursorsRequest(consumer=consumer, cursors=listed), pb.Empty)


class Saver:
    def __init__(self, nodes: Nodes, consumer: str) -> None:
        self._nodes = nodes
        self._consumer = consumer
        self._unsaved: dict[str, int] = {}
        self._lock = threading.Lock()
        self._refusal: Error | None = None
        self._closed = threading.Event()
        threading.Thread(target=self._run, name="fencepost-cursors", daemon=True).start()

    def advance(self, volume: str, lsn: int) -> None:
        if self._refusal:
            raise self._refusal
        with self._lock:
            self._unsaved[volume] = max(lsn, self._unsaved.get(volume, 0))

    def save(self) -> None:
        with self._lock:
            batch = dict(self._unsaved)
        if batch:
            save_cursors(self._nodes, self._consumer, batch)
        with self._lock:
            self._unsaved = {v: lsn for v, lsn in self._unsaved.items() if batch.get(v) != lsn}

    def close(self) -> None:
        self._closed.set()
        self.save()

    def _run(self) -> None:
        while not self._closed.wait(_SAVE_EVERY_S):
            try:
                self.save()
            except Unavailable as error:
                log.warning("the cursors of %s are not saved yet: %s", self._consumer, error)
            except Error as error:
                self._refusal = error
                return
