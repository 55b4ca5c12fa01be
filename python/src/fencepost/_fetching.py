"""A query's rows, which can be set aside to end its snapshot."""

import functools
import itertools
import sqlite3
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import TYPE_CHECKING, Any, cast

from ._asking import Statement
from ._guard import Facts
from ._statements import quoted

if TYPE_CHECKING:
    from ._connection import Connection

_FETCHES = ("__iter__", "__next__", "fetchone", "fetchmany", "fetchall")
_FACTORY = vars(sqlite3.Cursor)["row_factory"]


def _until_the_end(fetch: Callable[[], Any]) -> Iterator[Any]:
    with suppress(StopIteration):
        while True:
            yield fetch()


class Rows(sqlite3.Cursor):
    """Gives a query's rows, also once they have been set aside to end its snapshot."""

    _query: Statement | None = None
    # What the rows rest on, if a later write may depend on them.
    _facts: Facts = frozenset()
    _aside: deque[Any] | None = None
    # What ended the query after the rows that are set aside.
    _failure: BaseException | None = None
    # The query may call a function of the user's that runs another.
    _is_stepping = False
    _is_replayed = False

    @property
    def _db(self) -> "Connection":
        return cast("Connection", self.connection)

    def __next__(self) -> Any:
        with self._db._lock:
            is_live = self._aside is None or self._is_replayed
            row = self._step(super().__next__) if is_live else self._take_aside()
            self._db._remember(self._facts)
            return row

    def fetchone(self) -> Any:
        return next(self._rest(), None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        size = self.arraysize if size is None else size
        return list(itertools.islice(self._rest(), size if size > 0 else None))

    def fetchall(self) -> list[Any]:
        with self._db._lock:
            if self._aside is not None:
                return list(self._rest())
            rows: list[Any] = self._step(super().fetchall)
            self._db._unfinished.discard(self)
            if rows:
                self._db._remember(self._facts)
            return rows

    def close(self) -> None:
        super().close()
        self._forget()

    def _step(self, fetch: Callable[[], Any]) -> Any:
        try:
            return self._hold(fetch)
        except StopIteration:
            self._db._unfinished.discard(self)
            raise

    def _hold(self, fetch: Callable[[], Any]) -> Any:
        with self._db._lock:
            before, self._is_stepping = self._is_stepping, True
            try:
                return fetch()
            finally:
                self._is_stepping = before

    def _take_aside(self) -> Any:
        if self._aside:
            return self._aside.popleft()
        failure, self._failure = self._failure, None
        raise failure or StopIteration

    def _rest(self) -> Iterator[Any]:
        return _until_the_end(functools.partial(Rows.__next__, self))

    def _forget(self) -> None:
        with self._db._lock:
            self._db._unfinished.discard(self)
            self._db._overtaken.discard(self)
            self._aside = self._failure = None
            self._facts = frozenset()

    def _set_aside(self) -> None:
        if not self._is_stepping:
            if self._aside is None:
                self._drain()
            self._db._unfinished.discard(self)

    def _drain(self) -> None:
        # No Python runs between these rows, so no signal's handler can cut them short.
        aside: deque[Any] = deque()
        ended: list[bool] = []
        rest = itertools.chain(
            map(sqlite3.Cursor.__next__, itertools.repeat(self)), filter(ended.append, [True])
        )
        try:
            self._aside = aside
            aside.extend(rest)
        except BaseException as failure:
            if not ended:
                self._failure = failure
            if ended or not isinstance(failure, Exception):
                raise


class Replayed(Rows):
    """For a class that may fetch with `sqlite3`'s own methods, and so go past those of `Rows`.

    Each row still goes through the row factory. So a query of no table takes the place of one that
    is set aside, and the factory swaps its rows for the true ones.
    """

    _is_replayed = True
    _own_factory: Any = None
    _own_rowcount = -1

    @property
    def row_factory(self) -> Any:
        factory = _FACTORY.__get__(self)
        return self._own_factory if factory is Replayed._make_row else factory

    @row_factory.setter
    def row_factory(self, factory: Any) -> None:
        self._use_factory(factory)

    @property
    def rowcount(self) -> int:
        return super().rowcount if self._aside is None else self._own_rowcount

    def _use_factory(self, factory: Any) -> None:
        self._own_factory = factory
        _FACTORY.__set__(self, Replayed._make_row)

    def _make_row(self, row: Any) -> Any:
        if self._aside is not None:
            row = self._take_aside()
        self._db._remember(self._facts)
        return row if self._own_factory is None else self._own_factory(self, row)

    def _forget(self) -> None:
        super()._forget()
        if (factory := _FACTORY.__get__(self)) is not Replayed._make_row:
            self._use_factory(factory)

    def _drain(self) -> None:
        _FACTORY.__set__(self, None)
        try:
            super()._drain()
        finally:
            _FACTORY.__set__(self, Replayed._make_row)
        self._own_rowcount = super().rowcount
        count = len(self._aside or ()) + (self._failure is not None)
        columns = ", ".join(f"NULL AS {quoted(column[0])}" for column in super().description)
        counter = f"n(i) AS (SELECT 1 UNION ALL SELECT 1 FROM n LIMIT {count})"
        # The class may also have closed it in its own way.
        with suppress(sqlite3.ProgrammingError):
            query = f"WITH RECURSIVE {counter} SELECT {columns} FROM n"
            self._db._past_authorizer(lambda: sqlite3.Cursor.execute(self, query))


def own_fetches(factory: type) -> dict[str, Any]:
    """The fetching methods that a class overrides, each kept from being set aside as it runs."""

    def held(method: Any) -> Any:
        def fetch(rows: Rows, /, *more: Any, **named: Any) -> Any:
            return rows._hold(lambda: method(rows, *more, **named))

        def iterate(rows: Rows) -> Any:
            own = fetch(rows)
            return own if own is rows else _until_the_end(lambda: rows._hold(own.__next__))

        return iterate if method is getattr(factory, "__iter__", None) else fetch

    methods = {name: getattr(factory, name) for name in _FETCHES}
    return {n: held(m) for n, m in methods.items() if m is not getattr(sqlite3.Cursor, n)}
