"""Running a transaction's function over a Session stream, until one run holds."""

import inspect
import itertools
import queue
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from contextlib import closing
from typing import Any, TypeVar

from ._commit import MESSAGE_BYTES_MAX, plain
from ._errors import INTERRUPTS, Conflict, Error, Invalid, OutcomeUnknown, Unreachable, from_failure
from ._nodes import Node, Nodes
from ._patience import Patience
from ._transaction import Transaction
from ._unfinished import is_unfinished
from ._values import MESSAGE_PAGES_MAX, Committed, in_messages
from .v1 import fencepost_pb2 as pb

# A turn keeps other writers waiting only until the commit is queued, or this long if we stall.
_TURN_MIN_S = 0.1
_TURN_MAX_S = 5.0

T = TypeVar("T")


class _Session:
    """One stream for one transaction, with one call at a time. Closing it gives up any turn."""

    def __init__(self, node: Node) -> None:
        self.node = node
        self._calls: queue.SimpleQueue[Any] = queue.SimpleQueue()
        # It ends gRPC's sending thread, also if an exception keeps the session from being closed.
        self._end = weakref.ref(self, self._calls.put)
        self._answers = node.stream("Session", iter(self._calls.get, self._end), pb.Answers)
        self._numbers = itertools.count(1)
        # The function may read from several threads.
        self._asking = threading.Lock()
        # Kept, as the function may catch the error of a read and carry on without the page.
        self.failed_read: Error | None = None

    def ask(self, call: pb.Call) -> pb.Answer:
        with self._asking:
            call.number = next(self._numbers)
            self._calls.put(pb.Calls(calls=[call]))
            for batch in self._answers:
                # An earlier call's answer is still to come if a signal ended the wait for it.
                for answer in (answer for answer in batch.answers if answer.number == call.number):
                    if answer.HasField("failure"):
                        raise from_failure(answer.failure)
                    return answer
        raise Unreachable(f"{self.node.url} ended the session")

    def transaction(self, answer: pb.Answer, pages: Sequence[int]) -> Transaction:
        """The attempt in `answer`, with which `pages` were sent along."""

        def fetch(pages: Sequence[int]) -> list[bytes]:
            reads = (pb.AttemptRead(attempt=answer.number, pages=p) for p in in_messages(pages))
            try:
                return [
                    p for read in reads for p in self.ask(pb.Call(attempt_read=read)).read.pages
                ]
            except Error as error:
                self.failed_read = error
                raise

        sent = dict(zip(pages, answer.attempt.pages, strict=True))
        return Transaction(answer.attempt, sent, fetch)

    def close(self) -> None:
        self._calls.put(self._end)
        self._answers.close()


def transact(
    nodes: Nodes, volume: str, function: Callable[[Transaction], T], pages: Sequence[int]
) -> Committed[T]:
    patience = Patience(nodes.timeout_s)

    def run_on(node: Node) -> tuple[Callable[[], T], int]:
        with closing(_Session(node)) as session:
            return _run(nodes, session, volume, function, pages[:MESSAGE_PAGES_MAX], patience)

    while True:
        try:
            result, lsn = nodes.insist(run_on)
        except Conflict as conflict:
            patience.wait(conflict)
        else:
            return Committed(result(), lsn)


def _run(
    nodes: Nodes,
    session: _Session,
    volume: str,
    function: Callable[[Transaction], T],
    pages: Sequence[int],
    patience: Patience,
) -> tuple[Callable[[], T], int]:
    """Returns what gives or raises the function's result, and the LSN at which it holds."""
    answer = session.ask(pb.Call(begin=pb.Begin(volume=volume, pages=pages, wide=True)))
    turn_s = _TURN_MIN_S / 2
    while True:
        transaction = session.transaction(answer, pages)
        began = time.monotonic()
        result, commit = _call(function, transaction, volume)
        if session.failed_read:
            raise session.failed_read
        if commit and commit.ByteSize() > MESSAGE_BYTES_MAX:
            return result, plain(commit).send(nodes)

        reads = sorted(transaction._reads)
        pages = reads[:MESSAGE_PAGES_MAX]
        turn_s = min(_TURN_MAX_S, max(2 * turn_s, 4 * (time.monotonic() - began)))
        finish = pb.Finish(
            attempt=answer.number,
            commit=commit,
            confirm=None if commit else pb.Reads(pages=reads),
            retry_ms=round(turn_s * 1000),
            retry_pages=pages,
        )
        try:
            answer = session.ask(pb.Call(finish=finish))
        except (OutcomeUnknown, Unreachable) as error:
            if commit is None:
                raise Unreachable(str(error)) from error
            if isinstance(error, Unreachable):
                nodes.leave(session.node, error)
            return result, plain(commit).send(nodes, in_doubt=True)
        if answer.HasField("commit"):
            return result, answer.commit.lsn
        conflict = Conflict(
            f"the transaction on {volume} still conflicts after {nodes.timeout_s} s"
        )
        conflict.head = answer.attempt.base
        patience.check(conflict)


def _call(
    function: Callable[[Transaction], T], transaction: Transaction, volume: str
) -> tuple[Callable[[], T], pb.CommitRequest | None]:
    """Holds an exception back: it may stem from a state that is stale, or never becomes durable."""
    try:
        try:
            value = function(transaction)
        finally:
            transaction._is_over = True
    except INTERRUPTS:
        raise
    except BaseException as error:
        failure = error
        if not isinstance(error, Exception):
            # A signal's handler may have raised this exit, and would not raise it in another run.
            # So the state need only be saved, and later commits are no conflict.
            transaction._reads.clear()

        def fail() -> T:
            raise failure

        return fail, None
    if inspect.iscoroutine(value):
        value.close()
    if is_unfinished(value):
        raise Invalid(
            "a transaction's function cannot be async or a generator; use asyncio.to_thread"
        )
    return lambda: value, transaction._commit(volume)
