"""The rule that keeps a connection from losing another writer's update.

A write is refused if a read that no write has been checked against since is no longer true.

`_remember` takes in a read, `_check` is the rule, and `_end_reads` says when a read stops counting.
"""

import sqlite3
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any, NamedTuple
from weakref import WeakSet

from ._statements import defines, kind, makes_copy, mark, quoted, unbound

if TYPE_CHECKING:
    from ._blobs import ReadBlob
    from ._fetching import Rows

_VERSION = "data_version"


class Fact(NamedTuple):
    """What a read rests on: the volume's `data_version`, or a number such as `user_version`."""

    volume: str
    pragma: str
    value: int


Facts = frozenset[Fact]


class StaleError(Exception):
    """A write breaks the rule."""


class Guard(sqlite3.Connection):
    """Volumes go by their names in the connection, such as `main`."""

    def __init__(self, *arguments: Any, **named: Any) -> None:
        super().__init__(*arguments, **named)
        self._unchecked: set[Fact] = set()
        # The open transaction's own reads, which SQLite keeps true until it ends.
        self._inside: set[Fact] = set()
        # Cursors with rows left, and open blobs, which keep the whole connection at their snapshot.
        self._unfinished: WeakSet[Rows | ReadBlob] = WeakSet()
        # Those whose snapshot was ended. SQLite itself would refuse writes while they have rows.
        self._overtaken: WeakSet[Rows | ReadBlob] = WeakSet()
        # One thread may set aside the rows that another is fetching.
        self._lock = threading.RLock()
        self._is_asking = threading.Event()
        self._is_in_the_past = False

    def set_authorizer(self, authorizer_callback: Any) -> None:
        is_asking = self._is_asking

        def authorize(*action: Any) -> Any:
            return sqlite3.SQLITE_OK if is_asking.is_set() else authorizer_callback(*action)

        super().set_authorizer(None if authorizer_callback is None else authorize)

    def _remember(self, facts: Facts) -> None:
        """A query is about to run, or has given a row."""
        if self.in_transaction:
            self._inside |= facts
        if self.in_transaction or not self._commits_by_itself():
            self._unchecked |= facts

    def _check(self, written: Iterable[str]) -> None:
        """Raises `StaleError`. An attached volume counts only for a write to it."""
        facts = self._pending()
        volumes = {"main", *written} if any(f.volume != "main" for f in facts) else {"main"}
        due = {fact for fact in facts if fact.volume in volumes}
        if any(self._look(fact.volume, fact.pragma) != fact for fact in due):
            raise StaleError
        self._unchecked -= due

    def _end_reads(self, *, goes_on: bool) -> None:
        """A transaction has ended, and with it all reads, unless its block or script goes on."""
        self._unchecked = self._unchecked | self._inside if goes_on else set()
        self._inside = set()

    def _pending(self) -> set[Fact]:
        with self._lock:
            return self._unchecked.union(*(rows._facts for rows in self._overtaken if rows._aside))

    def _before(self, sql: str) -> Facts:
        """Applies the rule to a statement. Returns what a query's rows will rest on."""
        what = kind(sql)
        if what == "query":
            return self._before_query(sql)
        if what == "write":
            if not self.in_transaction and not self._commits_by_itself():
                self._begin()
            self._check(self._opened(sql, writes=True))
        else:
            self._catch_up()
            self._drop_own(sql)
            if not self.in_transaction and defines(sql):
                self._resume()
            if makes_copy(sql) and not self.in_transaction:
                self._read(sql)
        return frozenset()

    def _begin(self) -> None:
        self._catch_up()
        try:
            self._run("BEGIN IMMEDIATE")
        except BaseException as error:
            # A signal that came during the wait raises its exception once the turn is ours.
            if self.in_transaction and not isinstance(error, sqlite3.Error):
                self._run("ROLLBACK")
            raise

    def _resume(self) -> None:
        """With `autocommit=False`, Python begins no transaction after a failure has ended one."""
        if getattr(self, "autocommit", None) is False and not self.in_transaction:
            self._run("BEGIN")

    def _before_query(self, sql: str) -> Facts:
        # A query of no table must not ask for the head: that changes what `fencepost_lsn()` gives.
        if self._unfinished and not self.in_transaction and any(self._opened(sql)):
            self._catch_up()
        return self._read(sql)

    def _read(self, sql: str) -> Facts:
        # In SQLite's own autocommit mode a read and a write are two transactions, as on a file.
        if self._commits_by_itself():
            return frozenset()
        known = self._inside if self.in_transaction else self._unchecked
        facts = self._facts(sql, known)
        self._remember(facts)
        return facts

    def _facts(self, sql: str, known: Iterable[Fact] = ()) -> Facts:
        """What a query rests on. A fact that is known saves a round trip, and is no newer."""
        pragma = (not self.in_transaction and mark(sql)) or _VERSION
        facts = {fact.volume: fact for fact in known if fact.pragma == pragma}
        if "main" in facts and len(self._volumes()) == 1:
            return frozenset([facts["main"]])
        return frozenset(facts.get(n) or self._look(n, pragma) for n in set(self._opened(sql)))

    def _drop_own(self, sql: str) -> None:
        """The statement may set a number that was read, or reuse the name of a detached volume."""
        for fact in list(self._unchecked | self._inside):
            is_set = fact.pragma != _VERSION and fact.pragma in sql.lower()
            is_gone = fact.volume != "main" and fact.volume not in self._volumes().values()
            if is_gone or (is_set and self._look(fact.volume, fact.pragma) == fact):
                self._unchecked.discard(fact)
                self._inside.discard(fact)

    def _catch_up(self) -> None:
        """Ends the snapshot of unfinished cursors, if a volume has moved on from it."""
        with self._lock:
            if not self.in_transaction and self._unfinished and self._is_behind():
                self._set_all_aside()

    def _renew(self, end: str) -> None:
        """With `autocommit=False`, Python has just begun a transaction at the cursors' snapshot."""
        if getattr(self, "autocommit", None) is False and self._unfinished:
            self._run(end)
            try:
                self._set_all_aside()
            finally:
                self._resume()

    def _set_all_aside(self) -> None:
        for rows in list(self._unfinished):
            if not rows._facts and kind(rows._guarded_sql) == "query":
                rows._facts = self._facts(rows._guarded_sql)
            rows._set_aside()
            self._overtaken.add(rows)

    def _is_behind(self) -> bool:
        query = "SELECT fencepost_head(?) = fencepost_lsn(?)"
        try:
            live = [n for n in self._volumes().values() if n != "main" or not self._is_in_the_past]
            return any(self._ask(query, [name] * 2) != [(1,)] for name in live)
        except sqlite3.OperationalError:
            return True  # Should no node answer, the statement itself will say so.

    def _opened(self, sql: str, *, writes: bool = False) -> Iterator[str]:
        """The volumes that a statement reads, or writes. It looks only once it is iterated."""
        volumes = self._volumes()
        try:
            with self._in_bytes():
                program = self._run(f"EXPLAIN {unbound(sql)}")
        except sqlite3.Error as error:
            if str(error) == "disk I/O error":
                raise
            yield from volumes.values()
            return
        for _, opcode, database, is_write, *_ in program:
            if opcode == b"Transaction" and database in volumes and (is_write or not writes):
                yield volumes[database]
            # A virtual or temporary table may hold what was read from the volume.
            elif opcode == b"VOpen" or (
                opcode == b"Transaction" and not (is_write or self.in_transaction)
            ):
                yield "main"

    def _volumes(self) -> dict[int, str]:
        """By their numbers. A local file's path has a slash."""
        return {
            number: name.decode()
            for number, name, path in self._ask("PRAGMA database_list")
            if number == 0 or (path and b"/" not in path)
        }

    def _look(self, volume: str, pragma: str = _VERSION) -> Fact:
        [(value,)] = self._ask(f"PRAGMA {quoted(volume)}.{pragma}")
        return Fact(volume, pragma, value)

    def _commits_by_itself(self) -> bool:
        mode = getattr(self, "autocommit", None)
        return mode if isinstance(mode, bool) else self.isolation_level is None

    def _run(self, sql: str, parameters: Any = ()) -> list[Any]:
        return sqlite3.Cursor(self).execute(sql, parameters).fetchall()

    def _ask(self, sql: str, parameters: Any = ()) -> list[Any]:
        with self._in_bytes(), self._asking():
            return self._run(sql, parameters)

    @contextmanager
    def _asking(self) -> Iterator[None]:
        """For queries of the guard's own, which the user's authorizer does not know of."""
        self._is_asking.set()
        try:
            yield
        finally:
            self._is_asking.clear()

    @contextmanager
    def _in_bytes(self) -> Iterator[None]:
        with self._lock:
            own_texts, self.text_factory = self.text_factory, bytes
            try:
                yield
            finally:
                self.text_factory = own_texts
