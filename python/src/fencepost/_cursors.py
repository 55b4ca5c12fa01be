"""Cursors that tell their `Connection` what they read and write."""

import functools
import sqlite3
from typing import Any, cast

from ._fetching import Replayed, Rows, own_fetches
from ._statements import kind


class Statements(sqlite3.Cursor):
    """Has each statement checked. It comes before the user's class, and `Rows` comes after."""

    def execute(self, sql: str, /, *more: Any, **named: Any) -> Any:
        rows = self._start()
        db = rows._db
        with db._lock, db._call(sql):
            facts = db._before(sql)
            result = super().execute(sql, *more, **named)
            if self.description is not None:
                rows._guarded_sql, rows._facts = sql, facts
                db._unfinished.add(rows)
                try:
                    db._confirm_rows()
                except sqlite3.Error:
                    self._start()
                    raise
                if kind(sql) == "write" and db.in_transaction:
                    rows._facts = db._read(sql)
                elif kind(sql) == "write":
                    # It commits after its last row, and `close` would drop that error.
                    rows._set_aside()
                    if failure := rows._failure:
                        self._start()
                        raise failure
            return result

    def executemany(self, sql: str, /, *more: Any, **named: Any) -> Any:
        db = self._start()._db
        with db._call(sql):
            db._before(sql)
            return super().executemany(sql, *more, **named)

    def executescript(self, script: str, /) -> Any:
        db = self._start()._db
        with db._lock, db._call():
            if not db._start_script(script):
                return super().executescript(script)
            db._run_checked(script)
        return self

    def _start(self) -> Rows:
        """Ends the cursor's last query, whose snapshot the checks would otherwise see."""
        rows = cast(Rows, self)
        was_unfinished = rows in rows._db._unfinished or rows._aside is not None
        rows._forget()
        if was_unfinished:
            # After an empty statement, Python 3.12 would raise the connection's last error.
            with rows._db._asking():
                sqlite3.Cursor.execute(self, "PRAGMA no_such_pragma")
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
    fetches = own_fetches(factory)
    return type(factory.__name__, (Statements, factory, Replayed if fetches else Rows), fetches)
