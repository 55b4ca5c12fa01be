"""Sinks to a folder, to the bucket and as workers, which are killed. This needs pyarrow."""

import json
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from .clients import RECOVERY_S
from .ledgers import exact_row
from .record import Entry, Journal, digest
from .rig import STORE, Rig
from .shops import brief
from .wire import Target

# Amazon's library, which pyarrow uses, would otherwise ask a cloud's metadata service.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


class Lake:
    """A sink's target, as an analyst sees it."""

    def __init__(self, journal: Journal, name: str, files: Any, root: str) -> None:
        self.journal, self.name, self._files, self._root = journal, name, files, root
        self._seen: set[str] = set()

    def _paths(self) -> list[str]:
        everything = fs.FileSelector(self._root, recursive=True, allow_not_found=True)
        paths = (found.path for found in self._files.get_file_info(everything))
        return sorted(path for path in paths if path.endswith(".parquet"))

    def _fetch(self, path: str) -> tuple[bytes, Entry]:
        with self._files.open_input_stream(path) as file:
            data = file.read()
        return data, {"lake": self.name, "path": path, "digest": digest(data)}

    def glance(self) -> None:
        """Notes the files that are new, unless the store fails."""
        with suppress(OSError):
            for path in sorted({*self._paths()} - self._seen):
                self.journal.add("glance", **self._fetch(path)[1])
                self._seen.add(path)

    def read(self) -> None:
        for path in self._paths():
            data, about = self._fetch(path)
            rows, table = pq.read_table(pa.BufferReader(data)), path.split("/")[-2]
            types = {field.name: str(field.type) for field in rows.schema.field("after").type}
            about["zone"] = rows.schema.field("time").type.tz
            micros = rows["time"].cast(pa.timestamp("us")).cast(pa.int64())
            rows = rows.drop_columns(["time", "key"]).append_column("time", micros)
            events = [event_of(table, row) for row in rows.to_pylist()]
            self.journal.add("file", table=table, types=types, events=events, **about)


def event_of(table: str, row: Entry) -> Entry:
    """A row of a file in the form that the record has for the feed, with what was rescued."""
    event = {name: row[name] for name in ("volume", "lsn", "seq", "time", "note", "origin", "op")}
    event["key"] = json.loads(row["key_json"])
    for side in ("before", "after"):
        values = (
            row[side] | json.loads(rescued) if (rescued := row[f"rescued_{side}"]) else row[side]
        )
        event[side] = brief(table, values) if table in ("stock", "sales") else exact_row(values)
    return event


class Life:
    """One start of a sink."""

    def __init__(self, rig: Rig, lake: Lake, number: int, *args: str) -> None:
        self.rig, self.lake, self.name = rig, lake, f"sink-{lake.name}-{number}"
        self.about = {"t0": time.monotonic(), "is_last": "--once" in args, "is_replaced": False}
        self.process = rig.spawn(self.name, *args)

    def has_written(self) -> bool:
        return (self.rig.folder / f"{self.name}.out").stat().st_size > 0

    def end(self) -> None:
        seen = {"exit": self.process.poll(), "t1": time.monotonic(), "wrote": self.has_written()}
        self.process.kill()
        self.process.wait()
        said = (self.rig.folder / f"{self.name}.log").read_text().splitlines()[-1:]
        self.lake.journal.add("sink", lake=self.lake.name, said="".join(said), **self.about, **seen)


class Sink:
    def __init__(self, rig: Rig, target: Target, lake: Lake, place: str) -> None:
        self.rig, self.lake, self._numbers = rig, lake, count()
        volumes = ("--prefix", target.databases, "--node", ",".join(target.nodes))
        self._args = ("sink", place, "--every=0.5", *volumes)

    def _start(self, *more: str) -> Life:
        return Life(self.rig, self.lake, next(self._numbers), *self._args, *more)

    def harass(self, seed: int, stop: threading.Event) -> None:
        """Kills it soon after it has written. In the bucket, some are frozen and replaced."""
        rng, frozen = random.Random(f"{seed} {self.lake.name}"), list[Life]()
        while not stop.wait(0.2):
            life = self._start()
            while life.process.poll() is None and not life.has_written() and not stop.wait(0.05):
                pass
            for old in frozen:
                old.process.send_signal(signal.SIGCONT)
            stop.wait(rng.uniform(0, 6) if life.has_written() else 0)
            self.lake.glance()
            while frozen:
                frozen.pop().end()
            is_running = life.has_written() and life.process.poll() is None
            if is_running and self.lake.name == "bucket" and rng.random() < 0.5:
                life.process.send_signal(signal.SIGSTOP)
                life.about["is_replaced"] = True
                frozen.append(life)
            else:
                life.end()
        for life in frozen:
            life.end()

    def audit(self) -> None:
        life = self._start("--once")
        life.process.wait(RECOVERY_S)
        life.end()
        self.lake.read()


class Workers(Sink):
    """Several run at once. Some are frozen until the others have taken their volumes."""

    def harass(self, seed: int, stop: threading.Event) -> None:
        rng = random.Random(f"{seed} {self.lake.name}")
        while not stop.wait(0.2):
            life = self._start("--worker", "--consumer=lake")
            while life.process.poll() is None and not life.has_written() and not stop.wait(0.05):
                pass
            stop.wait(rng.uniform(0, 6) if life.has_written() else 0)
            if life.has_written() and rng.random() < 0.5:
                life.process.send_signal(signal.SIGSTOP)
                stop.wait(rng.uniform(2, 15))
                life.process.send_signal(signal.SIGCONT)
                stop.wait(3)
            life.end()
            self.lake.glance()


def in_the_bucket(endpoint: str) -> Any:
    keys = {"access_key": "analyst", "secret_key": "any", "region": "us-east-1"}
    return fs.S3FileSystem(endpoint_override=endpoint, scheme="http", request_timeout=2, **keys)


class Sinks:
    def __init__(self, rig: Rig, target: Target, seed: int) -> None:
        journal, url = Journal(target.folder, "sinks"), f"{STORE}-lake"
        folder = str(rig.folder.resolve() / "lake")
        local = Lake(journal, "folder", fs.LocalFileSystem(), folder)
        remote = Lake(journal, "bucket", in_the_bucket(rig.store.url), url.removeprefix("s3://"))
        self._all = [Sink(rig, target, local, folder), Sink(rig, target, remote, url)]
        if seed % 2:
            place, files = f"{STORE}-shared", in_the_bucket(rig.store.url)
            shared = Lake(journal, "bucket-shared", files, place.removeprefix("s3://"))
        else:
            place = f"{folder}-shared"
            shared = Lake(journal, "folder-shared", fs.LocalFileSystem(), place)
        self._workers = Workers(rig, target, shared, place)
        self._all.append(self._workers)

    @contextmanager
    def running(self, seed: int) -> Iterator[None]:
        stop = threading.Event()
        with ThreadPoolExecutor() as pool:
            jobs = [pool.submit(sink.harass, seed, stop) for sink in self._all]
            jobs += [pool.submit(self._workers.harass, seed + n, stop) for n in (1000, 2000)]
            try:
                yield
            finally:
                stop.set()
        for job in jobs:
            job.result()

    def audit(self) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(Sink.audit, self._all))
