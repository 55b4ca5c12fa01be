"""Whose `with` blocks are open on a connection."""

import asyncio
import sqlite3
import threading
from contextlib import suppress

_WAIT_SECONDS = 30


def _caller() -> tuple[threading.Thread, object]:
    task = None
    with suppress(RuntimeError):
        task = asyncio.current_task()
    return threading.current_thread(), task


class Blocks:
    """They all belong to one thread or task, whose outermost block alone commits."""

    def __init__(self) -> None:
        self._depth = 0
        self._thread: threading.Thread | None = None
        self._task: object = None
        # Not reentrant, since a framework may end a block in another thread than began it.
        self._lock = threading.Lock()

    def is_caller(self) -> bool:
        """Whether the calling thread or task has a block open."""
        return _caller() == (self._thread, self._task)

    def enter(self) -> None:
        if not self.is_caller():
            thread, task = _caller()
            # A task that waited would stop the one that it waits for.
            if not self._lock.acquire(timeout=0 if thread is self._thread else _WAIT_SECONDS):
                raise sqlite3.OperationalError(
                    "database is locked: another thread or task has a `with` block open on this "
                    "connection; give each a connection of its own"
                )
            self._thread, self._task = thread, task
        self._depth += 1

    def leave(self) -> None:
        self._depth -= 1
        if self._depth == 0:
            self._thread = self._task = None
            self._lock.release()
