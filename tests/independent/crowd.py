"""A crowd that commits to one volume in volleys, on bases that are hundreds of commits old.

A sequencer judges so many old bases by an index, and not by reading each later commit. Most bases
here lie just before or just at a page's last change, where one commit decides the verdict.
"""

import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event

from .clients import RECOVERY_S, User, current_heads
from .follower import Follower, follow_to_head
from .record import Entry
from .wire import Target, Wire

WRITERS = 120
VOLLEY_GAP_S = 0.4
PAGES = 900
# The volume grows into so many more pages, and is cut back.
TAIL = 60


class Volleys(Wire):
    def payload(self, body: bytes) -> Iterable[bytes]:
        """Every request's last byte leaves at the same moment."""
        yield body[:-1]
        time.sleep(-time.monotonic() % VOLLEY_GAP_S)
        yield body[-1:]


class Crowd:
    def __init__(self, wire: Wire, volume: str) -> None:
        self.wire, self.volume = wire, volume
        self.head = 0
        self.changed_at: dict[int, int] = {}

    def plan(self, user: User) -> Entry:
        rng, key, dice = user.rng, user.key(), user.rng.random()
        page = rng.randrange(PAGES + (TAIL if rng.random() < 0.03 else 0))
        writes, reads = [page], []
        if dice < 0.15:
            # Only its id tells that such a commit has been sent before.
            writes, reads = [], [page]
        elif dice < 0.25:
            writes, reads = [rng.randrange(PAGES)], [page, rng.randrange(PAGES + TAIL)]
        elif dice < 0.26:
            reads = rng.sample(range(PAGES), rng.choice((62, 63, 64)))
        edge = self.changed_at.get(page, 0)
        base = rng.choice((self.head, self.head, edge, edge, edge - 1, self.head - 300))
        if dice > 0.997:
            writes, base = rng.sample(range(PAGES // 3), rng.choice((64, 65, 150))), self.head
        plan = {"key": key, "base": max(0, base), "reads": reads}
        plan["writes"] = [[page, rng.randrange(4000), 8] for page in writes]
        return plan | ({"id": key} if rng.random() < 0.95 else {})

    def write(self, user: User, stop: Event) -> None:
        while not stop.is_set():
            sent = user.send(user.node(), self.volume, self.plan(user))
            self.head = max(self.head, user.heads[self.volume])
            for page, *_ in sent["plan"]["writes"] if sent["status"] == 200 else ():
                self.changed_at[page] = max(self.changed_at.get(page, 0), sent["answer"]["lsn"])

    def cut(self, user: User, stop: Event) -> None:
        """A cut needs the head as its base, so it goes between two volleys."""
        while not stop.wait(user.rng.uniform(0, 2)):
            base, key = current_heads(user, [self.volume])[self.volume], user.key()
            plan = {"key": key, "id": key, "base": base, "page_count": PAGES, "writes": []}
            user.send(user.node(), self.volume, plan)
            user.read_at(self.volume, user.rng.choice((None, user.rng.randint(0, base))))

    def replay(self, user: User, stop: Event) -> None:
        """A late subscriber, who starts far back again once it has caught up."""
        while not stop.wait(1):
            follower = Follower(user.wire, [self.volume], "changes", user.key())
            follower.cursors[self.volume] = max(0, self.head - user.rng.randrange(5000))
            follow_to_head(follower, user, [self.volume])


def await_commits(user: User, count: int) -> None:
    """Waits until the crowd has made so many more, however slow the machine is."""
    volume, deadline = user.wire.target.crowd, time.monotonic() + RECOVERY_S
    goal = current_heads(user, [volume])[volume] + count
    while current_heads(user, [volume])[volume] < goal:
        if time.monotonic() > deadline:
            raise RuntimeError("the crowd has stopped committing")
        time.sleep(0.1)


def users(wire: Wire, name: str, count: int, seed: int) -> Iterator[User]:
    return (User(wire, f"{name}{number}", seed) for number in range(count))


def work(target: Target, seed: int, stop: Event) -> None:
    wire = Wire(target, "crowd")
    crowd = Crowd(wire, target.crowd)
    roles = {
        crowd.write: users(Volleys(target, "volleys"), "v", WRITERS, seed),
        crowd.cut: users(wire, "cutter", 1, seed),
        crowd.replay: users(wire, "late", 1, seed),
    }
    with ThreadPoolExecutor(WRITERS + 2) as pool:
        for job in [pool.submit(role, user, stop) for role in roles for user in roles[role]]:
            job.result()
