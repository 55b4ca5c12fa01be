"""The rules for `with` blocks and `transact`, which both drivers follow.

A connection has one block at a time. A block whose end was skipped, or whose generator was closed,
is rolled back, and the program hears of that.
"""

import asyncio
import functools
import inspect
import itertools
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from types import CodeType, FrameType, FunctionType
from typing import Literal

from ._caller import current_caller

ABANDONED = (
    "a `with connection:` block was left unfinished, so its transaction was rolled back, with "
    "all that was written since it began; do not `yield` or `close()` inside a block"
)

_WAIT_SECONDS = 30
# In case an exception has kept a block from waking those that wait for it.
_LOOK_EVERY_SECONDS = 0.1
# What enters a context manager for a `with` statement further out. The first three put it on a
# stack, such as an `ExitStack` or a test case's, which may outlast the function that calls them.
_STACKS = ("enter_context", "enter_async_context", "_enter_context")
_ENTERS = ("__enter__", "__aenter__", *_STACKS)
_YIELDS = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR

# `exit` is a weak reference to the `__exit__` that this thread has looked up last on a connection,
# and `callback` to that on its class, as a stack does.
_found = threading.local()


def _stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _with_statement(frame: FrameType | None) -> FrameType | None:
    """Passes over context managers that wrap the connection's, and the generators that they run."""
    rest = itertools.dropwhile(lambda it: it.f_code.co_flags & _YIELDS, _stack(frame))
    first = next(rest, None)
    return _with_statement(first.f_back) if first and first.f_code.co_name in _ENTERS else frame


def _generator_around(frame: FrameType | None) -> FrameType | None:
    """The nearest one that can wait while its caller goes on."""
    while (frame := _with_statement(frame)) and not frame.f_code.co_flags & _YIELDS:
        frame = frame.f_back
    return frame


def _take_found(name: str) -> weakref.ref[object] | None:
    found: weakref.ref[object] | None = vars(_found).pop(name, None)
    return found if found and found() else None


class Block:
    """One `with` block, or one try of `transact`."""

    def __init__(self, *, may_repeat: bool = False) -> None:
        self.caller = current_caller()
        self.may_repeat = may_repeat
        self.running = threading.Lock()
        self.running.acquire()
        self._exit: weakref.ref[object] | None = None
        # The call that runs its statement. To keep that frame would keep its variables alive.
        self._call: tuple[int, CodeType] | None = None
        # If it is on a stack: the `__exit__` that waits there, and the generator that it began in.
        self._callback: weakref.ref[object] | None = None
        self._generator: tuple[int, CodeType] | None = None

    @classmethod
    def of_statement(cls, caller: FrameType | None) -> "Block":
        """The block of the `with` statement that this thread is beginning."""
        block, callback = cls(), _take_found("callback")
        block._exit = _take_found("exit")
        frame = _with_statement(caller)
        # Otherwise the program has called `__enter__` itself, and may never call `__exit__`.
        if frame and (block._exit or frame is not caller):
            block._call = id(frame), frame.f_code
        wrappers = itertools.takewhile(lambda it: it is not frame, _stack(caller))
        if any(it.f_code.co_name in _STACKS for it in wrappers):
            if generator := _generator_around(frame):
                block._generator = id(generator), generator.f_code
            block._callback = block._exit or callback
        return block

    def encloses_caller(self) -> bool:
        """It does not while its generator or task waits, nor in another thread."""
        calls = ((id(frame), frame.f_code) for frame in _stack(inspect.currentframe()))
        if self._callback and self._callback() and self.caller == current_caller():
            return self._generator is None or self._generator in calls
        return self.may_repeat or any(call == self._call for call in calls)

    def is_left(self) -> bool:
        """Whether its `with` statement is over."""
        return self._exit is not None and self._exit() is None


