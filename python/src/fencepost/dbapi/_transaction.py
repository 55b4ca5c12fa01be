"""A transaction that outlives its node, and is saved whole and once, or not at all.

Three rules give that.

1. Only a request of its own commits. After any failed request the stream is given up, so no
   `COMMIT` ever follows a gap, and no statement ever runs outside a transaction.
2. The transaction then *replays* its statements on a new stream. It goes on only if each gives the
   result that the program has seen, so that nobody can tell that it did not begin there, and
   if no operator has ended it, and its volume has not been deleted.
3. A `COMMIT` without a clear answer is settled first, as `_commit.py` describes.
"""

import os
import time
from collections.abc import Iterator
from contextlib import suppress

from .._patience import Patience
from ._commit import ROLLBACK, Commit, naming
from ._errors import Error, OperationalError, OutcomeUnknown, ProgrammingError, RolledBack, error_of
from ._kinds import Kind
from ._link import NO_ANSWER, Answer, Refusal
from ._stream import Stream
from ._values import Outcome, statement

MODES = ("IMMEDIATE", "DEFERRED", "READONLY")
_BEGIN = {mode: statement(f"BEGIN {mode}") for mode in MODES}
_NOTHING = statement("SELECT 1")
# A transaction with more in its requests and answers is not kept, and so fails with its node.
_TRANSCRIPT_BYTES_MAX = 4 << 20
# A request that ran out of time within this was not itself too long.
_BRIEF_S = 1.0
# For longer than this, a node keeps nobody waiting for a transaction.
_LONG_S = 5.0
# Many statements go in requests of about this size, which is within a proxy's usual limit of 1 MiB.
_REQUEST_BYTES = 512 << 10
# What a request adds to each statement.
_STEP_BYTES = 64
_INTERRUPTED = RolledBack("a call was interrupted, and nothing was saved")
_ENDED = "an operator has ended the transaction, and nothing of it was saved"
_TOLD = ("cols", "rows", "affected_row_count", "last_insert_rowid", "code", "message")


