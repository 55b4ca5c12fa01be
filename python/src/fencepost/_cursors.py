"""Cursors and blobs that tell their `Connection` what they read and write."""

import functools
import itertools
import sqlite3
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import TYPE_CHECKING, Any, cast

from ._guard import Facts
from ._statements import kind

if TYPE_CHECKING:
    from ._connection import Connection

_FETCHES = ("__iter__", "__next__", "fetchone", "fetchmany", "fetchall")


def _until_the_end(fetch: Callable[[], Any]) -> Iterator[Any]:
    with suppress(StopIteration):
        while True:
            yield fetch()


class Rows(sqlite3.Cursor):
    """Gives a query's rows, also once they have been set aside to end its snapshot."""

    _sql = ""
    # What the rows rest on, if a later write may depend on them.
    _facts: Facts = frozenset()
    _aside: deque[Any] | None = None
    # What ended the query after the rows that are set aside.
    _failure: Exception | None = None
    # The query may call a function of the user's that runs another.
    _is_stepping = False

    @property
    def _db(self) -> "Connection":
        return cast("Connection", self.connection)

    def __next__(self) -> Any:
        with self._db._lock:
            if self._aside is None:
                row = self._step(super().__next__)
            elif self._aside:
                row = self._aside.popleft()
            else:
                failure, self._failure = self._failure, None
                raise failure or StopIteration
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
        self._is_stepping = True
        try:
            return fetch()
        except StopIteration:
            self._db._unfinished.discard(self)
            raise
        finally:
            self._is_stepping = False

    def _rest(self) -> Iterator[Any]:
        return _until_the_end(functools.partial(Rows.__next__, self))

    def _forget(self) -> None:
        with self._db._lock:
            self._db._unfinished.discard(self)
            self._db._overtaken.discard(self)
            self._aside = self._failure = None
            self._facts = frozenset()

    def _set_aside(self) -> None:
        """Runs the query to its end, unless the user's class may fetch past this one."""
        if self._is_stepping:
            return
        self._db._unfinished.discard(self)
        if any(getattr(type(self), name) is not getattr(Rows, name) for name in _FETCHES):
            return
        self._aside = deque()
        try:
            self._aside.extend(_until_the_end(functools.partial(sqlite3.Cursor.__next__, self)))
        except Exception as failure:
            self._failure = failure


class Statements(sqlite3.Cursor):
    """Has each statement checked. It comes before the user's class, and `Rows` comes after."""

    def execute(self, sql: str, /, *more: Any, **named: Any) -> Any:
        rows = self._start()
        db = rows._db
        with db._lock, db._call():
            facts = db._before(sql)
            result = super().execute(sql, *more, **named)
            if self.description is not None:
                rows._sql, rows._facts = sql, facts
                db._unfinished.add(rows)
                if kind(sql) == "write" and db.in_transaction:
                    rows._facts = db._read(sql)
                elif kind(sql) == "write":
                    # It commits after its last row, and `close` would drop that error.
                    rows._set_aside()
                    if rows._failure:
                        rows._aside = deque()
                        next(rows)
            return result

    def executemany(self, sql: str, /, *more: Any, **named: Any) -> Any:
        db = self._start()._db
        with db._call():
            db._before(sql)
            return super().executemany(sql, *more, **named)

    def executescript(self, script: str, /) -> Any:
        db = self._start()._db
        with db._call():
            if not db._start_script():
                return super().executescript(script)
            db._run_checked(script)
        return self

    def _start(self) -> Rows:
        """Ends the cursor's last query, whose snapshot the checks would otherwise see."""
        rows = cast(Rows, self)
        was_unfinished = rows in rows._db._unfinished
        rows._forget()
        if was_unfinished:
            sqlite3.Cursor.execute(self, "")
        return rows


class Cursor(Statements, Rows):
    pass


@functools.lru_cache
def guarded(factory: type) -> type:
    """A cursor class of the user's own, with the checks around it."""
    if factory is sqlite3.Cursor:
        return Cursor
    if issubclass(factory, Statements):
        return factory
    return type(factory.__name__, (Statements, factory, Rows), {})


class Blob:
    """A blob that is open for writing. `sqlite3.Blob` drops the error of the commit at its end."""

    def __init__(self, db: "Connection", blob: Any) -> None:
        self._db, self._blob = db, blob

    def close(self) -> None:
        self._blob.close()
        if not self._db.in_transaction:
            self._db._confirm()

    def __enter__(self) -> "Blob":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blob, name)

    def __len__(self) -> int:
        return len(self._blob)

    def __getitem__(self, key: int | slice) -> Any:
        return self._blob[key]

    def __setitem__(self, key: int | slice, value: Any) -> None:
        self._blob[key] = value
