"""Shops, which are SQLite databases, with their cashiers, row subscribers and copies.

A sale is one row of `sales`. A trigger then counts it in some rows of `stock`, and gives those a
label of the sale's key, repeated. So every row follows from the order of the sales.
"""

import json
import sqlite3
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPException
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .clients import RECOVERY_S, User, insist
from .follower import Follower
from .proxy import Proxy
from .record import Entry, digest
from .sql import UNKNOWN, Extension, Failure, Http
from .wire import NO_ANSWER, Wire

# About 2.5 MiB, since a node does not bother with its disk cache for a volume of 1 MiB.
ITEMS = 2500
OPENING: Entry = {"key": "opening", "repeats": 120}
SALE_COLUMNS = ("key", "receipt", "low", "high", "other", "repeats")
LABEL = "replace(hex(zeroblob({repeats})), '00', {key})"
INDEX = "CREATE INDEX by_last ON stock(last)"
SCHEMA = [
    "CREATE TABLE stock(item INTEGER PRIMARY KEY, sold, last, label)",
    INDEX,
    "CREATE TABLE sales(number INTEGER PRIMARY KEY,"
    " key, receipt UNIQUE, low, high, other, repeats)",
    "CREATE TRIGGER sell AFTER INSERT ON sales BEGIN"
    " UPDATE stock SET sold = sold + 1, last = new.key,"
    f" label = {LABEL.format(repeats='new.repeats', key='new.key')}"
    " WHERE item BETWEEN new.low AND new.high OR item = new.other; END",
    f"WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < {ITEMS})"
    " INSERT INTO stock SELECT i, 0, 'opening',"
    f" {LABEL.format(repeats=OPENING['repeats'], key=repr(OPENING['key']))} FROM n",
]
# A label goes on the record as its length, or as -1 if it is anything but `last` repeated.
STOCK = "SELECT item, sold, last, iif(replace(label, last, '') = '', length(label), -1) FROM stock"
LAST_SALE = "SELECT * FROM sales ORDER BY number DESC LIMIT 1"
SAVING = ("batch", "interactive", "deferred", "one statement")
MODES = (*SAVING, "rolled back", "nothing written", "read", "long read")
# These change no row, but move pages and change the schema. Their key is in their note.
CHORES = ("vacuum", "new index")
MAY_APPEAR = (504, NO_ANSWER)


def rounds(mode: str, plan: Entry) -> list[list[str]]:
    """A transaction's statements, grouped into requests."""
    stock = f"{STOCK} WHERE item IN ({', '.join(map(str, plan['looks']))}) ORDER BY item"
    sell = f"INSERT INTO sales VALUES (NULL, {', '.join(repr(plan[c]) for c in SALE_COLUMNS)})"
    look, note = [LAST_SALE, stock], f"VALUES (fencepost_note('chore {plan['key']}'))"
    return {
        "vacuum": [[note, "VACUUM"]],
        "new index": [["BEGIN IMMEDIATE", note, "DROP INDEX by_last", INDEX, "COMMIT"]],
        "batch": [["BEGIN IMMEDIATE", *look, sell, "COMMIT"]],
        "interactive": [["BEGIN IMMEDIATE", *look], [sell], ["COMMIT"]],
        "deferred": [["BEGIN", *look], [sell, "COMMIT"]],
        "one statement": [[sell]],
        "rolled back": [["BEGIN IMMEDIATE", *look, sell], ["ROLLBACK"]],
        "nothing written": [["BEGIN IMMEDIATE", *look], ["COMMIT"]],
        "read": [["BEGIN", *look, "COMMIT"]],
        "long read": [["BEGIN", LAST_SALE], [stock, "COMMIT"]],
    }[mode]


def weight(table: str, row: Iterable[Any]) -> int:
    """A database's fingerprint is the sum of these."""
    return int(digest(json.dumps([table, *row]).encode()), 16)


def create(user: User, volumes: list[str], schema: list[str]) -> None:
    """The benchmark loads its volumes meanwhile, so the lane may be full."""
    deadline = time.monotonic() + RECOVERY_S
    for volume in volumes:
        while True:
            try:
                Http(user.wire, volume, user.rng).run(["BEGIN IMMEDIATE", *schema, "COMMIT"], True)
                break
            except Failure as failure:
                if failure.code != "OVERLOADED" or time.monotonic() > deadline:
                    raise
                time.sleep(1)


