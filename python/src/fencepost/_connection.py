"""An `sqlite3` connection that loses no update and hides no failure."""

import sqlite3
import threading
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from typing import Any, Literal, cast
from weakref import WeakSet

from ._blocks import Blocks
from ._cursors import Blob, Cursor, Rows, guarded
from ._statements import kind, mark, split

_BUSY_SNAPSHOT = 517
_SAVEPOINT = "fencepost_block"


class Connection(sqlite3.Connection):
    """An `sqlite3` connection that does not lose another writer's update.

    `with connection:` is one transaction from its first line, which waits for its turn to write.
    Elsewhere a read sees the latest commits, and a write begins a transaction for `commit` to end.
    However a transaction begins, its first write fails if the volume has changed since a read that
    came between it and the last transaction.
    """

    def __init__(self, *arguments: Any, **named: Any) -> None:
        super().__init__(*arguments, **named)
        # SQLite's `data_version` before the first of those reads.
        self._version_read: int | None = None
        # Numbers such as `user_version`, which go stale only when they change themselves.
        self._marks_read: dict[str, list[Any]] = {}
        self._has_read_inside = False
        self._owner = Blocks()
        # For each open `with` block, whether it is a savepoint in the one around it.
        self._blocks: list[bool] = []
        # Cursors with rows left, which keep the whole connection at their snapshot.
        self._unfinished: WeakSet[Rows] = WeakSet()
        # Those whose snapshot was ended. SQLite itself would refuse writes while they have rows.
        self._overtaken: WeakSet[Rows] = WeakSet()
        # Whether this transaction has fetched a row from one of those.
        self._has_old_rows = False
        # One thread may set aside the rows that another is fetching.
        self._lock = threading.RLock()
        self._is_in_the_past = False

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
            self._end_block(exception)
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
        self._catch_up()
        if readonly and not self.in_transaction:
            self._note_version()
        blob = cast(Any, super()).blobopen(*place, readonly=readonly, name=name)
        if readonly:
            return blob
        if self._is_stale():
            blob.close()
            raise self._refuse()
        return Blob(self, blob)

    def serialize(self, *, name: str = "main") -> bytes:
        self._catch_up()
        try:
            copy: bytes = cast(Any, super()).serialize(name=name)
        except sqlite3.OperationalError:
            quoted = name.replace('"', '""')
            if self._run(f'PRAGMA "{quoted}".page_count') != [(0,)]:
                raise
            # An empty volume has no page at all, and SQLite needs one.
            with closing(sqlite3.connect(":memory:")) as blank:
                blank.execute("VACUUM")
                copy = cast(Any, blank).serialize()
        self._confirm()
        return copy

    def commit(self) -> None:
        if self._blocks:
            self._keep_reads()
        elif self.in_transaction:
            self._forget_reads()
        super().commit()

    def rollback(self) -> None:
        self._forget_reads()
        super().rollback()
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
            self._catch_up()
            self._begin()
        self._blocks.append(is_inner)

    def _end_block(self, exception: tuple[Any, ...]) -> None:
        failure = exception[1]
        if self._blocks.pop() and self._end_savepoint(undo=failure is not None):
            return
        if self._blocks:
            self._keep_reads()
        else:
            self._forget_reads()
        if self.in_transaction and self._commits_by_itself():
            # From Python 3.12, `commit` and `rollback` may do nothing in this mode.
            self._run("COMMIT" if failure is None else "ROLLBACK")
        super().__exit__(*exception)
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

    def _guard(self, sql: str, parameters: Any = ()) -> int | None:
        """Runs before each statement. Returns the version that a query's rows may be as old as."""
        if not self.in_transaction:
            self._has_read_inside = False
        elif not self._has_reads():
            return None
        what = kind(sql)
        if what == "end":
            if self.in_transaction:
                self._forget_reads()
            return None
        # In SQLite's own autocommit mode a read and a write are two transactions, as on a file.
        is_checked = not self._commits_by_itself()
        has_work = self._unfinished or (is_checked and self._version_read is None)
        if what == "query" and has_work and not self._reads(sql, parameters):
            return None
        if what == "write":
            if is_checked and not self.in_transaction:
                self._begin()
            self._check_reads()
            return None
        self._catch_up()
        if is_checked and (name := mark(sql)):
            self._marks_read.setdefault(name, self._run(f"PRAGMA {name}"))
        elif what == "query":
            self._note_version()
            return self._version_read
        else:
            self._allow_own_marks(sql)
        return None

    def _allow_own_marks(self, sql: str) -> None:
        """The statement may set a number that was read, which makes nothing stale."""
        for name, value in list(self._marks_read.items()):
            if name in sql.lower() and self._run(f"PRAGMA {name}") == value:
                self._marks_read.pop(name, None)

    def _prepare_script(self) -> None:
        """`executescript` commits first, but its writes may depend on the transaction's reads."""
        self._keep_reads()
        super().commit()
        self._catch_up()

    def _run_guarded(self, script: str) -> None:
        """Like `executescript`, this commits each statement that is outside a transaction."""
        for statement in split(script):
            what = kind(statement)
            if what == "other":
                self._allow_own_marks(statement)
            if what != "write":
                self._run(statement)
            elif self.in_transaction:
                self._check_reads()
                self._run(statement)
            else:
                self._write_alone(statement)

    def _write_alone(self, statement: str) -> None:
        # It may write to an attached file, which a write lock on the volume would forbid.
        self._run("BEGIN")
        try:
            self._check_reads()
            self._run(statement)
        finally:
            # A statement that fails has undone its own changes, except with OR FAIL.
            super().__exit__(None, None, None)

    def _begin(self) -> None:
        self._has_read_inside = False
        self._run("BEGIN IMMEDIATE")

    def _check_reads(self) -> None:
        if self._is_stale():
            raise self._refuse()

    def _has_reads(self) -> bool:
        return self._version_read is not None or bool(self._marks_read) or self._is_overtaken()

    def _forget_reads(self) -> None:
        self._version_read, self._marks_read, self._has_old_rows = None, {}, False

    def _is_overtaken(self) -> bool:
        with self._lock:
            return self._has_old_rows or any(cursor._aside for cursor in self._overtaken)

    def _is_stale(self) -> bool:
        version, marks, is_overtaken = self._version_read, self._marks_read, self._is_overtaken()
        self._forget_reads()
        return (
            is_overtaken
            or (version is not None and version != self._version())
            or any(self._run(f"PRAGMA {name}") != value for name, value in marks.items())
        )

    def _refuse(self) -> sqlite3.OperationalError:
        self.rollback()
        error = sqlite3.OperationalError(
            "database is locked: the volume has changed since this connection read it, and nothing "
            "was written; put the reads and the writes in one `with connection:` block, or call "
            "`rollback()` after reads that the writes do not depend on, and close their cursors"
        )
        error.sqlite_errorcode, error.sqlite_errorname = _BUSY_SNAPSHOT, "SQLITE_BUSY_SNAPSHOT"
        return error

    def _note_version(self) -> None:
        if self._version_read is None and not self._commits_by_itself():
            self._version_read = self._version()

    def _note_read(self, cursor: Rows) -> None:
        """A cursor has given rows, perhaps of a query from before the last transaction."""
        self._has_read_inside = self.in_transaction
        self._has_old_rows |= self.in_transaction and cursor in self._overtaken
        version = cursor._version
        if version is not None and (self._version_read is None or version < self._version_read):
            self._version_read = version

    def _keep_reads(self) -> None:
        """The transaction is about to end, but the work that it is part of goes on."""
        if self.in_transaction and self._has_read_inside:
            self._note_version()

    def _catch_up(self) -> None:
        """Ends the snapshot of unfinished cursors, if a volume has moved on from it."""
        with self._lock:
            if not self.in_transaction and self._unfinished and self._is_behind():
                for cursor in list(self._unfinished):
                    cursor._set_aside()
                    if cursor._aside and cursor._is_read():
                        self._overtaken.add(cursor)

    def _is_behind(self) -> bool:
        try:
            for _, name, path in self._run_in_bytes("PRAGMA database_list"):
                is_live = (
                    path and b"/" not in path and not (name == b"main" and self._is_in_the_past)
                )
                query = "SELECT fencepost_head(?) = fencepost_lsn(?)"
                if is_live and self._run(query, [name.decode()] * 2) != [(1,)]:
                    return True
        except sqlite3.OperationalError:
            return True  # Should no node answer, the statement itself will say so.
        return False

    @contextmanager
    def _certain(self) -> Iterator[None]:
        """Lets a constraint's error out only if the commits that it rests on are saved."""
        try:
            yield
        except (sqlite3.IntegrityError, MemoryError):
            self._confirm()
            raise

    def _confirm(self) -> None:
        """Raises a failure that SQLite or `sqlite3` has dropped."""
        try:
            self._run("PRAGMA fencepost_confirm")
        except sqlite3.OperationalError as error:
            if str(error) != "interrupted":
                raise
        except sqlite3.DatabaseError:
            pass  # The connection is closed, or its authorizer refuses. The next statement fails.

    def _commits_by_itself(self) -> bool:
        return self.isolation_level is None or getattr(self, "autocommit", None) is True

    def _reads(self, sql: str, parameters: Any) -> bool:
        """Whether a query opens a database or a virtual table. `SELECT fencepost_lsn()` does not.

        `_version` reads the volume's head, which would change the answer to such a query.
        """
        try:
            program = self._run_in_bytes(f"EXPLAIN {sql}", parameters)
        except sqlite3.Error as error:
            if str(error) == "disk I/O error":
                raise
            return True
        return any(opcode in (b"Transaction", b"VOpen") for _, opcode, *_ in program)

    def _version(self) -> int:
        [(version,)] = self._run("PRAGMA data_version")
        return cast(int, version)

    def _run(self, sql: str, parameters: Any = ()) -> list[Any]:
        return sqlite3.Cursor(self).execute(sql, parameters).fetchall()

    def _run_in_bytes(self, sql: str, parameters: Any = ()) -> list[Any]:
        own_texts, self.text_factory = self.text_factory, bytes
        try:
            return self._run(sql, parameters)
        finally:
            self.text_factory = own_texts