class Exit:
    """Decorates `__exit__`, which a signal's handler can keep from running by raising before it.

    A `with` statement looks that method up before it calls `__enter__`, and drops what it found as
    it ends, however that is. So each statement gets an object of its own, which its block watches.
    """

    def __init__(self, method: Callable[..., Literal[False]]) -> None:
        self.method = method

    def __get__(self, db: object, _: object = None) -> Callable[..., Literal[False]]:
        if db is None:
            # It is a copy, since a partial could not be bound to a connection later.
            callback = FunctionType(self.method.__code__, self.method.__globals__)
            _found.callback = weakref.ref(callback)
            return callback
        bound = functools.partial(self.method, db)
        _found.exit = weakref.ref(bound)
        return bound


class Blocks:
    """Each driver gives its own errors: one for a wrong call, and one for a wait that fails."""

    def __init__(self, misuse: type[Exception], locked: type[Exception]) -> None:
        self._misuse, self._locked = misuse, locked
        # The open block, and then those that wait. Each change is one step.
        self.line: list[Block] = []
        # Whether a generator has undone writes, and the program may not have heard of it.
        self.is_untold = False

    def left(self) -> Block | None:
        """The open block, if its `with` statement is over and its `__exit__` never ran."""
        return next((first for first in self.line[:1] if first.is_left()), None)

    def ends_unseen(self, failure: BaseException | None) -> bool:
        """Whether the open block ends by an exception that nobody sees, as a generator's does.

        A write that the program made while the generator waited looks like the block's own, so the
        program must hear that it is undone.
        """
        # As it stops, asyncio cancels the task that was to close a generator.
        is_cancelled = isinstance(failure, asyncio.CancelledError) and not self.is_caller()
        return is_cancelled or isinstance(failure, GeneratorExit)

    def is_caller(self) -> bool:
        """Whether the calling thread or task has a block open."""
        return any(first.caller == current_caller() for first in self.line[:1])

    def is_another(self) -> bool:
        """Whether some other thread or task has."""
        return any(first.caller != current_caller() for first in self.line[:1])

    def enter(self, block: Block) -> None:
        """Returns once the block is the open one."""
        if self.is_caller():
            raise self._misuse(
                "this connection has a `with` block or a `transact` open already, and they do not "
                "nest; use SAVEPOINT inside one, do not `yield` inside one, and open the "
                "connection again if a signal has kept one from ending"
            )
        self.line.append(block)
        deadline = time.monotonic() + _WAIT_SECONDS
        while (first := self.line[0]) is not block:
            # A task that waited would stop the one that it waits for.
            if first.caller[0] is block.caller[0] or time.monotonic() > deadline:
                raise self._locked(
                    "database is locked: another thread or task has a `with` block open on this "
                    "connection; give each a connection of its own"
                )
            if first.running.acquire(timeout=_LOOK_EVERY_SECONDS):
                first.running.release()

    def leave(self, block: Block) -> None:
        if block in self.line:
            self.line.remove(block)
            block.running.release()

    def check_write(self) -> None:
        """Raises if a second run of the open block would leave the caller's write out."""
        if self.is_another() and any(first.may_repeat for first in self.line[:1]):
            raise self._misuse(
                "another thread or task is inside `transact` on this connection, which may run its "
                "transaction again without this write; give each a connection of its own"
            )

    def check_lone_write(self) -> None:
        """Raises if a write that looks saved at once would join a block that it is no part of."""
        if not all(first.encloses_caller() for first in self.line[:1]):
            raise self._misuse(
                "this write is outside the `with` block that is open on this connection, and would "
                "be saved only if that ends well; do not `yield` inside a block, and give each "
                "thread or task a connection of its own"
            )

    def check_early_end(self) -> None:
        """Raises unless the caller may commit or roll back before the open block ends."""
        if self.is_another():
            raise self._misuse(
                "another thread or task has a `with` block open on this connection, and only that "
                "one may end the transaction, with all that was written in it; give each a "
                "connection of its own"
            )
        if any(first.may_repeat for first in self.line[:1]):
            raise self._misuse(
                "`transact` ends the transaction itself, so its function may not commit, roll back "
                "or call `executescript`; return to commit, or raise to roll back"
            )