def head_of(user: User, shop: str) -> int:
    told = insist(lambda: user.wire.get("shop head", user.node(), shop))
    return int(told["answer"].get("head", 1))


class Cashier:
    def __init__(self, user: User, shop: str, link: Extension | Http) -> None:
        self.user, self.shop, self.link = user, shop, link

    def plan(self) -> Entry:
        rng, key = self.user.rng, self.user.key()
        low, other = int(ITEMS * rng.random() ** 6), rng.randrange(ITEMS)
        # Some sales rewrite over 1 MiB, and some labels need overflow pages.
        high = low + (1200 if rng.random() < 0.003 else rng.choice((0, 0, 0, 6)))
        repeats = rng.choice((20, 90, 90, 90, 600)) if high == low else 90
        looks = sorted({low, other, rng.randrange(8), rng.randrange(ITEMS)})
        sale = dict(zip(SALE_COLUMNS, (key, key, low, high, other, repeats), strict=True))
        return sale | {"looks": looks}

    def transact(self, mode: str, plan: Entry, **fields: Any) -> Entry:
        seen: Entry = {"t0": time.monotonic(), "lsn": None, "saw": [], "code": None}
        requests, commits = rounds(mode, plan), mode in SAVING + CHORES
        try:
            for statements in requests:
                is_last = statements is requests[-1]
                results, seen["lsn"] = self.link.run(statements, is_last)
                pairs = zip(statements, results, strict=True)
                seen["saw"] += [rows for sql, rows in pairs if sql.startswith("SELECT")]
                time.sleep(0.05 if mode == "long read" else 0)
            outcome = "saved" if commits else "read"
        except Failure as failure:
            seen |= {"code": failure.code, "message": str(failure), "lsn": None}
            pairs = zip(statements, failure.results, strict=False)
            seen["saw"] += [rows for sql, rows in pairs if sql.startswith("SELECT")]
            may_commit = commits and is_last and failure.code in UNKNOWN
            outcome = "unknown" if may_commit else "refused"
        about = {"volume": self.shop, "way": self.link.way, "mode": mode, "plan": plan, **fields}
        about["unsaved"] = self.link.sees_unsaved
        return self.user.wire.journal.add(
            "sale", t1=time.monotonic(), outcome=outcome, **about, **seen
        )

    def work(self, stop: Event, pause_s: float, shares: tuple[int, ...]) -> None:
        """After an unknown outcome, and now and then without one, it sends a receipt again."""
        rng = self.user.rng
        while not stop.wait(rng.expovariate(1 / pause_s)):
            mode, plan = rng.choices(MODES, shares)[0], self.plan()
            done = self.transact(mode, plan)
            if mode in SAVING and rng.random() < (0.8 if done["outcome"] == "unknown" else 0.03):
                self.transact(mode, plan | {"key": self.user.key()})
            time.sleep(0.1 if done["code"] else 0)
        self.transact_at_last()
        self.link.close()

    def transact_at_last(self) -> None:
        """The connection that has lived through the faults must still sell."""
        deadline = time.monotonic() + RECOVERY_S
        while time.monotonic() < deadline:
            if self.transact("batch", self.plan())["outcome"] == "saved":
                return
            time.sleep(0.2)
        self.user.wire.journal.add("stuck", volume=self.shop, who=self.user.name)


def far_away(node: str) -> str:
    """An address of the node from which the extension fetches whole databases ahead."""
    url = urlsplit(node)
    proxy = Proxy(url.port or 7400, url.hostname or "", delay_s=0.002)
    return f"{url.scheme}://{proxy.address.replace('127.0.0.1', 'localhost')}"


