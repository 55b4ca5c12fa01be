"""Time zones in SQL. A node has no table of them, so a query brings its zone's along.

The years from a zone's first change of clocks to its last are cut into equal *spans*, so short that
none has two changes. One text has the offset at the start of each span, and another has the second
of its change. A row then takes two look-ups, and needs no subquery, which an index would refuse.
"""

from collections.abc import Callable
from datetime import date, datetime, timedelta
from functools import cache
from itertools import pairwise
from typing import NamedTuple
from zoneinfo import ZoneInfo

from django.db.backends.utils import split_tzname_delta

from ._sql import Sql, fill

_EPOCH, _SECOND, _DAY_S = datetime(1970, 1, 1), timedelta(seconds=1), 86_400
# No zone changed its clocks before these years, and after them each only repeats its yearly rule.
_YEARS = range(1840, 2100)
# No zone has changed its clocks twice within this.
_STEP_S = 3 * _DAY_S
_OFFSET_CHARS, _SECOND_CHARS = 6, 8
_NO_CHANGE = 10**_SECOND_CHARS - 1
# A late year of the table for each day of the week on which March can begin, from Sunday.
_TWINS = "".join(
    str(next(year for year in reversed(_YEARS) if date(year, 3, 1).isoweekday() % 7 == weekday))
    for weekday in range(7)
)


class _Table(NamedTuple):
    origin_s: int
    span_s: int
    offsets: str
    changes: str
    # Whether its clocks go on changing after its last year.
    repeats: bool


def converted(moment: Sql, source: str, target: str) -> Sql:
    """A date and time of whole seconds in one zone, as it is in another."""
    if source == target:
        return moment
    name, sign, offset = split_tzname_delta(target)
    moment = _shifted(_shifted(moment, source, to_utc=True), name or "UTC", to_utc=False)
    if not offset:
        return moment
    hours, minutes = map(int, offset.split(":"))
    return fill(f"datetime({{x}}, '{sign}{hours * 60 + minutes} minutes')", x=moment)


def _shifted(moment: Sql, zone: str, to_utc: bool) -> Sql:
    if zone == "UTC":
        return moment
    table = _table(zone, to_utc)
    twin = f"substr('{_TWINS}', 1 + 4 * strftime('%w', substr({{x}}, 1, 5) || '03-01'), 4)"
    within = f"CASE WHEN {{x}} < '{_YEARS.stop}-' THEN {{x}} ELSE {twin} || substr({{x}}, 5) END"
    second = fill(
        "max(0, min(unixepoch({x}) - {origin}, {last}))",
        x=fill(within, x=moment) if table.repeats else moment,
        origin=table.origin_s,
        last=len(table.changes) // _SECOND_CHARS * table.span_s - 1,
    )
    # A part of a blob is found at once, and one of a text only by counting its characters.
    change = f"substr(CAST({{changes}} AS BLOB), 1 + {_SECOND_CHARS} * ({{at}} / {{span}}), "
    index = f"{{at}} / {{span}} + ({{at}} % {{span}} >= 0 + {change}{_SECOND_CHARS}))"
    offset = f"substr(CAST({{offsets}} AS BLOB), 1 + {_OFFSET_CHARS} * ({index}), {_OFFSET_CHARS})"
    return fill(
        f"datetime({{x}}, {offset} || ' seconds')",
        x=moment,
        at=second,
        span=table.span_s,
        changes=("%s", [table.changes]),
        offsets=("%s", [table.offsets]),
    )


@cache
def _table(name: str, to_utc: bool) -> _Table:
    """`zoneinfo` does not list a zone's changes, so this searches for them."""
    zone = ZoneInfo(name)

    def offset_at(second: int) -> int:
        clock = _EPOCH + timedelta(seconds=second)
        if to_utc:
            return -((zone.utcoffset(clock) or timedelta()) // _SECOND)
        return (zone.fromutc(clock.replace(tzinfo=zone)).replace(tzinfo=None) - clock) // _SECOND

    first, last = ((datetime(year, 1, 1) - _EPOCH) // _SECOND for year in (_YEARS[0], _YEARS.stop))
    probes = [(second, offset_at(second)) for second in range(first, last + _STEP_S, _STEP_S)]
    changes = [_change(offset_at, a, b) for (a, old), (b, new) in pairwise(probes) if old != new]
    origin, end = (changes[0] - 1, changes[-1]) if changes else (0, 0)
    span = next(
        span
        for span in range(366 * _DAY_S, 0, -_DAY_S)
        if len({(change - origin) // span for change in changes}) == len(changes)
    )
    within = dict(divmod(change - origin, span) for change in changes)
    count = (end - origin) // span + 1
    return _Table(
        origin,
        span,
        "".join(f"{offset_at(origin + n * span - 1):+0{_OFFSET_CHARS}}" for n in range(count + 1)),
        "".join(f"{within.get(n, _NO_CHANGE):0{_SECOND_CHARS}}" for n in range(count)),
        repeats=end > last - 366 * _DAY_S,
    )


def _change(offset_at: Callable[[int], int], before: int, after: int) -> int:
    """The first second with the new offset."""
    old = offset_at(before)
    while after - before > 1:
        middle = (before + after) // 2
        before, after = (middle, after) if offset_at(middle) == old else (before, middle)
    return after
