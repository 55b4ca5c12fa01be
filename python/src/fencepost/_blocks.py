"""Whose `with` blocks are open on a connection, and which ones the program has left.

A signal's handler may raise before the first line of `__exit__`, so that method cannot be relied on
to end its block. But a `with` statement looks `__exit__` up before it calls `__enter__`, and drops
what it found as it ends, however that is. So each gets an object of its own, and a block lasts no
longer than that object.

An `ExitStack` looks `__exit__` up on the class, or from 3.15 through `inspect`. It may also drop
that on purpose, for other code to end the block. So its block goes on, but no other may begin
inside it and pass for saved.
"""

import asyncio
import functools
import sqlite3
import sys
import threading
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Literal

_WAIT_SECONDS = 30
# In case an exception has kept a block from waking those that wait for it.
_LOOK_EVERY_SECONDS = 0.1

# `exit` is a weak reference to the `__exit__` that this thread has looked up last.
_found = threading.local()


def _caller() -> tuple[threading.Thread, object]:
    loop = asyncio._get_running_loop()
    return threading.current_thread(), loop and asyncio.current_task(loop)


class Block:
    """One `with` block, or one call of `__enter__`."""

    def __init__(self, *, is_stacked: bool = False) -> None:
        self.caller = _caller()
        self._is_stacked = is_stacked
        self.has_begun = self.is_cut_short = self.is_outermost = False
        self.statement: weakref.ref[object] | None = None
        self.running = threading.Lock()
        self.running.acquire()

    @staticmethod
    def entering(when_left: Callable[[], None]) -> "Block":
        """The block that this thread is about to begin."""

        def tell(_: object) -> None:
            with suppress(sqlite3.Error):  # The connection's next call tries again.
                when_left()

        found = vars(_found).pop("exit", lambda: None)
        # No variable holds the object, since a traceback would keep that.
        if found() is None:
            return Block()
        block: Block = found().keywords["own"]
        block.statement = weakref.ref(found(), tell)
        return block

    def is_dropped(self) -> bool:
        statement = self.statement
        return statement is not None and statement() is None

    def is_left(self) -> bool:
        return self.is_cut_short or (self.is_dropped() and not self._is_stacked)


class Exit:
    """Decorates an `__exit__` that takes its statement's `Block` as `own`."""

    def __init__(self, method: Callable[..., Literal[False]]) -> None:
        self._method = method

    def __get__(self, db: object, _: object = None) -> Callable[..., Literal[False]]:
        asker = sys._getframe(1).f_globals.get("__name__")
        own = Block(is_stacked=db is None or asker in ("inspect", "contextlib"))
        bound = functools.partial(self._method, *([] if db is None else [db]), own=own)
        _found.exit = weakref.ref(bound)
        return bound


class Blocks:
    """The open ones all belong to one thread or task, whose outermost block alone commits."""

    def __init__(self) -> None:
        # The open ones from the innermost, and then those that wait. Each change is one step.
        self._line: list[Block] = []

    def is_caller(self) -> bool:
        """Whether the calling thread or task has a block open."""
        return [first.caller for first in self._line[:1]] == [_caller()]

    def is_another(self) -> bool:
        """Whether some other thread or task has."""
        return any(first.caller != _caller() for first in self._line[:1])

    def enter(self, block: Block) -> None:
        if self.is_caller():
            return self._line.insert(0, block)
        self._line.append(block)
        deadline = time.monotonic() + _WAIT_SECONDS
        while (first := self._line[0]) is not block:
            # A task that waited would stop the one that it waits for.
            if first.caller[0] is block.caller[0] or time.monotonic() > deadline:
                raise sqlite3.OperationalError(
                    "database is locked: another thread or task has a `with` block open on this "
                    "connection; give each a connection of its own"
                )
            if first.running.acquire(timeout=_LOOK_EVERY_SECONDS):
                first.running.release()

    def ending(self, own: Block) -> Block | None:
        """A framework may call `__exit__` itself, even in another thread than began the block."""
        return own if own in self._line else next(iter(self._line), None)

    def count_inside(self, block: Block) -> int:
        """How many open ones began after it. Generators can end their blocks out of order."""
        return self._line.index(block)

    def has_statement(self) -> bool:
        """Whether any was begun by `with` or a stack, and not by hand."""
        return any(block.statement for block in self._line[:])

    def left(self) -> list[Block]:
        return [block for block in self._line[:] if block.is_left()]

    def dropped(self) -> list[Block]:
        return [block for block in self._line[:] if block.is_dropped()]

    def open_beside(self, block: Block) -> int | None:
        """How many others are open, if this one is."""
        line = self._line[:]
        if block not in line or block.caller != line[0].caller:
            return None
        return [other.caller for other in line].count(block.caller) - 1

    def leave(self, block: Block) -> None:
        if block in self._line:
            self._line.remove(block)
            block.statement = None
            block.running.release()


class Writes:
    """Which open blocks have writes in the transaction, by depth. The outermost's is 1."""

    def __init__(self) -> None:
        self.own: set[int] = set()
        # Those that have the writes of an inner block that ended well.
        self.finished: set[int] = set()

    def has_any(self, depth: int) -> bool:
        """Whether that block has, or one inside it."""
        return any(it >= depth for it in self.own | self.finished)

    def end(self, depth: int, *, is_kept: bool) -> None:
        """The innermost block ends."""
        if is_kept and self.has_any(depth):
            self.finished.add(depth - 1)
        self.own.discard(depth)
        self.finished.discard(depth)