class Transaction:
    """It sends nothing before its first statement."""

    def __init__(self, stream: Stream, mode: str) -> None:
        self._stream, self._link, self._mode = stream, stream.link, mode
        # A replay needs the setting with which it was first sent.
        self.has_foreign_keys = stream.has_foreign_keys
        # Both are `None` until a node has the transaction.
        self._baton: str | None = None
        self._id: str | None = None
        self._has_sent_id = self.has_written = False
        # The baton of the last answer that the program has seen, or of a replay that has passed.
        self._last_baton: str | None = None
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

    @property
    def is_over(self) -> bool:
        """Whether its COMMIT may be saved. Only another `commit` gets that outcome."""
        return isinstance(self._failure, OutcomeUnknown)

    @property
    def is_sent(self) -> bool:
        return self._first_sent_at is not None

    def make_explicit(self, mode: str) -> bool:
        """Takes a BEGIN, if `sqlite3` would have no transaction yet. Its reads stay part of it."""
        is_same = mode == self._mode or (mode == "DEFERRED" and self.is_sent)
        can_change = self._bytes <= _TRANSCRIPT_BYTES_MAX
        if self.is_explicit or self.has_written or self.has_failed or not (is_same or can_change):
            return False
        if not is_same:
            # The next statement replays them.
            self.roll_back()
            self._mode, self._has_sent_id = mode, False
        self.is_explicit = True
        return True

    def run(self, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        """Runs statements up to the first that fails. After such an error it may go on."""
        self._enter()
        self.is_explicit |= kind is Kind.SAVEPOINT
        self.has_written |= kind in (Kind.CHANGES_ROWS, Kind.WRITE)
        outcomes: list[Outcome] = []
        for part in _parts(statements):
            outcomes += self._run(part)
            if "code" in outcomes[-1]:
                break
        if outcomes[-1].get("code") == "SQLITE_ABORT_ROLLBACK":
            raise self._fail(error_of(outcomes[-1]["code"], outcomes[-1]["message"]))
        if kind in (Kind.SAVEPOINT, Kind.ROLLBACK_TO) and "code" in outcomes[-1]:
            self._check_open()
        # That undoes an id which came after its savepoint.
        if kind is Kind.ROLLBACK_TO and self._mode != "IMMEDIATE":
            self._has_sent_id = False
        self._failure = None
        return outcomes

    def _check_open(self) -> None:
        """A savepoint may be missing as an error has undone everything, as by `OR ROLLBACK`."""
        if self.has_written and self._mode != "READONLY":
            # A node refuses an id outside a transaction.
            self._has_sent_id = False
            try:
                self._run([_NOTHING])
            except OperationalError as error:
                if error.code != "INVALID":
                    raise
                message = "an earlier statement's error has rolled back the whole transaction"
                raise self._fail(OperationalError(message, "SQLITE_ABORT_ROLLBACK")) from None

    def _run(self, statements: list[bytes]) -> list[Outcome]:
        patience = Patience(self._stream.timeout_s)
        self._first_sent_at = self._first_sent_at or time.monotonic()
        while True:
            try:
                self._resume()
                answer = self._send(statements)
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
        self._last_baton = answer.baton
        return answer.outcomes

    def commit(self) -> int | None:
        """Gives the commit's LSN, or `None` if the transaction has only read."""
        self._enter()
        if not self.has_written or self._mode == "READONLY":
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
                answer = self._end_stream(baton)
                if "code" not in answer.outcomes[0]:
                    self._stream.keep(answer.baton, self.has_foreign_keys)

    def _end_stream(self, baton: str) -> Answer:
        """Other writers wait for this, so a quick failure gets one more try, at the next node."""
        try:
            return self._link.send(baton, [ROLLBACK])
        except Refusal as refusal:
            if not (refusal.may_spare_the_stream and refusal.took_s < _BRIEF_S):
                raise
        return self._link.send(baton, [ROLLBACK])

    def _give_up_stream(self, refusal: Refusal) -> None:
        """Its node may be well, and would keep its locks from the replay too, for seconds."""
        baton, self._baton, self._has_sent_id = refusal.baton or self._baton, None, False
        if baton and refusal.may_spare_the_stream:
            with suppress(Refusal):
                self._end_stream(baton)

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

    def _send(self, statements: list[bytes], *, is_replay: bool = False) -> Answer:
        """BEGIN and the id ride with the first statement that needs them."""
        first = [] if self._baton else [_BEGIN[self._mode]]
        # An id counts as a write, so a deferred transaction gets it only with its own first.
        needs_id = self.has_written if self._mode == "DEFERRED" else self._mode == "IMMEDIATE"
        if needs_id and not self._has_sent_id:
            self._id, self._has_sent_id = self._id or self._link.new_id(), True
            first.append(naming(self._id))
        needed = len(first) if is_replay else None
        if self._baton:
            answer = self._link.send(self._baton, first + statements, needed)
        else:
            answer = self._stream.start(first + statements, self.has_foreign_keys, needed)
        self._baton = answer.baton
        if len(answer.outcomes) <= len(first):
            raise self._fail(error_of(answer.outcomes[-1]["code"], answer.outcomes[-1]["message"]))
        return answer._replace(outcomes=answer.outcomes[len(first) :])

    def _recover(self, refusal: Refusal, patience: Patience) -> None:
        """Waits until the transaction may be replayed, or ends it."""
        self._last_refusal = self._cause(refusal)
        self._give_up_stream(refusal)
        # A node ends a long transaction with STREAM_EXPIRED, or with this if a request is running.
        is_expired = refusal.code == "SQLITE_INTERRUPT" and refusal.took_s < _BRIEF_S
        if not (refusal.is_transient or is_expired):
            is_reader = refusal.code == "FORBIDDEN" and "token only reads" in str(refusal)
            hint = "; with a token that only reads, use the mode READONLY" * is_reader
            raise self._fail(error_of(refusal.code, f"{refusal}{hint}")) from None
        self._failure = lost = RolledBack(f"nothing was saved: {self._last_refusal}", refusal.code)
        if self._bytes > _TRANSCRIPT_BYTES_MAX:
            with suppress(Refusal):
                self._heed_objections()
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
        answers = [self._send(part, is_replay=True) for part in _parts(self._statements)]
        again = [outcome for answer in answers for outcome in answer.outcomes]
        pairs = zip(again, self._outcomes, strict=True)
        is_same = all(new.get(part) == old.get(part) for new, old in pairs for part in _TOLD)
        if not is_same:
            self.roll_back()
        self._heed_objections()
        if not is_same:
            message = (
                "nothing was saved, so run the transaction again: its statements gave other "
                f"results when they were replayed after this: {self._last_refusal}"
            )
            self.is_worth_a_rerun = True
            raise self._fail(RolledBack(message, "SQLITE_BUSY"))
        self._last_baton = self._baton

    def _heed_objections(self) -> None:
        """It comes after the replay, whose own node refuses it after any later deletion."""
        assert self._last_baton
        try:
            objections = self._link.objections(self._last_baton, self._mode != "READONLY")
        except Refusal as refusal:
            self.roll_back()
            if refusal.code != NO_ANSWER or refusal.is_transient:
                raise
            raise self._fail(self._unasked(self._last_baton, refusal)) from None
        if objections.is_ended:
            raise self._fail(OperationalError(_ENDED, "TRANSACTION_ENDED"))
        if objections.is_deleted:
            message = "the volume was deleted during the transaction, and nothing of it was saved"
            raise self._fail(OperationalError(message, "SQLITE_ABORT_ROLLBACK"))

    def _unasked(self, baton: str, refusal: Refusal) -> Error:
        """A proxy passes only SQL. The old stream's node may still know of an operator's end."""
        try:
            self._link.send(baton, [_NOTHING, ROLLBACK])
        except Refusal as verdict:
            if verdict.code == "TRANSACTION_ENDED":
                return OperationalError(_ENDED, verdict.code)
        self.is_worth_a_rerun = True
        message = (
            f"nothing was saved, so run the transaction again: {self._last_refusal}; the driver "
            f"would go on if your proxy passed GET /v1/volumes/V/replay: {refusal}"
        )
        return RolledBack(message, NO_ANSWER)

    def _commit(self) -> int | None:
        """Raises a `Refusal` only if nothing is saved, or ever will be."""
        assert self._baton
        # A deferred transaction lacks its id if only a query has written, or after ROLLBACK TO.
        if not self._has_sent_id:
            self._send([_NOTHING])
        commit = Commit(self._link, self._baton, self._id or "", self._stream.timeout_s)
        self._failure, self._baton = commit.error("its COMMIT was interrupted"), None
        try:
            answer = commit.send()
        except OutcomeUnknown as unknown:
            self._failure = unknown
            self._stream.keep_unended(commit.baton, self.has_foreign_keys)
            raise
        except Refusal:
            self._failure = _INTERRUPTED
            raise
        if answer.outcomes and "code" in (error := answer.outcomes[0]):
            self._baton = answer.baton
            raise self._fail(error_of(error["code"], error["message"]))
        if answer.baton:
            self._stream.keep(answer.baton, self.has_foreign_keys)
        else:
            self._stream.keep_unended(commit.baton, self.has_foreign_keys)
        return answer.lsn


def _parts(statements: list[bytes]) -> Iterator[list[bytes]]:
    start = size = 0
    for end, it in enumerate(statements):
        if end > start and size + len(it) > _REQUEST_BYTES:
            yield statements[start:end]
            start, size = end, 0
        size += len(it) + _STEP_BYTES
    yield statements[start:]
