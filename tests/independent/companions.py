"""Commands that run beside a local cluster and are killed too: a replica, and three workers."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager

from . import shops
from .clients import RECOVERY_S, User, current_heads
from .record import Entry
from .rig import Rig
from .wire import Target, Wire

WORKERS = 3
JOINED = "Joined the workers"


class Command:
    """Each of its lives has its own output, as a kill may cut the last line short."""

    def __init__(self, rig: Rig, name: str, *args: str) -> None:
        self.rig, self.name, self._args = rig, name, args
        self.lives: list[str] = []
        self._start()

    def _start(self, *more: str) -> None:
        self.lives.append(f"{self.name}-{len(self.lives)}")
        self.process = self.rig.spawn(self.lives[-1], *self._args, *more)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart(self, *more: str) -> None:
        self.kill()
        self._start(*more)

    def supervise(self) -> None:
        if self.process.poll() is not None:
            raise RuntimeError(f"{self.lives[-1]} ended by itself: see {self.rig.folder}")

    def log(self) -> str:
        return (self.rig.folder / f"{self.lives[-1]}.log").read_text()

    def await_joined(self) -> None:
        """A worker that no node has ever answered rightly gives up when all of them are dead."""
        deadline = time.monotonic() + RECOVERY_S
        while "--worker" in self._args and JOINED not in self.log():
            self.supervise()
            if time.monotonic() > deadline:
                raise RuntimeError(f"{self.lives[-1]} does not join: see {self.rig.folder}")
            time.sleep(0.05)

    def printed(self, life: str) -> list[Entry]:
        *lines, _ = (self.rig.folder / f"{life}.out").read_text().split("\n")
        events = (event for event in map(json.loads, lines) if not event.get("more"))
        return [{name: event[name] for name in ("volume", "lsn", "checksum")} for event in events]


class Companions:
    def __init__(self, rig: Rig, target: Target) -> None:
        self.target = target
        nodes = ("--node", ",".join(target.nodes))
        follow = ("follow", "--json", "--prefix", target.prefix, "--consumer=workers", "--worker")
        self._rig, self._follow = rig, (*follow, *nodes)
        self.workers = [Command(rig, f"worker-{n}", *self._follow) for n in range(WORKERS)]
        self._latecomers: list[Command] = []
        self.all = list(self.workers)
        if target.replica:
            file = str(target.replica)
            self.all.append(Command(rig, "replica", "replica", target.shops[0], file, *nodes))

    @contextmanager
    def latecomer(self) -> Iterator[None]:
        """One more worker, which is still joining as the block begins. Only then may it give up."""
        for worker in self.workers:
            worker.await_joined()
        worker = Command(self._rig, f"latecomer-{len(self._latecomers)}", *self._follow)
        self._latecomers.append(worker)
        yield
        has_ended, log = worker.process.poll() is not None, worker.log()
        if has_ended and (JOINED in log or '"error":"unavailable"' not in log):
            worker.supervise()
        worker.kill()

    def _lives(self) -> list[list[Entry]]:
        workers = self.workers + self._latecomers
        return [worker.printed(life) for worker in workers for life in worker.lives]

    def audit(self) -> None:
        """The replica and the workers must reach the heads. One worker is gone for good."""
        wire = Wire(self.target, "audit")
        self.workers[0].kill()
        for worker in self.workers[1:]:
            worker.supervise()
        if self.target.replica:
            self.all[-1].restart("--once")
            self.all[-1].process.wait(RECOVERY_S)
            shops.read_replica(wire, self.target.replica, is_last=True)
        heads = current_heads(User(wire, "workers", 0), self.target.volumes)
        deadline = time.monotonic() + RECOVERY_S
        while time.monotonic() < deadline:
            if set(heads.items()) <= {(e["volume"], e["lsn"]) for es in self._lives() for e in es}:
                break
            time.sleep(0.5)
        for worker in self.workers[1:]:
            worker.supervise()
            worker.kill()
        wire.journal.add("workers", lives=self._lives())
