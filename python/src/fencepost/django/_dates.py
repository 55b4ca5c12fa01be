"""Django's functions of dates and times, in SQL.

A moment is stored as `YYYY-MM-DD HH:MM:SS`, with `.ffffff` unless that is zero. SQLite's own
functions keep only milliseconds, so they get the whole seconds, and the fraction goes apart.
"""

from django.db import OperationalError

from ._sql import Sql, fill

# From the year 0 on, so that a division rounds down.
_SECONDS_BEFORE_1970 = 62_167_219_200

_FORMATS = {
    "year": "%Y",
    "iso_year": "%G",
    "month": "%m",
    "week": "%V",
    "day": "%d",
    "iso_week_day": "%u",
    "hour": "%H",
    "minute": "%M",
    "second": "%S",
}
_EXTRACTS = {
    **{part: f"CAST(strftime('{it}', {{x}}) AS INTEGER)" for part, it in _FORMATS.items()},
    "quarter": "(strftime('%m', {x}) + 2) / 3",
    "week_day": "strftime('%w', {x}) + 1",
}
_DATE_STARTS = {
    "year": "date({x}, 'start of year')",
    "quarter": "date({x}, 'start of month', -((strftime('%m', {x}) - 1) % 3) || ' months')",
    "month": "date({x}, 'start of month')",
    "week": "date({x}, '-6 days', 'weekday 1')",
    "day": "date({x})",
}
_CLOCKS = {"hour": "%H:00:00", "minute": "%H:%M:00", "second": "%H:%M:%S"}
_TIME_STARTS = {part: f"strftime('{it}', {{x}})" for part, it in _CLOCKS.items()}
_DATETIME_STARTS = {
    **{part: f"{it} || ' 00:00:00'" for part, it in _DATE_STARTS.items()},
    **{part: f"strftime('%Y-%m-%d {it}', {{x}})" for part, it in _CLOCKS.items()},
}


def _part(templates: dict[str, str], part: str, moment: Sql) -> Sql:
    if part.lower() not in templates:
        raise OperationalError(f"{part!r} is none of {', '.join(templates)}")
    return fill(templates[part.lower()], x=moment)


def extract(part: str, moment: Sql) -> Sql:
    return _part(_EXTRACTS, part, moment)


def date_start(part: str, moment: Sql) -> Sql:
    return _part(_DATE_STARTS, part, moment)


def time_start(part: str, moment: Sql) -> Sql:
    return _part(_TIME_STARTS, part, moment)


def datetime_start(part: str, moment: Sql) -> Sql:
    return _part(_DATETIME_STARTS, part, moment)


def whole_seconds(moment: Sql) -> Sql:
    return fill("substr({x}, 1, 19)", x=moment)


def time_of(local: Sql, moment: Sql) -> Sql:
    """`local` is the moment in the wanted zone."""
    return fill("time({local}) || {rest}", local=local, rest=_as_fraction(_fraction(moment)))


def on_any_day(time: Sql) -> Sql:
    return fill("'2000-01-01 ' || {x}", x=time)


def microseconds(moment: Sql) -> Sql:
    return fill(
        "(unixepoch({x}) + {base}) * 1000000 + {rest}",
        x=whole_seconds(moment),
        base=_SECONDS_BEFORE_1970,
        rest=_fraction(moment),
    )


def later(moment: Sql, duration: Sql) -> Sql:
    """A date stays a date."""
    total = fill("{x} + CAST({by} AS INTEGER)", x=microseconds(moment), by=duration)
    return fill(
        "substr(datetime({total} / 1000000 - {base}, 'unixepoch') || {rest}, 1, "
        "CASE length({x}) WHEN 10 THEN 10 ELSE 26 END)",
        total=total,
        base=_SECONDS_BEFORE_1970,
        rest=_as_fraction(fill("{total} % 1000000", total=total)),
        x=moment,
    )


def as_moved_by(moment: Sql, duration: Sql) -> Sql:
    """As in Python and in Django's own backend, a date moves only by a duration's whole days."""
    return fill(
        "{by} - CASE length({x}) WHEN 10 THEN ({by} % {day} + {day}) % {day} ELSE 0 END",
        by=fill("CAST({by} AS INTEGER)", by=duration),
        x=moment,
        day=86_400_000_000,
    )


def _fraction(moment: Sql) -> Sql:
    return fill("CAST(round(('0' || substr({x}, 20, 7)) * 1000000) AS INTEGER)", x=moment)


def _as_fraction(microseconds: Sql) -> Sql:
    return fill("replace(printf('.%06d', {x}), '.000000', '')", x=microseconds)
