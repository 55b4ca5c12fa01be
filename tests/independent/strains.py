"""Faults in which nothing breaks outright: a node is starved, or its clock stops."""

import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from .probes import Counter
from .rig import Node, Rig
from .wire import Target, Wire

# It ends with the process that started it.
SPIN = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"
RIVALS = 6


class Strains:
    def __init__(self, rig: Rig, target: Target, seed: int, seconds: tuple[float, float]) -> None:
        """A node is starved for a time between these `seconds`."""
        self.rig, self._seconds = rig, seconds
        self.rng, self.counter = random.Random(f"{seed} strains"), Counter(Wire(target, "probes"))
        self.journal = self.counter.wire.journal

    def deck(self) -> dict[str, Callable[[Node], None]]:
        return {
            "clock stops": self.stop_clock_of_leader,
            "another clock stops": self.stop_clock,
            "rationed": self.ration,
            "crowded out": self.crowd_out,
        }

    def stop_clock_of_leader(self, fallback: Node) -> None:
        self.counter.rise(fallback.url)
        self.stop_clock(self.rig.sequencer_of(self.counter.page) or fallback)

    def stop_clock(self, node: Node) -> None:
        """The counter rises meanwhile. The node wakes to reads, with a lease that looks valid."""
        assert self.rig.clocks
        other = self.rng.choice([other for other in self.rig.nodes if other is not node]).url
        self.counter.rise(node.url)
        with ThreadPoolExecutor(64) as pool:
            self.counter.read(pool, node.url, "before")()
            waits = [self.counter.read(pool, node.url, "as it stops")]
            t0 = time.monotonic()
            with self.rig.clocks.stopped(node.name, node.process.pid):
                self.counter.rise(other)
                waits.append(self.counter.read(pool, node.url, "while it stands"))
                waits.append(self.counter.read(pool, other, "elsewhere"))
                time.sleep(self.rng.choice((0.1, 0.3)))
            self.journal.add("away", node=node.url, t0=t0, t1=time.monotonic())
            for wait in *waits, self.counter.read(pool, node.url, "after"):
                wait()
        self.journal.add("stopped_clock", was_misled=self.rig.clocks.was_misled(node.name))

    def ration(self, node: Node) -> None:
        """It runs for a few milliseconds in each hundred, as under a small quota."""
        t0, share = time.monotonic(), self.rng.choice((0.03, 0.1, 0.25))
        end = t0 + self.rng.uniform(*self._seconds)
        while time.monotonic() < end:
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(0.1 * (1 - share))
            node.process.send_signal(signal.SIGCONT)
            time.sleep(0.1 * share)
        self.journal.add("away", node=node.url, t0=t0, t1=time.monotonic())

    def crowd_out(self, node: Node) -> None:
        """It shares one core with busy rivals, so its threads of low priority hardly run."""
        t0, cores = time.monotonic(), os.sched_getaffinity(0)
        core = {self.rng.choice(sorted(cores))}
        with ExitStack() as undo:
            for _ in range(RIVALS):
                rival = undo.enter_context(subprocess.Popen([sys.executable, "-Sc", SPIN]))
                undo.callback(rival.kill)
                os.sched_setaffinity(rival.pid, core)
            confine(node, core)
            time.sleep(self.rng.uniform(*self._seconds))
        confine(node, cores)
        self.journal.add("away", node=node.url, t0=t0, t1=time.monotonic())


def confine(node: Node, cores: set[int]) -> None:
    """Twice, as a thread may start another meanwhile."""
    for _ in range(2):
        for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)
