"""Cursors that tell their `Connection` what they read and write."""

import functools
import sqlite3
from collections.abc import Callable
from contextlib import suppress
from inspect import isbuiltin
from typing import Any, cast

from ._asking import Statement
from ._fetching import Replayed, Rows, own_fetches
from ._statements import names_tables


class Statements(sqlite3.Cursor):
    """Has each statement checked. It comes before the user's class, and `Rows` comes after."""

    def execute(self, sql: str, /, *more: Any, **named: Any) -> Any:
        db = self._start()._db
        run = functools.partial(super().execute, sql, *more, **named)
        statement = Statement(db, sql, may_change=not isbuiltin(run.func))
        with db._lock:
            had_transaction = db.in_transaction
            try:
                return db._call(lambda: self._execute_guarded(statement, run), statement)
            except sqlite3.OperationalError as error:
                if db.in_transaction != had_transaction or not db._may_be_outdated(
                    error, statement
                ):
                    raise
            again = Statement(db, sql, may_change=statement.may_change)
            return db._call(lambda: self._execute_guarded(again, run), again)

    def executemany(self, sql: str, /, *more: Any, **named: Any) -> Any:
        db = self._start()._db
        statement = Statement(db, sql, may_change=True)
        run = functools.partial(super().executemany, sql, *more, **named)

        def work() -> Any:
            # A second try could not give back the rows that the first took from an iterator.
            db._renew_schema_for(sql)
            result = db._apply(statement, run)
            if self.description is not None and not db.in_transaction:
                self._commit_last_row()
            return result

        return db._call(work, statement)

    def executescript(self, script: str, /) -> Any:
        db, run = self._start()._db, super().executescript

        def work() -> Any:
            has_reads = db._start_script(script)
            if names_tables(script):
                db._renew_schema()
            if not has_reads:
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
            result = run() if rows._query else db._apply(statement, run)
            if self.description is None:
                return result
            db._unfinished.add(rows)
            db._confirm_rows()
            if statement.changes_rows and db.in_transaction:
                rows._facts = db._read(statement)
            elif statement.changes_rows:
                # It commits after its last row, and `close` would drop that error.
                rows._set_aside()
                if rows._failure:
                    raise rows._failure
            return result
        except BaseException:
            # A traceback keeps the cursor, and would keep its snapshot.
            if self.description is not None:
                with suppress(sqlite3.Error):
                    self._end_query()
            raise

    def _commit_last_row(self) -> None:
        """With `RETURNING`, that of `executemany` commits in a reset, whose error is dropped."""
        db = cast(Rows, self)._db
        db._confirm()
        # Newer Pythons have not reset it yet.
        try:
            db._ask("BEGIN")
            self._end_query()
            db._ask("COMMIT")
        finally:
            if db.in_transaction:
                db._ask("ROLLBACK")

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
