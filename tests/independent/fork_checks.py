"""The promise of forks."""

import math
from collections import Counter

from .model import Findings, Model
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


def forks_are_exact(model: Model) -> Findings:
    states: dict[tuple[str, int], bytes] = {}
    sent: dict[tuple[str, int], float] = {}
    acknowledged, forks = Counter[str](), 0
    entries = model.of("family_commit") + model.of("family_export")
    for entry in sorted(entries, key=lambda entry: entry["t0"]):
        volume, status, answer = entry["volume"], entry["status"], entry["answer"]
        if status in (400, 409, 500) or (
            status == 410 and not may_have_expired(model, entry, sent)
        ):
            yield "it got an error that nothing explains", entry
        elif plan := entry.get("plan"):
            lsn = plan["base"] + 1
            states[volume, lsn] = after(plan, states.get(start_of(entry), b""))
            sent.setdefault((volume, lsn), entry["t0"])
            if status == 404 or (status == 200 and answer["lsn"] != lsn):
                yield "a commit does not follow its base", entry
            elif status == 200:
                acknowledged[volume], forks = lsn, forks + ("parent" in plan)
        elif status in (200, 404):
            lsn = answer["lsn" if status == 200 else "head"]
            if lsn < acknowledged[volume] and not entry.get("recovered"):
                yield "a read lacks an acknowledged commit", entry
            if answer.get("pages", []) != page_digests(states.get((volume, lsn), b"")):
                yield "the pages are not those of its parent and its own commits", entry
        elif entry.get("last"):
            yield "a volume cannot be read in the end", entry
    if entries and not forks:
        yield "no fork was made", {}
