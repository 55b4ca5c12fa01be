"""The process that takes one machine through a run, in the background."""

import secrets
import select
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from . import FleetError, results
from .barrier import POLL_GAP_S, Barrier, Facts, Link, Step
from .machine import RUNNER, Machine
from .samples import Sampler

JOIN_TIME_MAX_S = 90
STEP_TIME_MAX_S = 300
RECONNECT_GAP_S = 0.25
# Programs outlast a run by this much, so that no machine's last readings show another's stop.
LINGER_S = 1
# Not SIGTERM: a machine whose programs are all told to end may yet be restarted within the run.
STOP_SIGNAL = signal.SIGUSR1


class Runner:
    def __init__(self, machine: Machine) -> None:
        self.machine, self.settings = machine, machine.settings
        self.facts = machine.noted("facts")
        self.barrier: Barrier | None = None
        self.link: Link | None = None
        self.parts: dict[str, subprocess.Popen[bytes]] = {}
        self.stopped = threading.Event()

    def run(self) -> None:
        """Goes on from where the machine is, which after a loss of power is in mid-run."""
        signal.signal(STOP_SIGNAL, lambda *_: self.stopped.set())
        failure = None
        try:
            if "start" in self.facts:
                Sampler(self.machine, self.facts).start()
                self.rejoin()
            else:
                self.set_up()
            self.wait_for_end()
        except (FleetError, OSError) as error:
            failure = str(error)
            if self.link and "start" not in self.facts:
                self.link.fail(failure)
        self.end(failure)

    def end(self, failure: str | None) -> None:
        ended, programs = time.monotonic(), self.machine.programs
        try:
            results.save(self.machine, self.facts, failure)
            time.sleep(max(0, ended + LINGER_S - time.monotonic()))
        finally:
            programs.kill([name for name in programs.names() if name != RUNNER])
        self.machine.remove_caches()
        self.machine.note("outcome", {"failure": failure})

    def set_up(self) -> None:
        machine = self.machine
        leads = machine.me == machine.layout.first_store
        if leads:
            self.barrier = Barrier(self.settings)
        sampler = Sampler(machine, self.facts)
        seed = secrets.randbits(40) if self.settings.seed is None else self.settings.seed
        self.join({"seed": seed, "secret": secrets.token_hex()} if leads else {})
        sampler.start()
        # Hubs come before edges, so that edges find a lane and do not all search for one.
        for step, role in (Step.STORES, "store"), (Step.HUBS, "hub"), (Step.EDGES, "edge"):
            if machine.role == role:
                self.serve()
            issues = leads and step == Step.EDGES
            self.take(step, {"token": machine.issue_token(self.facts)} if issues else {})
        self.load()

    def join(self, facts: Facts) -> None:
        """Waits for all machines. Until the barrier has started, an earlier run's may hang up."""
        deadline = time.monotonic() + JOIN_TIME_MAX_S
        while not (self.link and self.link.passed >= Step.JOINING):
            if self.stopped.is_set() or time.monotonic() > deadline:
                raise FleetError(f"not every machine started this same run{self.awaited()}")
            if self.link is None or self.link.is_closed:
                with suppress(OSError):
                    self.link = Link(self.settings, self.machine.me)
                    self.link.finish(Step.JOINING, **facts)
            time.sleep(RECONNECT_GAP_S)
        self.facts |= self.link.facts

    def serve(self) -> None:
        machine = self.machine
        start = machine.start_store if machine.role == "store" else machine.start_nodes
        urls = start(self.facts)
        self.wait(lambda: machine.serves(urls, self.facts), "starting")

    def load(self) -> None:
        parts = self.machine.start_parts(self.facts)
        outputs = [part.stdout for part in parts.values() if part.stdout]

        def are_loaded() -> bool:
            spoken = select.select(outputs, [], [], 0)[0]
            for name, part in parts.items():
                if part.stdout in spoken:
                    assert part.stdout
                    if not part.stdout.readline():
                        part.wait()
                        self.machine.programs.require(name)
                    outputs.remove(part.stdout)
            return not outputs

        self.wait(are_loaded, "loading")
        self.take(Step.LOADING, {})
        for part in parts.values():
            assert part.stdin
            with suppress(BrokenPipeError):
                part.stdin.write(b"%d\n" % self.facts["start"])
        # Their pipes must stay open, as they print their figures at the end.
        self.parts = parts

    def take(self, step: Step, facts: Facts) -> None:
        """Says that this machine has finished a step, and waits for the others."""
        link = self.link
        assert link
        self.note_end(step)
        link.finish(step, **facts)
        self.wait(lambda: link.passed >= step, f"the step {step.name.lower()}")
        self.facts |= link.facts
        self.machine.note("facts", self.facts)

    def note_end(self, step: Step) -> None:
        self.machine.note("steps", self.machine.noted("steps") | {step.name.lower(): time.time()})

    def wait(self, is_done: Callable[[], bool], what: str) -> None:
        assert self.link
        deadline = time.monotonic() + STEP_TIME_MAX_S
        while not is_done():
            self.link.check()
            if self.stopped.is_set():
                raise FleetError(f"stopped during {what}{self.awaited()}")
            if time.monotonic() > deadline:
                raise FleetError(f"{what} took over {STEP_TIME_MAX_S} s{self.awaited()}")
            time.sleep(POLL_GAP_S)

    def awaited(self) -> str:
        return f"; waiting for machines {self.barrier.awaited()}" if self.barrier else ""

    def rejoin(self) -> None:
        while not self.link:
            try:
                self.link = Link(self.settings, self.machine.me)
            except ConnectionRefusedError:
                return
            except OSError:
                self.check_time()
                time.sleep(RECONNECT_GAP_S)

    def wait_for_end(self) -> None:
        link, programs = self.link, self.machine.programs
        parts = [name for name in programs.names() if name.startswith("part-")]
        has_told = False
        while link and link.passed < Step.AUDIT and not link.is_closed:
            if not has_told and not any(map(programs.usage, parts)):
                self.note_end(Step.AUDIT)
                link.finish(Step.AUDIT)
                has_told = True
            self.check_time()
            time.sleep(RECONNECT_GAP_S)

    def check_time(self) -> None:
        settings = self.settings
        timed_end = self.facts["start"] + settings.untimed + settings.seconds
        if self.stopped.is_set():
            raise FleetError("stopped before the end")
        if time.time() > timed_end + settings.audit_limit:
            raise FleetError(f"the audit took over {settings.audit_limit} s{self.awaited()}")
