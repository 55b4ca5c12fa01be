"""The promises of forks."""

import math
from collections import defaultdict

from .backup_checks import on_record
from .model import ZERO_DIGEST, Findings, Model
from .record import PAGE, Entry, content, page_digests


def after(plan: Entry, state: bytes) -> bytes:
    pages = bytearray(state)
    for page, offset, length in plan.get("writes", []):
        start, pages = page * PAGE + (offset or 0), pages.ljust((page + 1) * PAGE, b"\0")
        pages[start : start + length] = content(plan["key"], page, offset, length)
    size = 0 if plan.get("delete") else plan.get("page_count", len(pages) // PAGE) * PAGE
    return bytes(pages[:size].ljust(size, b"\0"))


def may_have_expired(model: Model, entry: Entry, sent: dict[tuple[str, int], float]) -> bool:
    """Whether it starts from a state before the oldest, whose commit is past the retention."""
    plan, retention = entry.get("plan"), model.run["retention"]
    if not plan or not retention:
        return False
    (volume, lsn), oldest = start_of(entry), entry["answer"]["oldest"]
    return bool(lsn < oldest and sent.get((volume, oldest), math.inf) <= entry["t1"] - retention)


def start_of(commit: Entry) -> tuple[str, int]:
    plan = commit["plan"]
    return plan.get("parent", commit["volume"]), plan.get("lsn", plan["base"])


class Family:
    """What each state holds if it exists, when it was first sent, and when acknowledged."""

    def __init__(self, model: Model) -> None:
        self.sent: dict[tuple[str, int], float] = {}
        self.plans: dict[tuple[str, int], Entry] = {}
        self._acks: dict[str, list[tuple[float, int]]] = defaultdict(list)
        self._states: dict[tuple[str, int], bytes] = {}
        self._has_retention = bool(model.run["retention"])
        exports = model.of("family_export", status=200)
        events = (event for feed in model.of("family_feed") for event in feed["events"])
        self._seen = {e["volume"] for e in (*exports, *events) if not e.get("deleted")}
        for entry in model.of("family_commit"):
            plan = entry["plan"]
            place = entry["volume"], plan["base"] + 1
            self._states[place] = after(plan, self._states.get(start_of(entry), b""))
            self.plans[place] = plan
            self.sent.setdefault(place, entry["t0"])
            if entry["status"] == 200:
                self._acks[entry["volume"]].append((entry["t1"], place[1]))

    def floor(self, volume: str, at: float) -> int:
        return max((lsn for t1, lsn in self._acks[volume] if t1 < at), default=0)

    def may_be_given_up(self, volume: str, lsn: int, at: float) -> bool:
        """Whether a deletion may stand here, as retention's cleaning up after a failed fork."""
        is_fork = "parent" in self.plans.get((volume, lsn), {}) and self.sent[volume, lsn] < at
        has_failed = self.floor(volume, math.inf) < lsn and volume not in self._seen
        return is_fork and has_failed and self._has_retention

    def pages(self, volume: str, lsn: int, at: float) -> list[str] | None:
        """None if nobody had sent that commit by then."""
        if self.sent.get((volume, lsn), math.inf) < at:
            return page_digests(self._states[volume, lsn])
        return None if lsn else []


def forks_are_exact(model: Model) -> Findings:
    family = Family(model)
    for entry in model.of("family_commit", "family_export"):
        volume, status, answer = entry["volume"], entry["status"], entry["answer"]
        if status in (400, 409, 500) or (
            status == 410 and not may_have_expired(model, entry, family.sent)
        ):
            yield "it got an error that nothing explains", entry
        elif plan := entry.get("plan"):
            if status == 404 or (status == 200 and answer["lsn"] != plan["base"] + 1):
                yield "a commit does not follow its base", entry
        elif status in (200, 404):
            lsn, as_of = answer["lsn" if status == 200 else "head"], entry.get("recovered")
            if lsn < family.floor(volume, on_record(model, as_of) if as_of else entry["t0"]):
                yield "a read lacks an acknowledged commit", entry
            if status == 404 and family.may_be_given_up(volume, lsn, entry["t1"]):
                continue
            if answer.get("pages", []) != family.pages(volume, lsn, entry["t1"]):
                yield "the pages are not those of its parent and its own commits", entry
        elif entry.get("last"):
            yield "a volume cannot be read in the end", entry
    if not any("parent" in entry["plan"] for entry in model.of("family_commit", status=200)):
        yield "no fork was made", {}


def feeds_of_forks_are_exact(model: Model) -> Findings:
    family, forks = Family(model), 0
    for feed in model.of("family_feed"):
        cursors = dict(feed["cursors"])
        for event in feed["events"]:
            volume, lsn, size = event["volume"], event["lsn"], event["page_count"]
            if lsn != cursors.get(volume, 0) + 1:
                yield f"it came after LSN {cursors.get(volume, 0)}", event
            cursors[volume] = lsn
            is_deletion = event.get("deleted") and not size and not event["pages"]
            if is_deletion and family.may_be_given_up(volume, lsn, event["at"]):
                continue
            copy = dict(enumerate(family.pages(volume, lsn - 1, event["at"]) or []))
            copy |= {page["page"]: page["data"] for page in event["pages"]}
            true = family.pages(volume, lsn, event["at"])
            if [copy.get(page, ZERO_DIGEST) for page in range(size)] != true:
                yield f"a copy that takes it must have the pages {true}", event
            if "parent" in (plan := family.plans.get((volume, lsn), {})):
                forks += 1
                if event["note"] != f"fork of {plan['parent']} at LSN {plan['lsn']}":
                    yield f"its note does not tell of {plan}", event
        error = (feed.get("ended") or feed["answer"]).get("error")
        if error not in (None, "unavailable", "overloaded", model.run["retention"] and "expired"):
            yield "an error that no fault excuses", feed | {"events": None, "cursors": None}
    if not forks:
        yield "no fork came in a feed", {}


CHECKS = (forks_are_exact, feeds_of_forks_are_exact)