def cashiers(wire: Wire, way: str, index: int, seed: int, stop: Event) -> list[Callable[[], None]]:
    """In the shop `rush` nobody dawdles in a turn, so many commits are in flight at once.
    Only the cashier who peeks there waits for them."""
    busy, rush, calm = wire.target.shops
    staff = [(busy, "", 0.01), (busy, "small cache", 0.01), (rush, "", 0.002), (rush, "", 0.002)]
    staff += [(calm, "", 0.4)]
    if way == "extension":
        staff += [(busy, "far", 0.1), (busy, "", 3), (calm, "far", 0.8)]
    staff += [(rush, "peeks", 0.3)] + [(busy, "unsaved", 0.1)] * (way == "http")
    jobs: list[Callable[[], None]] = []
    for shop, trait, pause_s in staff:
        user = User(wire, f"{way[0]}{index}s{len(jobs)}", seed)
        nodes = user.rng.sample(wire.target.nodes, len(wire.target.nodes))
        nodes = list(map(far_away, nodes)) if trait == "far" else nodes
        size = "256KiB" if trait == "small cache" else None
        unsaved = 1 if shop != calm and not trait else None
        extension = Extension(wire, shop, nodes, page_cache=size, unsaved=unsaved)
        link = Http(wire, shop, user.rng, trait == "unsaved") if way == "http" else extension
        shares = (8, 0, 0, 8, 0, 0, 2, 0) if shop == rush else (8, 2, 1, 3, 1, 1, 3, 1)
        shares = (0, 1, 0, 0, 2, 2, 0, 0) if trait == "peeks" else shares
        jobs.append(partial(Cashier(user, shop, link).work, stop, pause_s, shares))
    return jobs


def read_the_past(user: User) -> None:
    shop = user.rng.choice(user.wire.target.shops)
    head = head_of(user, shop)
    lsn = user.rng.choice((max(1, head - 3), user.rng.randint(1, head)))
    with closing(Extension(user.wire, shop, [user.node()], lsn=lsn)) as link:
        cashier = Cashier(user, shop, link)
        cashier.transact("read", cashier.plan(), asked=lsn)
    export(user.wire, user.node(), shop, user.rng.choice((None, None, lsn)))
    time.sleep(0.5)


def do_chore(user: User) -> None:
    shop, nodes = user.rng.choice(user.wire.target.shops), user.wire.target.nodes
    with closing(Extension(user.wire, shop, user.rng.sample(nodes, len(nodes)))) as link:
        cashier = Cashier(user, shop, link)
        cashier.transact(user.rng.choice(CHORES), cashier.plan())
    time.sleep(2)


def restore(user: User) -> None:
    """Takes the calm shop some commits back, under its open connections."""
    shop, key = user.wire.target.shops[-1], user.key()
    head = head_of(user, shop)
    plan = {"key": key, "id": key, "base": head, "lsn": max(1, head - user.rng.randint(1, 8))}
    sent = user.wire.commit(user.node(), shop, plan, "shop restore")
    time.sleep(1.5 if note_restore(user, sent) == "saved" else 0.1)


def restore_in_the_rush(user: User) -> None:
    """It also undoes the sales that come meanwhile. Sent again, it must apply once."""
    shop, key, node = user.wire.target.shops[1], user.key(), user.node()
    head = head_of(user, shop)
    back = user.rng.choice((1, 8, 150))
    plan = {"key": key, "id": key, "base": head, "lsn": max(1, head - back), "undo_later": True}
    first = sent = user.wire.commit(node, shop, plan, "shop restore")
    for _ in range(3):
        if sent["status"] in (200, 409) or (sent is first and sent["status"] not in MAY_APPEAR):
            break
        sent = user.wire.commit(user.rng.choice((node, user.node())), shop, plan, "shop restore")
    is_settled = sent is first or sent["status"] in (200, 409)
    if note_restore(user, (sent if is_settled else first) | {"t0": first["t0"]}) == "saved":
        again = user.wire.commit(user.node(), shop, plan, "shop restore")
        if again["status"] in (200, 409):
            note_restore(user, again | {"t0": first["t0"]})
    time.sleep(3)


def note_restore(user: User, sent: Entry) -> str:
    outcome = {200: "saved", **dict.fromkeys(MAY_APPEAR, "unknown")}.get(sent["status"], "refused")
    seen = {"t0": sent["t0"], "t1": sent["t1"], "lsn": sent["answer"].get("lsn"), "saw": []}
    about = {"volume": sent["volume"], "way": "restore", "mode": "restore", "plan": sent["plan"]}
    user.wire.journal.add("sale", outcome=outcome, code=None, **about, **seen)
    return outcome


