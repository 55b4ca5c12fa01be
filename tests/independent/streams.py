"""Sinks of the shops to a web hook and to Kafka, which are killed. This needs confluent-kafka."""

import multiprocessing
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from multiprocessing.connection import Connection
from pathlib import Path
from subprocess import Popen

from .clients import RECOVERY_S
from .record import Entry, Journal
from .rig import Rig
from .shops import brief
from .targets import Hook, Kafka
from .wire import Target


def in_brief(message: Entry) -> Entry:
    value, source = message["value"], message["value"]["source"]
    told = {name: source[name] for name in ("db", "table", "lsn", "snapshot", "origin", "ts_ms")}
    told |= {side: brief(source["table"], value[side]) for side in ("before", "after")}
    return {**told, **value["transaction"], "op": value["op"], "key": message["key"]}


def receive(name: str, folder: Path, record: Path, seed: int, pipe: Connection) -> None:
    """Is the target, in a process of its own. It has outages until its first order."""
    rng, journal = random.Random(f"{seed} {name}"), Journal(record, name)
    with (Hook if name == "hook" else Kafka)(folder) as target:
        pipe.send((target.url, target.env))
        order, change_at = "", time.monotonic() + 3
        while order != "end":
            if pipe.poll(0.1):
                order, target.is_down, target.bytes_max = pipe.recv(), False, 1 << 20
            elif not order and time.monotonic() > change_at:
                target.is_down = not target.is_down
                target.bytes_max = rng.choice((100_000, 1 << 20))
                change_at = time.monotonic() + rng.uniform(1, 3 if target.is_down else 15)
            if messages := list(map(in_brief, target.take())):
                journal.add("messages", stream=name, t1=time.monotonic(), messages=messages)


class Stream:
    def __init__(self, rig: Rig, target: Target, name: str, seed: int, *options: str) -> None:
        self.rig, self.name, self._lives = rig, name, count()
        self._journal = Journal(target.folder, f"{name}-sinks")
        (folder := rig.folder.resolve() / name).mkdir()
        spawn = multiprocessing.get_context("spawn")
        self.pipe, theirs = spawn.Pipe()
        args = (name, folder, target.folder, seed, theirs)
        self._receiver = spawn.Process(target=receive, args=args, daemon=True)
        self._receiver.start()
        theirs.close()
        url, self._env = self.pipe.recv()
        nodes = ("--node", ",".join(target.nodes))
        self._args = ("sink", url, *target.shops, "--consumer", name, *nodes, *options)

    @contextmanager
    def _life(self, *options: str) -> Iterator["Popen[bytes]"]:
        name = f"sink-{self.name}-{next(self._lives)}"
        process = self.rig.spawn(name, *self._args, *options, **self._env)
        yield process
        seen = {
            "exit": process.poll(),
            "said": (self.rig.folder / f"{name}.log").read_text()[-500:],
        }
        process.kill()
        process.wait()
        self._journal.add("stream", stream=self.name, is_last="--once" in options, **seen)

    def harass(self, seed: int, stop: threading.Event, *options: str) -> None:
        rng = random.Random(f"{seed} {self.name} sink")
        while not stop.is_set():
            with self._life(*options) as process:
                stop.wait(rng.uniform(0.2, rng.choice((2, 15))))
                if rng.random() < 0.3:
                    process.send_signal(signal.SIGSTOP)
                    stop.wait(rng.uniform(1, 15 if options else 3))
                    process.send_signal(signal.SIGCONT)
                    stop.wait(3)

    def audit(self) -> None:
        with self._life("--once") as process:
            process.wait(2 * RECOVERY_S)
        self.pipe.send("end")
        self._receiver.join()
        if self._receiver.exitcode:
            raise RuntimeError(f"the {self.name} failed, so the record is incomplete")


class Streams:
    """The web hook's sink starts from snapshots. Two workers share the shops for Kafka."""

    def __init__(self, rig: Rig, target: Target, seed: int) -> None:
        self.hook = Stream(rig, target, "hook", seed, "--snapshot")
        self.kafka = Stream(rig, target, "kafka", seed)

    @contextmanager
    def running(self, seed: int) -> Iterator[None]:
        stop = threading.Event()
        with ThreadPoolExecutor() as pool:
            jobs = [pool.submit(self.hook.harass, seed, stop)]
            jobs += [pool.submit(self.kafka.harass, seed + n, stop, "--worker") for n in (0, 1000)]
            try:
                yield
            finally:
                stop.set()
        for job in jobs:
            job.result()
        for stream in (self.hook, self.kafka):
            stream.pipe.send("heal")

    def audit(self) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(Stream.audit, (self.hook, self.kafka)))
