"""An `sqlite3` connection that loses no update and hides no failure."""

import asyncio
import functools
import itertools
import re
import sqlite3
import sys
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from typing import Any, Literal, TypeVar, cast
from weakref import WeakSet

from ._asking import Statement
from ._blobs import Blob, ReadBlob
from ._blocks import Block, Blocks, Exit, Writes
from ._cursors import Cursor, guarded
from ._errors import INTERRUPTS
from ._foreign_keys import ForeignKeys
from ._guard import Guard, StaleError
from ._statements import quoted, split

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
_SAVEPOINT = "fencepost_block"
_SERIALS = itertools.count()
# No script makes a temporary table without this word.
_TEMP = re.compile(r"\btemp(orary)?\b", re.I)

T = TypeVar("T")


class Connection(Guard):
    """An `sqlite3` connection that does not lose another writer's update.

    `with connection:` is one transaction from its first line, which waits for its turn to write.
    Elsewhere a read sees the latest commits, and a write begins a transaction for `commit` to end.
    However a transaction begins, its first write fails if the volume has changed since a read that
    came between it and the last transaction. `CREATE TEMP TABLE ... AS`, `backup` and `serialize`
    count as such reads. A query of no table does not, and `PRAGMA user_version` or `application_id`
    counts only if that number changes. A change of those numbers or of the schema is a write.

    `rollback` in an inner block fails the outer one. In the outermost, it starts afresh. With
    `autocommit=False`, the end of a transaction fetches unfinished cursors and blobs into memory.

    If the URI has `unsaved=1`, a transaction may read commits that are not in the bucket yet. The
    end of a block, `commit`, `rollback` and `close` wait for them, and raise if they are lost.
    """

    # Whether a block may do so without that parameter. Any other transaction may never be ended.
    _blocks_read_unsaved = False

    def __init__(self, *arguments: Any, **named: Any) -> None:
        super().__init__(*arguments, **named)
        self._owner = Blocks()
        # For each open `with` block, whether it is a savepoint in the one around it.
        self._blocks: list[bool] = []
        # Whether the blocks have a transaction that the program has not ended.
        self._is_held = False
        # Whether it was rolled back under them. They then save nothing more.
        self._is_undone = False
        # The error of a commit that ended its transaction, until the program starts afresh.
        self._failed_commit: sqlite3.Error | None = None
        # The script that began with that commit.
        self._failed_script: str | None = None
        self._keys = ForeignKeys()
        self._writes = Writes()
        # Whether a generator has undone writes, and the program may not have heard of it.
        self._is_untold = False
        self._written_blobs: WeakSet[Blob] = WeakSet()

    def __setattr__(self, name: str, value: Any) -> None:
        if (name, value) not in _COMMITTING_SETTINGS or not self.in_transaction:
            return super().__setattr__(name, value)
        with self._lock:
            self.commit()
            super().__setattr__(name, value)
            if not self.in_transaction:
                self._let_go()

    def __enter__(self) -> "Connection":
        block = Block.entering(self._end_left_blocks)
        self._end_left_blocks()
        self._refuse_in_dropped_block()
        self._tell()
        try:
            self._owner.enter(block)
            block.is_outermost = not self._blocks
            self._begin_block()
            block.has_begun = True
        except sqlite3.Error:
            self._owner.leave(block)
            raise
        except BaseException:
            block.is_cut_short = True
            self._end_left_blocks()
            raise
        return self

    @Exit
    def __exit__(self, *exception: Any, own: Block) -> Literal[False]:
        self._end_left_blocks()
        block = self._owner.ending(own)
        if block is None:
            self._end("rollback")
            raise _undone()
        failure = exception[1]
        # As it stops, asyncio cancels the task that was to close a generator.
        if isinstance(failure, asyncio.CancelledError) and not self._owner.is_caller():
            failure = GeneratorExit()
        try:
            with self._lock:
                self._leave_block(block, failure)
        except sqlite3.Error:
            self._owner.leave(block)
            raise
        except BaseException:
            block.is_cut_short = True
            self._end_left_blocks()
            raise
        self._owner.leave(block)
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
        def open_blob() -> Any:
            if readonly:
                self._before_copy(name)
            else:
                self._catch_up()
                self._resume()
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
            return self._call(open_blob, Statement(self, "SELECT") if readonly else None)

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
        self._tell()
        self._refuse_repeat()
        self._call(self._commit, Statement(self, "COMMIT"))
        # With `autocommit=False`, the next one has begun already.
        if had_transaction:
            self._end_reads(goes_on=bool(self._blocks))
        else:
            self._confirm()

    def rollback(self) -> None:
        self._end_left_blocks()
        self._failed_commit = None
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
                for blob in list(self._written_blobs):
                    blob._blob.close()
            self._confirm()
            self._is_untold |= bool(self._writes.finished) and self._owner.has_statement()
            self._writes = Writes()
            self._tell()
        finally:
            super().close()

    def _begin(self) -> None:
        if not (self._blocks_read_unsaved and self._owner.is_caller()):
            return super()._begin()
        self._catch_up()
        self._run(_BEGIN_UNSAVED)

    def _begin_block(self) -> None:
        if self._was_undone():
            raise _undone()
        is_inner = bool(self._blocks) and self.in_transaction
        if is_inner:
            self._run(f"SAVEPOINT {_SAVEPOINT}")
        elif not self.in_transaction:
            self._begin_early()
        self._blocks.append(is_inner)
        self._hold()

    def _begin_early(self) -> None:
        self._call(self._begin, Statement(self, "BEGIN"))
        self._keys.is_early = getattr(self, "autocommit", None) is not False

    def _run_between(self, pragma: str) -> None:
        """Ends the blocks' transaction, which has written nothing, and begins it again."""
        blocks = self._blocks[:]
        self._call(lambda: self._run("COMMIT"), Statement(self, "COMMIT"))
        self._run(pragma)
        self._begin_early()
        for _ in filter(None, blocks):
            self._run(f"SAVEPOINT {_SAVEPOINT}")
        self._blocks[:] = blocks

    def _leave_block(self, block: Block, failure: BaseException | None) -> None:
        """A generator's block can end before later ones, or by an exception that nobody sees.

        A write that was made while it waited looks like its own. So all are undone then, aloud.
        """
        later = self._owner.count_inside(block)
        depth, is_unseen = len(self._blocks) - later, isinstance(failure, GeneratorExit)
        is_savepoint = self._blocks[depth - 1]
        has_writes = self.in_transaction and self._writes.has_any(depth if is_savepoint else 0)
        spoils = has_writes and (later > 0 or is_unseen)
        if spoils or (later and self._was_undone()):
            self._is_untold |= spoils
            self._is_undone = True
            # Each must fail now, and none may start afresh.
            self._blocks[:] = [True] * len(self._blocks)
        elif later:
            return self._hand_over(depth, failure)
        is_told = failure is None or getattr(failure, "sqlite_errorcode", 0) == _ABORT_ROLLBACK
        # An exception that leaves the outermost block would have undone everything anyway.
        is_told |= block.is_outermost and not later and not is_unseen
        if self._was_undone() and is_told:
            self._is_untold = False
        self._writes.end(len(self._blocks), is_kept=failure is None)
        self._end_block(failure, _abandoned if spoils else _undone)
        if spoils and is_unseen and not self._blocks:
            raise _abandoned()

    def _hand_over(self, depth: int, failure: BaseException | None) -> None:
        """With no write since the block began, its savepoint and the later ones are alike."""
        if self._blocks.pop(depth - 1):
            self._end_savepoint(undo=False)
        self._blocks[0] = False
        if not isinstance(failure, INTERRUPTS):
            self._confirm()

    def _tell(self) -> None:
        """Writes that came after the undone ones may belong with them, so they go too."""
        if not self._is_untold:
            return
        with self._lock:
            if self.in_transaction:
                self._run("ROLLBACK")
                self._end_reads(goes_on=bool(self._blocks))
                self._writes = Writes()
            self._failed_commit, self._failed_script = _abandoned(), None
            self._is_untold = False
        raise _abandoned()

    def _end_block(self, failure: BaseException | None, why: Callable[[], sqlite3.Error]) -> None:
        is_undone, is_inner = self._was_undone(), self._blocks.pop()
        if is_inner and not is_undone and self._end_savepoint(undo=failure is not None):
            return
        self._end_reads(goes_on=bool(self._blocks))
        self._is_held = self._is_undone = False
        try:
            if failure is None and not is_undone:
                self._call(self._commit_block, Statement(self, "COMMIT"))
                self._let_go()
                is_inner = False
                return
            self._end("rollback")
        finally:
            # An inner block that found no savepoint has undone the outer one's work too.
            self._is_undone = is_inner and bool(self._blocks)
            self._hold()
        try:
            self._confirm()
        except sqlite3.OperationalError as loss:
            if isinstance(failure, INTERRUPTS):
                raise failure from loss
            raise
        if failure is None:
            raise why()

    def _end_left_blocks(self) -> None:
        """Rolls back if an exception has cut a block's start or end short, at whichever step."""
        for block in self._owner.left():
            with self._lock:
                if (others := self._owner.open_beside(block)) is not None:
                    self._end("rollback")
                    self._end_reads(goes_on=others > 0 or not block.has_begun)
                    del self._blocks[others:]
                    self._is_held, self._is_undone = False, others > 0
                self._owner.leave(block)

    def _refuse_in_dropped_block(self) -> None:
        if (dropped := self._owner.dropped()) and self._owner.is_caller():
            for block in dropped:
                block.is_cut_short = True
            self._end_left_blocks()
            raise _aborted(
                "the ExitStack of an open `with connection:` block was dropped, so that block is "
                "rolled back; keep what `pop_all()` returns until the block has ended"
            )

    def _end_reads(self, *, goes_on: bool) -> None:
        super()._end_reads(goes_on=goes_on)
        self._keys = ForeignKeys(due=self._keys.due)

    def _hold(self) -> None:
        self._is_held = bool(self._blocks) and self.in_transaction

    def _let_go(self) -> None:
        """The program has ended the transaction, and so the savepoints of all blocks."""
        self._blocks[:] = [False] * len(self._blocks)
        self._writes = Writes()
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
        self._writes = Writes()

    def _refuse_repeat(self, script: str | None = None) -> None:
        """With no transaction left, a commit that has failed would succeed the second time."""
        is_repeat = script in (None, self._failed_script) and not self.in_transaction
        if self._failed_commit and is_repeat and not self._blocks:
            raise _not_again(self._failed_commit)

    def _start_script(self, script: str) -> bool:
        """Commits, if `executescript` would. Returns whether it has reads to check or remember."""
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
            self._writes.own.add(len(self._blocks))
        self._catch_up()
        return bool(self._pending() or _TEMP.search(script))

    def _run_checked(self, script: str) -> None:
        """Like `executescript`, this commits each statement that is outside a transaction."""

        def run(sql: str) -> object:
            # The one would begin a transaction, and the other would end it.
            return (
                self._run(sql) if self.in_transaction else sqlite3.Cursor(self).executescript(sql)
            )

        # Nobody sees the rows of a script's query, so that is no read.
        for sql in split(script):
            self._apply(Statement(self, sql), functools.partial(run, sql), in_script=True)

    def _call(self, work: Callable[[], T], statement: Statement | None = None) -> T:
        """Does whatever may write or end a transaction."""
        self._end_left_blocks()
        statement = statement or Statement(self, "")
        if self._was_undone() and not statement.asks:
            raise _undone()
        had_transaction = self.in_transaction
        if not had_transaction and self._commits_by_itself():
            self._end_reads(goes_on=False)
        try:
            if not had_transaction:
                self._writes = Writes()
                self._keys.catch_up(self)
            elif self._keys.needs_new_transaction(self, statement):
                self._run_between(statement.sql)
            if not statement.asks and statement.verb not in _COMMITS:
                self._failed_commit = None
                if statement.verb != "BEGIN":
                    self._writes.own.add(len(self._blocks))
            result = work()
            if statement.changes_rows:
                self._confirm_rows()
            if had_transaction and not self.in_transaction:
                if statement.verb == "ROLLBACK":
                    self._give_up()
                if not self._is_undone and not statement.asks and not statement.changes_rows:
                    self._let_go()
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
                if self._blocks and not self._was_undone():
                    self._hold()
            if had_transaction and not self.in_transaction:
                self._end_reads(goes_on=bool(self._blocks))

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
                for (reason,) in self._ask(f"PRAGMA fencepost_error({next(_SERIALS)})"):
                    if reason:
                        error.args = (f"{error} (the volume's last failure: {reason.decode()})",)

    def _confirm_rows(self) -> None:
        """Waits for what another thread's block sees, as its end tells the caller nothing."""
        if self._blocks_read_unsaved and self.in_transaction and self._owner.is_another():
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
            self._ask(pragma)
        except sqlite3.OperationalError as error:
            if str(error) != "interrupted":
                raise
            return True
        except sqlite3.DatabaseError:
            pass  # The connection is closed, or is another thread's.
        return False


def _aborted(message: str) -> sqlite3.OperationalError:
    error = sqlite3.OperationalError(message)
    error.sqlite_errorcode, error.sqlite_errorname = _ABORT_ROLLBACK, "SQLITE_ABORT_ROLLBACK"
    return error


def _undone() -> sqlite3.OperationalError:
    return _aborted(
        "the transaction of this `with connection:` block was rolled back, so the block saves "
        "nothing more; run the outermost block again, or call `rollback()` in it to start afresh"
    )


def _abandoned() -> sqlite3.OperationalError:
    return _aborted(
        "a `with connection:` block was left unfinished or ended out of order, so the whole "
        "transaction was rolled back, even blocks that had ended; do not `yield` inside a block"
    )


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
