"""Writers and readers. They judge nothing: that is for the checks."""

import random
import time
from collections import defaultdict
from collections.abc import Callable
from datetime import timedelta
from functools import partial
from typing import Any

from .record import PAGE, RFC_3339, Entry, content, digest, moment
from .wire import Wire

HOT_PAGES = 4
SMALL_PAGES = 24
LARGE_PAGES = 1500
DECIDED = (200, 400, 409, 410)
RECOVERY_S = 60


def insist(ask: Callable[[], Entry]) -> Entry:
    """Asks until a node gives a definite answer, or has had its time to recover."""
    deadline = time.monotonic() + RECOVERY_S
    while (entry := ask())["status"] not in (*DECIDED, 404) and time.monotonic() < deadline:
        time.sleep(0.2)
    return entry


def current_heads(user: "User", volumes: list[str]) -> dict[str, int]:
    def head(volume: str) -> Entry:
        return user.wire.get("head", user.node(), volume)

    for volume in volumes:
        user.learn(insist(partial(head, volume)))
    return {volume: user.heads[volume] for volume in volumes}


def read_whole_log(
    wire: Wire, node: str, volume: str, after: int = 0, kind: str = "log"
) -> list[Entry]:
    commits: list[Entry] = []
    while True:
        page = insist(partial(wire.get, kind, node, volume, "/commits", after=after, limit=1000))
        if not page["answer"].get("commits"):
            return commits
        commits += page["answer"]["commits"]
        after = commits[-1]["lsn"]


