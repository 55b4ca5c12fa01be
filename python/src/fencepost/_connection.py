"""An `sqlite3` connection that loses no update and hides no failure."""

import functools
import re
import sqlite3
import sys
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from typing import Any, Literal, TypeVar, cast
from weakref import WeakSet

from ._asking import SERIALS, Statement
from ._blobs import Blob, ReadBlob
from ._blocks import ABANDONED, Block, Blocks, Exit
from ._cursors import Cursor, guarded
from ._errors import INTERRUPTS
from ._foreign_keys import ForeignKeys
from ._guard import Guard, StaleError
from ._statements import ASKS, CHANGES_ROWS, CONTROLS, ends_transaction, quoted, split
from ._unfinished import refuse_unfinished

_ABORT_ROLLBACK = 516
_BUSY = 5
_BUSY_SNAPSHOT = 517
_BARE_MESSAGES = ("disk I/O error", "SQL logic error")
# `sqlite3` commits when it is given one of these, and does not call `commit` for that.
_COMMITTING_SETTINGS: list[tuple[str, object]] = [("isolation_level", None)]
if sys.version_info >= (3, 12):
    _COMMITTING_SETTINGS.append(("autocommit", True))
# By this very text, the extension lets one transaction read unsaved commits.
_BEGIN_UNSAVED = "BEGIN IMMEDIATE TRANSACTION fencepost_unsaved"
_COMMIT_FAILURES = ("disk I/O error", "database is locked", "database or disk is full")
_COMMITS = ("COMMIT", "END", "RELEASE")
_NEED_TRANSACTION = (*ASKS, *CHANGES_ROWS, "SAVEPOINT")
# Without one of these words, no script makes a temporary table or has a write give rows.
_NEEDS_CARE = re.compile(r"\b(temp(orary)?|returning|count_changes)\b", re.I)
_TRIES = 10

T = TypeVar("T")


