"""An `sqlite3` connection that loses no update and hides no failure."""

import itertools
import sqlite3
import sys
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from typing import Any, Literal, cast

from ._blobs import Blob, ReadBlob
from ._blocks import Blocks
from ._cursors import Cursor, guarded
from ._errors import INTERRUPTS
from ._guard import Guard, StaleError
from ._statements import kind, makes_copy, only_asks, quoted, rolls_back, split

_ABORT_ROLLBACK = 516
_BUSY_SNAPSHOT = 517
_BARE_MESSAGES = ("disk I/O error", "SQL logic error")
# `sqlite3` commits when it is given one of these, and does not call `commit` for that.
_COMMITTING_SETTINGS: list[tuple[str, object]] = [("isolation_level", None)]
if sys.version_info >= (3, 12):
    _COMMITTING_SETTINGS.append(("autocommit", True))
_SAVEPOINT = "fencepost_block"
_SERIALS = itertools.count()


class Connection(Guard):
    """An `sqlite3` connection that does not lose another writer's update.

    `with connection:` is one transaction from its first line, which waits for its turn to write.
    Elsewhere a read sees the latest commits, and a write begins a transaction for `commit` to end.
    However a transaction begins, its first write fails if the volume has changed since a read that
    came between it and the last transaction. `CREATE TEMP TABLE ... AS` counts as such a read. A
    query of no table does not, and `PRAGMA user_version` or `application_id` counts only if that
    number changes.

    `rollback` in an inner block fails the outer one. In the outermost, it starts afresh. With
    `autocommit=False`, the end of a transaction fetches unfinished cursors and blobs into memory.

    If the URI has `unsaved=1`, a transaction may read commits that are not in the bucket yet. The
    end of a block, `commit`, `rollback` and `close` wait for them, and raise if they are lost.
    """

    # Whether rows outside a block wait for that too. Such a transaction may never be ended.
    _confirms_rows = False

    def __init__(self, *arguments: Any, **named: Any) -> None:
        super().__init__(*arguments, **named)
        self._owner = Blocks()
        # For each open `with` block, whether it is a savepoint in the one around it.
        self._blocks: list[bool] = []
        # Whether the blocks have a transaction that the program has not ended.
        self._is_held = False
        # Whether it was rolled back under them. They then save nothing more.
        self._is_undone = False

    def __setattr__(self, name: str, value: Any) -> None:
        if (name, value) not in _COMMITTING_SETTINGS or not self.in_transaction:
            return super().__setattr__(name, value)
        with self._lock:
            self.commit()
            super().__setattr__(name, value)
            if not self.in_transaction:
                self._let_go()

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
            with self._lock:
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
        with self._lock, self._call("SELECT" if readonly else ""):
            self._catch_up()
            if not readonly:
                self._resume()
            volumes = [own for own in self._volumes().values() if own.lower() == name.lower()]
            if readonly and not self._commits_by_itself():
                self._remember(frozenset(map(self._look, volumes)))
            self._confirm_rows()
            blob = cast(Any, super()).blobopen(*place, readonly=readonly, name=name)
            if readonly:
                return ReadBlob(self, blob, frozenset(map(self._look, volumes)))
            try:
                self._check(volumes)
                self._confirm_rows()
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
            self._commit()
        # With `autocommit=False`, the next one has begun already.
        if had_transaction:
            self._end_reads(goes_on=bool(self._blocks))

    def rollback(self) -> None:
        self._end_reads(goes_on=False)
        if getattr(self, "autocommit", None) is not True or not self.in_transaction:
            with self._lock:
                self._give_up()
                self._end("rollback")
                self._hold()
        self._confirm()

    def close(self) -> None:
        try:
            with suppress(sqlite3.Error):
                super().rollback()
            self._confirm()
        finally:
            super().close()

    def _begin_block(self) -> None:
        if self._was_undone():
            raise _undone()
        is_inner = bool(self._blocks) and self.in_transaction
        if is_inner:
            self._run(f"SAVEPOINT {_SAVEPOINT}")
        elif not self.in_transaction:
            with self._call():
                self._begin()
        self._blocks.append(is_inner)
        self._hold()

    def _end_block(self, failure: BaseException | None) -> None:
        is_undone, is_inner = self._was_undone(), self._blocks.pop()
        if is_inner and not is_undone and self._end_savepoint(undo=failure is not None):
            return
        self._end_reads(goes_on=bool(self._blocks))
        self._is_held = self._is_undone = False
        try:
            if failure is None and not is_undone:
                with self._call():
                    if not self.in_transaction:
                        self._confirm()
                    self._commit_or_roll_back()
                self._let_go()
                is_inner = False
                return
            self._end("rollback")
        finally:
            # An inner block that found no savepoint has undone the outer one's work too.
            self._is_undone = is_inner
            self._hold()
        try:
            self._confirm()
        except sqlite3.OperationalError as loss:
            if isinstance(failure, INTERRUPTS):
                raise failure from loss
            raise
        if failure is None:
            raise _undone()

    def _hold(self) -> None:
        self._is_held = bool(self._blocks) and self.in_transaction

    def _let_go(self) -> None:
        """The program has ended the transaction, and so the savepoints of all blocks."""
        self._blocks[:] = [False] * len(self._blocks)
        self._hold()

    def _give_up(self) -> None:
        """The program rolls back. An inner block does not speak for the one around it."""
        self._is_held, self._is_undone = False, self._blocks[-1:] == [True]

    def _was_undone(self) -> bool:
        """Any call into SQLite may roll back, even the closing of a blob."""
        with self._lock:
            if self._is_held and not self.in_transaction:
                self._is_undone = True
            return self._is_undone

    def _commit(self) -> None:
        with self._lock:
            super().commit()
            self._renew("COMMIT")
            if getattr(self, "autocommit", None) is not True:
                self._let_go()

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
            with self._lock:
                if how == "rollback":
                    self._resume()
                getattr(super(), how)()
                self._renew(how.upper())
        elif self.in_transaction:
            self._run(how.upper())

    def _start_script(self, script: str) -> bool:
        """Commits, if `executescript` would. Returns whether it has reads to check or remember."""
        if getattr(self, "autocommit", None) is False:
            self._resume()
        else:
            self._commit()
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
    def _call(self, sql: str = "") -> Iterator[None]:
        """Goes around whatever may write or end a transaction."""
        if self._was_undone() and not only_asks(sql):
            raise _undone()
        had_transaction = self.in_transaction
        if not had_transaction and self._commits_by_itself():
            self._end_reads(goes_on=False)
        changes = self.total_changes
        try:
            yield
            # A count of 0 tells what is there, as a constraint's error does.
            if self._confirms_rows and kind(sql) == "write" and self._counts_none(changes):
                self._confirm_rows()
            if had_transaction and not self.in_transaction and kind(sql) == "other":
                if rolls_back(sql):
                    self._give_up()
                if not self._is_undone:
                    self._let_go()
                if rolls_back(sql):
                    self._confirm()
        except StaleError:
            self._is_undone |= self._is_held
            self._end("rollback")
            self._end_reads(goes_on=False)
            self._confirm()
            raise _refusal() from None
        except sqlite3.DatabaseError as error:
            self._explain(error)
            # An error gets out only if the commits that it rests on are saved.
            self._confirm()
            raise
        finally:
            with self._lock:
                if self._blocks and not self._was_undone():
                    self._hold()
            if had_transaction and not self.in_transaction:
                self._end_reads(goes_on=bool(self._blocks))

    def _counts_none(self, total_before: int) -> bool:
        """Whether a write outside a block changed no row of its own. The total counts triggers."""
        if not self.in_transaction or self._owner.is_caller():
            return False
        return self.total_changes == total_before or self._ask("SELECT changes()") == [(0,)]

    def _explain(self, error: sqlite3.DatabaseError) -> None:
        """SQLite passes on only the code of the extension's failure, and not its reason."""
        if str(error) in _BARE_MESSAGES:
            with suppress(sqlite3.Error):
                # The answer is fixed as the pragma is parsed, so each needs a text of its own.
                for (reason,) in self._ask(f"PRAGMA fencepost_error({next(_SERIALS)})"):
                    if reason:
                        error.args = (f"{error} (the volume's last failure: {reason.decode()})",)

    def _confirm_rows(self) -> None:
        """Waits for what the transaction sees, unless the end of the caller's block will."""
        if self._confirms_rows and self.in_transaction and not self._owner.is_caller():
            self._confirm()

    def _confirm(self) -> None:
        """Raises a failure that SQLite or `sqlite3` has dropped."""
        if self._is_interrupted("PRAGMA fencepost_confirm"):
            # The pragma acts as it is parsed, and the parser heeds an interrupt only at a space.
            # The number keeps Python from using a statement that it has parsed before.
            self._is_interrupted(f'PRAGMA"fencepost_confirm"({next(_SERIALS)});')

    def _is_interrupted(self, pragma: str) -> bool:
        """Runs it. The extension interrupts open cursors whose commits are lost."""
        try:
            with self._lock, self._asking():
                self._run(pragma)
        except sqlite3.OperationalError as error:
            if str(error) != "interrupted":
                raise
            return True
        except sqlite3.DatabaseError:
            pass  # The connection is closed, or is another thread's.
        return False


def _undone() -> sqlite3.OperationalError:
    error = sqlite3.OperationalError(
        "the transaction of this `with connection:` block was rolled back, so the block saves "
        "nothing more; run the outermost block again, or call `rollback()` in it to start afresh"
    )
    error.sqlite_errorcode, error.sqlite_errorname = _ABORT_ROLLBACK, "SQLITE_ABORT_ROLLBACK"
    return error


def _refusal() -> sqlite3.OperationalError:
    error = sqlite3.OperationalError(
        "database is locked: the volume has changed since this connection read it, so the "
        "transaction was rolled back; put the reads and the writes in one `with connection:` "
        "block, or call `rollback()` after reads that the writes do not depend on, and close their "
        "cursors"
    )
    error.sqlite_errorcode, error.sqlite_errorname = _BUSY_SNAPSHOT, "SQLITE_BUSY_SNAPSHOT"
    return error
