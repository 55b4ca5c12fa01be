"""Lets the machines of a run take each step together.

Each keeps one connection to the barrier, and says on it which step it has finished. When all have,
the barrier tells them so, with the facts that they gave it. If one fails, all hear why at once.
"""

import json
import math
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from enum import IntEnum
from typing import Any

from . import FleetError
from .layout import Settings

Facts = dict[str, Any]

POLL_GAP_S = 0.05
# Between the last part's loading and the start, for the word to reach every part.
START_NOTICE_S = 0.5


class Step(IntEnum):
    JOINING = 0
    STORES = 1
    HUBS = 2
    EDGES = 3
    LOADING = 4
    AUDIT = 5


def send(connection: socket.socket, **message: Any) -> None:
    """Whoever reads from the connection deals with its loss."""
    with suppress(OSError):
        connection.sendall(json.dumps(message).encode() + b"\n")


def in_background(work: Callable[..., None], *args: Any) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


class Barrier:
    def __init__(self, settings: Settings) -> None:
        layout = settings.layout
        self._digest = settings.digest()
        self._all = set(range(layout.machines))
        self._with_parts = {node.machine for node in layout.parts}
        self._addresses = {socket.gethostbyname(layout.host(machine)) for machine in self._all}
        self._lock = threading.Lock()
        self._connections: set[socket.socket] = set()
        self._step = 0
        self._finished: set[int] = set()
        self._facts: Facts = {}
        self._listener = socket.create_server(layout.barrier_address, backlog=4096)
        in_background(self._accept)

    def awaited(self) -> list[int]:
        with self._lock:
            return sorted(self._needed() - self._finished)

    def _needed(self) -> set[int]:
        return self._all if self._step < Step.AUDIT else self._with_parts

    def _accept(self) -> None:
        while True:
            connection, (address, _) = self._listener.accept()
            if address in self._addresses or address.startswith("127."):
                in_background(self._serve, connection)
            else:
                connection.close()

    def _serve(self, connection: socket.socket) -> None:
        # A machine that lost power answers a probe with a reset. One that is cut off has 5 minutes.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        probes = {socket.TCP_KEEPIDLE: 5, socket.TCP_KEEPINTVL: 5, socket.TCP_KEEPCNT: 60}
        for option, value in probes.items():
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        machine = None
        with connection, connection.makefile() as lines:
            with suppress(OSError, ValueError):
                for message in map(json.loads, lines):
                    with self._lock:
                        if not self._take(connection, message):
                            break
                    machine = message["machine"]
            with self._lock:
                self._connections.discard(connection)
                if machine is not None:
                    self._lose(machine)

    def _take(self, connection: socket.socket, message: Facts) -> bool:
        """Refuses a machine of another run, such as the next one, which may come early."""
        if message["run"] != self._digest or message.get("step", self._step) != self._step:
            return False
        self._connections.add(connection)
        if "failed" in message:
            self._tell_all(failed=f"machine {message['machine']}: {message['failed']}")
        else:
            self._facts |= message["facts"]
            self._finish(message["machine"])
        return True

    def _lose(self, machine: int) -> None:
        if self._step == Step.JOINING:
            self._finished.discard(machine)
        elif self._step < Step.AUDIT:
            self._tell_all(failed=f"machine {machine} left before the start")
        elif self._step == Step.AUDIT:
            self._finish(machine)

    def _finish(self, machine: int) -> None:
        self._finished.add(machine)
        if self._finished >= self._needed():
            if self._step == Step.LOADING:
                self._facts["start"] = math.ceil(time.time() + START_NOTICE_S)
            self._tell_all(passed=self._step, facts=self._facts)
            self._step, self._finished = self._step + 1, set()

    def _tell_all(self, **message: Any) -> None:
        for connection in self._connections:
            send(connection, **message)


class Link:
    """One machine's connection to the barrier."""

    def __init__(self, settings: Settings, machine: int) -> None:
        self._sender = {"run": settings.digest(), "machine": machine}
        self._connection = socket.create_connection(settings.layout.barrier_address, timeout=5)
        self._connection.settimeout(None)
        self.facts: Facts = {}
        self.passed = -1
        self.failure: str | None = None
        self.is_closed = False
        in_background(self._listen)

    def finish(self, step: Step, **facts: Any) -> None:
        send(self._connection, **self._sender, step=step, facts=facts)

    def fail(self, why: str) -> None:
        send(self._connection, **self._sender, failed=why)

    def check(self) -> None:
        if self.failure or self.is_closed:
            raise FleetError(self.failure or "the first machine of the store has left the run")

    def _listen(self) -> None:
        with self._connection, self._connection.makefile() as lines, suppress(OSError, ValueError):
            for message in map(json.loads, lines):
                self.facts = message.get("facts", self.facts)
                self.passed = message.get("passed", self.passed)
                self.failure = self.failure or message.get("failed")
        self.is_closed = True
