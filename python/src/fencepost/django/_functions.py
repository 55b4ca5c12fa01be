"""SQL for the expressions that Django's backend for SQLite leaves to functions in Python."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from django.core.exceptions import FieldError
from django.db import NotSupportedError
from django.db.models import Aggregate, Func, StdDev, Variance, Window, functions, lookups
from django.db.models.expressions import Col, CombinedExpression, DurationExpression, RawSQL, Ref

from . import _dates
from ._sql import Sql, fill

# `zeroblob(NULL)` would be empty, and not NULL.
_REPEAT = "replace(hex(zeroblob({count})), '00', {text}) || substr('', {count})"
_PADDING = f"substr({_REPEAT.replace('{text}', '{fill}')}, 1, max(0, {{count}} - length({{text}})))"
_TEMPLATES: dict[type, tuple[str, str]] = {
    functions.Cot: ("x", "1 / tan({x})"),
    functions.Random: ("", "(random() & 9007199254740991) / 9007199254740992.0"),
    functions.Repeat: ("text count", _REPEAT),
    functions.LPad: ("text count fill", f"substr({_PADDING} || {{text}}, 1, {{count}})"),
    functions.RPad: ("text count fill", f"substr({{text}} || {_PADDING}, 1, {{count}})"),
    functions.Reverse: (
        "text",
        "WITH RECURSIVE reversed(rest, done) AS (SELECT {text}, '' UNION ALL SELECT "
        "substr(rest, 2), substr(rest, 1, 1) || done FROM reversed WHERE rest != '') "
        "SELECT done FROM reversed WHERE rest = ''",
    ),
}
_HASHES = [getattr(functions, it) for it in ("MD5", "SHA1", "SHA224", "SHA256", "SHA384", "SHA512")]


def unsupported(what: str) -> Exception:
    error: Exception = NotSupportedError(
        f"a Fencepost node has no {what}; do that in Python, or open the volume with the extension"
    )
    return error


def _by_template(compiler: Any, node: Any) -> Sql:
    names, template = next(_TEMPLATES[it] for it in type(node).__mro__ if it in _TEMPLATES)
    if "SELECT" in template:
        _refuse_in_a_subquery(node, node.get_source_expressions())
    # This form deals with an argument that is known to be empty.
    parts = (Func(it, template="%(expressions)s") for it in node.get_source_expressions())
    compiled = (it.as_sql(compiler, compiler.connection) for it in parts)
    return _comparable(node, fill(template, **dict(zip(names.split(), compiled, strict=True))))


def _refuse_in_a_subquery(node: Any, arguments: list[Any]) -> None:
    """SQLite would work out a window, or an aggregate of no column, over the subquery's rows."""
    for it in _parts(arguments):
        is_aggregate = isinstance(it, Aggregate)
        if isinstance(it, Window) or (is_aggregate and not _has_column(it)):
            raise unsupported(f"{type(node).__name__} of {it!r}")


def _parts(expressions: Iterable[Any]) -> Iterator[Any]:
    """A `Ref` has none, as it is a column that an inner query has worked out."""
    for it in expressions:
        yield it
        if hasattr(it, "get_source_expressions") and not isinstance(it, Ref):
            yield from _parts(it.get_source_expressions())


def _has_column(aggregate: Any) -> bool:
    return any(isinstance(it, (Col, RawSQL, Ref)) for it in aggregate.flatten())


def _refuse(_: Any, node: Any) -> Sql:
    is_lookup = isinstance(node, lookups.Regex)
    raise unsupported("regular expressions" if is_lookup else f"function {node.function}")


def _spread(compiler: Any, node: Any) -> Sql:
    """It takes the mean first, as the mean of the squares would lose most digits."""
    _refuse_in_a_subquery(node, [node])
    variance = "sum((value - mean) * (value - mean)) / (count(value) - {lost})"
    spread = fill(
        f"SELECT {'sqrt' if isinstance(node, StdDev) else ''}({variance}) "
        "FROM (SELECT {values} AS list, {mean} AS mean), json_each(list)",
        values=node.as_sql(compiler, compiler.connection, function="json_group_array"),
        mean=node.as_sql(compiler, compiler.connection, function="avg"),
        lost=int(node.function.endswith("SAMP")),
    )
    return _comparable(node, spread)


def _comparable(node: Any, sql: Sql) -> Sql:
    """A decimal comes as text, which SQLite takes for a number only beside one that is cast."""
    return fill("CAST({x} AS NUMERIC)", x=sql) if _type_of(node) == "DecimalField" else sql


def _window(_: Any, node: Any) -> None:
    if isinstance(node.source_expression, (StdDev, Variance)):
        raise unsupported(f"{node.source_expression.name} over a window")


def _type_of(node: Any) -> str:
    try:
        return str(node.output_field.get_internal_type())
    except (AttributeError, FieldError):
        return ""


def _combined(compiler: Any, node: Any) -> Sql | None:
    if node.connector == node.BITXOR:
        a, b = compiler.compile(node.lhs), compiler.compile(node.rhs)
        return fill("({a} | {b}) & ~({a} & {b})", a=a, b=b)
    if not _moves_a_moment(node):
        return None
    moment, duration = _moment_and_duration(compiler, node)
    if _type_of(moment) != "TimeField":
        return _dates.later(compiler.compile(moment), duration)
    later = _dates.later(_dates.on_any_day(compiler.compile(moment)), duration)
    return fill("substr({x}, 12)", x=later)


def _moves_a_moment(node: Any) -> bool:
    if not isinstance(node, DurationExpression) or node.connector not in "+-":
        return False
    others = {_type_of(node.lhs), _type_of(node.rhs)} - {"DurationField"}
    return bool(others & {"DateField", "DateTimeField", "TimeField", ""})


def _moment_and_duration(compiler: Any, node: Any) -> tuple[Any, Sql]:
    """Durations in a row are added up first, since each move repeats its moment's SQL."""
    moment, by = node.lhs, node.rhs
    if _type_of(moment) == "DurationField":
        if node.connector == "-":
            raise unsupported("way to subtract a date or a time from a duration")
        moment, by = by, moment
    earlier: Sql | int = 0
    if _moves_a_moment(moment):
        moment, earlier = _moment_and_duration(compiler, moment)
    step = compiler.compile(by)
    if _type_of(moment) != "TimeField":
        step = _dates.as_moved_by(compiler.compile(moment), step)
    return moment, fill(f"{{a}} {node.connector} {{b}}", a=earlier, b=step)


# Each gives `None` where Django's own SQL will do.
WRITERS: dict[type, Callable[[Any, Any], Sql | None]] = {
    **dict.fromkeys(_TEMPLATES, _by_template),
    **dict.fromkeys([*_HASHES, lookups.Regex], _refuse),
    **dict.fromkeys([StdDev, Variance], _spread),
    Window: _window,
    CombinedExpression: _combined,
}
