"""A backup that follows the cluster and is killed too, and the clusters that are made from it."""

import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime
from functools import partial

from . import forks, shops
from .clients import insist
from .companions import Command
from .record import RFC_3339
from .rig import STORE, Node, Rig
from .wire import Target, Wire

VAULT = f"{STORE}-vault"


class Backups:
    def __init__(self, rig: Rig, target: Target, seed: int) -> None:
        self.rig, self.wire = rig, Wire(target, "backups")
        self._rng = random.Random(f"{seed} backups")
        self._once = ("backup", "--store", STORE, "--to", VAULT)

    @contextmanager
    def running(self) -> Iterator[None]:
        """It is killed as the block ends, so that every generation is made under load."""
        if self.rig.spawn("first-backup", *self._once).wait():
            raise RuntimeError(f"the first backup failed: see its log in {self.rig.folder}")
        stop, self._began = threading.Event(), time.time()
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(self._harass, stop)
            try:
                yield
            finally:
                stop.set()
            job.result()
        self._ended = time.time()

    def _harass(self, stop: threading.Event) -> None:
        backup = Command(self.rig, "backup", *self._once, "--follow", "--every=1s")
        while not stop.is_set():
            stop.wait(self._rng.uniform(1, 25))
            if self.wire.target.is_strained:
                self._stall(backup, stop)
            self.wire.journal.add("backup", exit=backup.process.poll(), said=backup.log())
            backup.restart()
        backup.kill()

    def _stall(self, backup: Command, stop: threading.Event) -> None:
        """Consumers and retention go on, and overtake what its round has read."""
        backup.process.send_signal(signal.SIGSTOP)
        stop.wait(self._rng.uniform(3, 15))
        backup.process.send_signal(signal.SIGCONT)
        stop.wait(3)

    def audit(self) -> None:
        """Recovers the newest generation, and the one of some moment among the faults."""
        moment = datetime.fromtimestamp(self._rng.uniform(self._began, self._ended), UTC)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(self._recover, ("newest", "earlier"), (None, moment.strftime(RFC_3339))))

    def _recover(self, name: str, moment: str | None) -> None:
        rig, store = self.rig, f"{STORE}-{name}"
        options = ("--json", "--store", store, *(("--time", moment) if moment else ()))
        rig.spawn(f"recover-{name}", "recover", "--from", VAULT, *options).wait()
        rig.spawn(f"verify-{name}", "verify", "--json", "--store", store).wait()
        told, report = rig.result(f"recover-{name}"), rig.result(f"verify-{name}")
        self.wire.journal.add("recovery", asked=moment, told=told, report=report)
        if report.get("whole"):
            heads = {volume["name"]: volume["head"] for volume in report["volumes"]}
            self._export(store, heads, told["as_of"])

    def _export(self, store: str, heads: dict[str, int], as_of: str) -> None:
        """These go on the record as reads at an LSN, to be judged like those of any other node."""
        node, target = Node(self.rig, store.rpartition("/")[2], store=store), self.wire.target
        self.rig.start_nodes([node])
        for volume in sorted({*heads} & {*target.volumes, *target.shops}):
            if volume in target.shops:
                read = partial(shops.export, self.wire, node.url, volume, heads[volume])
            else:
                asked = ("export", node.url, volume, "/export")
                read = partial(self.wire.get, *asked, lsn=heads[volume])
            if insist(read)["status"] not in (200, 404):
                raise RuntimeError(f"{node.name} does not export {volume}: see {self.rig.folder}")
        forks.audit(self.wire, node.url, recovered=as_of)
        for consumer in "reader", "guard", "keeper":
            self._resume(node.url, consumer, as_of)
        node.kill()
        shutil.rmtree(node.cache)

    def _resume(self, node: str, consumer: str, as_of: str) -> None:
        """Reads a recovered consumer's cursors, and the state at each."""
        path = f"/v1/consumers/{self.wire.target.prefix}{consumer}"
        told = insist(partial(self.wire.call, "recovered", node, path, "GET", None))["answer"]
        cursors = {at["volume"]: at["after"] for at in told.get("positions", [])}
        reads = [partial(self.wire.get, "recovered", node, v, lsn=cursors[v]) for v in cursors]
        with ThreadPoolExecutor(16) as pool:
            errors = {e["volume"]: e["answer"].get("error") for e in pool.map(insist, reads)}
        about = {"consumer": consumer, "as_of": as_of}
        self.wire.journal.add("recovered_consumer", cursors=cursors, errors=errors, **about)
