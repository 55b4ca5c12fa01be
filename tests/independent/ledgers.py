"""Ledgers, which are SQLite databases whose clerks give transactions ids and send them again.

An entry is a row of `entries`, with a value of each kind. Each sending of a transaction writes its
own key there, so the history shows which of them was saved. The ledger `books` is busy, so that
nodes pass its requests on. The ledger `office` is also migrated, imported and restored.
"""

import base64
import math
import random
import sqlite3
import struct
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPException
from multiprocessing.synchronize import Event
from typing import Any

from . import record, shops
from .clients import RECOVERY_S, User
from .record import PAGE, Entry
from .sql import UNKNOWN, Extension, Failure, Http, Statement
from .wire import NO_ANSWER, Wire

COLUMNS = ("key", "whole", "real", "words", "bytes", "anything")
PRICES = "(name TEXT PRIMARY KEY, pence INT, since TEXT DEFAULT '{}')"
SCHEMA = [
    # `BLOB` converts nothing, so `anything` keeps values of every kind.
    "CREATE TABLE entries(number INTEGER PRIMARY KEY, key TEXT NOT NULL,"
    " whole INTEGER, real REAL, words TEXT, bytes BLOB, anything BLOB, luck INTEGER)",
    f"CREATE TABLE prices{PRICES.format('opening')}",
    "INSERT INTO prices(name, pence) VALUES ('tea', 1), ('jam', 2), ('egg', 3)",
]
ENTER = f"INSERT INTO entries({', '.join(COLUMNS)}, luck) VALUES (?, ?, ?, ?, ?, ?, {{}})"
LAST = f"SELECT number, {', '.join(COLUMNS)} FROM entries ORDER BY number DESC LIMIT 1"
BEGIN = "BEGIN IMMEDIATE"
# These leave their id unused.
TRIALS = ("rolled back", "failing")
# The first answer of each is final, though the first three leave a transaction open.
LOOKS = {
    "before a writer": [LAST, BEGIN],
    "between writers": [BEGIN, LAST, "COMMIT", BEGIN],
    "wordy reader": ["BEGIN", f"{LAST} /* update */"],
    "no change": ["DELETE FROM entries WHERE number < 0", LAST],
}
BOOKS = {"batch": 20, "random": 4, "empty": 2, "interactive": 1}
OFFICE = {"batch": 1, "replace": 2, "migration": 2, "new index": 1}


def exact(values: Iterable[Any]) -> list[str]:
    """Values as they go on the record. Two are the same there only in kind and in every bit."""
    return [ascii(value) for value in values]


def draw_values(key: str) -> list[Any]:
    """They follow from the key, so the record omits them."""
    rng = random.Random(key)
    [bits] = struct.unpack("d", rng.randbytes(8))
    real = rng.choice((bits if math.isfinite(bits) else 5e-324, rng.randrange(10**5) / 100 * 1.2))
    whole = rng.choice((rng.getrandbits(64) - 2**63, -(2**63), 2**63 - 1, 2**53 + 1))
    words = "".join(rng.choices("a1 é\0\n\"\\/'\u2028\ufeff\U0001f375", k=rng.randrange(8)))
    data = rng.randbytes(rng.randrange(8))
    return [key, whole, real, words, data, rng.choice((whole, real, words, data, None, -0.0, 2.0))]


def rounds(shape: str, name: str | None, key: str) -> list[list[Statement]]:
    """A transaction's statements, grouped into requests."""
    begin: list[Statement] = [BEGIN, ("SELECT fencepost_id(?)", [name])] if name else [BEGIN]
    # A replay of `random()` writes other bytes.
    enter = (ENTER.format("random()" if shape == "random" else "NULL"), draw_values(key))
    also = {
        "replace": ["REPLACE INTO prices(name, pence) VALUES ('tea', last_insert_rowid())"],
        "new index": ["DROP INDEX IF EXISTS by_key", "CREATE INDEX by_key ON entries(key)"],
        "migration": [
            f"CREATE TABLE new{PRICES.format(key)}",
            "INSERT INTO new(name, pence) SELECT name, pence FROM prices",
            "DROP TABLE prices",
            "ALTER TABLE new RENAME TO prices",
        ],
    }.get(shape, [])
    others: dict[str, list[list[Statement]]] = {
        "interactive": [begin, [LAST, enter], ["COMMIT"]],
        "empty": [[*begin, "COMMIT"]],
        "rolled back": [[*begin, LAST, enter], ["ROLLBACK"]],
        "failing": [[*begin, "INSERT INTO entries(key) VALUES (NULL)"]],
    }
    return others.get(shape, [[*begin, LAST, enter, *also, "COMMIT"]])