class Connection(Guard):
    """An `sqlite3` connection that does not lose another writer's update.

    `with connection:` is one transaction from its first line, which waits for its turn to write.
    Blocks do not nest. `transact` is such a block around a function, which it can run again.
    Elsewhere a read sees the latest commits, and a write begins a transaction for `commit` to end.
    However a transaction begins, its first write fails if the volume has changed since a read that
    came between it and the last transaction. `CREATE TEMP TABLE ... AS`, `backup` and `serialize`
    count as such reads. A query of no table does not, and `PRAGMA user_version` or `application_id`
    counts only if that number changes. A change of those numbers or of the schema is a write.
    Where writes commit by themselves, `BEGIN` and `SAVEPOINT` outside a block forget earlier reads.

    After `commit` or `rollback` in a block, the block starts afresh. With `autocommit=False`, the
    end of a transaction fetches unfinished cursors and blobs into memory.

    If the URI has `unsaved=1`, a transaction may read commits that are not in the bucket yet. The
    end of a block, `commit`, `rollback` and `close` wait for them, and raise if they are lost.
    """

    # Whether a block may do so without that parameter. Any other transaction may never be ended.
    _blocks_read_unsaved = False

    def __init__(self, *arguments: Any, **named: Any) -> None:
        super().__init__(*arguments, **named)
        self._blocks = Blocks(sqlite3.ProgrammingError, sqlite3.OperationalError)
        # Whether the open block has begun, and has not reached its end.
        self._is_in_block = False
        # Whether it has a transaction that the program has not ended.
        self._is_held = False
        # Whether that was rolled back under it. It then saves nothing more.
        self._is_undone = False
        # The error of a commit that ended its transaction, until the program starts afresh.
        self._failed_commit: sqlite3.Error | None = None
        # The script that began with that commit.
        self._failed_script: str | None = None
        self._keys = ForeignKeys()
        # Whether the open transaction has run anything that may write.
        self._has_written = False
        self._written_blobs: WeakSet[Blob] = WeakSet()

    def __setattr__(self, name: str, value: Any) -> None:
        if (name, value) not in _COMMITTING_SETTINGS or not self.in_transaction:
            return super().__setattr__(name, value)
        with self._lock:
            self.commit()
            super().__setattr__(name, value)
            if not self.in_transaction:
                self._hold()

    def __enter__(self) -> "Connection":
        block = Block.of_statement(sys._getframe(1))
        try:
            self._enter(block)
        except BaseException:
            self._drop(block, keeps_reads=True)
            raise
        return self

    @Exit
    def __exit__(self, kind: object, failure: BaseException | None, _: object) -> Literal[False]:
        # No call comes before the `try`, since a signal's handler may raise at any call.
        block = self._blocks.line[0]
        try:
            self._exit(block, failure)
        except BaseException:
            self._drop(block)
            raise
        return False

    def transact(self, function: Callable[["Connection"], T]) -> T:
        """Runs `function(connection)` as one transaction, and gives its result once that is saved.

        If the transaction loses its turn, nothing is saved, and the function runs again, up to 10
        times in all. So it must have no other effects, and may not commit or roll back. Any other
        error is raised. So is the refusal of a write after a stale read from before this call.
        """
        earlier_reads = set(self._unchecked)
        for _ in range(_TRIES - 1):
            try:
                return self._try(function)
            except sqlite3.OperationalError as error:
                if not _is_lost_turn(error):
                    raise
            # The function may still use them.
            self._unchecked |= earlier_reads
        return self._try(function)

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
        def open_blob() -> Any:
            if readonly:
                self._before_copy(name)
            else:
                self._catch_up()
                self._resume()
                self._run_pragma("fencepost_confirms_blobs")
            volumes = self._volumes_named(name)
            self._confirm_rows()
            blob = plain(*place, readonly=readonly, name=name)
            try:
                if readonly:
                    return ReadBlob(self, blob, frozenset(map(self._look, volumes)))
                self._check(volumes)
                self._confirm_rows()
                return Blob(self, blob)
            except BaseException:
                blob.close()
                raise

        plain = cast(Any, super()).blobopen
        with self._lock:
            if self._is_in_block and not readonly and not self._was_undone():
                self._join_block(Statement(self, "UPDATE"))
            return self._call(open_blob, Statement(self, "SELECT" if readonly else ""))

    def backup(self, *arguments: Any, name: str = "main", **named: Any) -> None:
        self._before_copy(name)
        super().backup(*arguments, name=name, **named)

    def serialize(self, *, name: str = "main") -> bytes:
        self._before_copy(name)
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
        self._blocks.check_early_end()
        self._tell()
        self._refuse_repeat()
        self._call(self._commit, Statement(self, "COMMIT"))
        # With `autocommit=False`, the next one has begun already.
        if had_transaction:
            self._end_reads(goes_on=self._is_in_block)
        else:
            self._confirm()

    def rollback(self) -> None:
        with self._lock:
            self._blocks.check_early_end()
            self._failed_commit = None
            self._end_reads(goes_on=False)
            if getattr(self, "autocommit", None) is not True or not self.in_transaction:
                self._is_held = self._is_undone = False
                self._end("rollback")
                self._hold()
            self._allow_lone_writes()
        self._confirm()

    def close(self) -> None:
        # `sqlite3` can crash if it closes while another thread's statement runs.
        with self._lock:
            try:
                with suppress(sqlite3.Error):
                    # A block that never ended may hold what the program took for lone writes.
                    is_open = self._is_in_block and self._has_writes()
                    self._blocks.is_untold |= is_open and self._commits_by_itself()
                    super().rollback()
                    for blob in list(self._written_blobs):
                        blob._blob.close()
                self._confirm()
                self._tell()
            finally:
                super().close()

    def _begin(self) -> None:
        if not (self._blocks_read_unsaved and self._blocks.is_caller()):
            return super()._begin()
        self._catch_up()
        self._run(_BEGIN_UNSAVED)

    def _try(self, function: Callable[["Connection"], T]) -> T:
        block, has_begun = Block(may_repeat=True), False
        try:
            self._enter(block)
            try:
                has_begun = True
                result = function(self)
                refuse_unfinished(result)
            except BaseException as failure:
                self._exit(block, failure)
                raise
            self._exit(block, None)
        except BaseException:
            self._drop(block, keeps_reads=not has_begun)
            raise
        return result

    def _enter(self, block: Block) -> None:
        self._refuse_after_left_block()
        self._blocks.enter(block)
        with self._lock:
            self._tell()
            # With `autocommit=False` one is always open, and the program has not begun it.
            is_begun = self.in_transaction and getattr(self, "autocommit", None) is not False
            if block.may_repeat and (is_begun or self._has_writes()):
                raise sqlite3.ProgrammingError(
                    "`transact` could not repeat the transaction that is open; "
                    "commit or roll back first"
                )
            try:
                if not self.in_transaction:
                    self._begin_early()
                self._is_in_block = True
                self._hold()
            except BaseException:
                self._is_in_block = self._is_held = False
                if self.in_transaction and not self._has_written:
                    self._end("rollback")
                raise

    def _exit(self, block: Block, failure: BaseException | None) -> None:
        with self._lock:
            is_abandoned = self._blocks.ends_unseen(failure) and self._has_writes()
            self._blocks.is_untold |= is_abandoned
            if failure is None and not self._was_undone():
                self._call(self._commit_block, Statement(self, "COMMIT"))
                self._is_in_block = self._is_held = False
                self._end_reads(goes_on=False)
                return self._blocks.leave(block)
            self._drop(block)
            try:
                self._confirm()
            except sqlite3.OperationalError as loss:
                if isinstance(failure, INTERRUPTS):
                    raise failure from loss
                raise
        if is_abandoned:
            raise _abandoned()
        if failure is None:
            raise _undone()

    def _drop(self, block: Block, *, keeps_reads: bool = False) -> None:
        """Rolls the block back and ends it, at whichever step an exception has left it."""
        try:
            if self._is_in_block and self._blocks.line[:1] == [block]:
                with self._lock:
                    self._end("rollback")
                    self._end_reads(goes_on=keeps_reads)
                    self._allow_lone_writes()
        finally:
            if self._blocks.line[:1] == [block]:
                self._is_in_block = self._is_held = self._is_undone = False
            self._blocks.leave(block)

    def _refuse_after_left_block(self) -> None:
        """Ends a block whose `__exit__` never ran, so that nothing joins its transaction."""
        if block := self._blocks.left():
            self._drop(block)
            raise _abandoned()

    def _has_writes(self) -> bool:
        return self._has_written and self.in_transaction

    def _begin_early(self) -> None:
        self._call(self._begin, Statement(self, "BEGIN"))
        self._keys.is_early = getattr(self, "autocommit", None) is not False

    def _run_between(self, pragma: str) -> None:
        """Ends the block's transaction, which has written nothing, and begins it again."""
        self._call(lambda: self._run("COMMIT"), Statement(self, "COMMIT"))
        self._run(pragma)
        self._begin_early()

    def _tell(self) -> None:
        """Writes that came after the undone ones may belong with them, so they go too."""
        if not self._blocks.is_untold:
            return
        with self._lock:
            if self.in_transaction:
                self._run("ROLLBACK")
                self._end_reads(goes_on=False)
            self._failed_commit, self._failed_script = _abandoned(), None
            self._blocks.is_untold = False
        raise _abandoned()

    def _end_reads(self, *, goes_on: bool) -> None:
        super()._end_reads(goes_on=goes_on)
        self._keys = ForeignKeys(due=self._keys.due)

    def _hold(self) -> None:
        self._is_held = self._is_in_block and self.in_transaction

    def _was_undone(self) -> bool:
        """Any call into SQLite may roll back, even the closing of a blob."""
        with self._lock:
            if self._is_held and not self.in_transaction:
                self._is_undone = True
            return self._is_undone

    def _commit(self) -> None:
        with self._lock:
            self._blocks.check_early_end()
            super().commit()
            self._renew("COMMIT")
            if getattr(self, "autocommit", None) is not True:
                self._has_written = False
                self._hold()

    def _commit_block(self) -> None:
        if not self.in_transaction:
            self._confirm()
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
        self._has_written = False

    def _refuse_repeat(self, script: str | None = None) -> None:
        """With no transaction left, a commit that has failed would succeed the second time."""
        is_repeat = script in (None, self._failed_script) and not self.in_transaction
        if self._failed_commit and is_repeat and not self._is_in_block:
            raise _not_again(self._failed_commit)

    def _start_script(self, script: str) -> bool:
        """Commits, if `executescript` would. Returns whether to run it statement by statement."""
        self._blocks.check_early_end()
        if getattr(self, "autocommit", None) is False:
            self._resume()
        else:
            try:
                self._commit()
            except sqlite3.DatabaseError as error:
                if not self.in_transaction:
                    self._failed_commit, self._failed_script = error, script
                raise
            self._end_reads(goes_on=True)
        self._has_written = True
        self._catch_up()
        needs_care = self._pending() or _NEEDS_CARE.search(script) or self._counts_rows()
        return bool(needs_care) or self._may_meet_an_old_schema(script)

    def _may_meet_an_old_schema(self, script: str) -> bool:
        """Its first statement that runs on a volume brings the schema up to date."""
        for sql in split(script):
            statement = Statement(self, sql)
            # Many a pragma acts as it is parsed.
            if statement.verb not in ("", "PRAGMA", *CONTROLS) and statement.effects.volumes:
                return statement.effects.is_invalid
        return False

    def _run_checked(self, script: str) -> None:
        """Like `executescript`, this commits each statement that is outside a transaction."""

        def run(sql: str) -> object:
            # The one would begin a transaction, and the other would end it.
            return (
                self._run(sql) if self.in_transaction else sqlite3.Cursor(self).executescript(sql)
            )

        # Nobody sees the rows of a script's query, so that is no read.
        for sql in split(script):
            apply = functools.partial(self._apply, run=functools.partial(run, sql), in_script=True)
            self._by_current_schema(Statement(self, sql), apply)

    def _apply(self, statement: Statement, run: Callable[[], T], *, in_script: bool = False) -> T:
        if ends_transaction(statement.sql):
            self._blocks.check_early_end()
        is_alone = self._commits_by_itself() and not (self.in_transaction or self._is_in_block)
        result = super()._apply(statement, run, in_script=in_script)
        # In that mode the program says where a transaction begins, and earlier reads are no part.
        if is_alone and statement.verb in ("BEGIN", "SAVEPOINT"):
            self._end_reads(goes_on=False)
        return result

    def _call(self, work: Callable[[], T], statement: Statement | None = None) -> T:
        """Does whatever may write or end a transaction."""
        is_script, statement = statement is None, statement or Statement(self, "")
        self._refuse_after_left_block()
        if self._was_undone() and not statement.asks:
            raise _undone()
        if is_script:
            self._check_lone_write()
        if self._is_in_block and (statement.verb in _NEED_TRANSACTION or statement.defines):
            self._join_block(statement)
        had_transaction = self.in_transaction
        if not had_transaction and not self._counts_reads():
            self._end_reads(goes_on=False)
        try:
            if not had_transaction:
                self._has_written = False
                self._keys.catch_up(self)
            elif self._keys.needs_new_transaction(self, statement):
                self._run_between(statement.sql)
            if not statement.asks and statement.verb not in _COMMITS:
                self._failed_commit = None
                self._has_written |= statement.may_write
            result = work()
            if statement.changes_rows:
                self._confirm_rows()
            if had_transaction and not self.in_transaction:
                if statement.verb == "ROLLBACK":
                    self._is_undone = False
                if not self._is_undone and not statement.asks and not statement.changes_rows:
                    self._hold()
                if statement.verb == "ROLLBACK":
                    self._confirm()
            return result
        except StaleError:
            self._is_undone |= self._is_held
            self._end("rollback")
            self._end_reads(goes_on=False)
            self._confirm()
            raise _refusal() from None
        except sqlite3.DatabaseError as error:
            if statement.verb == "RELEASE":
                self._end_failed_release(error)
            has_ended = statement.verb in _COMMITS and had_transaction and not self.in_transaction
            if has_ended and not isinstance(error, sqlite3.IntegrityError):
                self._failed_commit, self._failed_script = error, None
            self._explain(error)
            # An error gets out only if the commits that it rests on are saved.
            self._confirm()
            raise
        finally:
            with self._lock:
                if self._is_in_block and not self._was_undone():
                    self._hold()
            if had_transaction and not self.in_transaction:
                self._end_reads(goes_on=self._is_in_block)

    def _can_wrap(self) -> bool:
        # Beside such a blob no write is lone: the blob's `close` commits it, and raises a failure.
        return not self._written_blobs

    def _join_block(self, statement: Statement) -> None:
        """After `commit` or `rollback` in a block, its next statement begins a transaction."""
        if not statement.asks:
            self._blocks.check_write()
            self._check_lone_write()
        if self._blocks.is_caller() and not self.in_transaction and not self._is_undone:
            self._begin_early()

    def _check_lone_write(self) -> None:
        if self._is_in_block and self._commits_by_itself():
            self._blocks.check_lone_write()

    def _end_failed_release(self, error: sqlite3.DatabaseError) -> None:
        """If its commit fails, SQLite rolls back, but stays in a transaction that nobody ends."""
        can_repeat = getattr(error, "sqlite_errorcode", None) == _BUSY
        if str(error).startswith(_COMMIT_FAILURES) and not can_repeat and self.in_transaction:
            self._run("ROLLBACK")

    def _explain(self, error: sqlite3.DatabaseError) -> None:
        """SQLite passes on only the code of the extension's failure, and not its reason."""
        if str(error) in _BARE_MESSAGES:
            with suppress(sqlite3.Error):
                # The answer is fixed as the pragma is parsed, so each needs a text of its own.
                for (reason,) in self._ask(f"PRAGMA fencepost_error({next(SERIALS)})"):
                    if reason:
                        error.args = (f"{error} (the volume's last failure: {reason.decode()})",)

    def _confirm_rows(self) -> None:
        """Waits for what another thread's block sees, as its end tells the caller nothing."""
        if self._blocks_read_unsaved and self.in_transaction and self._blocks.is_another():
            self._confirm()

    def _confirm(self) -> None:
        """Raises a failure that SQLite or `sqlite3` has dropped."""
        self._run_pragma("fencepost_confirm")


