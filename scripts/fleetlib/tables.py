"""Figures as text."""

import math
from collections.abc import Iterable, Iterator, Sequence


def show(value: str | float | None) -> str:
    if isinstance(value, str):
        return value
    if value is None or math.isinf(value):
        return "inf"
    digits = 0 if value >= 100 or value == int(value) else 1 if value >= 10 else 2
    return f"{value:,.{digits}f}"


def table(rows: Iterable[Sequence[str | float | None]]) -> Iterator[str]:
    cells = [[show(value) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for first, *rest in cells:
        others = (cell.rjust(width) for cell, width in zip(rest, widths[1:], strict=True))
        yield "  ".join([first.ljust(widths[0]), *others]).rstrip()
