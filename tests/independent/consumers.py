"""Tills, which are volumes that open as the run goes on, and the named consumers that follow them.

Retention may trim a till up to the cursor of the consumer `guard`. The guard moves only over
commits whose log is on the record, and that every follower has had.
"""

import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.synchronize import Event

from .clients import RECOVERY_S, User, current_heads, insist, read_whole_log
from .follower import Consumer, Follower, PrefixFollower, follow_to_head
from .record import Entry
from .wire import Wire

SORTS = ("paged", "mixed", "large", "resized", "deleted")
OPEN_GAP_S = 3
# In every third till the guard goes no further than this.
STUCK_AT = 12
JUDGED = (200, 410)
TRIMS_MIN = 2


def save(user: User, consumer: str, cursors: dict[str, int]) -> Entry:
    return user.wire.consumer("save", user.node(), consumer, cursors)


def positions(user: User, node: str, consumer: str) -> dict[str, int]:
    told = insist(partial(user.wire.consumer, "cursors", node, consumer))["answer"]
    return {at["volume"]: at["after"] for at in told.get("positions", [])}


def remove(user: User, consumer: str) -> None:
    insist(lambda: user.wire.consumer("remove", user.node(), consumer))
    positions(user, user.node(), consumer)


def read_log(user: User, volume: str, after: int) -> list[Entry]:
    page = user.wire.get("log", user.node(), volume, "/commits", after=after, limit=1000)
    return list(page["answer"].get("commits", []))


def read_around(user: User, volume: str, lsn: int) -> int:
    """Reads at one LSN in every way. Gives the oldest LSN if this one has expired, or else 0."""
    told = user.wire.get("head", user.node(), volume, lsn=lsn)["answer"]
    user.read_at(volume, lsn)
    user.read_past(volume, lsn)
    replay = Follower(user.wire, [volume], "pages", user.key())
    replay.cursors[volume], replay.stays_s = lsn, (0.2,)
    if lsn < user.heads[volume]:
        replay.connect(partial(replay.has_reached, {volume: min(lsn + 20, user.heads[volume])}))
    return int(told.get("oldest", 0))


def keep_whole(user: User) -> None:
    """Cursors at 0 must keep all history of the other volumes, whatever the retention."""
    target = user.wire.target
    volumes = target.volumes + target.shops + target.ledgers + target.banks
    volumes += [target.crowd] * target.is_strained
    insist(partial(save, user, "keeper", dict.fromkeys(volumes, 0)))