def _aborted(message: str) -> sqlite3.OperationalError:
    error = sqlite3.OperationalError(message)
    error.sqlite_errorcode, error.sqlite_errorname = _ABORT_ROLLBACK, "SQLITE_ABORT_ROLLBACK"
    return error


def _undone() -> sqlite3.OperationalError:
    return _aborted(
        "the transaction of this `with connection:` block was rolled back, so the block saves "
        "nothing more; run the block again, or call `rollback()` in it to start afresh"
    )


def _abandoned() -> sqlite3.OperationalError:
    return _aborted(ABANDONED)


def _is_lost_turn(error: sqlite3.OperationalError) -> bool:
    # Python 3.10 tells no code.
    is_snapshot = getattr(error, "sqlite_errorcode", _BUSY_SNAPSHOT) == _BUSY_SNAPSHOT
    is_locked = str(error).startswith("database is locked")
    return is_snapshot and is_locked and error.args != _refusal().args


def _not_again(failure: sqlite3.Error) -> sqlite3.Error:
    """A loop for a file commits again while the database is locked, so it must hear other words."""
    if "database is locked" not in str(failure):
        return failure
    return _aborted(
        "the commit failed and its transaction was rolled back, so another commit saves nothing; "
        "call `rollback()`, and run the transaction again"
    )


def _refusal() -> sqlite3.OperationalError:
    error = sqlite3.OperationalError(
        "database is locked: the volume has changed since this connection read it, so the "
        "transaction was rolled back; put the reads and the writes in one `with connection:` "
        "block, or call `rollback()` after reads that the writes do not depend on, and close their "
        "cursors"
    )
    error.sqlite_errorcode, error.sqlite_errorname = _BUSY_SNAPSHOT, "SQLITE_BUSY_SNAPSHOT"
    return error
