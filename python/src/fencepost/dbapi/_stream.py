"""A connection's session between transactions, and the statements that it runs there."""

from typing import NamedTuple

from .._patience import Patience
from ._commit import ROLLBACK
from ._errors import OperationalError, error_of
from ._link import Answer, Link, Refusal
from ._values import Outcome, statement

_SET_FOREIGN_KEYS = {on: statement(f"PRAGMA foreign_keys = {on:d}") for on in (False, True)}


class _Session(NamedTuple):
    baton: str | None = None
    has_foreign_keys: bool = True
    # Whether the baton is still that of a transaction, because the answer to its end was lost.
    is_unended: bool = False


class Stream:
    """A node keeps nothing for an idle stream. Its baton has the settings and what
    `last_insert_rowid()` and `changes()` give, and any node takes it.

    So each transaction starts from the last idle baton, whatever became of the one before.
    """

    def __init__(self, link: Link, timeout_s: float) -> None:
        self.link, self.timeout_s = link, timeout_s
        # As the program has last set it. A node hears of it before the next request that it is for.
        self.has_foreign_keys = True
        self._session = _Session()

    def keep(self, baton: str | None, has_foreign_keys: bool) -> None:
        self._session = _Session(baton, has_foreign_keys)

    def keep_unended(self, baton: str, has_foreign_keys: bool) -> None:
        """A ROLLBACK with that baton gives an idle one. It undoes no commit."""
        self._session = _Session(baton, has_foreign_keys, is_unended=True)

    def start(
        self,
        statements: list[bytes],
        has_foreign_keys: bool,
        needed: int | None = None,
        wait_s: float = 0,
    ) -> Answer:
        """Sends a request that has no transaction before it."""
        try:
            if self._session.is_unended:
                self._prepare(ROLLBACK, self._session.has_foreign_keys)
            if self._session.has_foreign_keys != has_foreign_keys:
                self._prepare(_SET_FOREIGN_KEYS[has_foreign_keys], has_foreign_keys)
            return self.link.send(self._session.baton, statements, needed, wait_s)
        except Refusal as refusal:
            # The cluster has since dropped the key that signed it.
            if self._session.baton and refusal.code == "INVALID" and not refusal.baton:
                self._session, refusal.is_transient = _Session(), True
            raise

    def _prepare(self, statement: bytes, has_foreign_keys: bool) -> None:
        self.keep(self.link.send(self._session.baton, [statement]).baton, has_foreign_keys)

    def ask(self, statement: bytes) -> Outcome:
        """Runs a statement that is safe to repeat. A node may run it as a report."""
        patience = Patience(self.timeout_s)
        while True:
            try:
                answer = self.start([statement], self.has_foreign_keys, wait_s=self.timeout_s)
            except Refusal as refusal:
                if not refusal.is_transient:
                    raise error_of(refusal.code, str(refusal)) from None
                patience.wait(OperationalError(str(refusal), refusal.code))
            else:
                self.keep(answer.baton, self.has_foreign_keys)
                return answer.outcomes[0]
