"""How long to wait between tries, and when to give up."""

import random
import time

_BACKOFF_S = 0.01
_BACKOFF_MAX_S = 1.0


class Patience:
    """Backs off between failures, until `timeout_s` have passed since the first."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._first_failure: float | None = None
        self._backoff_s = _BACKOFF_S

    def check(self, error: Exception) -> None:
        """Raises `error` if the time is up."""
        now = time.monotonic()
        if self._first_failure is None:
            self._first_failure = now
        if now - self._first_failure >= self._timeout_s:
            raise error

    def wait(self, error: Exception) -> None:
        self.check(error)
        time.sleep(random.uniform(self._backoff_s / 2, self._backoff_s))
        self._backoff_s = min(_BACKOFF_MAX_S, self._backoff_s * 2)
