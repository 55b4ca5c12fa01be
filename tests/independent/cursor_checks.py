"""The promises of named consumers and of retention."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .model import Findings, Model
from .record import Entry


class Cursors:
    """What was sent to be saved, and what was acknowledged, by consumer and volume."""

    def __init__(self, model: Model) -> None:
        self.saves: dict[str, dict[str, list[Entry]]] = defaultdict(lambda: defaultdict(list))
        for entry in model.of("save"):
            for volume, lsn in entry["cursors"].items():
                self.saves[entry["consumer"]][volume].append(entry | {"lsn": lsn})
        self.removals: dict[str, list[Entry]] = defaultdict(list)
        for entry in model.of("remove"):
            self.removals[entry["consumer"]].append(entry)

    def may_be_removed(self, consumer: str, at: float) -> bool:
        return any(removal["t0"] < at for removal in self.removals[consumer])

    def possible(self, consumer: str, volume: str, entry: Entry) -> set[int | None]:
        """The cursors that it may have had during a request. `None` is no cursor."""
        saves = [save for save in self.saves[consumer][volume] if save["t0"] < entry["t1"]]
        # A save that gets `expired` stores nothing.
        saves = [save for save in saves if save["status"] != 410]
        stored = [save for save in saves if save["status"] == 200]
        removed = any(r["status"] == 200 and r["t1"] < entry["t0"] for r in self.removals[consumer])
        if removed and stored == saves:
            return {None}
        floor = max((save["lsn"] for save in stored if save["t1"] < entry["t0"]), default=-1)
        lsns = {save["lsn"] for save in saves if save["lsn"] >= floor}
        return lsns | {None} if floor < 0 or self.may_be_removed(consumer, entry["t1"]) else lsns

    def holds(self, volume: str, at: float) -> float:
        """The highest LSN that can be the oldest by then. As the oldest LSN never falls, a save
        that is acknowledged only later binds it too."""
        bound = math.inf
        for consumer, volumes in self.saves.items():
            saves = volumes.get(volume, [])
            saved = [save["lsn"] for save in saves if save["status"] == 200]
            if saved and not self.may_be_removed(consumer, at):
                sent = [save["lsn"] for save in saves if save["t0"] < at]
                bound = min(bound, max([min(saved), *sent]))
        return bound


def cursors_are_kept_and_only_rise(model: Model) -> Findings:
    cursors = Cursors(model)
    followers = {feed.get("consumer") for feed in model.of("feed") if "prefix" in feed}
    for entry in model.of("cursors", status=200):
        told = {at["volume"]: at for at in entry["answer"]["positions"]}
        # A volume that is listed only for its lag counts from its first commit.
        saved = {v: at["after"] for v, at in told.items() if at["after"] or not at.get("unsaved")}
        for volume in {*told, *cursors.saves[entry["consumer"]]}:
            possible = cursors.possible(entry["consumer"], volume, entry)
            if saved.get(volume) not in possible:
                yield f"the cursor in {volume} is none of {possible}", entry
        for volume, position in told.items():
            if position["head"] not in model.volumes[volume].possible_heads(entry):
                yield f"the head of {volume} is wrong or stale", entry
            if position.get("unsaved") and (volume in saved or entry["consumer"] not in followers):
                yield f"{volume} is listed as unsaved, but has a cursor or was not followed", entry


def consumers_resume_from_their_cursors(model: Model) -> Findings:
    cursors = Cursors(model)
    for feed in model.of("feed", status=200):
        if "consumer" in feed and "started" in feed:
            during = {"t0": feed["t0"], "t1": feed["started"]}
            for volume in {*feed["cursors"], *cursors.saves[feed["consumer"]]}:
                possible = {lsn or 0 for lsn in cursors.possible(feed["consumer"], volume, during)}
                if (start := feed["cursors"].get(volume, 0)) not in possible:
                    yield f"{volume} began after {start}, which is none of {possible}", during


def workers_miss_nothing(model: Model) -> Findings:
    for entry in model.of("workers"):
        printed = {(e["volume"], e["lsn"], e["checksum"]) for life in entry["lives"] for e in life}
        logs = (model.volumes[name].log for name in model.run["volumes"])
        true = {(c["volume"], c["lsn"], c["checksum"]) for log in logs for c in log}
        if missed := true - printed:
            yield "no worker got these commits", sorted(missed)
        if stray := printed - true:
            yield "a worker got commits that are not in the history", sorted(stray)


def is_of_many(entry: Entry) -> bool:
    return "prefix" in entry or len(entry["cursors"]) > 1


def expiries(model: Model) -> Iterator[tuple[Entry, str, float, int]]:
    """Each `expired` of one volume: the volume, the lowest LSN asked for, and the oldest."""
    for entry in (entry for entries in model.entries.values() for entry in entries):
        error = entry.get("ended") or entry.get("answer", {})
        # The checks of forks and of recoveries judge their own.
        if error.get("error") != "expired" or entry["kind"].startswith(("family_", "recovered")):
            continue
        if entry["kind"] in ("feed", "save"):
            cursors = entry["cursors"] | {e["volume"]: e["lsn"] for e in entry.get("events", [])}
            if is_of_many(entry):
                continue
            [(volume, asked)] = cursors.items()
        elif entry["kind"] == "timed":
            volume = entry["volume"]
            asked = model.volumes[volume].lsn_at(entry["query"]["time"])
        else:
            volume, named = entry["volume"], entry.get("plan") or entry["query"]
            lsns = (named[name] for name in ("lsn", "after", "base", "from", "to") if name in named)
            asked = min(lsns, default=math.inf)
        yield entry | {"events": None}, volume, asked, error["oldest"]


def retention_under_load(model: Model) -> dict[str, int]:
    """How often clients met retention while they still ran, and so could race with it."""
    audit = min((entry["t0"] for entry in model.of("audit")), default=math.inf)
    met = [(entry, (v, oldest)) for entry, v, _, oldest in expiries(model) if entry["t1"] < audit]
    return {
        "trims before the audit": len({trim for _, trim in met}),
        "refused saves before the audit": sum(entry["kind"] == "save" for entry, _ in met),
    }


def retention_passes_no_cursor(model: Model) -> Findings:
    cursors = Cursors(model)
    for entry, volume, _, oldest in expiries(model):
        if oldest > (held := cursors.holds(volume, entry["t1"])):
            yield f"the oldest LSN is {oldest}, past a saved cursor at {held}", entry
    # Whoever follows or saves many volumes is never behind the guard.
    for entry in model.of("feed", "save"):
        error = entry.get("ended") or entry["answer"]
        if error.get("error") == "expired" and is_of_many(entry):
            yield "expired, though a saved cursor was further back", entry | {"events": None}


def only_old_history_expires(model: Model) -> Findings:
    retention = model.run["retention"] or math.inf
    for entry, volume, asked, oldest in expiries(model):
        if asked >= oldest:
            yield f"LSN {asked} is not before the oldest", entry
        elif oldest > model.volumes[volume].ceiling(entry["t1"] - retention):
            yield f"the commit {oldest} is younger than the retention", entry
