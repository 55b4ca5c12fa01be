"""Banks, whose tellers read in one request, and write what follows from that in a later one.

A teller touches few accounts, so most of its transactions are replayed and go on. Each commit has
its transaction's key as its note. The bank `vault` is large enough to have a home, and to have its
indexes built aside. In the small bank `branch`, tellers also fall silent while they write.
"""

import json
import sqlite3
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPException
from multiprocessing.synchronize import Event
from typing import Any

from . import shops
from .clients import User, insist, read_whole_log
from .follower import Follower
from .record import Entry, digest
from .sql import UNKNOWN, Failure, Http, value_of
from .wire import NO_ANSWER, Wire

COLUMNS = ("account", "balance", "last")
BALANCES = f"SELECT {', '.join(COLUMNS)} FROM accounts"
SLIPS = "SELECT * FROM slips"
SERIES = "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < {})"
NOTE = "SELECT fencepost_note('teller {}')"
# What each depends on: rows, a range, a count, an error, a new row's id, or undone writes.
SHAPES = ("rows", "range", "count", "error", "rowid", "savepoint")


def accounts_of(bank: str) -> int:
    return 3000 if bank.endswith("vault") else 100


def schema(bank: str) -> list[str]:
    series = SERIES.format(accounts_of(bank))
    return [
        "CREATE TABLE accounts(account INTEGER PRIMARY KEY, balance, last, label)",
        "CREATE TABLE claims(claim INTEGER PRIMARY KEY, owner)",
        "CREATE TABLE slips(number INTEGER PRIMARY KEY, key)",
        "CREATE TABLE scripts(script)",
        "CREATE TABLE ballast(weight)",
        f"{series} INSERT INTO accounts SELECT i, 1000, 'opening', hex(zeroblob(200)) FROM n",
        f"{series} INSERT INTO ballast SELECT zeroblob(2500) FROM n",
    ]


def fingerprint(rows: Iterable[Iterable[Any]]) -> str:
    return digest(json.dumps(sorted(map(list, rows))).encode())


class Window(Http):
    """A stream whose statements run whatever became of the one before."""

    def ask(self, statements: list[str], is_last: bool) -> tuple[list[Entry], int]:
        requests: list[Entry] = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
        answer = self._post([*requests, {"type": "close"}] if is_last else requests)
        return list(map(told, statements, answer["results"])), answer["lsn"]


def told(sql: str, outcome: Entry) -> Entry:
    if outcome["type"] == "error":
        return {"sql": sql, "error": outcome["error"]["code"]}
    result = outcome["response"]["result"]
    if sql.startswith("SELECT"):
        return {"sql": sql, "rows": [list(map(value_of, row)) for row in result["rows"]]}
    if sql.startswith("INSERT"):
        return {"sql": sql, "rowid": int(result["last_insert_rowid"])}
    is_counted = sql.startswith(("UPDATE", "DELETE"))
    return {"sql": sql} | ({"count": result["affected_row_count"]} if is_counted else {})


class Teller:
    def __init__(self, user: User, bank: str) -> None:
        self.user, self.bank = user, bank

    def _account(self) -> int:
        rng = self.user.rng
        return rng.randrange(12 if rng.random() < 0.6 else accounts_of(self.bank))

    def _middle(self, shape: str, key: str) -> list[str]:
        account, claim = self._account(), self.user.rng.randrange(3)
        pay = f"UPDATE accounts SET balance = balance + 1 WHERE account = {account}"
        return {
            "rows": [f"{BALANCES} WHERE account = {account}"],
            "range": ["SELECT claim FROM claims ORDER BY claim"],
            "count": [f"DELETE FROM claims WHERE claim = {claim}", f"{pay} AND balance % 2"],
            "error": [f"INSERT INTO claims VALUES ({claim}, '{key}')"],
            "rowid": [f"INSERT INTO slips(key) VALUES ('{key}')"],
            "savepoint": ["SAVEPOINT s", pay, "ROLLBACK TO s", "RELEASE s"],
        }[shape]

    def transact(self, silence_s: float) -> None:
        """Writes a balance that it has worked out itself, so a stale read would lose money."""
        rng, key, account = self.user.rng, self.user.key(), self._account()
        link, shape = Window(self.user.wire, self.bank, rng), rng.choice(SHAPES)
        begin = "BEGIN IMMEDIATE" if rng.random() < (0.5 if silence_s else 0.1) else "BEGIN"
        end = rng.choices(("COMMIT", "ROLLBACK", None), (20, 2, 2 if silence_s else 0))[0]
        seen: Entry = {"t0": time.monotonic(), "steps": [], "lsns": [], "code": None}

        def ask(statements: list[str]) -> None:
            seen["may_commit"] = statements[-1] == "COMMIT"
            steps, lsn = link.ask(statements, statements[-1] == end)
            seen["steps"] += steps
            seen["lsns"].append(lsn)

        try:
            ask([begin, f"{BALANCES} WHERE account = {account}"])
            [[_, balance, _]] = seen["steps"][1]["rows"]
            time.sleep(rng.uniform(0, 0.06))
            ask([NOTE.format(key), *self._middle(shape, key)])
            time.sleep(silence_s)
            change = f"balance = {balance + rng.randint(-9, 9)}, last = '{key}'"
            seen["write"] = f"UPDATE accounts SET {change} WHERE account = {account}"
            if not end or rng.random() < 0.3:
                ask([seen.pop("write")])
            if end:
                ask([seen["write"], end] if "write" in seen else [end])
                seen.pop("write", None)
            outcome = "saved" if end == "COMMIT" else "left"
        except Failure as failure:
            seen |= {"code": failure.code, "message": str(failure)}
            outcome = "unknown" if seen["may_commit"] and failure.code in UNKNOWN else "refused"
        about = {"volume": self.bank, "key": key, "shape": shape, "silence": silence_s}
        self.user.wire.journal.add(
            "transfer", t1=time.monotonic(), outcome=outcome, **about, **seen
        )

    def work(self, stop: Event, pause_s: float, silences: tuple[float, ...]) -> None:
        while not stop.wait(self.user.rng.expovariate(1 / pause_s)):
            self.transact(self.user.rng.choice(silences))


