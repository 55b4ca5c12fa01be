"""Raises an exception at each step of the package in turn, as a signal's handler may.

Python runs a handler as a function starts, as a call returns, and as a loop goes round.
"""

import inspect
import itertools
import json
import linecache
import sys
from contextlib import suppress
from pathlib import Path
from urllib.request import Request, urlopen

import fencepost

PACKAGE = str(Path(fencepost.__file__).parent)


class Late(Exception):
    pass


def is_own(frame):
    return frame is not None and frame.f_code.co_filename.startswith(PACKAGE)


class Interrupt:
    """Called with some work, it raises at one of its steps, and tells whether the work failed."""

    def __init__(self, step, kind):
        self._steps_left, self._kind = step, kind
        # Kept with its traceback, as a program's list of failures would.
        self.error = None

    def __call__(self, work):
        sys.settrace(self._trace)
        sys.setprofile(self._profile)
        try:
            work()
        except self._kind as error:
            if error is not self.error:
                raise
            return True
        finally:
            sys.setprofile(None)
            sys.settrace(None)
        return False

    def _profile(self, frame, event, _):
        # Python drops the exceptions of a weak reference's callback, and of a generator's end.
        is_generator = frame.f_code.co_flags & inspect.CO_GENERATOR
        if frame.f_code.co_name == "_remove" or (is_generator and event != "c_return"):
            return
        if event == "return":
            is_step = is_own(frame.f_back)
        elif event == "call":
            is_step = is_own(frame) or is_own(frame.f_back)
        else:
            is_step = event == "c_return" and is_own(frame)
        if is_step:
            self._step(frame)

    def _trace(self, frame, event, _):
        if not is_own(frame):
            return None
        line = linecache.getline(frame.f_code.co_filename, frame.f_lineno)
        if event == "line" and line.lstrip().startswith(("for ", "while ")):
            self._step(frame)
        return self._trace

    def _step(self, frame):
        self._steps_left -= 1
        if self._steps_left == 0:
            self.error = self._kind(f"at {frame.f_code.co_filename}:{frame.f_lineno}")
            print(self.error)
            raise self.error


def interrupts(kind=Late):
    """One for each step, until the work ends before its step."""
    for step in itertools.count(1):
        interrupt = Interrupt(step, kind)
        yield interrupt
        if interrupt.error is None:
            assert step > 1
            return


def end_what_is_open(cluster, volume):
    """A client that is interrupted as its first answer arrives cannot name its transaction. A node
    would drop that after some seconds."""
    url = f"{cluster.urls[0]}/v1/volumes/{volume}"
    with urlopen(f"{url}/status") as answer:
        for it in json.load(answer)["transactions"]:
            with suppress(OSError):
                urlopen(Request(f"{url}/transactions/{it['id']}", method="DELETE")).close()
