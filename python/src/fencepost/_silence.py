"""Ending a streaming call whose node has gone silent. Pings do not tell: a proxy answers them."""

import os
import threading
import time
from collections.abc import Callable

_CHECK_EVERY_S = 0.5


class Watch:
    """Calls `cancel` if a `with` block goes on for `limit_s` after its start or last `renew`."""

    def __init__(self, limit_s: float, cancel: Callable[[], object]) -> None:
        self._limit_s = limit_s
        self.cancel = cancel
        self.has_fired = False
        self.renew()

    def renew(self) -> None:
        self.due = time.monotonic() + self._limit_s

    def __enter__(self) -> "Watch":
        _watchman.add(self)
        return self

    def __exit__(self, *_: object) -> None:
        _watchman.remove(self)


class _Watchman:
    """One thread for all watches, which runs while there are any."""

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._lock = threading.Lock()
        self._watches: set[Watch] = set()
        self._is_running = False

    def add(self, watch: Watch) -> None:
        with self._lock:
            if not self._is_running:
                threading.Thread(target=self._run, name="fencepost-silence", daemon=True).start()
                self._is_running = True
            self._watches.add(watch)

    def remove(self, watch: Watch) -> None:
        with self._lock:
            self._watches.discard(watch)

    def _run(self) -> None:
        while True:
            time.sleep(_CHECK_EVERY_S)
            with self._lock:
                if not self._watches:
                    self._is_running = False
                    return
                late = [watch for watch in self._watches if watch.due <= time.monotonic()]
            for watch in late:
                watch.has_fired = True
                watch.cancel()


_watchman = _Watchman()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_watchman.reset)
