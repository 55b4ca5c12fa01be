"""The promises about ids of transactions, final results, exact values and origins."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import lru_cache
from typing import Any

from .ledgers import COLUMNS, LOOKS, TRIALS, draw_values, exact
from .model import Findings, Model, Timeline
from .record import Entry
from .shop_checks import EXCUSED, audited_events, next_id, shops_of
from .sql import UNKNOWN

NOT_NULL = "SQLITE_CONSTRAINT_NOTNULL"
ORIGINS = ("import", "restore", "migration")


def entered(event: Entry) -> list[Entry]:
    return [r["after"] for r in event["rows"] if (r["table"], r["op"]) == ("entries", "insert")]


class Ledger(Timeline):
    """Which sending made each commit, and the last entry after it, by the audit's feed."""

    def __init__(self, model: Model, events: list[Entry], sendings: list[Entry]) -> None:
        self.events = [{}, *events]
        self._by_key = {sending["key"]: sending for sending in sendings}
        self._empty = {sending["lsn"]: sending for sending in sendings if is_empty(sending)}
        self._empty |= {s["lsn"]: s for s in sendings if is_empty(s) and s["outcome"] == "saved"}
        self._unknown = {s["id"]: s for s in reversed(sendings) if s["outcome"] == "unknown"}
        self.sendings: list[Entry] = [{}, {}, *map(self._sender, events[1:])]
        self.lsn_of = {s["key"]: lsn for lsn, s in enumerate(self.sendings) if s}
        self.lsns_of_id: dict[str, list[int]] = defaultdict(list)
        for lsn, sending in enumerate(self.sendings):
            if sending.get("id"):
                self.lsns_of_id[sending["id"]].append(lsn)
        self.lasts: list[Any] = [[]]
        rows: dict[int, Entry] = {}
        self.with_wrong_ids: list[Entry] = []
        for event in events:
            changes = (row for row in event["rows"] if row["table"] == "entries")
            for change in changes:
                number = change["key"]["number"]
                is_new = change["op"] == "insert" and not event.get("origin")
                if is_new and number != next_id(model, number, max(rows, default=0), event["lsn"]):
                    self.with_wrong_ids.append(event)
                rows.pop(change["key"]["number"], None)
                rows |= {change["key"]["number"]: change["after"]} if change["after"] else {}
            last = rows.get(max(rows, default=0))
            self.lasts.append([[last[name] for name in ("number", *COLUMNS)]] if last else [])
        self.set_sent([sending.get("t0", -math.inf) for sending in self.sendings])
        self.set_acks([(-math.inf, 1), *((s["t1"], s["lsn"]) for s in sendings if s["lsn"])])

    def _sender(self, event: Entry) -> Entry:
        if event["id"] in self._by_key:
            return self._by_key[event["id"]]
        if event["rows"]:
            return self._by_key.get(" and ".join(row["key"][1:-1] for row in entered(event)), {})
        # A commit without rows has no key. It is of the sending that was told its LSN, or of one
        # with the same id whose outcome was unknown.
        told = self._empty.get(event["lsn"], {})
        return told if told.get("outcome") == "saved" else self._unknown.get(told.get("id", ""), {})

    def had(self, name: str, at: float) -> bool:
        """Whether a commit with this id was known to be saved by then."""
        return any(lsn <= self.floor(at) for lsn in self.lsns_of_id[name])


def is_empty(sending: Entry) -> bool:
    return bool(sending["shape"] == "empty" and sending["lsn"])


@lru_cache(1)
def ledgers_of(model: Model) -> dict[str, Ledger]:
    in_order = sorted(model.of("sending"), key=lambda sending: sending["t0"])
    return {
        name: Ledger(
            model,
            audited_events(model, "entries", name),
            [s for s in in_order if s["volume"] == name],
        )
        for name in model.run["ledgers"]
    }


def sendings(model: Model, *outcomes: str) -> list[tuple[Ledger, Entry]]:
    ledgers = ledgers_of(model)
    return [(ledgers[s["volume"]], s) for s in model.of("sending") if s["outcome"] in outcomes]


def an_id_applies_once(model: Model) -> Findings:
    for ledger in ledgers_of(model).values():
        for name, lsns in ledger.lsns_of_id.items():
            if len(lsns) > 1:
                yield f"the id {name} is saved at {lsns}", ledger.sendings[lsns[-1]]
        for lsn, event in enumerate(ledger.events[2:], 2):
            if ledger.lsn_of.get(ledger.sendings[lsn].get("key")) != lsn:
                yield "nobody sent this commit, or it is there twice", event


def a_sending_is_told_what_happened(model: Model) -> Findings:
    for ledger, sending in sendings(model, "saved", "refused", "read"):
        told = sending["lsn"] if sending["outcome"] == "saved" else None
        if (found := ledger.lsn_of.get(sending["key"])) != told:
            yield f"{sending['outcome']}, but the history has it at {found}", sending


def already_saved_names_the_commit(model: Model) -> Findings:
    for ledger, sending in sendings(model, "already saved"):
        lsns = ledger.lsns_of_id[sending["id"]]
        if sending["lsn"] not in lsns or str(sending["lsn"]) not in sending["message"]:
            yield f"the history has its id at {lsns}", sending
        elif sending["key"] in ledger.lsn_of and sending["shape"] != "random":
            yield "this very sending is saved, and a replay would have given its results", sending