class Tills:
    def __init__(self, wire: Wire, seed: int, met_retention: Event) -> None:
        self.wire, self.seed, self.met_retention = wire, seed, met_retention
        self._refusals: set[tuple[str, int]] = set()
        self.names: list[str] = []
        self.logged: dict[str, int] = {}
        self.guarded: dict[str, int] = {}
        self.oldest: dict[str, int] = {}
        self.follower = PrefixFollower(wire, f"{seed} follower")
        self.consumer = Consumer(wire, f"{seed} consumer")
        self._saves: list[dict[str, int]] = [{}]
        self._last_heads: tuple[dict[str, int], float] = ({}, math.inf)

    def actions(self) -> list[Callable[[User], None]]:
        return [
            *[self.write] * 4,
            *[self.read] * 2,
            *[self.come_late] * 3,
            *[self.save_progress] * 2,
            self.guard,
            self.look_at_cursors,
        ]

    def keep_opening(self, stop: Event) -> None:
        """The last till opens after the faults, and must join the feed that is open then."""
        user = User(self.wire, "opener", self.seed)
        while not stop.wait(OPEN_GAP_S if self.names else 0):
            self._open(user)
        self._open(user)
        self._last_heads = (current_heads(user, self.names), time.monotonic() + RECOVERY_S)

    def follow(self) -> None:
        def is_done() -> bool:
            heads, deadline = self._last_heads
            return bool(heads and self.follower.has_reached(heads)) or time.monotonic() > deadline

        while not is_done():
            self.follower.connect(is_done)
        self.wire.journal.add("followed", cursors=self.follower.cursors, heads=self._last_heads[0])

    def consume(self, stop: Event) -> None:
        while not stop.is_set():
            self.consumer.connect(stop.is_set)

    def _open(self, user: User) -> None:
        number = len(self.names)
        name = f"{self.wire.target.tills}{number:04}-{SORTS[number % len(SORTS)]}"
        insist(partial(save, user, "guard", {name: 0}))
        plan = {"key": (key := user.key()), "id": key, "base": 0, "writes": [[0, 0, 8]]}
        insist(lambda: self.wire.commit(user.node(), name, plan))
        self.names.append(name)

    def _pick(self, user: User) -> str:
        while not self.names:
            time.sleep(0.1)
        return user.rng.choice(self.names[: user.rng.choice((3, None))])

    def write(self, user: User) -> None:
        volume = self._pick(user)
        user.learn(self.wire.get("head", user.node(), volume))
        user.send(user.node(), volume, user.plan(volume))

    def read(self, user: User) -> None:
        """Reads anywhere in a till's history, and often just where retention has cut it."""
        rng, volume = user.rng, self._pick(user)
        user.heads[volume] = self.head(volume)
        edge = max(0, self.oldest.get(volume, 0) + rng.randint(-1, 1))
        lsn = rng.choice((edge, self.guarded.get(volume, 0), rng.randint(0, self.head(volume))))
        self.oldest[volume] = read_around(user, volume, lsn) or self.oldest.get(volume, 0)

    def head(self, volume: str) -> int:
        return self.logged.get(volume, 0)

    def come_late(self, user: User) -> None:
        """A new consumer, whose first cursor races with retention. If saved, it must hold."""
        volume, name = self._pick(user), user.key()
        lsn = user.rng.randint(0, self.head(volume))
        saved = insist(lambda: save(user, name, {volume: lsn}))
        if saved["status"] == 410:
            self._refusals.add((volume, saved["answer"]["oldest"]))
            if len(self._refusals) >= TRIMS_MIN:
                self.met_retention.set()
        if saved["status"] in JUDGED:
            positions(user, user.node(), name)
            for _ in range(user.rng.choice((1, 10))):
                time.sleep(0.3)
                self.wire.get("export", user.node(), volume, "/export", lsn=lsn)
        remove(user, name)

    def save_progress(self, user: User) -> None:
        """Sometimes an old save comes again, and must move nothing back."""
        cursors = user.rng.choice((dict(self.consumer.cursors),) * 3 + (self._saves[-3:][0],))
        cursors = {name: lsn for name, lsn in cursors.items() if lsn}
        if cursors and save(user, "reader", cursors)["status"] == 200:
            self._saves.append(cursors)
        time.sleep(0.2)

    def guard(self, user: User) -> None:
        cursors = {}
        for number, name in enumerate(self.names[:]):
            self.logged[name] = self.head(name) + len(read_log(user, name, self.head(name)))
            seen = (self.logged, self.follower.cursors, self._saves[-1])
            lsn = min(lsns.get(name, 0) for lsns in seen)
            cursors[name] = min(lsn, STUCK_AT) if number % 3 == 2 else lsn
        if cursors and save(user, "guard", cursors)["status"] == 200:
            self.guarded = cursors
        time.sleep(0.5)

    def look_at_cursors(self, user: User) -> None:
        self.wire.consumer("cursors", user.node(), user.rng.choice(("reader", "guard")))
        time.sleep(0.1)


def audit(user: User) -> None:
    """Reads each till from the guard's cursor on, and lets the reader finish from its own."""
    for node in user.wire.target.nodes:
        positions(user, node, "reader")
        guarded = positions(user, node, "guard")
    for volume, lsn in guarded.items():
        get = partial(user.wire.get, node=user.node(), volume=volume)
        insist(partial(get, "export", tail="/export", lsn=lsn))
        insist(partial(get, "export", tail="/export"))
        read_whole_log(user.wire, user.node(), volume, lsn)
    consumer = Consumer(user.wire, user.name)
    consumer.stays_s = PrefixFollower.stays_s
    follow_to_head(consumer, user, list(guarded))

    def read_at_the_edge(volume: str) -> None:
        reader = User(user.wire, f"edge {volume}", 0)
        reader.heads = user.heads
        oldest = read_around(reader, volume, 1)
        for lsn in {0, max(0, oldest - 1), oldest, guarded[volume]}:
            read_around(reader, volume, lsn)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(read_at_the_edge, guarded))
    for name in ("reader", "guard", "keeper"):
        remove(user, name)
