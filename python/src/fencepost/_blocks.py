"""Whose `with` block is open on a connection. It has one at a time, and other threads' wait."""

import asyncio
import sqlite3
import threading
import time

_WAIT_SECONDS = 30
# In case an exception has kept a block from waking those that wait for it.
_LOOK_EVERY_SECONDS = 0.1


def _caller() -> tuple[threading.Thread, object]:
    loop = asyncio._get_running_loop()
    return threading.current_thread(), loop and asyncio.current_task(loop)


class Block:
    """One `with` block, or one try of `transact`."""

    def __init__(self, *, may_repeat: bool = False) -> None:
        self.caller = _caller()
        self.may_repeat = may_repeat
        self.running = threading.Lock()
        self.running.acquire()


class Blocks:
    def __init__(self) -> None:
        # The open block, and then those that wait. Each change is one step.
        self.line: list[Block] = []

    def is_caller(self) -> bool:
        """Whether the calling thread or task has a block open."""
        return any(first.caller == _caller() for first in self.line[:1])

    def is_another(self) -> bool:
        """Whether some other thread or task has."""
        return any(first.caller != _caller() for first in self.line[:1])

    def enter(self, block: Block) -> None:
        """Returns once the block is the open one."""
        if self.is_caller():
            raise sqlite3.ProgrammingError(
                "this connection has a `with` block or a `transact` open already, and they do not "
                "nest; use SAVEPOINT inside one, do not `yield` inside one, and open the "
                "connection again if a signal has kept one from ending"
            )
        self.line.append(block)
        deadline = time.monotonic() + _WAIT_SECONDS
        while (first := self.line[0]) is not block:
            # A task that waited would stop the one that it waits for.
            if first.caller[0] is block.caller[0] or time.monotonic() > deadline:
                raise sqlite3.OperationalError(
                    "database is locked: another thread or task has a `with` block open on this "
                    "connection; give each a connection of its own"
                )
            if first.running.acquire(timeout=_LOOK_EVERY_SECONDS):
                first.running.release()

    def leave(self, block: Block) -> None:
        if block in self.line:
            self.line.remove(block)
            block.running.release()

    def check_early_end(self) -> None:
        """Raises unless the caller may commit or roll back before the open block ends."""
        if self.is_another():
            raise sqlite3.ProgrammingError(
                "another thread or task has a `with` block open on this connection, and only that "
                "one may end the transaction, with all that was written in it; give each a "
                "connection of its own"
            )
        if any(first.may_repeat for first in self.line[:1]):
            raise sqlite3.ProgrammingError(
                "`transact` ends the transaction itself, so its function may not commit, roll back "
                "or call `executescript`; return to commit, or raise to roll back"
            )
