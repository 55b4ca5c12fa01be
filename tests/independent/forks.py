"""A family of volumes, each forked from a state of an earlier one, and then changed or deleted.

Only one commit is ever sent for each LSN, so the record says what a state holds if it exists.
"""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.synchronize import Event

from .clients import RECOVERY_S, User, insist
from .follower import Follower
from .record import Entry, load
from .wire import Target, Wire

PAGES = 6


class FamilyFollower(Follower):
    """Follows them all. If retention has passed it, it starts again at the heads."""

    kind, _has_expired = "family_feed", False

    def _request(self) -> tuple[str, dict[str, str]]:
        start = "&from_head=true" * self._has_expired
        return f"{self._by_prefix(self.wire.target.forks)}&pages=true{start}", {}

    def _take(self, event: dict[str, str], seen: Entry) -> None:
        if event.get("event") == "started" and self._has_expired:
            seen["cursors"] = json.loads(event["data"])["cursors"]
            self.cursors, self._has_expired = dict(seen["cursors"]), False
        super()._take(event, seen)

    def follow(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            seen = self.connect(is_done)
            if (seen.get("ended") or seen["answer"]).get("error") == "expired":
                self.cursors, self._has_expired = {}, True


def live(target: Target, seed: int, stop: Event) -> None:
    follower = FamilyFollower(Wire(target, "fork-feeds"), [], "pages", f"{seed} family")
    with ThreadPoolExecutor(1) as pool:
        following = pool.submit(follower.follow, stop.is_set)
        heads = breed(User(Wire(target, "forks"), "breeder", seed), stop)
        following.result()
    deadline = time.monotonic() + RECOVERY_S
    follower.follow(lambda: follower.has_reached(heads) or time.monotonic() > deadline)
    follower.wire.journal.add("followed", cursors=follower.cursors, heads=heads)


def breed(user: User, stop: Event) -> dict[str, int]:
    """Gives the heads of those that are left."""
    target, rng, living, born = user.wire.target, user.rng, dict[str, int](), 0

    def send(volume: str, plan: Entry) -> None:
        plan |= {"key": (key := user.key()), "id": key, "base": living.pop(volume, 0)}
        answer: Entry = {"status": 0}
        while answer["status"] not in (200, 400, 404, 409, 410) and not stop.wait(0.05):
            answer = commit(user.wire, rng.choice(target.nodes), volume, plan)
        if answer["status"] == 200 and not plan.get("delete"):
            living[volume] = plan["base"] + 1

    while not stop.wait(0.1):
        volume, draw = rng.choice(list(living)[-4:] or [""]), rng.random()
        page, new = rng.randrange(PAGES), f"{target.forks}{born}"
        if not volume:
            born += 1
            send(new, {"writes": [[page, None, 4096] for page in range(PAGES)]})
        elif draw < 0.2:
            born += 1
            send(new, {"parent": volume, "lsn": max(1, living[volume] - rng.choice((0, 0, 1, 3)))})
        elif draw < 0.3 and len(living) > 2:
            send(volume, {"delete": True})
        elif draw < 0.35:
            send(volume, {"page_count": page + 3})
        else:
            send(volume, {"writes": [[page, rng.randrange(4000), 16]]})
        export(user.wire, rng.choice(target.nodes), rng.choice(list(living) or [new]))
    return living


def commit(wire: Wire, node: str, volume: str, plan: Entry) -> Entry:
    if "parent" not in plan:
        return wire.commit(node, volume, plan, "family_commit")
    body = {"to": volume, "lsn": plan["lsn"], "id": plan["id"]}
    path = f"/v1/volumes/{plan['parent']}/fork"
    return wire.call("family_commit", node, path, "POST", body, volume=volume, plan=plan)


def export(wire: Wire, node: str, volume: str, **fields: object) -> Entry:
    path = f"/v1/volumes/{volume}/export"
    return wire.call("family_export", node, path, "GET", None, volume=volume, **fields)


def audit(wire: Wire, node: str, recovered: str | None = None) -> None:
    """A node of a recovered cluster comes with the time that `recover` told."""
    volumes = {entry["volume"] for entry in load(wire.target.folder, "forks")}
    exports = [partial(export, wire, node, it, last=True, recovered=recovered) for it in volumes]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(insist, exports))
