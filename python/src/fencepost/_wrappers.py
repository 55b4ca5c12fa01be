"""The program's own context managers around a block, and whether their `with` has been left.

A signal's handler may raise as such a wrapper's `__enter__` ends, or as its `__exit__` starts. The
connection then gets no call, so it looks where the frame with that `with` statement is.
"""

import contextlib
import dis
import functools
import inspect
from collections.abc import Iterator
from types import CodeType, FrameType
from typing import NamedTuple


class Wrapper(NamedTuple):
    # The frames of its `__enter__` and of the `with` statement, and the offsets of that one's body.
    entering: FrameType
    user: FrameType
    body: frozenset[int]
    exit: CodeType

    @property
    def is_generator(self) -> bool:
        return self.entering.f_globals is vars(contextlib)

    def is_left(self) -> bool:
        """Only its own thread can tell."""
        return self.user.f_lasti not in self.body and not any(
            frame is self.entering or (frame.f_back is self.user and frame.f_code is self.exit)
            for frame in _upwards(inspect.currentframe())
        )


def wrappers_of(caller: FrameType) -> Iterator[Wrapper]:
    """Those that a `with` statement is entering as `caller` begins a block."""
    for frame in _upwards(caller):
        if frame.f_code.co_name == "__enter__" and (user := frame.f_back):
            if (body := _body(user.f_code, user.f_lasti)) and (exit := _exit_of(frame)):
                yield Wrapper(frame, user, body, exit)
        elif not frame.f_code.co_flags & inspect.CO_GENERATOR:
            return


def _exit_of(entering: FrameType) -> CodeType | None:
    """It may go by another name, as under a decorator."""
    wrapper = entering.f_locals.get(next(iter(entering.f_code.co_varnames), ""))
    return getattr(inspect.getattr_static(wrapper, "__exit__", None), "__code__", None)


def _upwards(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


@functools.lru_cache
def _body(code: CodeType, call: int) -> frozenset[int]:
    """Where an exception would reach the `with` that begins at `call`, if one does."""

    def handlers(offset: int) -> list[int]:
        covering = (entry.target for entry in entries if entry.start <= offset < entry.end)
        return [it for target in covering for it in (target, *handlers(target))]

    program = dis.Bytecode(code)
    entries = getattr(program, "exception_entries", [])  # New in Python 3.11.
    names = {step.offset: step.opname for step in program}
    own = set(handlers(min(at for at in names if at > call))) - set(handlers(call))
    own = {at for at in own if names.get(at + 2) == "WITH_EXCEPT_START"}
    return frozenset(at for at in range(0, len(code.co_code), 2) if own & set(handlers(at)))
