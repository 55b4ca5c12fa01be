"""An `sqlite3` connection that loses no update and hides no failure."""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from typing import Any, Literal, cast

from ._blocks import Blocks
from ._cursors import Blob, Cursor, guarded
from ._guard import Guard, StaleError
from ._statements import kind, makes_copy, quoted, split

_BUSY_SNAPSHOT = 517
_SAVEPOINT = "fencepost_block"


class Connection(Guard):
    """An `sqlite3` connection that does not lose another writer's update.

    `with connection:` is one transaction from its first line, which waits for its turn to write.
    Elsewhere a read sees the latest commits, and a write begins a transaction for `commit` to end.
    However a transaction begins, its first write fails if the volume has changed since a read that
    came between it and the last transaction.
    """

    def __init__(self, *arguments: Any, **named: Any) -> None:
        super().__init__(*arguments, **named)
        self._owner = Blocks()
        # For each open `with` block, whether it is a savepoint in the one around it.
        self._blocks: list[bool] = []

    def __enter__(self) -> "Connection":
        self._owner.enter()
        try:
            self._begin_block()
        except BaseException:
            self._owner.leave()
            raise
        return self

    def __exit__(self, *exception: Any) -> Literal[False]:
        try:
            self._end_block(exception[1])
        finally:
            self._owner.leave()
        return False

    def cursor(self, factory: Any = Cursor) -> Any:
        cursor = super().cursor(guarded(factory) if isinstance(factory, type) else factory)
        if type(cursor) is sqlite3.Cursor:  # A built-in object cannot change its class.
            plain, cursor = cursor, Cursor(self)
            cursor.row_factory, cursor.arraysize = plain.row_factory, plain.arraysize
        cursor.__class__ = guarded(cursor.__class__)
        return cursor

    def execute(self, sql: str, parameters: Any = (), /) -> sqlite3.Cursor:
        return cast(sqlite3.Cursor, self.cursor().execute(sql, parameters))

    def executemany(self, sql: str, parameters: Iterable[Any], /) -> sqlite3.Cursor:
        return cast(sqlite3.Cursor, self.cursor().executemany(sql, parameters))

    def executescript(self, script: str, /) -> sqlite3.Cursor:
        return cast(sqlite3.Cursor, self.cursor().executescript(script))

    def blobopen(self, *place: Any, readonly: bool = False, name: str = "main") -> Any:
        with self._call():
            self._catch_up()
            volumes = [own for own in self._volumes().values() if own.lower() == name.lower()]
            if readonly and not self._commits_by_itself():
                self._remember(frozenset(map(self._look, volumes)))
            blob = cast(Any, super()).blobopen(*place, readonly=readonly, name=name)
            if readonly:
                return blob
            try:
                self._check(volumes)
            except BaseException:
                blob.close()
                raise
            return Blob(self, blob)

    def backup(self, *arguments: Any, **named: Any) -> None:
        self._catch_up()
        super().backup(*arguments, **named)

    def serialize(self, *, name: str = "main") -> bytes:
        self._catch_up()
        try:
            copy: bytes = cast(Any, super()).serialize(name=name)
        except sqlite3.OperationalError:
            if self._run(f"PRAGMA {quoted(name)}.page_count") != [(0,)]:
                raise
            # An empty volume has no page at all, and SQLite needs one.
            with closing(sqlite3.connect(":memory:")) as blank:
                blank.execute("VACUUM")
                copy = cast(Any, blank).serialize()
        self._confirm()
        return copy

    def commit(self) -> None:
        had_transaction = self.in_transaction
        with self._call():
            super().commit()
        # With `autocommit=False`, the next one has begun already.
        if had_transaction:
            self._end_reads(goes_on=bool(self._blocks))

    def rollback(self) -> None:
        self._end_reads(goes_on=False)
        if getattr(self, "autocommit", None) is not True:
            self._end("rollback")
        self._confirm()

    def close(self) -> None:
        try:
            with suppress(sqlite3.Error):
                super().rollback()
            self._confirm()
        finally:
            super().close()

    def _begin_block(self) -> None:
        is_inner = bool(self._blocks) and self.in_transaction
        if is_inner:
            self._run(f"SAVEPOINT {_SAVEPOINT}")
        elif not self.in_transaction:
            with self._call():
                self._begin()
        self._blocks.append(is_inner)

    def _end_block(self, failure: BaseException | None) -> None:
        if self._blocks.pop() and self._end_savepoint(undo=failure is not None):
            return
        self._end_reads(goes_on=bool(self._blocks))
        if failure is None:
            with self._call():
                self._commit_or_roll_back()
        else:
            self._end("rollback")
            if isinstance(failure, Exception):
                self._confirm()

    def _end_savepoint(self, undo: bool) -> bool:
        """Returns whether it was still there: the block may have ended the whole transaction."""
        try:
            if undo:
                self._run(f"ROLLBACK TO {_SAVEPOINT}")
            self._run(f"RELEASE {_SAVEPOINT}")
        except sqlite3.OperationalError as error:
            if "no such savepoint" not in str(error):
                raise
            return False
        return True

    def _commit_or_roll_back(self) -> None:
        try:
            self._end("commit")
        except BaseException:
            self._end("rollback")
            raise

    def _end(self, how: Literal["commit", "rollback"]) -> None:
        """In Python 3.10 `rollback` leaves cursors that hold their snapshot and cannot be read."""
        if getattr(self, "autocommit", None) is False:
            if how == "rollback":
                self._resume()
            getattr(super(), how)()
        elif self.in_transaction:
            self._run(how.upper())

    def _resume(self) -> None:
        """With `autocommit=False`, Python begins no transaction after a failure has ended one."""
        if not self.in_transaction:
            self._run("BEGIN")

    def _start_script(self, script: str) -> bool:
        """Commits, if `executescript` would. Returns whether it has reads to check or remember."""
        if getattr(self, "autocommit", None) is False:
            self._resume()
        else:
            super().commit()
            self._end_reads(goes_on=True)
        self._catch_up()
        return bool(self._pending()) or makes_copy(script)

    def _run_checked(self, script: str) -> None:
        """Like `executescript`, this commits each statement that is outside a transaction."""
        for statement in split(script):
            what = kind(statement)
            if what == "write":
                self._run_write(statement)
                continue
            if what != "query":  # Nobody sees the rows of a script's query.
                self._before(statement)
            self._run(statement)

    def _run_write(self, statement: str) -> None:
        """Checks last, as a transaction that has read cannot wait for its turn."""
        is_alone = not self.in_transaction
        if is_alone:
            # It may write to an attached file, which a write lock on the volume would forbid.
            self._run("BEGIN")
        try:
            self._run(statement)
        finally:
            # A statement that fails has undone its own changes, except with OR FAIL.
            try:
                written = list(self._opened(statement, writes=True)) if self.in_transaction else []
                # A write to no volume has no turn, and a later one may need to wait for it.
                if written or (is_alone and self.in_transaction):
                    self._check(written)
            except BaseException:
                self._end("rollback")
                raise
            if is_alone:
                self._commit_or_roll_back()

    @contextmanager
    def _call(self) -> Iterator[None]:
        """Goes around whatever may write or end a transaction."""
        had_transaction = self.in_transaction
        if not had_transaction and self._commits_by_itself():
            self._end_reads(goes_on=False)
        try:
            yield
        except StaleError:
            self._end("rollback")
            self.rollback()
            raise _refusal() from None
        except (sqlite3.IntegrityError, MemoryError):
            # A constraint's error gets out only if the commits that it rests on are saved.
            self._confirm()
            raise
        finally:
            if had_transaction and not self.in_transaction:
                self._end_reads(goes_on=bool(self._blocks))

    def _confirm(self) -> None:
        """Raises a failure that SQLite or `sqlite3` has dropped."""
        try:
            self._run("PRAGMA fencepost_confirm")
        except sqlite3.OperationalError as error:
            if str(error) != "interrupted":
                raise
        except sqlite3.DatabaseError:
            pass  # The connection is closed, or its authorizer refuses. The next statement fails.


def _refusal() -> sqlite3.OperationalError:
    error = sqlite3.OperationalError(
        "database is locked: the volume has changed since this connection read it, so the "
        "transaction was rolled back; put the reads and the writes in one `with connection:` "
        "block, or call `rollback()` after reads that the writes do not depend on, and close their "
        "cursors"
    )
    error.sqlite_errorcode, error.sqlite_errorname = _BUSY_SNAPSHOT, "SQLITE_BUSY_SNAPSHOT"
    return error
