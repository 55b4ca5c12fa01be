"""What each volume must hold at each LSN: the final log's order, with the content that was sent."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate

from .record import ZEROS, Entry, content, digest, moment

Findings = Iterator[tuple[str, object]]
ZERO_DIGEST = digest(ZEROS)


@dataclass
class State:
    pages: list[str]
    exists: bool
    logged: Entry = field(default_factory=dict)
    plan: Entry = field(default_factory=dict)
    first_sent: float = -math.inf
    changed: set[int] = field(default_factory=set)
    grown: range = range(0)

    def page(self, number: int) -> str:
        return self.pages[number] if number < len(self.pages) else ZERO_DIGEST


def key_of(logged: Entry) -> str:
    """Clients put the key in the note. A restore or a DELETE has it as its id."""
    note = logged["note"]
    return str(note if note and not note.startswith("restore of") else logged["id"])


def written(plan: Entry) -> set[int]:
    return {write[0] for write in plan.get("writes", [])}


class Timeline:
    """Between which LSNs a volume's head lay at each moment."""

    def set_sent(self, first_sent: list[float]) -> None:
        """When the commit at each LSN, from 0, was first sent."""
        self._sent_highs = list(accumulate(first_sent, max))

    def set_acks(self, acks: list[tuple[float, int]]) -> None:
        self._ack_times = [at for at, _ in sorted(acks)]
        self._ack_highs = [0, *accumulate((lsn for _, lsn in sorted(acks)), max)]

    def floor(self, at: float) -> int:
        """The highest LSN that had been acknowledged by then."""
        return self._ack_highs[bisect_left(self._ack_times, at)]

    def ceiling(self, at: float) -> int:
        """The highest LSN that could exist by then, as all up to it had been sent."""
        return bisect_left(self._sent_highs, at) - 1

    def possible_heads(self, entry: Entry) -> range:
        return range(self.floor(entry["t0"]), self.ceiling(entry["t1"]) + 1)


class Volume(Timeline):
    def __init__(self, log: list[Entry], sent: dict[str, tuple[float, Entry]]) -> None:
        self.log = log
        self.lsn_of = {key_of(logged): logged["lsn"] for logged in log}
        self.states = [State([], exists=False)]
        images: list[list[bytes]] = [[]]
        for logged in log:
            first_sent, plan = sent.get(key_of(logged), (-math.inf, {}))
            self._apply(images, State([], not plan.get("delete"), logged, plan, first_sent))
        self.set_sent([state.first_sent for state in self.states])

    def _apply(self, images: list[list[bytes]], state: State) -> None:
        plan, before = state.plan, self.states[-1]
        source = min(plan.get("lsn", math.inf), len(images) - 1)
        image, state.pages = list(images[source]), list(self.states[source].pages)
        size = max([len(image), *(page + 1 for page in written(plan))])
        size = plan.get("page_count", size) if state.exists else 0
        image = (image + [ZEROS] * size)[:size]
        state.pages = (state.pages + [ZERO_DIGEST] * size)[:size]
        for page, offset, length in plan.get("writes", []):
            at, data = offset or 0, content(plan["key"], page, offset, length)
            image[page] = image[page][:at] + data + image[page][at + length :]
            state.pages[page] = digest(image[page])
        state.changed = written(plan) | set(range(size, len(before.pages)))
        if "lsn" in plan:
            state.changed |= {n for n in range(size) if state.page(n) != before.page(n)}
        state.grown = range(len(before.pages), size)
        images.append(image)
        self.states.append(state)

    def lsn_at(self, time: str) -> int:
        """The last commit at or before this time."""
        return bisect_right(self.log, moment(time), key=lambda logged: moment(logged["time"]))

    def conflicts(self, plan: Entry, head: int) -> bool:
        """Whether the rules refuse this commit when the volume is at `head`."""
        if "reads" not in plan:
            return bool(plan["base"] != head)
        touched = written(plan) | set(plan["reads"])
        return any(
            not state.exists
            or touched & state.changed
            or any(page in state.grown for page in plan["reads"])
            for state in self.states[plan["base"] + 1 : head + 1]
        )


class Model:
    def __init__(self, entries: list[Entry]) -> None:
        self.entries: dict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.entries[entry["kind"]].append(entry)
        [self.run] = self.entries["run"]
        tills = sorted({entry["volume"] for entry in self.of("commit")} - {*self.run["volumes"]})
        self.volumes = {name: self._volume(name) for name in self.run["volumes"] + tills}

    def of(self, *kinds: str, status: int | None = None) -> list[Entry]:
        found = [entry for kind in kinds for entry in self.entries[kind]]
        return [entry for entry in found if status is None or entry["status"] == status]

    def _volume(self, name: str) -> Volume:
        sent: dict[str, tuple[float, Entry]] = {}
        acks = []
        mine = [entry for entry in self.of("commit", "transact") if entry["volume"] == name]
        for entry in sorted(mine, key=lambda entry: entry["t0"]):
            for plan in entry["runs"] if "runs" in entry else [entry["plan"]]:
                sent.setdefault(plan["key"], (entry["t0"], plan))
            if ack := acknowledged(entry):
                acks.append((entry["t1"], ack[1]))
        volume = Volume(self._log(name), sent)
        volume.set_acks(acks)
        return volume

    def _log(self, name: str) -> list[Entry]:
        if name in self.run["volumes"]:
            logs = [entry["commits"] for entry in self.of("history") if entry["volume"] == name]
            return max(logs, key=len, default=[])
        # Retention has cut a till's log, so it is put together from the parts that were read.
        parts = [e["answer"]["commits"] for e in self.of("log", status=200) if e["volume"] == name]
        by_lsn = {logged["lsn"]: logged for part in parts for logged in part}
        return [by_lsn[lsn] for lsn in sorted(by_lsn)]


def acknowledged(entry: Entry) -> tuple[str, int] | None:
    """The key and LSN, if this commit or transaction wrote and was acknowledged."""
    if entry["kind"] == "commit":
        return (entry["plan"]["key"], entry["answer"]["lsn"]) if entry["status"] == 200 else None
    if entry["lsn"] is not None and entry["runs"][-1]["writes"]:
        return entry["runs"][-1]["key"], entry["lsn"]
    return None
