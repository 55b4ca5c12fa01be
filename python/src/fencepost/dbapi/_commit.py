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


def naming(id: str) -> bytes:
    return statement("SELECT fencepost_id(?)", (id,))


class Commit:
    def __init__(self, link: Link, baton: str, id: str, timeout_s: float) -> None:
        self._link, self._baton, self._id, self._timeout_s = link, baton, id, timeout_s

    def send(self) -> Answer:
        """Raises a `Refusal` only if nothing is saved, or ever will be."""
        try:
            return self._send(self._link)
        except Refusal as refusal:
            if refusal.code not in (NO_ANSWER, "OUTCOME_UNKNOWN", "ALREADY_SAVED"):
                raise
        return self._settle(self._link)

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
                if refusal.code in ("STREAM_EXPIRED", "TRANSACTION_ENDED"):
                    raise
                unknown = self.error(refusal)
            patience.wait(unknown)

    def _send(self, link: Link) -> Answer:
        try:
            return link.send(self._baton, [_COMMIT])
        except Refusal as refusal:
            # With the old baton, nodes would go on asking the stream's holder, which may be gone.
            self._baton = refusal.baton or self._baton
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