def last_entry(statements: list[Statement], results: list[list[list[Any]]]) -> list[Any]:
    """For each time that the last entry was asked for, its row, or none."""
    pairs = zip(statements, results, strict=True)
    return [[exact(row) for row in rows] for sql, rows in pairs if str(sql).startswith(LAST)]


class Clerk:
    def __init__(self, user: User, ledger: str, link: Extension | Http | None = None) -> None:
        self.user, self.ledger = user, ledger
        self.link = link or Http(user.wire, ledger, user.rng)
        self.last_lsn = 0

    def new_id(self) -> str:
        """Most are from the last LSN that the clerk has seen, and some from any before it."""
        rng = self.user.rng
        base = self.last_lsn if rng.random() < 0.9 else rng.randint(0, self.last_lsn)
        return f"{base}-{rng.getrandbits(128):032x}"

    def send(self, shape: str, name: str | None, key: str, **fields: Any) -> Entry:
        seen: Entry = {"t0": time.monotonic(), "lsn": None, "saw": [], "code": None}
        requests = rounds(shape, name, key)
        try:
            for statements in requests:
                is_last = statements is requests[-1]
                results, seen["lsn"] = self.link.run(statements, is_last)
                seen["saw"] += last_entry(statements, results)
            outcome = "read" if shape in TRIALS else "saved"
        except Failure as failure:
            seen |= {"code": failure.code, "message": str(failure), "lsn": failure.body.get("lsn")}
            seen["commit"] = failure.body.get("id")
            may_commit = is_last and shape not in TRIALS and failure.code in UNKNOWN
            outcome = "unknown" if may_commit else "refused"
            outcome = "already saved" if failure.code == "ALREADY_SAVED" else outcome
        self.last_lsn = max(self.last_lsn, seen["lsn"] or 0)
        about = {"volume": self.ledger, "way": self.link.way, "shape": shape, "id": name}
        seen |= {"t1": time.monotonic(), "key": key, "outcome": outcome}
        return self.user.wire.journal.add("sending", **about, **seen, **fields)

    def settle(self, shape: str, name: str, **fields: Any) -> None:
        """Follows the manual: sends it again until it succeeds or fails with `ALREADY_SAVED`."""
        rng, deadline = self.user.rng, time.monotonic() + 2 * RECOVERY_S
        while time.monotonic() < deadline:
            if self.send(shape, name, self.user.key(), **fields)["lsn"]:
                return
            if rng.random() < 0.2:
                self.send(rng.choice(TRIALS), name, self.user.key())
            time.sleep(0.1)
        self.user.wire.journal.add("stuck", volume=self.ledger, who=self.user.name)

    def work(self, stop: Event, pause_s: float, shapes: dict[str, int]) -> None:
        """Some transactions are also tried out first, sent twice at once, or sent again later."""
        rng, done = self.user.rng, list[tuple[str, str]]()
        twin = Clerk(User(self.user.wire, f"{self.user.name}t", rng.getrandbits(32)), self.ledger)
        with ThreadPoolExecutor(1) as pool:
            while not stop.wait(rng.expovariate(1 / pause_s)):
                [shape], name = rng.choices(list(shapes), list(shapes.values())), self.new_id()
                done.append((shape, name))
                if rng.random() < 0.1:
                    self.send(rng.choice(TRIALS), name, self.user.key())
                rival = pool.submit(twin.settle, shape, name) if rng.random() < 0.2 else None
                self.settle(shape, name)
                if rival:
                    rival.result()
                shape, name = rng.choice((done[-1], rng.choice(done)))
                if rng.random() < 0.2:
                    self.send(rng.choice((shape, shape, *TRIALS)), name, self.user.key())

    def look(self, shape: str) -> None:
        statements: list[Statement] = [*LOOKS.get(shape, [LAST])]
        seen: Entry = {"t0": time.monotonic(), "volume": self.ledger, "shape": shape, "code": None}
        is_open = shape in LOOKS and shape != "no change"
        try:
            seen["saw"] = last_entry(statements, self.link.run(statements, not is_open)[0])
        except Failure as failure:
            seen |= {"code": failure.code, "message": str(failure)}
        self.user.wire.journal.add("look", t1=time.monotonic(), way=self.link.way, **seen)
        if is_open and not seen["code"]:
            with suppress(Failure):
                self.link.run(["ROLLBACK"], True)

    def watch(self, stop: Event) -> None:
        while not stop.wait(0.1):
            self.look(self.user.rng.choice(list(LOOKS)))

    def work_without_ids(self, stop: Event) -> None:
        while not stop.wait(0.1):
            self.send(self.user.rng.choice(("batch", "random")), None, self.user.key())
            self.look("query")
        self.link.close()


