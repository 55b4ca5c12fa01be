"""Cursors that tell their `Connection` what they read and write."""

import functools
import sqlite3
from collections.abc import Callable
from contextlib import suppress
from inspect import isbuiltin
from typing import Any, cast

from ._asking import Statement
from ._fetching import Replayed, Rows, own_fetches
from ._statements import ASKS


class Statements(sqlite3.Cursor):
    """Has each statement checked. It comes before the user's class, and `Rows` comes after."""

    def execute(self, sql: str, /, *more: Any, **named: Any) -> Any:
        db = self._start()._db
        plain = super().execute
        may_change = not isbuiltin(plain)

        def work(statement: Statement) -> Any:
            text = db._with_current_views(statement) if statement.verb in ASKS else sql
            return self._execute_guarded(statement, functools.partial(plain, text, *more, **named))

        def attempt(statement: Statement) -> Any:
            return db._call(lambda: work(statement), statement)

        with db._lock:
            return db._by_current_schema(Statement(db, sql, may_change=may_change), attempt)

    def executemany(self, sql: str, /, *more: Any, **named: Any) -> Any:
        db = self._start()._db
        statement = Statement(db, sql, may_change=True)
        run = functools.partial(super().executemany, sql, *more, **named)

        # It is never tried again, as its first rows may have been written.
        with db._lock:
            if isbuiltin(run.func) and statement.changes_rows:
                db._mends(statement)
            return db._call(lambda: db._apply(statement, self._whole(statement, run)), statement)

    def executescript(self, script: str, /) -> Any:
        db, run = self._start()._db, super().executescript

        def work() -> Any:
            if not db._start_script(script):
                return run(script)
            db._run_checked(script)
            return self

        with db._lock:
            db._refuse_repeat(script)
            return db._call(work)

    def _execute_guarded(self, statement: Statement, run: Callable[[], Any]) -> Any:
        rows = cast(Rows, self)
        db = rows._db
        rows._query = statement if statement.asks else None
        if rows._query:
            rows._facts = db._before_query(statement)
        try:
            result = run() if rows._query else db._apply(statement, self._whole(statement, run))
            if self.description is None or (statement.changes_rows and not db.in_transaction):
                return result
            db._unfinished.add(rows)
            db._confirm_rows()
            if statement.changes_rows:
                rows._facts = db._read(statement)
            return result
        except BaseException:
            # A traceback keeps the cursor, and would keep its snapshot.
            if self.description is not None:
                with suppress(sqlite3.Error):
                    self._end_query()
            raise

    def _whole(self, statement: Statement, run: Callable[[], Any]) -> Callable[[], Any]:
        """A lone write can commit only after its last row, so this sets all of them aside."""
        rows = cast(Rows, self)
        if (
            not statement.changes_rows
            or rows._db.in_transaction
            or not rows._db._commits_by_itself()
        ):
            return run

        def run_whole() -> Any:
            result = run()
            if self.description is not None:
                rows._set_aside()
                if rows._failure:
                    raise rows._failure
            return result

        return run_whole

    def _start(self) -> Rows:
        """Ends the cursor's last query, whose snapshot the checks would otherwise see."""
        rows = cast(Rows, self)
        if rows in rows._db._unfinished or rows._aside is not None:
            self._end_query()
        rows._forget()
        return rows

    def _end_query(self) -> None:
        rows = cast(Rows, self)
        try:
            # After an empty statement, Python 3.12 would raise the connection's last error.
            rows._db._past_authorizer(lambda: sqlite3.Cursor.execute(self, "PRAGMA no_such_pragma"))
        except sqlite3.Error:
            rows._forget()
            raise
        rows._forget()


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