class User:
    def __init__(self, wire: Wire, name: str, seed: int) -> None:
        self.wire = wire
        self.name = name
        self.rng = random.Random(f"{seed} {name}")
        self.heads: dict[str, int] = defaultdict(int)
        self._count = 0
        self._past: list[tuple[str, Entry]] = []
        self._client: Any = None

    def node(self) -> str:
        return self.rng.choice(self.wire.target.nodes)

    def key(self) -> str:
        self._count += 1
        return f"{self.name}-{self._count}"

    def learn(self, entry: Entry) -> Entry:
        answer = entry["answer"]
        lsn = answer.get("lsn", answer.get("head", 0))
        self.heads[entry["volume"]] = max(self.heads[entry["volume"]], lsn)
        return entry

    def writes(self, pages: int) -> list[list[Any]]:
        writes: list[list[Any]] = []
        for page in self.rng.sample(range(pages), self.rng.choice((0, 1, 1, 2, 3))):
            if self.rng.random() < 0.4:
                writes.append([page, None, PAGE])
            else:
                for half in range(self.rng.randint(1, 2)):
                    at = half * 2048 + self.rng.randrange(1024)
                    writes.append([page, at, self.rng.randint(8, 1024)])
        return writes

    def plan(self, volume: str) -> Entry:
        rng, key, base = self.rng, self.key(), self.heads[volume]
        sort = volume.rpartition("-")[2]
        pages = HOT_PAGES if sort == "hot" else SMALL_PAGES
        plan: Entry = {"key": key, "base": base, "writes": self.writes(pages)}
        if rng.random() < 0.9:
            plan["id"] = key
        dice = rng.random()
        if sort == "large" and dice < 0.1:
            size = rng.choice((40, 300, 1200))
            first = rng.randrange(LARGE_PAGES - size)
            plan["writes"] = [[page, None, PAGE] for page in range(first, first + size)]
            plan["reads"] = []
        elif sort in ("resized", "mixed") and dice < 0.25:
            plan["page_count"] = rng.randrange(SMALL_PAGES + 8)
            plan["writes"] = [write for write in plan["writes"] if write[0] < plan["page_count"]]
        elif sort in ("deleted", "mixed") and base and dice > 0.9:
            plan |= {"delete": True, "writes": []}
        elif sort == "mixed" and base and dice > 0.8:
            return {"key": key, "id": key, "base": base, "lsn": rng.randint(1, base)}
        elif sort != "strict" and rng.random() < 0.85:
            plan["reads"] = rng.sample(range(pages + 4), rng.randrange(3))
            plan["base"] = max(0, base - rng.choice((0, 0, 0, 0, 2, 10, 200)))
        return plan

    def send(self, node: str, volume: str, plan: Entry) -> Entry:
        """Sends a commit, and again through any node. Returns the last sending."""
        # Some unknown outcomes are left unsettled: they too must be whole or absent.
        for _ in range(self.rng.choice((1, 8, 8, 8))):
            sent = self.learn(self.wire.commit(node, volume, plan))
            if sent["status"] == 504 and "id" in sent["answer"]:
                plan = {"id": sent["answer"]["id"]} | plan
            if sent["status"] in DECIDED or "id" not in plan:
                break
            node = self.node()
            time.sleep(0.1)
        if "id" in plan:
            self._past.append((volume, plan))
        if self._past and self.rng.random() < 0.15:
            self.wire.commit(self.node(), *self.rng.choice(self._past))
        return sent

    def write(self) -> None:
        volume = self.rng.choices(self.wire.target.volumes, (4, 6, 6, 4, 4, 2, 4, 0.1))[0]
        if self.rng.random() < 0.7:
            self.learn(self.wire.get("head", self.node(), volume))
        sent = self.send(self.node(), volume, self.plan(volume))
        plan = sent["plan"]
        if sent["status"] == 200 and "id" in plan and self.rng.random() < 0.15:
            other = {"key": self.key(), "id": plan["id"], "base": plan["base"]}
            self.wire.commit(self.node(), volume, other | {"writes": [[0, 0, 8]]}, "reuse")
        if sent["status"] == 200 and self.rng.random() < 0.4:
            self.read_at(volume, self.rng.choice((None, sent["answer"]["lsn"])))

    def busy_volume(self) -> tuple[str, int]:
        """One that transactions contend for, and how many pages they use."""
        sort = self.rng.choice(("hot", "hot", "paged", "resized", "mixed"))
        return self.wire.target.prefix + sort, HOT_PAGES if sort == "hot" else SMALL_PAGES

    def take_turn(self) -> None:
        """Some turns are abandoned or used twice. Some commits are late, or via another node."""
        rng, node, key = self.rng, self.node(), self.key()
        volume, pages = self.busy_volume()
        reads, hold_ms = rng.sample(range(pages), 2), rng.choice((20, 100, 250))
        turn = self.wire.turn(node, volume, reads, hold_ms, unsaved=hold_ms < 250)
        dice, shown = rng.random(), turn["answer"]
        if turn["status"] != 200 or dice < 0.03:
            return
        plan = {"key": key, "id": key, "turn": shown["turn"], "writes": self.writes(pages)}
        plan["saw"] = list(zip(reads, shown["pages"], strict=True))
        plan |= {"reads": reads} if rng.random() < 0.8 else {"saw_size": shown["page_count"]}
        if dice < 0.1:
            time.sleep(rng.uniform(0.5, 2) * hold_ms / 1000)
        self.send(self.node() if dice > 0.9 else node, volume, plan)
        if rng.random() < 0.05:
            key = self.key()
            self.send(node, volume, plan | {"key": key, "id": key, "writes": self.writes(pages)})

    def read_behind(self) -> None:
        """Reads a busy volume a few commits behind the head that the same node has just told."""
        node, (volume, pages) = self.node(), self.busy_volume()
        head = self.learn(self.wire.get("head", node, volume))["answer"].get("head", 0)
        for lag in self.rng.sample((0, 1, 2, 3, 5, 8, 20, 60), 3):
            asked = ",".join(map(str, self.rng.sample(range(pages), 3)))
            if lag < head:
                self.wire.get("behind", node, volume, "/pages", page=asked, lsn=head - lag)

    def read(self) -> None:
        volume = self.rng.choice(self.wire.target.volumes)
        head = self.heads[volume]
        self.read_at(volume, self.rng.choice((None, None, self.rng.randint(0, head), head + 2)))

    def read_at(self, volume: str, lsn: int | None) -> None:
        rng, get, node = self.rng, self.wire.get, self.node()
        dice = rng.random()
        if dice < 0.25:
            self.learn(get("head", node, volume, lsn=lsn))
        elif dice < 0.55:
            self.learn(get("pages", node, volume, f"/pages/{rng.randrange(SMALL_PAGES)}", lsn=lsn))
        elif dice < 0.7:
            pages = ",".join(map(str, rng.sample(range(SMALL_PAGES), 3)))
            self.learn(get("pages", node, volume, "/pages", page=pages, lsn=lsn))
        elif dice < 0.85:
            self.learn(get("export", node, volume, "/export", lsn=lsn))
        elif dice < 0.93:
            get("log", node, volume, "/commits", after=lsn or 0, limit=20)
        else:
            after, limit = rng.choice((None, volume)), rng.choice((3, 100))
            get("list", node, "", prefix=self.wire.target.prefix, after=after, limit=limit)

    def look_back(self) -> None:
        volume = self.rng.choice(self.wire.target.volumes)
        head = current_heads(self, [volume])[volume]
        self.read_past(volume, self.rng.choice((max(0, head - 2), self.rng.randint(0, head))))

    def read_past(self, volume: str, lsn: int) -> None:
        """Reads as of the time of a commit near `lsn`, or just off it, and asks for a diff."""
        rng, get = self.rng, self.wire.get
        log = get("log", self.node(), volume, "/commits", after=lsn, limit=20)["answer"]
        if log.get("commits"):
            logged = rng.choice(log["commits"])
            off = timedelta(microseconds=rng.choice((-1, 0, 0, 1, -(10**7), 10**6)))
            get(
                "timed", self.node(), volume, time=(moment(logged["time"]) + off).strftime(RFC_3339)
            )
            ends = rng.sample((logged["lsn"], rng.choice((lsn, rng.randint(0, lsn)))), 2)
            get("diff", self.node(), volume, "/diff", **{"from": ends[0], "to": ends[1]})

    def transact(self) -> None:
        """One transaction through the Python package. Each run of its function has its own key."""
        import fencepost

        target = self.wire.target
        if self._client is None:
            nodes = self.rng.sample(target.nodes, len(target.nodes))
            self._client = fencepost.Client(
                nodes, token=target.token, ca_file=target.ca_file, timeout=8
            )
        volume, pages = self.busy_volume()
        reads, writes = self.rng.sample(range(pages), 2), self.writes(pages)
        runs: list[Entry] = []

        def body(tx: fencepost.Transaction) -> None:
            saw = [[page, digest(tx.read(page))] for page in reads]
            key = self.key()
            runs.append({"key": key, "saw": saw, "writes": writes})
            for page, at, size in writes:
                tx.write(page, content(key, page, at, size), at or 0)
                tx.note = key

        seen: Entry = {"t0": time.monotonic(), "lsn": None, "error": None}
        try:
            seen["lsn"] = self._client.transact(volume, body).lsn
        except fencepost.Error as error:
            seen |= {"error": error.code, "message": str(error)}
        self.wire.journal.add("transact", volume=volume, runs=runs, t1=time.monotonic(), **seen)

    def close(self) -> None:
        if self._client is not None:
            self._client.close()
