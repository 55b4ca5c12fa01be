"""A transaction that outlives its node, and is saved whole and once, or not at all.

Three rules give that.

1. Only a request of its own commits. After any failed request the stream is dropped, so no
   `COMMIT` ever follows a gap, and no statement ever runs outside a transaction.
2. The transaction then *replays* its statements on a new stream. It goes on only if each gives the
   result that the program has seen, so that nobody can tell that it did not begin there.
3. A `COMMIT` without a clear answer is settled first, as `_commit.py` describes.
"""

import os
import time
from contextlib import suppress

from .._patience import Patience
from ._commit import ROLLBACK, Commit, naming
from ._errors import Error, OperationalError, OutcomeUnknown, ProgrammingError, RolledBack, error_of
from ._link import Answer, Refusal
from ._stream import Stream
from ._values import Outcome, statement

MODES = ("IMMEDIATE", "DEFERRED", "READONLY")
_BEGIN = {mode: statement(f"BEGIN {mode}") for mode in MODES}
# A transaction with more in its requests and answers is not kept, and so fails with its node.
_TRANSCRIPT_BYTES_MAX = 4 << 20
# A request that ran out of time within this was not itself too long.
_BRIEF_S = 1.0
# For longer than this, a node keeps nobody waiting for a transaction.
_LONG_S = 5.0
_INTERRUPTED = RolledBack("a call was interrupted, and nothing was saved")
_TOLD = ("cols", "rows", "affected_row_count", "last_insert_rowid", "code", "message")


