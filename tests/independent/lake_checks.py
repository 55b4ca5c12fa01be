"""The promises of the sink."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from datetime import datetime, timedelta
from functools import cache

from .ledger_checks import ledgers_of
from .model import Findings, Model
from .record import Entry, moment
from .shop_checks import KEYS, operation, shops_of

CHANGE = ("table", "key", "op", "before", "after")
TYPES = {
    "entries": {
        **{"number": "int64", "key": "string", "whole": "int64", "real": "double"},
        **{"words": "string", "bytes": "binary", "anything": "binary", "luck": "int64"},
    },
    "prices": {"name": "string", "pence": "int64", "since": "string"},
}
FAULTS_OF_THE_BUCKET = ("lost replies", "store refuses", "store hangs")
TAKEN = "another `fencepost sink`"


def lakes(model: Model) -> set[str]:
    return {life["lake"] for life in model.of("sink")}


def commits_in(model: Model, lake: str) -> dict[tuple[str, int], list[Entry]]:
    commits = defaultdict(list)
    for file in model.of("file"):
        for event in file["events"] if file["lake"] == lake else ():
            commits[event["volume"], event["lsn"]].append(event | {"table": file["table"]})
    return {place: sorted(events, key=lambda e: e["seq"]) for place, events in commits.items()}


def true_commits(model: Model) -> Iterator[tuple[Entry, list[Entry]]]:
    """Each commit with its rows. Those of a ledger are in the feed's order."""
    for ledger in ledgers_of(model).values():
        yield from ((event, event["rows"]) for event in ledger.events[1:])
    for shop in shops_of(model).values():
        for event, changes in zip(shop.events[1:], shop.changes[1:], strict=False):
            rows = [
                (table, {KEYS[table]: key}, operation(*pair), *pair)
                for (table, key), pair in changes.items()
            ]
            yield event, [dict(zip(CHANGE, row, strict=True)) for row in rows]


def each_row_is_in_one_file(model: Model) -> Findings:
    for lake in lakes(model):
        commits = commits_in(model, lake)
        for commit, rows in true_commits(model):
            events = commits.pop((commit["volume"], commit["lsn"]), [])
            told, true = (
                [[row[name] for name in CHANGE] for row in side] for side in (events, rows)
            )
            if commit["volume"] in model.run["shops"]:
                told, true = (sorted(side, key=lambda row: str(row[:2])) for side in (told, true))
            if told != true or [event["seq"] for event in events] != list(range(len(rows))):
                yield f"the {lake} has {len(events)} of these rows: {true}", events
        for events in commits.values():
            yield f"the {lake} has a commit that the history lacks", events


@cache
def micros(time: str) -> int:
    return (moment(time) - datetime(1970, 1, 1)) // timedelta(microseconds=1)


def files_describe_their_commits(model: Model) -> Findings:
    commits = {(commit["volume"], commit["lsn"]): commit for commit, _ in true_commits(model)}
    for file in model.of("file"):
        if file["zone"] != "UTC":
            yield "its times are no instants", file | {"events": None}
        for event in file["events"]:
            if commit := commits.get((event["volume"], event["lsn"])):
                true = (micros(commit["time"]), commit["note"], commit.get("origin"))
                if (event["time"], event["note"], event["origin"]) != true:
                    yield f"its time, note and origin are {true}", event


def files_never_change(model: Model) -> Findings:
    last = {(file["lake"], file["path"]): file["digest"] for file in model.of("file")}
    for seen in model.of("glance"):
        if last.get((seen["lake"], seen["path"])) != seen["digest"]:
            yield "it appeared in part, has changed, or is gone", seen


def columns_keep_their_types(model: Model) -> Findings:
    first: dict[tuple[str, str], Entry] = {}
    for file in model.of("file"):
        declared = TYPES.get(file["table"]) or file["types"]
        if file["types"] != (due := first.setdefault((file["lake"], file["table"]), declared)):
            yield f"the types are {due}", file | {"events": None}


def sinks_keep_trying(model: Model) -> Findings:
    faults = [fault for fault in model.of("fault") if fault["name"] in FAULTS_OF_THE_BUCKET]
    for life in model.of("sink"):
        is_starting = life["lake"].startswith("bucket") and not life["wrote"]
        has_no_bucket = any(f["t0"] < life["t1"] and life["t0"] < f["t1"] for f in faults)
        is_displaced = TAKEN in life["said"] and (life["is_replaced"] or is_starting)
        if life["is_last"]:
            if life["exit"] != 0:
                yield "it does not catch up after the faults", life
        elif life["exit"] is not None and not is_displaced and not (is_starting and has_no_bucket):
            yield "it ended by itself", life


def tally(model: Model) -> Counter[str]:
    counts = Counter(f"{file['lake']} files" for file in model.of("file"))
    for life in model.of("sink"):
        counts[f"{life['lake']} sinks killed"] += life["wrote"] and life["exit"] is None
        counts["sinks that gave way"] += TAKEN in life["said"]
    counts["rows in files"] = sum(len(file["events"]) for file in model.of("file"))
    counts["files seen early"] = len(model.of("glance"))
    return +counts


def the_sinks_have_substance(model: Model) -> Findings:
    counts = tally(model)
    for name in ("files seen early", *(f"{lake} sinks killed" for lake in lakes(model))):
        if not counts[name]:
            yield "none to judge by", name


CHECKS: tuple[Callable[[Model], Findings], ...] = (
    each_row_is_in_one_file,
    files_describe_their_commits,
    files_never_change,
    columns_keep_their_types,
    sinks_keep_trying,
    the_sinks_have_substance,
)
