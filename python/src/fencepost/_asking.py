"""The connection's own questions to SQLite, which the program's settings must not affect.

A signal's handler may raise at the start or the end of any call. So a setting is put back in
`finally`, and not by a context manager.
"""

import functools
import itertools
import re
import sqlite3
import threading
from collections.abc import Callable
from contextlib import closing
from types import SimpleNamespace
from typing import Any, NamedTuple, TypeVar

from ._statements import ASKS, CHANGES_ROWS, CHANGES_SCHEMA, CONTROLS, assigns, quoted, verb

SERIALS = itertools.count()
_EFFECTS = "fencepost_effects"
_TEMP = 1
_ERROR = 1
_NEEDS_NO_SCHEMA = re.compile(
    "syntax error$|^(incomplete input|unrecognized token|database is locked|disk I/O|interrupted)"
)

T = TypeVar("T")


class Effects(NamedTuple):
    """What a statement would do, by the program that SQLite makes of it."""

    reads: frozenset[str] = frozenset()
    writes: frozenset[str] = frozenset()
    writes_temp: bool = False
    # Whether it writes to any database that is no volume.
    writes_other: bool = False
    reads_other: bool = False
    # Which of the application's own numbers in the header, such as `user_version`.
    gets: str | None = None
    sets: str | None = None
    is_known: bool = True
    is_invalid: bool = False

    @property
    def volumes(self) -> frozenset[str]:
        return self.reads | self.writes


@functools.lru_cache(maxsize=512)
def names_a_table(query: str) -> bool:
    """Or a view, as opposed to a subquery or a function. An empty database has none."""
    with closing(sqlite3.connect(":memory:")) as blank:
        try:
            blank.execute(f"EXPLAIN {query}")
        except (sqlite3.Error, sqlite3.Warning) as error:
            return str(error).startswith("no such table")
    return False


class Statement:
    """One run of a statement. SQLite is asked for its effects only if they matter."""

    def __init__(self, db: "Asking", sql: str, *, may_change: bool = False) -> None:
        # A cursor's class may yet rewrite a text that SQLite refuses.
        self.may_change = may_change
        self._db, self.sql, self.verb = db, sql, verb(sql)
        self.changes_rows = self.verb in CHANGES_ROWS
        self._effects: Effects | None = None

    @property
    def effects(self) -> Effects:
        if self._effects is None:
            self._effects = self._db._effects(self.sql)
        return self._effects

    @property
    def defines(self) -> bool:
        """Whether it changes the schema, or one of the application's numbers in the header."""
        return self.verb in CHANGES_SCHEMA or (self.verb == "PRAGMA" and bool(self.effects.sets))

    @property
    def may_write(self) -> bool:
        if self.verb == "PRAGMA":
            return bool(self.effects.writes) or self.effects.writes_other
        return self.verb not in (*ASKS, *CONTROLS)

    @property
    def asks(self) -> bool:
        if self.verb == "PRAGMA":
            return not assigns(self.sql) and not self.effects.writes
        return self.verb in ASKS