def a_saved_id_stops_the_statements(model: Model) -> Findings:
    for ledger, sending in sendings(model, "read", "refused"):
        if sending["code"] in (None, NOT_NULL) and ledger.had(sending["id"], sending["t0"]):
            yield "it ran on, though its id was saved", sending


def an_unknown_outcome_names_its_commit(model: Model) -> Findings:
    for ledger, sending in sendings(model, "unknown"):
        if sending["code"] == "OUTCOME_UNKNOWN" and sending["shape"] != "empty":
            lsn = ledger.lsn_of.get(sending["key"])
            if lsn and ledger.events[lsn]["id"] != sending["commit"]:
                yield f"its commit at {lsn} has the id {ledger.events[lsn]['id']}", sending
            if re.findall(r"LSN (\d+)", sending["message"]) not in ([], [str(lsn)]):
                yield f"the history has it at {lsn}", sending


def final_results_rest_on_saved_commits(model: Model) -> Findings:
    ledgers = ledgers_of(model)
    looks = [(ledgers[look["volume"]], look) for look in model.of("look") if not look["code"]]
    for ledger, entry in looks + sendings(model, "read"):
        lsns = ledger.possible_heads(entry)
        if not any(entry["saw"] == [last] for last in ledger.lasts[lsns.start : lsns.stop]):
            yield f"wrong, stale or never saved, with the head in {lsns}", entry
    for ledger, sending in sendings(model, "saved"):
        if sending["saw"] and sending["saw"] != ledger.lasts[sending["lsn"] - 1 : sending["lsn"]]:
            yield "it read something other than the state before its commit", sending


def values_are_exact(model: Model) -> Findings:
    """What queries give is compared with these same rows."""
    for ledger in ledgers_of(model).values():
        for event in ledger.with_wrong_ids:
            yield "its id is not above the last, or ids grow too fast", event
        for event, sending in zip(ledger.events, ledger.sendings, strict=False):
            if sending and sending["shape"] not in ("restore", "empty"):
                sent = exact(draw_values(sending["key"]))
                if [[row[name] for name in COLUMNS] for row in entered(event)] != [sent]:
                    yield f"the values that were sent are {sent}", event


def entry_events_agree(model: Model) -> Findings:
    for feed in model.of("entries"):
        [(name, cursor)] = feed["cursors"].items()
        events = ledgers_of(model)[name].events
        for lsn, event in enumerate(feed["events"], cursor + 1):
            true = events[lsn] if lsn < len(events) else {}
            if event["lsn"] != lsn or event | {"at": None} != true | {"at": None}:
                yield f"out of order, or not what the final history has at {lsn}", event


def origins_are_true(model: Model) -> Findings:
    ledgers, shops = ledgers_of(model), shops_of(model)
    made = {name: [s.get("shape") for s in ledger.sendings] for name, ledger in ledgers.items()}
    made |= {name: [sale.get("mode") for sale in shop.sales] for name, shop in shops.items()}
    for feed in model.of("entries", "rows"):
        for event in feed["events"]:
            for what in made[event["volume"]][event["lsn"] : event["lsn"] + 1]:
                if event.get("origin") != (what if what in ORIGINS else None):
                    yield f"it was made as: {what}", event | {"rows": None}


def clerks_get_documented_errors(model: Model) -> Findings:
    for entry in model.of("sending", "look"):
        own = [NOT_NULL] if entry["shape"] == "failing" else []
        own += ["ALREADY_SAVED"] if entry.get("id") else []
        if entry["code"] and entry["code"] not in (*EXCUSED[entry["way"]], *UNKNOWN, *own):
            yield f"{entry['code']}, which no fault excuses", entry
    for entry in model.of("entries", "rewrite"):
        error = (entry.get("ended") or entry["answer"]).get("error", "unavailable")
        if error not in ("unavailable", "overloaded", "conflict", "outcome_unknown"):
            yield "an error that no fault excuses", entry | {"events": None}


def tally(model: Model) -> Counter[str]:
    counts = Counter(f"sending {s['code'] or s['outcome']}" for s in model.of("sending"))
    for ledger in ledgers_of(model).values():
        counts.update(f"entered: {s['shape']}" for s in ledger.sendings if s)
        counts.update(f"entered, and told {s['outcome']}" for s in ledger.sendings if s)
    counts.update(f"look: {look['shape']}" for look in model.of("look") if not look["code"])
    counts["ids found by the audit"] = sum("is_audit" in s for s in model.of("sending"))
    counts["trials of a saved id"] = sum(
        sending["shape"] in TRIALS for _, sending in sendings(model, "already saved")
    )
    return +counts


def the_ledgers_have_substance(model: Model) -> Findings:
    counts = tally(model)
    needed = ["sending saved", "sending ALREADY_SAVED", "ids found by the audit"]
    sums = {name: counts[name] for name in needed}
    sums["looks"] = sum(counts[f"look: {shape}"] for shape in LOOKS)
    yield from (("too few to judge by", item) for item in sums.items() if item[1] < 10)
    if not any(counts[f"entered: {origin}"] for origin in ORIGINS):
        yield "no commit has an origin", counts


CHECKS: tuple[Callable[[Model], Findings], ...] = (
    an_id_applies_once,
    a_sending_is_told_what_happened,
    already_saved_names_the_commit,
    a_saved_id_stops_the_statements,
    an_unknown_outcome_names_its_commit,
    final_results_rest_on_saved_commits,
    values_are_exact,
    entry_events_agree,
    origins_are_true,
    clerks_get_documented_errors,
    the_ledgers_have_substance,
)
