"""Analysts, who query the shops' past, fork them, ask all at once, and rehearse a migration."""

import json
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import count

from .clients import RECOVERY_S, User, insist
from .record import RFC_3339, Entry
from .rig import Rig
from .shops import ITEMS, STOCK, RowFollower, head_of, weight
from .sql import Failure, Http
from .wire import NO_ANSWER, Target, Wire

COLUMNS = ("item", "sold", "last", "label", "sale")
# It works in a shop, and fails in a ledger.
WRITE = "UPDATE stock SET sold = -1 WHERE item < 8"


def question(user: User) -> tuple[list[int], str]:
    """Some items, and a query that gives each with the key of the last sale."""
    looks = sorted({0, user.rng.randrange(8), user.rng.randrange(ITEMS)})
    last = "SELECT key FROM sales ORDER BY number DESC LIMIT 1"
    items = ", ".join(map(str, looks))
    rows = f"WITH rows({', '.join(COLUMNS)}) AS (SELECT *, ({last}) FROM ({STOCK}))"
    return looks, f"{rows} SELECT * FROM rows WHERE item IN ({items}) ORDER BY item"


def some_past(user: User) -> tuple[str, Entry]:
    """A shop, and the LSN or the time of one of its commits."""
    shop = user.rng.choice(user.wire.target.shops)
    head = head_of(user, shop)
    lsn = user.rng.choice((head, user.rng.randint(1, head)))
    if user.rng.random() < 0.5:
        log = user.wire.get("shop log", user.node(), shop, "/commits", after=lsn - 1, limit=1)
        for commit in log["answer"].get("commits", []):
            return shop, {"time": commit["time"]}
    return shop, {"lsn": lsn}


def query_the_past(user: User) -> Entry:
    """It asks twice on one stream, and now and then goes on to write."""
    (shop, at), (looks, query) = some_past(user), question(user)
    link = Http(user.wire, shop, user.rng, at=at.get("time") or at["lsn"])
    seen: Entry = {"t0": time.monotonic(), "answers": [], "wrote": False, "code": None}
    writes = user.rng.random() < 0.3
    try:
        for is_last in (False, not writes):
            seen["answers"] += link.run([query], is_last)[0]
        if writes:
            link.run([WRITE], True)
            seen["wrote"] = True
    except Failure as failure:
        seen |= {"code": failure.code, "message": str(failure)}
    seen |= {"t1": time.monotonic(), "status": 200 if seen["answers"] else NO_ANSWER}
    time.sleep(0.3)
    return user.wire.journal.add("past query", volume=shop, at=at, looks=looks, **seen)


class ForkFollower(RowFollower):
    """Keeps only a fingerprint of the rows."""

    kind, parts_share = "fork rows", 1

    def __init__(self, user: User, fork: Entry) -> None:
        super().__init__(user.wire, [fork["to"]], "rows", user.key())
        self._fork = fork

    def _about(self) -> Entry:
        return super()._about() | {"fork": self._fork}

    def _take(self, event: dict[str, str], seen: Entry) -> None:
        super()._take(event, seen)
        if event.get("event") == "commit":
            rows = (commit := seen["events"][-1]).pop("rows")
            commit["ops"] = sorted({row["op"] for row in rows})
            commit["sum"] = sum(weight(row["table"], row["after"] or []) for row in rows)


def follow_a_fork(user: User) -> Entry:
    (shop, at), key, wire = some_past(user), user.key(), user.wire
    new = wire.target.shop_forks + key
    path, body = f"/v1/volumes/{shop}/fork", {"to": new, "id": key, **at}
    fork = wire.call("shop fork", user.node(), path, "POST", body, volume=shop, at=at, to=new)
    follower = ForkFollower(user, fork)
    if fork["status"] == 200:
        follower.connect(partial(follower.has_reached, {new: 1}))
        wire.call("fork deletion", user.node(), f"/v1/volumes/{new}?base=1", "DELETE", None)
    return {"status": 200 if follower.cursors[new] else NO_ANSWER}


def follow_forks(user: User) -> None:
    follow_a_fork(user)
    time.sleep(2)


def audit(user: User) -> None:
    for action in (query_the_past, follow_a_fork):
        insist(partial(action, user))


class HeadOffice:
    """Runs `sql --prefix` and `migrate --dry-run` on the shops and ledgers."""

    def __init__(self, rig: Rig, target: Target, seed: int) -> None:
        self.rig, self.target, self._lives = rig, target, count()
        self.user = User(Wire(target, "office"), "office", seed)
        self._script = rig.folder / "rehearsal.sql"
        self._script.write_text(f"{WRITE}; CREATE INDEX by_sold ON stock(sold);")

    def _run(self, patience_s: float, *args: str) -> Entry:
        name, t0 = f"office-{next(self._lives)}", time.monotonic()
        nodes = ",".join(self.user.rng.sample(self.target.nodes, 3))
        process = self.rig.spawn(name, *args, "--json", "--node", nodes)
        with suppress(subprocess.TimeoutExpired):
            process.wait(patience_s)
        process.kill()
        seen: Entry = {"t0": t0, "exit": process.wait(), "t1": time.monotonic()}
        for part in ("out", "log"):
            *lines, _ = (self.rig.folder / f"{name}.{part}").read_text().split("\n")
            seen[part] = [json.loads(line) for line in lines if line.startswith("{")]
        return seen

    def survey(self, is_last: bool = False) -> None:
        rng, (looks, query) = self.user.rng, question(self.user)
        then = datetime.now(UTC) - timedelta(seconds=rng.uniform(0, 20))
        at = {"time": then.strftime(RFC_3339)} if rng.random() < 0.5 else {}
        prefix = rng.choice((self.target.databases, self.target.databases, self.target.shops[0]))
        options = ("--prefix", prefix, *(("--time", at["time"]) if at else ()))
        seen = self._run(RECOVERY_S, "sql", query, *options)
        about = {"prefix": prefix, "at": at, "looks": looks, "is_last": is_last}
        self.user.wire.journal.add("survey", **about, **seen)

    def rehearse(self, is_last: bool = False) -> None:
        """Many are killed, and leave their forks behind."""
        patience_s = RECOVERY_S if is_last else self.user.rng.uniform(0.2, 4)
        args = ("migrate", str(self._script), "--prefix", self.target.databases, "--dry-run")
        self.user.wire.journal.add("rehearsal", is_last=is_last, **self._run(patience_s, *args))

    @contextmanager
    def running(self) -> Iterator[None]:
        def work() -> None:
            while not stop.wait(0.5):
                self.user.rng.choice((self.survey, self.survey, self.rehearse))()

        stop = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(work)
            try:
                yield
            finally:
                stop.set()
            job.result()

    def audit(self) -> None:
        self.survey(is_last=True)
        self.rehearse(is_last=True)
        wire, node = self.user.wire, self.user.node()
        insist(partial(wire.get, "rehearsal forks", node, "", prefix="fencepost-dry-run."))