class Mirror(Follower):
    """Keeps a copy of the accounts, which it now and then starts again from a snapshot."""

    kind = "mirror"
    stays_s = (2, 5)
    _last_id = "0"

    def _request(self) -> tuple[str, dict[str, str]]:
        [bank] = self.cursors
        if self._last_id == "0" or self.rng.random() < 0.3:
            self._last_id, self.cursors, self._copy = "0", {bank: 0}, dict[int, Entry]()
        return f"/v1/volumes/{bank}/feed?after={self._last_id}&table=accounts&snapshot=true", {}

    def _take(self, event: dict[str, str], seen: Entry) -> None:
        super()._take(event, seen)
        if event.get("event") != "commit":
            return
        commit, self._last_id = seen["events"].pop(), event["id"]
        for change in commit.get("schema", []):
            for row in self._copy.values():
                row |= change.get("added_columns", {})
        brief = {"lsn": commit["lsn"], "origin": commit.get("origin"), "rows": len(commit["rows"])}
        for row in commit["rows"]:
            had = self._copy.get(row["key"]["account"])
            self._copy[row["key"]["account"]] = row["after"]
            brief |= {"had": had, "before": row["before"]} if had != row["before"] else {}
        if brief["origin"] or self.rng.random() < 0.02:
            brief["sum"] = fingerprint([row[c] for c in COLUMNS] for row in self._copy.values())
        seen["events"].append(brief)

    def run(self, stop: Event) -> None:
        while not stop.is_set():
            self.connect(stop.is_set)


def export(user: User, bank: str, lsn: int | None = None) -> Entry:
    seen: Entry = {"t0": time.monotonic(), "status": NO_ANSWER}
    path = f"/v1/volumes/{bank}/export" + (f"?lsn={lsn}" if lsn else "")
    with suppress(OSError, HTTPException), user.wire.open(user.node(), path, seen) as response:
        data = response.read()
        seen["status"] = response.status
        if response.status == 200:
            seen |= {"lsn": int(response.headers["Fencepost-Lsn"]), **inspect(data)}
    return user.wire.journal.add("statement", volume=bank, **seen)


def inspect(file: bytes) -> Entry:
    with closing(sqlite3.connect(":memory:")) as db:
        db.deserialize(file)
        try:
            indexes = "SELECT name FROM sqlite_schema WHERE name LIKE 'by%'"
            return {
                "integrity": db.execute("PRAGMA integrity_check").fetchone()[0],
                "sum": fingerprint(db.execute(BALANCES)),
                "slips": fingerprint(db.execute(SLIPS)),
                "scripts": [script for [script] in db.execute("SELECT script FROM scripts")],
                "indexes": [name for [name] in db.execute(indexes)],
            }
        except sqlite3.DatabaseError as error:
            return {"integrity": str(error), "sum": None, "scripts": [], "indexes": []}


def staff(wire: Wire, seed: int, stop: Event) -> list[Callable[[], None]]:
    vault, branch = wire.target.banks
    users = (User(wire, f"teller{number}", seed) for number in range(100))
    jobs = [partial(Teller(next(users), vault).work, stop, 0.02, (0,)) for _ in range(5)]
    jobs += [partial(Teller(next(users), branch).work, stop, 0.1, (0,)) for _ in range(2)]
    # A node waits for twice the longest silence that it knows, so each outlasts the one before.
    jobs.append(partial(Teller(next(users), branch).work, stop, 0.5, (0.7, 0.7, 1.6, 3.4)))
    mirrors = [Mirror(wire, [bank], "accounts", f"{seed} {bank}") for bank in (vault, branch)]
    return [*jobs, *(partial(mirror.run, stop) for mirror in mirrors)]


def audit(user: User, bank: str) -> None:
    """Exports the head, and some states in which an index is being built."""
    # A commit settles those that are still on their way.
    insist(lambda: seal(user, bank))
    head = insist(partial(export, user, bank))
    log = read_whole_log(user.wire, user.node(), bank, kind="bank log")
    user.wire.journal.add("bank", volume=bank, notes=[c["note"] for c in log], head=head)
    builds = [commit["lsn"] for commit in log if commit["note"].startswith("builds the index")]
    for lsn in user.rng.sample(builds, min(len(builds), 8)):
        insist(partial(export, user, bank, lsn))


def seal(user: User, bank: str) -> Entry:
    with suppress(Failure):
        Http(user.wire, bank, user.rng).run(["INSERT INTO ballast VALUES (0)"], True)
        return {"status": 200}
    return {"status": NO_ANSWER}


def create(user: User) -> None:
    for bank in user.wire.target.banks:
        shops.create(user, [bank], schema(bank))
