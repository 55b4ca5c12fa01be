"""A run's timed part, second by second."""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from .barrier import Facts

# A second is usual if nothing failed or changed, and its p99 is within this factor of the median.
USUAL_FACTOR = 1.5
JOINED_MAX = 10


def seconds_of(sample: Facts, origin: int) -> range:
    """The seconds that a sample covers, counted from `origin`."""
    end = round(sample["t"] - origin)
    return range(min(end - 1, round(sample["t"] - sample["span"] - origin)), end)


def mean(values: Iterable[float]) -> float:
    return statistics.fmean(values)


@dataclass
class Column:
    title: str
    values: list[float]
    join: Callable[[list[float]], float]
    """Gives the figure of several seconds that share a row."""


def lane_columns(samples: list[Facts], origin: int, length: int) -> list[Column]:
    """From what each hub said of the lanes that it ran. A lane's newest epoch counts."""
    seen: dict[int, dict[str, tuple[int, int]]] = defaultdict(dict)
    for sample in (sample for sample in samples if "lanes" in sample):
        lanes = seen[seconds_of(sample, origin)[-1]]
        for lane, gauges in sample["lanes"].items():
            said = gauges.get("epoch", 0), gauges.get("shards", 0)
            lanes[lane] = max(lanes.get(lane, said), said)
    counts, takeovers, moves = ([0.0] * length for _ in range(3))
    last: dict[str, tuple[int, int]] = {}
    for second, lanes in sorted(seen.items()):
        if 0 <= second < length:
            counts[second] = sum(shards > 0 for _, shards in lanes.values())
            for lane, (epoch, shards) in lanes.items():
                old_epoch, old_shards = last.get(lane, (epoch, 0))
                takeovers[second] += max(0, epoch - old_epoch)
                moves[second] += max(0, shards - old_shards) if epoch >= old_epoch else 0
        last |= {lane: said for lane, said in lanes.items() if said[0] >= last.get(lane, said)[0]}
    return [
        Column("lanes", counts, min),
        Column("taken", takeovers, sum),
        Column("moved", moves, sum),
    ]


def store_columns(samples: list[Facts], origin: int, length: int) -> list[Column]:
    columns = [Column(kind, [0.0] * length, mean) for kind in ("reads", "writes")]
    for sample in (sample for sample in samples if "reads" in sample):
        for second in (second for second in seconds_of(sample, origin) if 0 <= second < length):
            for column in columns:
                column.values[second] += sample[column.title]
    return columns


def sales_columns(figures: Facts) -> list[Column]:
    def column(title: str, key: str, join: Callable[[list[float]], float]) -> Column:
        values = figures[key]
        # A p99 is null when it is infinite, and also when no sale was due.
        failed = figures[key.replace("p99_ms", "failed")]
        pairs = zip(values, failed, strict=True)
        return Column(title, [(math.inf if n else 0) if v is None else v for v, n in pairs], join)

    def group(prefix: str, mark: str) -> list[Column]:
        return [
            column(f"{mark}saved", f"{prefix}each_second_commits", mean),
            column(f"{mark}failed", f"{prefix}each_second_failed", sum),
            column(f"{mark}p99", f"{prefix}each_second_p99_ms", max),
            column(f"{mark}max", f"{prefix}each_second_max_ms", max),
        ]

    uncontended = [
        column("p99-unc", "healthy_uncontended_each_second_p99_ms", max),
        column("max-unc", "healthy_uncontended_each_second_max_ms", max),
    ]
    if "failing_each_second_commits" not in figures:
        return [*group("", ""), *uncontended]
    return [*group("healthy_", ""), *uncontended, *group("failing_", "F-")]


def rows(columns: list[Column], every_second: bool) -> Iterator[list[str | float]]:
    """The titles, then a row for each second, or for up to ten usual ones."""
    named = {column.title: column.values for column in columns}
    length = len(columns[0].values)
    p99s = named.get("p99", [0.0] * length)
    usual_ms = USUAL_FACTOR * statistics.median(p99s)
    events = [named[title] for title in ("failed", "F-failed", "taken", "moved") if title in named]

    def is_usual(second: int) -> bool:
        is_quiet = not any(values[second] for values in events)
        return is_quiet and p99s[second] <= usual_ms and not every_second

    yield ["second", *named]
    first = 0
    for end in range(1, length + 1):
        if end == length or end % JOINED_MAX == 0 or not (is_usual(first) and is_usual(end)):
            label = str(first) if end == first + 1 else f"{first}-{end - 1}"
            yield [label, *(round_off(column.join(column.values[first:end])) for column in columns)]
            first = end


def round_off(value: float) -> float:
    return round(value) if math.isfinite(value) else value
