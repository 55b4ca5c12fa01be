"""The faults. Each round deals all of them, in an order that the seed decides."""

import multiprocessing
import os
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

from .companions import Companions
from .record import Journal
from .rig import Node, Rig
from .strains import Strains


class Faults:
    def __init__(self, rig: Rig, journal: Journal, seed: int, companions: Companions) -> None:
        self.rig, self.journal = rig, journal
        self.companions, self.commands = companions, companions.all
        self.rng = random.Random(seed)
        self.extra: dict[str, Callable[[Node], None]] = {}

    def add(self, strains: Strains) -> None:
        self.extra = strains.deck() | {"a zone is lost": self._lose_zone}

    def run(self, seconds: float) -> None:
        """One whole round, and then more faults until the time is up."""
        deadline = time.monotonic() + seconds
        deck = self._deck()
        for name in self.rng.sample(list(deck), len(deck)):
            self._deal(name, deck[name])
        while time.monotonic() < deadline:
            self._deal(*self.rng.choice(list(deck.items())))

    def _deck(self) -> dict[str, Callable[[Node], None]]:
        late = {"land_late": {"after_ms": 2500}}
        return {
            "kill, old cache": lambda node: self.restart([node], "old"),
            "kill, empty cache": lambda node: self.restart([node], "empty"),
            "kill, corrupt cache": lambda node: self.restart([node], "corrupt"),
            "kill, earlier cache": self._put_back_cache,
            "kill two, caches swapped": self._swap_caches,
            "terminate": lambda node: self.restart([node], "old", signal.SIGTERM),
            "kill all": self._kill_all,
            "pause": self._pause,
            "clients pause": self._pause_clients,
            "peers hang": lambda node: self._cut([node], hang=True),
            "peers refused": lambda node: self._cut([node], hang=False),
            "no peers, then a kill": self._cut_all_and_kill,
            "no peers and no store": self._isolate,
            "one loses the store": lambda node: self._store(kind="outage", client=node.name),
            "one's puts land late": lambda node: self._store(kind=late, client=node.name),
            "lost replies": lambda _: self._store(kind="lose_reply", share=0.4),
            "store refuses": partial(self._store_down, "outage", 2),
            "store hangs": partial(self._store_down, "hang", 11),
            **self.extra,
        }

    def _deal(self, name: str, fault: Callable[[Node], None]) -> None:
        time.sleep(self.rng.uniform(0.3, 1.5))
        sequencers, relays = self.rig.sequencers(), self.rig.relays()
        dice, pick = self.rng.random(), self.rng.random()
        choices = sequencers if sequencers and dice < 0.7 else self.rig.nodes
        choices = relays if relays and dice > 0.5 else choices
        victim = choices[int(pick * len(choices))]
        roles = {"lanes": len(sequencers), "is_relay": victim in relays}
        with self._noted("fault", name=name, node=victim.url, **roles):
            fault(victim)
        for node in self.rig.nodes:
            if node.process.poll() is not None:
                raise RuntimeError(f"{node.name} ended by itself during: {name}")
        for command in self.commands:
            command.supervise()
        if pick < 0.4:
            self.rng.choice(self.commands).restart()

    @contextmanager
    def _noted(self, kind: str, **fields: Any) -> Iterator[None]:
        t0 = time.monotonic()
        yield
        self.journal.add(kind, t0=t0, t1=time.monotonic(), **fields)

    def _linger(self) -> None:
        time.sleep(self.rng.uniform(1, 3.5))

    def _put_back_cache(self, node: Node) -> None:
        """The copy is taken while the node writes, and only once, so it gets ever older."""
        copy = node.cache.with_suffix(".copy")
        if not copy.exists():
            with suppress(shutil.Error):
                shutil.copytree(node.cache, copy)
            self._linger()
        node.kill()
        shutil.rmtree(node.cache)
        shutil.copytree(copy, node.cache)
        self.restart([node], "old")

    def _kill_all(self, _: Node) -> None:
        with self.companions.latecomer():
            self.restart(self.rig.nodes, "corrupt")

    def _lose_zone(self, node: Node) -> None:
        nodes = [other for other in self.rig.nodes if other.zone == node.zone]
        for lost in nodes:
            lost.kill()
        self._linger()
        self.restart(nodes, "empty")

    def _swap_caches(self, node: Node) -> None:
        other = self.rng.choice([other for other in self.rig.nodes if other is not node])
        node.kill()
        other.kill()
        node.cache, other.cache = other.cache, node.cache
        self.restart([node, other], "old")

    def restart(self, nodes: list[Node], cache: str, how: int = signal.SIGKILL) -> None:
        if len(nodes) == len(self.rig.nodes):
            for command in self.commands:
                command.await_joined()
        for node in nodes:
            node.process.send_signal(how)
        for node in nodes:
            node.process.wait(60)
            if cache == "empty":
                shutil.rmtree(node.cache)
            elif cache == "corrupt":
                corrupt(node, random.Random(self.rng.random()))
        time.sleep(self.rng.uniform(0, 1.5))
        self.rig.start_nodes(nodes)

    def _pause(self, node: Node) -> None:
        with self._noted("away", node=node.url):
            node.process.send_signal(signal.SIGSTOP)
            self._linger()
            node.process.send_signal(signal.SIGCONT)

    def _pause_clients(self, _: Node) -> None:
        """One command, and one process of cashiers, which is likely to hold a turn."""
        children = multiprocessing.active_children()
        pids = [child.pid for child in children if child.pid and child.name == "extension-0"]
        pids.append(self.rng.choice(self.commands).process.pid)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(self.rng.uniform(2, 6))
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def _cut(self, nodes: list[Node], hang: bool, then: Callable[[], None] | None = None) -> None:
        for node in nodes:
            (node.proxy.hold if hang else node.proxy.refuse)()
        (then or self._linger)()
        for node in nodes:
            node.proxy.heal()

    def _cut_all_and_kill(self, node: Node) -> None:
        def kill() -> None:
            self._linger()
            self.restart([node], "empty")

        self._cut(self.rig.nodes, self.rng.random() < 0.5, kill)

    def _isolate(self, node: Node) -> None:
        self._cut([node], True, lambda: self._store(kind="hang", client=node.name))

    def _store(self, **fault: object) -> None:
        self.rig.set_store_faults(fault)
        self._linger()
        self.rig.set_store_faults()

    def _store_down(self, kind: str, seconds: float, _: Node) -> None:
        self.rig.set_store_faults({"kind": kind})
        with self._noted("store_down"):
            time.sleep(seconds)
        self.rig.set_store_faults()


def corrupt(node: Node, rng: random.Random) -> None:
    """Scribbles in every 32 KiB of the first 16 MiB of each cache file."""
    for path in (path for path in node.cache.rglob("*") if path.is_file()):
        size = min(path.stat().st_size, 16 << 20) if path.stat().st_blocks else 0
        with path.open("r+b") as file:
            for start in range(0, size, 32 << 10):
                file.seek(rng.randrange(start, min(size, start + (32 << 10))))
                file.write(rng.randbytes(1))