class Transaction:
    """It sends nothing before its first statement."""

    def __init__(self, stream: Stream, mode: str) -> None:
        self._stream, self._link, self._mode = stream, stream.link, mode
        # Both are `None` until a node has the transaction.
        self._baton: str | None = None
        self._id: str | None = None
        self._has_sent_id = self.has_written = False
        # Whether the program has begun it by name, or has made a savepoint.
        self.is_explicit = False
        self._pid = os.getpid()
        self._first_sent_at: float | None = None
        self._statements: list[bytes] = []
        self._outcomes: list[Outcome] = []
        self._bytes, self._last_refusal = 0, ""
        # Whether it has failed for a rival, and not for want of a node or of time.
        self.is_worth_a_rerun = False
        # What each further call raises. A call sets it first, as an interrupt can come anywhere.
        self._failure: Error | None = None

    @property
    def has_failed(self) -> bool:
        return self._failure is not None

    def run(self, statements: list[bytes], writes: bool) -> list[Outcome]:
        """Runs statements up to the first that fails. After such an error it may go on."""
        self._enter()
        patience = Patience(self._stream.timeout_s)
        self._first_sent_at = self._first_sent_at or time.monotonic()
        self.has_written |= writes
        while True:
            try:
                self._resume()
                answer = self._send(statements, -1)
                break
            except Refusal as refusal:
                # No COMMIT has been sent under it, and its LSN may be what the node refuses.
                self._id = None
                self._recover(refusal, patience)
        # A query can write too, as `optimize` does in a full-text table.
        self.has_written |= bool(answer.outcomes[-1].get("rows_written"))
        self._bytes += answer.bytes
        if self._bytes <= _TRANSCRIPT_BYTES_MAX:
            self._statements += statements[: len(answer.outcomes)]
            self._outcomes += answer.outcomes
        self._failure = None
        return answer.outcomes

    def note_partial_rollback(self) -> None:
        """A `ROLLBACK TO` undoes an id that came after its savepoint."""
        self._has_sent_id &= self._mode == "IMMEDIATE"

    def commit(self) -> int | None:
        """Gives the commit's LSN, or `None` if the transaction has only read."""
        self._enter()
        if not self.has_written:
            # Its results are final already, and a COMMIT would save its id.
            self.roll_back()
            return None
        patience = Patience(self._stream.timeout_s)
        while True:
            try:
                self._resume()
                return self._commit()
            except Refusal as refusal:
                # A proxy may have sent the COMMIT twice, so the replay keeps the id.
                if refusal.code == "ALREADY_SAVED":
                    return refusal.lsn
                self._recover(refusal, patience)

    def roll_back(self) -> None:
        """If this fails, the node soon drops the transaction by itself."""
        baton, self._baton = self._baton, None
        if baton and self._pid == os.getpid():
            with suppress(Refusal):
                answer = self._link.send(baton, [ROLLBACK])
                if "code" not in answer.outcomes[0]:
                    self._stream.baton = answer.baton

    def _enter(self) -> None:
        if self._pid != os.getpid():
            raise ProgrammingError("a forked process cannot go on with its parent's transaction")
        if isinstance(self._failure, OutcomeUnknown):
            raise self._failure
        if self._failure:
            message = f"call rollback(), as this transaction has failed: {self._failure}"
            kind = RolledBack if isinstance(self._failure, RolledBack) else OperationalError
            raise kind(message, "SQLITE_ABORT_ROLLBACK")
        self._failure = _INTERRUPTED

    def _fail(self, error: Error) -> Error:
        self._failure = error
        self.roll_back()
        return error

    def _send(self, statements: list[bytes], needs: int) -> Answer:
        """BEGIN and the id ride with the first statement that needs them."""
        first = [] if self._baton else [_BEGIN[self._mode]]
        # An id counts as a write, so a deferred transaction gets it only with its own first.
        needs_id = self.has_written if self._mode == "DEFERRED" else self._mode == "IMMEDIATE"
        if needs_id and not self._has_sent_id:
            self._id, self._has_sent_id = self._id or self._link.new_id(), True
            first.append(naming(self._id))
        needs = needs if needs < 0 else len(first) - 1
        if self._baton:
            answer = self._link.send(self._baton, first + statements, needs)
        else:
            answer = self._stream.start(first + statements, needs)
        self._baton = answer.baton
        if len(answer.outcomes) <= len(first):
            raise self._fail(error_of(answer.outcomes[-1]["code"], answer.outcomes[-1]["message"]))
        return answer._replace(outcomes=answer.outcomes[len(first) :])

    def _recover(self, refusal: Refusal, patience: Patience) -> None:
        """Waits until the transaction may be replayed, or ends it."""
        self._baton, self._has_sent_id, self._last_refusal = None, False, self._cause(refusal)
        # A node ends a long transaction with STREAM_EXPIRED, or with this if a request is running.
        is_expired = refusal.code == "SQLITE_INTERRUPT" and refusal.took_s < _BRIEF_S
        if not (refusal.is_transient or is_expired):
            is_reader = refusal.code == "FORBIDDEN" and self._mode == "IMMEDIATE"
            hint = "; with a token that only reads, use the mode READONLY" * is_reader
            raise self._fail(error_of(refusal.code, f"{refusal}{hint}")) from None
        self._failure = lost = RolledBack(f"nothing was saved: {self._last_refusal}", refusal.code)
        if self._bytes > _TRANSCRIPT_BYTES_MAX:
            self.is_worth_a_rerun = refusal.code == "SQLITE_BUSY"
            raise lost from None
        try:
            patience.wait(lost)
        except RolledBack:
            raise lost from None

    def _cause(self, refusal: Refusal) -> str:
        now = time.monotonic()
        age_s = now - refusal.took_s - (self._first_sent_at or now)
        if age_s < _LONG_S or refusal.code not in ("STREAM_EXPIRED", "SQLITE_BUSY"):
            return str(refusal)
        return f"{refusal}; it had been open for {age_s:.0f} s, and a node waits for {_LONG_S:.0f}"

    def _resume(self) -> None:
        if self._baton or not self._statements:
            return
        again = self._send(self._statements, 0).outcomes
        for new, old in zip(again, self._outcomes, strict=True):
            if any(new.get(part) != old.get(part) for part in _TOLD):
                message = (
                    "nothing was saved, so run the transaction again: its statements gave other "
                    f"results when they were replayed after this: {self._last_refusal}"
                )
                self.is_worth_a_rerun = True
                raise self._fail(RolledBack(message, "SQLITE_BUSY"))

    def _commit(self) -> int | None:
        """Raises a `Refusal` only if nothing is saved, or ever will be."""
        assert self._baton
        # A deferred transaction has none yet if only a query has written.
        if not self._id and self._mode == "DEFERRED":
            self._send([statement("SELECT 1")], -1)
        commit = Commit(self._link, self._baton, self._id or "", self._stream.timeout_s)
        self._failure, self._baton = commit.error("its COMMIT was interrupted"), None
        try:
            answer = commit.send()
        except OutcomeUnknown as unknown:
            self._failure = unknown
            raise
        except Refusal:
            self._failure = _INTERRUPTED
            raise
        if answer.outcomes and "code" in (error := answer.outcomes[0]):
            self._baton = answer.baton
            raise self._fail(error_of(error["code"], error["message"]))
        self._stream.baton = answer.baton or self._stream.baton
        return answer.lsn
