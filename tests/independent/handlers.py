"""A consumer whose commits go to a command of `follow --exec`. Both of them fail now and then."""

import json
import random
import shlex
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .clients import RECOVERY_S, User, current_heads
from .companions import Command
from .record import Entry
from .rig import Rig
from .wire import Target, Wire

# It drops one batch in 16, and takes so long to say so that cursors are saved meanwhile.
SCRIPT = """cd {folder} && batch=$(mktemp XXXXXXXX) && cat > $batch || exit 2
if [ -e ../flaky ] && [ $(od -An -N1 -tu1 /dev/urandom) -lt 16 ]; then sleep 1.2; exit 1; fi
sleep 0.1; mv $batch $batch.kept"""


class Handler:
    def __init__(self, rig: Rig, target: Target, seed: int) -> None:
        self.rig, self.target = rig, target
        self._rng = random.Random(f"{seed} handler")
        self._folder, self._flaky = rig.folder.resolve() / "batches", rig.folder / "flaky"
        self._folder.mkdir()
        script = SCRIPT.format(folder=shlex.quote(str(self._folder)))
        volumes = ("--prefix", target.prefix, "--node", ",".join(target.nodes))
        self._args = ("follow", "--consumer=handler", "--exec", script, *volumes)

    @contextmanager
    def running(self) -> Iterator[None]:
        stop = threading.Event()
        self._flaky.touch()
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(self._harass, stop)
            try:
                yield
            finally:
                stop.set()
            job.result()
        self._flaky.unlink()

    def _harass(self, stop: threading.Event) -> None:
        follow, kill_at = Command(self.rig, "handler", *self._args), 0.0
        while not stop.wait(0.3):
            if follow.process.poll() is not None or time.monotonic() > kill_at:
                follow.restart()
                kill_at = time.monotonic() + self._rng.uniform(1, 10)
        follow.kill()

    def _kept(self) -> list[list[Entry]]:
        """A kill of `follow` may cut a batch short."""
        texts = (path.read_text() for path in self._folder.glob("*.kept"))
        batches = ((json.loads(line) for line in text.split("\n")[:-1]) for text in texts)
        names = ("volume", "lsn", "checksum")
        return [[{n: e[n] for n in names} for e in batch if not e.get("more")] for batch in batches]

    def audit(self) -> None:
        wire = Wire(self.target, "audit")
        follow = Command(self.rig, "last-handler", *self._args)
        heads = current_heads(User(wire, "handler", 0), self.target.volumes)
        deadline = time.monotonic() + RECOVERY_S
        while time.monotonic() < deadline:
            if set(heads.items()) <= {(e["volume"], e["lsn"]) for es in self._kept() for e in es}:
                break
            time.sleep(0.5)
        follow.supervise()
        follow.kill()
        wire.journal.add("handled", batches=self._kept())
