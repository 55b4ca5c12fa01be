"""PEP 249's cursor."""

from collections.abc import Iterable, Iterator
from itertools import islice
from typing import TYPE_CHECKING

from ._errors import ProgrammingError, error_of
from ._kinds import Kind, kind_of
from ._values import Outcome, Parameters, Row, rows_of, statement

if TYPE_CHECKING:
    from ._connection import Connection

Column = tuple[str, str | None, None, None, None, None, None]


class Cursor:
    """A result arrives whole, so fetching sends nothing and cannot fail."""

    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.arraysize = 1
        self.rowcount = -1
        self.lastrowid: int | None = None
        # Each column's second item is its declared type, if it has one.
        self.description: tuple[Column, ...] | None = None
        self._rows: Iterator[Row] | None = iter(())

    def execute(self, sql: str, parameters: Parameters = ()) -> "Cursor":
        """Parameters are `?` with a sequence, or `:name` with a mapping."""
        self._reset()
        kind = kind_of(sql)
        self._take(kind, self.connection._run(sql, kind, [statement(sql, parameters)]))
        return self

    def executemany(self, sql: str, rows: Iterable[Parameters]) -> "Cursor":
        """Stops at the first that fails. With `autocommit`, all are one transaction."""
        self._reset()
        if (kind := kind_of(sql)) not in (Kind.CHANGES_ROWS, Kind.WRITE):
            raise ProgrammingError("executemany() takes only a statement that writes")
        statements = [statement(sql, parameters) for parameters in rows]
        self._take(kind, self.connection._run(sql, kind, statements) if statements else [])
        return self

    def fetchone(self) -> Row | None:
        return next(self._open(), None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        return list(islice(self._open(), self.arraysize if size is None else size))

    def fetchall(self) -> list[Row]:
        return list(self._open())

    def close(self) -> None:
        self._rows = None

    def setinputsizes(self, sizes: object) -> None:
        """Does nothing, as PEP 249 allows."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Does nothing, as PEP 249 allows."""

    def __iter__(self) -> "Cursor":
        return self

    def __next__(self) -> Row:
        return next(self._open())

    def __enter__(self) -> "Cursor":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _open(self) -> Iterator[Row]:
        if self._rows is None:
            raise ProgrammingError("the cursor is closed")
        return self._rows

    def _reset(self) -> None:
        self._open()
        self._rows, self.description, self.rowcount = iter(()), None, -1

    def _take(self, kind: Kind, outcomes: list[Outcome]) -> None:
        if outcomes and "code" in (last := outcomes[-1]):
            raise error_of(last["code"], last["message"])
        if kind is Kind.CHANGES_ROWS:
            self.rowcount = sum(it["affected_row_count"] for it in outcomes)
        if not outcomes:
            return
        if last["last_insert_rowid"] is not None:
            self.lastrowid = int(last["last_insert_rowid"])
        if last["cols"]:
            self.description = tuple(
                [(it["name"], it["decltype"], None, None, None, None, None) for it in last["cols"]]
            )
            self._rows = iter([row for it in outcomes for row in self._rows_of(it)])

    def _rows_of(self, result: Outcome) -> list[Row]:
        return rows_of(result)