class Asking(sqlite3.Connection):
    """Volumes go by their names in the connection, such as `main`."""

    def __init__(self, *arguments: Any, **named: Any) -> None:
        super().__init__(*arguments, **named)
        # One thread may set aside the rows that another is fetching.
        self._lock = threading.RLock()
        self._authorizer = SimpleNamespace(is_off=False)

    def set_authorizer(self, authorizer_callback: Any) -> None:
        state = self._authorizer

        def authorize(*action: Any) -> Any:
            is_own = state.is_off or action[:2] == (sqlite3.SQLITE_PRAGMA, _EFFECTS)
            return sqlite3.SQLITE_OK if is_own else authorizer_callback(*action)

        super().set_authorizer(None if authorizer_callback is None else authorize)

    def _effects(self, sql: str) -> Effects:
        # The authorizer stays on, as many a pragma acts when it is parsed.
        answer = self._in_bytes(f"PRAGMA {_EFFECTS} = " + quoted(sql, "'"))
        volumes = self._volumes()
        if answer in ([], [(b"unknown",)]):
            every = frozenset(volumes.values())
            return Effects(reads=every, writes=every, is_known=False, is_invalid=bool(answer))
        words = [word.split(":") for word in answer[0][0].decode().split()]
        reads, writes = ({int(n) for how, n in words if how == it} for it in ("read", "write"))
        # A temporary table may hold what was read from the volume.
        if (reads_other := bool(reads - volumes.keys())) and not self.in_transaction:
            reads.add(0)
        return Effects(
            reads=frozenset(volumes[number] for number in reads & volumes.keys()),
            writes=frozenset(volumes[number] for number in writes & volumes.keys()),
            writes_temp=_TEMP in writes,
            writes_other=bool(writes - volumes.keys()),
            reads_other=reads_other,
            gets=dict(words).get("get"),
            sets=dict(words).get("set"),
        )

    def _by_current_schema(self, statement: Statement, attempt: Callable[[Statement], T]) -> T:
        """For such errors as "duplicate column name", SQLite does not check its old schema."""
        had_transaction = self.in_transaction
        try:
            return attempt(statement)
        except sqlite3.OperationalError as error:
            if self.in_transaction != had_transaction or not self._renew_schema(error, statement):
                raise
        return attempt(Statement(self, statement.sql, may_change=statement.may_change))

    def _renew_schema(self, error: sqlite3.OperationalError, statement: Statement) -> bool:
        """Returns whether the statement has not run, and is to be tried again."""
        # Python 3.10 tells no code.
        is_refusal = getattr(error, "sqlite_errorcode", _ERROR) == _ERROR
        if not is_refusal or _NEEDS_NO_SCHEMA.search(str(error)) or statement.verb == "PRAGMA":
            return False
        return self._mends(statement)

    def _mends(self, statement: Statement) -> bool:
        """Renews the schema if SQLite refuses the statement. Returns whether to try it again."""
        try:
            # The error may be a local file's, which must not wait for a node.
            has_file = any(b"/" in path for *_, path in self._ask("PRAGMA database_list"))
            if has_file or not self._effects(statement.sql).is_invalid:
                return False
            # SQLite checks its schema as it misses a table, and then keeps no snapshot.
            self._past_authorizer(lambda: self._effects("SELECT 1 FROM fencepost_no_such_table"))
            return not (statement.may_change and self._effects(statement.sql).is_invalid)
        except sqlite3.Error:
            return False

    def _volumes(self) -> dict[int, str]:
        """By their numbers. A local file's path has a slash."""
        return {
            number: name.decode()
            for number, name, path in self._ask("PRAGMA database_list")
            if number == 0 or (path and b"/" not in path)
        }

    def _volumes_named(self, name: str) -> list[str]:
        return [own for own in self._volumes().values() if own.lower() == name.lower()]

    def _run(self, sql: str, parameters: Any = ()) -> list[Any]:
        return sqlite3.Cursor(self).execute(sql, parameters).fetchall()

    def _ask(self, sql: str, parameters: Any = ()) -> list[Any]:
        return self._past_authorizer(functools.partial(self._in_bytes, sql, parameters))

    def _run_pragma(self, name: str) -> None:
        if self._is_interrupted(f"PRAGMA {name}"):
            # The pragma acts as it is parsed, and the parser heeds an interrupt only at a space.
            # The number keeps Python from using a statement that it has parsed before.
            self._is_interrupted(f'PRAGMA"{name}"({next(SERIALS)});')

    def _is_interrupted(self, pragma: str) -> bool:
        """Runs it. The extension interrupts open cursors whose commits are lost."""
        try:
            self._ask(pragma)
        except sqlite3.OperationalError as error:
            if str(error) != "interrupted":
                raise
            return True
        except sqlite3.DatabaseError:
            pass  # The connection is closed, or is another thread's.
        return False

    def _past_authorizer(self, work: Callable[[], T]) -> T:
        """For statements that the program's authorizer does not know of."""
        with self._lock:
            before = self._authorizer.is_off
            try:
                self._authorizer.is_off = True
                return work()
            finally:
                self._authorizer.is_off = before

    def _in_bytes(self, sql: str, parameters: Any = ()) -> list[Any]:
        with self._lock:
            before = self.text_factory
            try:
                self.text_factory = bytes
                return self._run(sql, parameters)
            finally:
                # An exception could come at the start of the connection's own `__setattr__`.
                sqlite3.Connection.__setattr__(self, "text_factory", before)
