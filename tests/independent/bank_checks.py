"""The promises about replayed transactions, migrations, and feeds that start from a snapshot."""

import sqlite3
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from functools import lru_cache

from .banks import BALANCES, SLIPS, accounts_of, fingerprint, schema
from .model import Findings, Model
from .record import Entry
from .shop_checks import EXCUSED, next_id
from .sql import UNKNOWN

CLAIMED = "SQLITE_CONSTRAINT_PRIMARYKEY"


def result_of(db: sqlite3.Connection, sql: str) -> Entry:
    """What plain SQLite tells, in the record's form."""
    try:
        cursor = db.execute(sql)
    except sqlite3.Error as error:
        return {"sql": sql, "error": error.sqlite_errorname}
    if sql.startswith("SELECT"):
        return {"sql": sql, "rows": [list(row) for row in cursor]}
    if sql.startswith("INSERT"):
        return {"sql": sql, "rowid": cursor.lastrowid}
    return {"sql": sql} | ({"count": cursor.rowcount} if cursor.rowcount >= 0 else {})


class Bank:
    """Plain SQLite runs the saved transactions one by one, in the order of the log."""

    def __init__(self, model: Model, audit: Entry) -> None:
        name, self.head, self.notes = audit["volume"], audit["head"], audit["notes"]
        self.transfers = [t for t in model.of("transfer") if t["volume"] == name]
        self.exports = [e for e in model.of("statement", status=200) if e["volume"] == name]
        self.feeds = [feed for feed in model.of("mirror") if name in feed["cursors"]]
        self.mirrored = [event for feed in self.feeds for event in feed["events"]]
        wanted = {seen["lsn"] for seen in self.exports + self.mirrored if "sum" in seen}
        by_note = {f"teller {transfer['key']}": transfer for transfer in self.transfers}
        self.lsns: dict[str, list[int]] = {transfer["key"]: [] for transfer in self.transfers}
        self._model = model
        self.sums: dict[int, str] = {}
        self.slips: dict[int, str] = {}
        self.results: dict[str, list[Entry]] = {}
        with closing(sqlite3.connect(":memory:", isolation_level=None)) as db:
            db.create_function("fencepost_note", 1, lambda _: None)
            db.executescript(";".join(schema(name)))
            for lsn, note in enumerate(self.notes, 1):
                if transfer := by_note.get(note):
                    self.lsns[transfer["key"]].append(lsn)
                    self._run(db, transfer)
                if lsn in wanted:
                    self.sums[lsn] = fingerprint(db.execute(BALANCES))
                    self.slips[lsn] = fingerprint(db.execute(SLIPS))

    def _run(self, db: sqlite3.Connection, transfer: Entry) -> None:
        self.results[transfer["key"]] = [self._step(db, step) for step in transfer["steps"]]
        if "write" in transfer:
            db.execute(transfer["write"])
        db.commit()

    def _step(self, db: sqlite3.Connection, told: Entry) -> Entry:
        """A slip's number may skip some."""
        true = result_of(db, told["sql"])
        if "rowid" in true and "rowid" in told and told["sql"].startswith("INSERT INTO slips"):
            number = next_id(self._model, told["rowid"], true["rowid"] - 1, len(self.results) + 1)
            db.execute("UPDATE slips SET number = ? WHERE number = ?", (number, true["rowid"]))
            true["rowid"] = number
        return true


@lru_cache(1)
def banks_of(model: Model) -> list[Bank]:
    return [Bank(model, audit) for audit in model.of("bank")]


def transfers(model: Model) -> list[tuple[Bank, Entry]]:
    return [(bank, transfer) for bank in banks_of(model) for transfer in bank.transfers]


def a_transfer_is_told_what_happened(model: Model) -> Findings:
    for bank, transfer in transfers(model):
        lsns, outcome = bank.lsns[transfer["key"]], transfer["outcome"]
        due = {"saved": transfer["lsns"][-1:], "unknown": lsns[:1]}.get(outcome, [])
        if lsns != due:
            yield f"{outcome}, but the history has it at {lsns}", transfer


