"""The promises of SQL in the past, of `sql --prefix`, of dry runs, and of a fork's rows."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Callable

from .analysts import COLUMNS
from .model import Findings, Model
from .record import Entry, moment
from .shop_checks import EXCUSED, Shop, shops_of
from .sql import UNKNOWN, Rows


def lsns_meant(shop: Shop, entry: Entry) -> set[int]:
    """A commit is dated before it is saved, so a recent time may yet get a later one."""
    at, heads = entry["at"], shop.possible_heads(entry)
    if "time" not in at:
        return {at["lsn"]} if at else {*heads}
    last = bisect_right(shop.events, moment(at["time"]), 1, key=lambda e: moment(e["time"])) - 1
    return {min(last, head) for head in heads}


def true_answers(shop: Shop, entry: Entry) -> list[Rows]:
    seen = (shop.seen(entry["looks"], lsn) for lsn in lsns_meant(shop, entry))
    return [
        [[*row, next((sale[1] for sale in last if sale), None)] for row in stock if row]
        for last, stock in seen
    ]


def the_past_is_exact_and_read_only(model: Model) -> Findings:
    for entry in model.of("past query"):
        true = true_answers(shops_of(model)[entry["volume"]], entry)
        if any(answer not in true for answer in entry["answers"]):
            yield f"the rows then were {true}", entry
        if entry["wrote"]:
            yield "a write to the past was taken", entry
        refusal = "FORBIDDEN" if len(entry["answers"]) == 2 else None
        if entry["code"] not in (None, refusal, *EXCUSED["http"], *UNKNOWN):
            yield "an error that no fault excuses", entry


def a_fork_starts_with_every_row(model: Model) -> Findings:
    for feed in model.of("fork rows"):
        shop = shops_of(model)[parent := feed["fork"]["volume"]]
        true = [
            (1, f"fork of {parent} at LSN {lsn}", "import", ["insert"], shop.sums[lsn])
            for lsn in lsns_meant(shop, feed["fork"])
        ]
        for event in feed["events"]:
            if tuple(map(event.get, ("lsn", "note", "origin", "ops", "sum"))) not in true:
                yield f"its first commit is {true}", feed
    for entry in model.of("shop fork", "fork rows", "fork deletion"):
        error = (entry.get("ended") or entry["answer"]).get("error")
        if error not in (None, "unavailable", "overloaded", "outcome_unknown"):
            yield "an error that no fault excuses", entry


def a_survey_answers_for_each_volume_or_names_it(model: Model) -> Findings:
    for run in model.of("survey"):
        named = {line["volume"] for line in run["log"] if "volume" in line}
        # If it cannot list the volumes, or is killed, it claims nothing of those that it left out.
        is_whole = run["exit"] == 0 or (run["exit"] == 1 and named) or run["is_last"]
        shops = {name: s for name, s in shops_of(model).items() if name.startswith(run["prefix"])}
        for name, shop in shops.items():
            rows = [[*map(row.get, COLUMNS)] for row in run["out"] if row["volume"] == name]
            is_due = run["is_last"] or (is_whole and name not in named)
            if (rows or is_due) and rows not in (true := true_answers(shop, run)):
                yield f"{name} has {true}", run
        failing = {name for name in model.run["ledgers"] if name.startswith(run["prefix"])}
        if (named and run["exit"] == 0) or (is_whole and not run["at"] and failing - named):
            yield "it hides that a volume failed", run
        if any(row["volume"] not in shops for row in run["out"]):
            yield "rows of another volume", run


def a_dry_run_foretells_and_leaves_nothing(model: Model) -> Findings:
    """If it changed a shop, `sales_are_serial` finds a commit that nobody sent."""
    due = dict.fromkeys(model.run["shops"], "migrated")
    due |= dict.fromkeys(model.run["ledgers"], "failed")
    for run in model.of("rehearsal"):
        states = {line["volume"]: line["state"] for line in run["out"] if "state" in line}
        if any(
            due.get(v) != "migrated" and s in ("migrated", "current") for v, s in states.items()
        ):
            yield "it passed a volume in which the script fails", run
        if run["is_last"] and (run["exit"], states) != (1, due):
            yield f"after the faults it must exit with 1 and tell {due}", run
    for listing in model.of("rehearsal forks", status=200):
        if listing["answer"]["volumes"]:
            yield "a run that ended has left forks", listing


def tally(model: Model) -> Counter[str]:
    counts = Counter(f"past query {entry['code'] or 'ok'}" for entry in model.of("past query"))
    counts["past answers"] = len(model.of("past query", status=200))
    counts["forks' first rows"] = sum(len(feed["events"]) for feed in model.of("fork rows"))
    counts.update(f"{e['kind']} exits with {e['exit']}" for e in model.of("survey", "rehearsal"))
    return counts


def the_analysts_have_substance(model: Model) -> Findings:
    counts = tally(model)
    for name in ("past answers", "forks' first rows"):
        if not counts[name]:
            yield "none to judge by", name


CHECKS: tuple[Callable[[Model], Findings], ...] = (
    the_past_is_exact_and_read_only,
    a_fork_starts_with_every_row,
    a_survey_answers_for_each_volume_or_names_it,
    a_dry_run_foretells_and_leaves_nothing,
    the_analysts_have_substance,
)
