"""Two copies of `fencepost migrate`, which change the banks, and are killed and run again."""

import random
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count

from .clients import RECOVERY_S
from .record import Journal
from .rig import Rig
from .wire import Target

SCRIPT = """INSERT INTO scripts VALUES ({number});
ALTER TABLE accounts ADD COLUMN added_{number} DEFAULT {number};
DROP INDEX IF EXISTS by_{before};
CREATE INDEX by_{number} ON accounts(last, balance, label);
"""


class Migrator:
    def __init__(self, rig: Rig, target: Target) -> None:
        self.rig, self.journal, self._lives = rig, Journal(target.folder, "migrations"), count()
        self._args = ("--volume", ",".join(target.banks), "--node", ",".join(target.nodes))
        self.scripts: list[str] = []
        self.add_script()

    def add_script(self) -> None:
        number = len(self.scripts) + 1
        path = self.rig.folder / f"{number}-script.sql"
        path.write_text(SCRIPT.format(number=number, before=number - 1))
        self.scripts.append(str(path))

    def run(self, patience_s: float, is_last: bool = False) -> bool:
        scripts, name, t0 = [*self.scripts], f"migrate-{next(self._lives)}", time.monotonic()
        process = self.rig.spawn(name, "migrate", *scripts, *self._args)
        with suppress(subprocess.TimeoutExpired):
            process.wait(patience_s)
        process.kill()
        seen = {"exit": process.wait(), "said": (self.rig.folder / f"{name}.out").read_text()}
        about = {"name": name, "scripts": len(scripts), "is_last": is_last}
        self.journal.add("migration", t0=t0, t1=time.monotonic(), **about, **seen)
        return process.returncode == 0

    def harass(self, rng: random.Random, stop: threading.Event, is_author: bool) -> None:
        while not stop.wait(rng.uniform(0, 2)):
            if self.run(rng.choice((0.3, 1, 3, 10)) * rng.uniform(0.5, 1)) and is_author:
                self.add_script()


@contextmanager
def migrating(rig: Rig, target: Target, seed: int) -> Iterator[None]:
    """After the block, one run is left in peace while the tellers still work."""
    migrator, stop = Migrator(rig, target), threading.Event()
    with ThreadPoolExecutor() as pool:
        rngs = [random.Random(f"{seed} migrate {number}") for number in range(2)]
        jobs = [pool.submit(migrator.harass, rng, stop, rng is rngs[0]) for rng in rngs]
        try:
            yield
        finally:
            stop.set()
    for job in jobs:
        job.result()
    migrator.run(2 * RECOVERY_S, is_last=True)