def fingerprint(db: sqlite3.Connection) -> Entry:
    try:
        db.execute("BEGIN")
        total = sum(weight("stock", row) for row in db.execute(STOCK))
        total += sum(weight("sales", row) for row in db.execute("SELECT * FROM sales"))
        return {"sum": total, "integrity": db.execute("PRAGMA integrity_check").fetchone()[0]}
    except sqlite3.DatabaseError as error:
        return {"sum": None, "integrity": str(error)}


def export(wire: Wire, node: str, shop: str, lsn: int | None) -> Entry:
    """Has plain SQLite read the whole database."""
    seen: Entry = {"t0": time.monotonic(), "status": NO_ANSWER}
    path = f"/v1/volumes/{shop}/export" + (f"?lsn={lsn}" if lsn else "")
    with suppress(OSError, HTTPException), wire.open(node, path, seen) as response:
        data = response.read()
        seen["status"] = response.status
        if response.status == 200:
            with closing(sqlite3.connect(":memory:", isolation_level=None)) as db:
                db.deserialize(data)
                seen |= fingerprint(db) | {"lsn": int(response.headers["Fencepost-Lsn"])}
    return wire.journal.add("copy", node=node, volume=shop, asked=lsn, **seen)


def read_replica(wire: Wire, file: Path, is_last: bool = False) -> None:
    if file.exists() or is_last:
        # Each life of the command prints a line once the file has a state of the volume.
        was_announced = any(out.stat().st_size for out in file.parent.glob("replica-*.out"))
        t0 = time.monotonic()
        with closing(sqlite3.connect(file, timeout=RECOVERY_S, isolation_level=None)) as db:
            seen = fingerprint(db) | {"t0": t0, "t1": time.monotonic()}
        assert was_announced or not is_last, "the replica has never printed its LSN"
        seen["was_announced"] = was_announced
        wire.journal.add("replica", volume=wire.target.shops[0], is_last=is_last, **seen)


def brief(table: str, row: Entry | None) -> list[Any] | None:
    """A row of an event, as a query gives it."""
    if row is None:
        return None
    if table == "sales":
        return [row[column] for column in ("number", *SALE_COLUMNS)]
    length = -1 if row["label"].replace(row["last"], "") else len(row["label"])
    return [row["item"], row["sold"], row["last"], length]


class RowFollower(Follower):
    """Its detail is `rows`, or the name of one table. It resumes from cursors with checksums."""

    kind = "rows"
    _last_id = "0"

    def _request(self) -> tuple[str, dict[str, str]]:
        [shop] = self.cursors
        wanted = "rows=true" if self.detail == "rows" else f"table={self.detail}"
        return f"/v1/volumes/{shop}/feed?after={self._last_id}&{wanted}", {}

    def _take(self, event: dict[str, str], seen: Entry) -> None:
        super()._take(event, seen)
        if event.get("event") == "commit":
            commit, self._last_id = seen["events"][-1], event["id"]
            del commit["pages"]
            for row in commit["rows"]:
                row |= {s: self._brief(row["table"], row[s]) for s in ("before", "after")}

    def _brief(self, table: str, row: Entry | None) -> Any:
        return brief(table, row)


def follow_rows(
    user: User, shop: str, detail: str, stop: Event | None, kind: type[RowFollower] = RowFollower
) -> None:
    follower = kind(user.wire, [shop], detail, user.key())
    while stop and not stop.is_set():
        follower.connect(stop.is_set)
    heads, deadline = {shop: head_of(user, shop)}, time.monotonic() + RECOVERY_S

    def is_done() -> bool:
        return follower.has_reached(heads) or time.monotonic() > deadline

    while not is_done():
        follower.connect(is_done)
    user.wire.journal.add("followed", cursors=follower.cursors, heads=heads)


def audit(user: User, shop: str) -> None:
    """Reads the order of the sales from the start, and the database through every node."""
    Cashier(user, shop, Http(user.wire, shop, user.rng)).transact_at_last()
    follow_rows(user, shop, "sales", None)
    head = head_of(user, shop)
    for node in user.wire.target.nodes:
        for lsn in (None, user.rng.randint(1, head)):
            insist(partial(export, user.wire, node, shop, lsn))
