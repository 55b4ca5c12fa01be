"""The promise of `parts=true`. Followers join the parts, so the checks of feeds judge their sum."""

from .model import Findings, Model
from .record import Entry

# The manual says "about 1 MiB". The largest commits here have over 6 MiB.
PART_BYTES_MAX = 3 << 20


def large_commits(model: Model) -> list[list[Entry]]:
    entries = (entry for entries in model.entries.values() for entry in entries)
    return [parts for entry in entries for parts in entry.get("large", [])]


def large_commits_come_in_parts(model: Model) -> Findings:
    for parts in large_commits(model):
        first, last = parts[0], len(parts) - 1
        before = 0 if first.get("origin") == "snapshot" else first["lsn"] - 1
        for number, part in enumerate(parts):
            if (part.get("part"), part.get("more", False)) != (number or None, number < last):
                yield f"this is part {number} of 0 to {last}", part
            if any(part[name] != first[name] for name in ("volume", "lsn", "checksum")):
                yield "a part of another commit", parts
            resumes = int(part["event_id"].rpartition(":")[2].partition("-")[0])
            if resumes != (before if number < last else first["lsn"]):
                yield "only the last part may move the cursor", part
            if part["bytes"] > PART_BYTES_MAX:
                yield "it is too large", part
    if model.run["shops"] and all(len(parts) == 1 for parts in large_commits(model)):
        yield "none to judge by", {}