def with_an_entry(user: User, ledger: str, key: str) -> Entry | None:
    """A commit of the whole file, after plain SQLite has added an entry to an export."""
    path = f"/v1/volumes/{ledger}/export"
    with suppress(OSError, HTTPException), user.wire.open(user.node(), path, {}) as response:
        if response.status == 200:
            with closing(sqlite3.connect(":memory:", isolation_level=None)) as db:
                db.deserialize(response.read())
                db.execute(ENTER.format("NULL"), draw_values(key))
                file = db.serialize()
            pages = (base64.b64encode(file[at : at + PAGE]) for at in range(0, len(file), PAGE))
            writes = [{"page": n, "data": page.decode()} for n, page in enumerate(pages)]
            return {"base": int(response.headers["Fencepost-Lsn"]), "writes": writes}
    return None


def rewrite_the_office(user: User) -> None:
    """Commits pages: a restore, an import, or ordinary ones whose note says otherwise."""
    office, key = user.wire.target.ledgers[-1], user.key()
    shape = user.rng.choice(("restore", "import", "pages"))
    if shape == "restore":
        head = shops.head_of(user, office)
        body: Entry | None = {"base": head, "lsn": max(1, head - user.rng.randint(1, 4))}
    elif body := with_an_entry(user, office, key):
        note = user.rng.choice(("import", "restore of LSN 1"))
        body |= {"origin": "import", "note": "nightly"} if shape == "import" else {"note": note}
    if body:
        path = f"/v1/volumes/{office}/{'restore' if shape == 'restore' else 'commits'}"
        sent = user.wire.call("rewrite", user.node(), path, "POST", body | {"id": key})
        status, times = sent["status"], {"t0": sent["t0"], "t1": sent["t1"]}
        outcome = {200: "saved", 504: "unknown", NO_ANSWER: "unknown"}.get(status, "refused")
        about = {"volume": office, "way": "pages", "shape": shape, "id": None, "key": key}
        seen = {"outcome": outcome, "lsn": sent["answer"].get("lsn"), "saw": [], "code": None}
        user.wire.journal.add("sending", **about, **times, **seen)
    time.sleep(0.2)


def staff(wire: Wire, seed: int, stop: Event) -> list[Callable[[], None]]:
    books, office = wire.target.ledgers
    users = (User(wire, f"clerk{number}", seed) for number in range(100))
    jobs = [partial(Clerk(next(users), books).work, stop, 0.01, BOOKS) for _ in range(12)]
    jobs.append(partial(Clerk(next(users), office).work, stop, 0.2, OFFICE))
    jobs.append(partial(Clerk(next(users), books).watch, stop))
    for link in (None, Extension(wire, books, wire.target.nodes)):
        jobs.append(partial(Clerk(next(users), books, link).work_without_ids, stop))
    for ledger in wire.target.ledgers:
        jobs.append(partial(shops.follow_rows, next(users), ledger, "rows", stop, EntryFollower))
    return [*jobs]


def value_of(told: Any) -> Any:
    """A value in the feed's form."""
    return base64.b64decode(told["base64"]) if isinstance(told, dict) else told


def exact_row(row: Entry | None) -> Entry | None:
    return row and dict(zip(row, exact(map(value_of, row.values())), strict=True))


class EntryFollower(shops.RowFollower):
    kind = "entries"

    def _brief(self, table: str, row: Entry | None) -> Any:
        return exact_row(row)


def audit(user: User, ledger: str) -> None:
    """Sends ids of every age again, which nodes may have to find in the bucket. Then reads all."""
    sendings = [e for e in record.load(user.wire.target.folder, "clerks") if e["kind"] == "sending"]
    saved = [s for s in sendings if s["volume"] == ledger and s["id"] and s["outcome"] == "saved"]

    def resend(sending: Entry) -> None:
        clerk = Clerk(User(user.wire, f"audit-{sending['id']}", 0), ledger)
        clerk.settle(sending["shape"], sending["id"], is_audit=True)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(resend, user.rng.sample(saved, min(len(saved), 40))))
    shops.follow_rows(user, ledger, "rows", None, EntryFollower)
