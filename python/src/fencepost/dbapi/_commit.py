"""Sends a transaction's `COMMIT`, and learns its outcome if the answer does not tell.

A `COMMIT` that is sent again commits if no sending has reached its node. It gets `STREAM_EXPIRED`
only once no sending has committed, and none can. If one has, the transaction's id is in use, which
an empty transaction shows. Asking saves nothing of its own, so it is safe to repeat.
"""

from contextlib import closing

from .._patience import Patience
from ._errors import OutcomeUnknown, RolledBack
from ._link import NO_ANSWER, Answer, Link, Refusal
from ._values import statement

_BEGIN, _COMMIT, ROLLBACK = map(statement, ("BEGIN IMMEDIATE", "COMMIT", "ROLLBACK"))

# With these, a node says that no sending of the COMMIT is saved, or ever will be.
_ENDED = ("STREAM_EXPIRED", "TRANSACTION_ENDED")
# With these, it says so of the sending that it answers.
_REFUSED = (
    *_ENDED,
    *("SQLITE_BUSY", "SQLITE_INTERRUPT", "SQLITE_NOMEM", "SQLITE_TOOBIG", "TOO_LARGE"),
    *("UNAVAILABLE", "OVERLOADED", "INVALID", "FOREIGN_KEYS", "UNAUTHENTICATED", "FORBIDDEN"),
)


def naming(id: str) -> bytes:
    return statement("SELECT fencepost_id(?)", (id,))


class Commit:
    def __init__(self, link: Link, baton: str, id: str, timeout_s: float) -> None:
        self._link, self._id, self._timeout_s = link, id, timeout_s
        # The latest that a node has given for the transaction.
        self.baton = baton

    def send(self) -> Answer:
        """Raises a `Refusal` only if nothing is saved, or ever will be."""
        try:
            return self._send(self._link)
        except Refusal as refusal:
            # A node's own refusal of an open transaction has a baton, which no proxy can make up.
            if refusal.baton and refusal.code in _REFUSED:
                raise
            first = refusal
        try:
            return self._settle(self._link)
        except Refusal:
            # If a node gave a lasting cause, a replay would meet that again.
            if first.is_transient or first.code in (NO_ANSWER, "ALREADY_SAVED"):
                raise
            raise first from None

    def error(self, why: object) -> OutcomeUnknown:
        message = f"the transaction may or may not be saved, so call this error's settle(): {why}"
        unknown = OutcomeUnknown(message, "OUTCOME_UNKNOWN")
        unknown.id, unknown.settle = self._id, self._settle_later
        return unknown

    def _settle(self, link: Link) -> Answer:
        patience = Patience(self._timeout_s)
        while True:
            if lsn := self._lsn_of_id(link):
                return Answer(None, [], lsn, 0)
            try:
                return self._send(link)
            except Refusal as refusal:
                if refusal.code in _ENDED:
                    raise
                unknown = self.error(refusal)
            patience.wait(unknown)

    def _send(self, link: Link) -> Answer:
        try:
            return link.send(self.baton, [_COMMIT])
        except Refusal as refusal:
            # With the old baton, nodes would go on asking the stream's holder, which may be gone.
            self.baton = refusal.baton or self.baton
            raise

    def _lsn_of_id(self, link: Link) -> int | None:
        try:
            link.send(None, [_BEGIN, naming(self._id), ROLLBACK])
        except Refusal as refusal:
            if refusal.code == "ALREADY_SAVED":
                return refusal.lsn
        return None

    def _settle_later(self) -> int:
        """Its connection may be closed by now, or in another thread's hands."""
        with closing(self._link.copy()) as link:
            try:
                answer = self._settle(link)
            except Refusal as refusal:
                raise RolledBack(f"nothing was saved: {refusal}", refusal.code) from None
        if answer.outcomes and "code" in (error := answer.outcomes[0]):
            raise RolledBack(f"nothing was saved: {error['message']}", error["code"])
        return answer.lsn or 0
