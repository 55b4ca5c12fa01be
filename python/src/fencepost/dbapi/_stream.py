"""A connection's statements outside a transaction, and the settings that they leave."""

from .._patience import Patience
from ._errors import OperationalError, error_of
from ._link import Answer, Link, Refusal
from ._values import Outcome


class Stream:
    """A node keeps nothing for an idle stream: its baton has the settings, and any node takes it.

    So each transaction starts from the last idle baton, whatever became of the one before.
    """

    def __init__(self, link: Link, timeout_s: float) -> None:
        self.link, self.timeout_s = link, timeout_s
        self.baton: str | None = None
        # The last statement that has set `foreign_keys`.
        self.setting: bytes | None = None
        self.has_foreign_keys = True

    def start(self, statements: list[bytes], needs: int = -1) -> Answer:
        """Sends a request that has no transaction before it."""
        if self.setting and not self.baton:
            self.baton = self.link.send(None, [self.setting]).baton
        try:
            return self.link.send(self.baton, statements, needs)
        except Refusal as refusal:
            # The cluster has since dropped the key that signed it.
            if self.baton and refusal.code == "INVALID" and not refusal.baton:
                self.baton, refusal.is_transient = None, True
            raise

    def ask(self, statement: bytes) -> Outcome:
        """Runs a statement that is safe to repeat."""
        patience = Patience(self.timeout_s)
        while True:
            try:
                answer = self.start([statement])
            except Refusal as refusal:
                if not refusal.is_transient:
                    raise error_of(refusal.code, str(refusal)) from None
                patience.wait(OperationalError(str(refusal), refusal.code))
            else:
                self.baton = answer.baton
                return answer.outcomes[0]