def replayed_transactions_are_serial(model: Model) -> Findings:
    for bank, transfer in transfers(model):
        for told, true in zip(
            transfer["steps"], bank.results.get(transfer["key"], []), strict=False
        ):
            if told != true and "fencepost_note" not in told["sql"]:
                yield f"just before its commit, SQLite gives {true}", transfer


def banks_are_whole_at_every_lsn(model: Model) -> Findings:
    for bank in banks_of(model):
        for export in bank.exports:
            if (export["integrity"], export["sum"]) != ("ok", bank.sums.get(export["lsn"])):
                yield "unsound, or not the rows at its LSN", export
            elif export["slips"] != bank.slips[export["lsn"]]:
                yield "not the slips, with the numbers that their tellers were told", export


def mirrors_are_exact(model: Model) -> Findings:
    for bank in banks_of(model):
        for feed in bank.feeds:
            [(name, cursor)] = feed["cursors"].items()
            for event in feed["events"]:
                is_snapshot = event["origin"] == "snapshot"
                if is_snapshot != (cursor == 0) or (cursor and event["lsn"] != cursor + 1):
                    yield f"out of order after {cursor}", event
                if "had" in event or event.get("sum") not in (None, bank.sums.get(event["lsn"])):
                    yield "the copy is not the volume at this LSN", event
                if event["origin"] and event["rows"] != (accounts_of(name) if is_snapshot else 0):
                    yield "a snapshot has every row, and a new column has none", event
                cursor = event["lsn"]


def each_script_applies_once(model: Model) -> Findings:
    for run in model.of("migration"):
        if run["is_last"] and run["exit"] != 0:
            yield "it does not finish after the faults", run
    done = max((run["scripts"] for run in model.of("migration") if run["exit"] == 0), default=0)
    for bank in banks_of(model):
        if bank.head.get("scripts") != list(range(1, done + 1)):
            yield f"the command has reported {done} scripts", bank.head
        if bank.head.get("indexes") != ([f"by_{done}"] if done else []):
            yield f"it must have the index of script {done} alone", bank.head


def tellers_get_documented_errors(model: Model) -> Findings:
    for _, transfer in transfers(model):
        errors = {step.get("error") for step in transfer["steps"]} - {None, CLAIMED}
        if errors or transfer["code"] not in (None, *EXCUSED["http"], *UNKNOWN):
            yield "an error that no fault excuses", transfer
    for feed in model.of("mirror"):
        error = (feed.get("ended") or feed["answer"]).get("error", "unavailable")
        if error not in ("unavailable", "overloaded"):
            yield "an error that no fault excuses", feed | {"events": None}


def tally(model: Model) -> Counter[str]:
    counts = Counter(f"transfer {t['code'] or t['outcome']}" for _, t in transfers(model))
    for _, transfer in transfers(model):
        if transfer["outcome"] == "saved":
            first, *_, last = transfer["lsns"]
            is_deferred = transfer["steps"][0]["sql"] == "BEGIN"
            counts["deferred, and passed by a commit"] += is_deferred and last > first + 1
            counts["silent, and saved"] += transfer["silence"] > 0
    for bank in banks_of(model):
        counts["snapshots"] += sum(event["origin"] == "snapshot" for event in bank.mirrored)
        counts["commits that build an index"] += sum("builds the" in note for note in bank.notes)
    counts.update(f"migrate exits with {run['exit']}" for run in model.of("migration"))
    return +counts


def the_banks_have_substance(model: Model) -> Findings:
    counts = tally(model)
    needed = {"transfer saved": 10, "deferred, and passed by a commit": 1, "snapshots": 1}
    needed |= {"commits that build an index": 1} if model.of("migration") else {}
    yield from (("too few to judge by", n) for n, least in needed.items() if counts[n] < least)


CHECKS: tuple[Callable[[Model], Findings], ...] = (
    a_transfer_is_told_what_happened,
    replayed_transactions_are_serial,
    banks_are_whole_at_every_lsn,
    mirrors_are_exact,
    each_script_applies_once,
    tellers_get_documented_errors,
    the_banks_have_substance,
)
