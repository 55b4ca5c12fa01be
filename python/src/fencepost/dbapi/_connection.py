"""PEP 249's connection: when a transaction begins and ends.

A signal's handler may raise at any call. So the state is a few values that each change in one step,
and whatever must be undone is undone in an `except` around all that may have done it.
"""

import datetime
import os
import re
import sys
import threading
from collections.abc import Callable, Iterable
from typing import Literal, TypeVar
from urllib.parse import quote

from .._blocks import ABANDONED, Block, Blocks, Exit
from .._patience import Patience
from .._settings import address_of, resolve
from .._unfinished import refuse_unfinished
from ._cursor import Cursor
from ._errors import InterfaceError, OperationalError, ProgrammingError, RolledBack, error_of
from ._kinds import Kind, mode_of, turns_foreign_keys_on
from ._link import Link
from ._stream import Stream
from ._transaction import MODES, Transaction
from ._values import Outcome, Parameters

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}")
_OPEN_ALREADY = (
    "a transaction is open already, as without autocommit even a query begins one; "
    "commit or roll back first"
)

T = TypeVar("T")


class Connection:
    """A connection to one volume. Give each thread its own.

    `nodes` are URLs, and a string may hold several, with commas between. `ca_file` has the
    authorities to trust for https. They and `token` default to the variables FENCEPOST_NODE,
    FENCEPOST_CA_FILE and FENCEPOST_TOKEN. Nothing is sent before the first statement.

    A transaction begins with the first statement, in the `mode` IMMEDIATE, DEFERRED or READONLY.
    With `autocommit`, each statement is its own, unless `begin` or BEGIN came before.
    `at` is an LSN or a time whose state to read. A call goes on trying, on one node after another,
    for `timeout` seconds from its first failure.
    """

    # So that a setting of `sqlite3`, such as `isolation_level`, raises and is not ignored.
    __slots__ = (
        "__weakref__",
        "_autocommit",
        "_blocks",
        "_is_in_call",
        "_lock",
        "_mode",
        "_stream",
        "_transaction",
        "closed",
        "lsn",
    )

    def __init__(
        self,
        volume: str,
        nodes: str | Iterable[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 30.0,
        autocommit: bool = False,
        mode: str = "IMMEDIATE",
        at: int | datetime.datetime | str | None = None,
    ) -> None:
        if not isinstance(volume, str) or not _NAME.fullmatch(volume):
            raise InterfaceError(
                "a volume's name has 1 to 128 of A-Z a-z 0-9 . _ -, and starts with a letter or "
                f"a digit; got {volume!r}"
            )
        urls, token, authorities = resolve(nodes, token, ca_file, InterfaceError)
        if ca_file and not all(address_of(url, InterfaceError)[0] for url in urls):
            raise InterfaceError("with `ca_file`, each node's URL must start with https://")
        link = Link(urls, token, authorities, volume, _route(at))
        self._stream = Stream(link, timeout)
        self._lock = threading.RLock()
        # A signal's handler may not make a call in the middle of another.
        self._is_in_call = False
        self._transaction: Transaction | None = None
        self._blocks = Blocks(ProgrammingError, OperationalError)
        self._autocommit = autocommit
        self._mode = checked_mode(mode if at is None else "READONLY")
        self.closed = False
        # That of this connection's last commit.
        self.lsn: int | None = None

    @property
    def in_transaction(self) -> bool:
        """A block counts from its first line, and a failed transaction until `rollback`."""
        return bool(self._open() or self._blocks.line)

    @property
    def has_failed(self) -> bool:
        """Whether every statement and `commit` will raise until `rollback`."""
        return bool((transaction := self._open()) and transaction.has_failed)

    @property
    def mode(self) -> str:
        return self._mode

    @mode.setter
    def mode(self, value: str) -> None:
        if checked_mode(value) != self._mode and self._open():
            raise ProgrammingError("commit or roll back before you change the mode")
        self._mode = checked_mode(value)

    @property
    def autocommit(self) -> bool:
        return self._autocommit

    @autocommit.setter
    def autocommit(self, value: bool) -> None:
        if value != self._autocommit and self.in_transaction:
            raise ProgrammingError("commit or roll back before you change autocommit")
        self._autocommit = value

    def cursor(self) -> Cursor:
        self._check_open()
        return Cursor(self)

    def execute(self, sql: str, parameters: Parameters = ()) -> Cursor:
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql: str, rows: Iterable[Parameters]) -> Cursor:
        return self.cursor().executemany(sql, rows)

    def begin(self, mode: str | None = None) -> None:
        """Queries that have begun a transaction by themselves become part of this one."""
        self._call(lambda: self._begin(checked_mode(mode or self._mode)))

    def commit(self) -> None:
        """Returns once the transaction is in the bucket.

        `OutcomeUnknown` ends the transaction. After any other error, call `rollback`.
        """
        self._call(self._commit_early)

    def rollback(self) -> None:
        """It undoes no commit whose outcome is unknown."""
        self._call(self._roll_back_early, is_rollback=True)

    def close(self) -> None:
        """Rolls back any open transaction."""
        with self._lock:
            # A block that never ended may hold what the program took for lone writes.
            is_lost = bool(self._blocks.line) and self._autocommit and self._has_writes()
            self._blocks.is_untold |= is_lost
            self.closed = True
            try:
                self._roll_back()
                self._tell()
            finally:
                self._stream.link.close()

    def transact(self, function: Callable[["Connection"], T]) -> T:
        """Runs `function` as one transaction, and again after `RolledBack`, until the timeout.

        It must have no other effects, and may not commit or roll back.
        """
        return self._insist(lambda transaction: self._try(function, transaction), self._mode)

    def __enter__(self) -> "Connection":
        """A block is one transaction, with any queries that were still open. It leaves the
        connection open."""
        block = Block.of_statement(sys._getframe(1))
        try:
            self._call(lambda: self._enter(block))
        except BaseException:
            self._blocks.leave(block)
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

    def _call(self, work: Callable[[], T], *, is_rollback: bool = False) -> T:
        """Does whatever may use or end the transaction."""
        with self._lock:
            self._check_open()
            if self._is_in_call:
                raise ProgrammingError(
                    "this connection is in the middle of a call; give a signal's handler its own"
                )
            if left := self._blocks.left():
                self._drop(left)
                if not is_rollback:
                    raise _abandoned()
            if self._blocks.is_another():
                raise ProgrammingError(
                    "another thread or task has a block open here; give each its own connection"
                )
            return self._undisturbed(work)

    def _undisturbed(self, work: Callable[[], T]) -> T:
        try:
            self._is_in_call = True
            return work()
        finally:
            self._is_in_call = False

    def _check_open(self) -> None:
        if self.closed:
            raise ProgrammingError("the connection is closed")

    def _open(self) -> Transaction | None:
        transaction = self._transaction
        return None if not transaction or transaction.is_over else transaction

    def _has_writes(self) -> bool:
        return bool((transaction := self._open()) and transaction.has_written)

    def _begin(self, mode: str) -> None:
        transaction = self._open() or Transaction(self._stream, mode)
        if not transaction.make_explicit(mode):
            raise OperationalError("a transaction is open already; commit or roll back first")
        self._transaction = transaction

    def _commit(self) -> None:
        self._check_open()
        if self._transaction:
            self.lsn = self._transaction.commit() or self.lsn
            self._transaction = None

    def _roll_back(self) -> None:
        transaction, self._transaction = self._transaction, None
        if transaction:
            transaction.roll_back()

    def _commit_early(self) -> None:
        self._blocks.check_early_end()
        self._tell()
        self._commit()

    def _roll_back_early(self) -> None:
        self._blocks.check_early_end()
        self._roll_back()

    def _tell(self) -> None:
        """Writes that came after the undone ones may belong with them, so they go too."""
        if self._blocks.is_untold:
            self._roll_back()
            self._blocks.is_untold = False
            raise _abandoned()

    def _enter(self, block: Block, own: Transaction | None = None) -> None:
        self._blocks.enter(block)
        self._tell()
        if self._has_writes() or (own and self._open()):
            raise OperationalError(_OPEN_ALREADY)
        self._transaction = own or self._open()

    def _exit(self, block: Block, failure: BaseException | None) -> None:
        with self._lock:
            is_abandoned = self._blocks.ends_unseen(failure) and self._has_writes()
            self._blocks.is_untold |= is_abandoned
            if failure is None:
                self._undisturbed(self._commit)
            self._drop(block)
        if is_abandoned:
            raise _abandoned()

    def _drop(self, block: Block) -> None:
        """Rolls the block back and ends it, at whichever step an exception has left it."""
        with self._lock:
            transaction = self._transaction if self._blocks.line[:1] == [block] else None
            if transaction:
                self._transaction = None
            self._blocks.leave(block)
            if transaction:
                transaction.roll_back()

    def _try(self, function: Callable[["Connection"], T], transaction: Transaction) -> T:
        block = Block(may_repeat=True)
        try:
            self._call(lambda: self._enter(block, transaction))
            try:
                result = function(self)
                refuse_unfinished(result)
            except BaseException as failure:
                self._exit(block, failure)
                raise
            self._exit(block, None)
        except BaseException:
            # If it never began, the open transaction is not its own.
            if self._transaction is transaction:
                self._drop(block)
            self._blocks.leave(block)
            raise
        return result

    def _insist(self, attempt: Callable[[Transaction], T], mode: str) -> T:
        patience = Patience(self._stream.timeout_s)
        while True:
            transaction = Transaction(self._stream, mode)
            try:
                return attempt(transaction)
            except RolledBack as error:
                if not transaction.is_worth_a_rerun:
                    raise
                lost = error
            patience.wait(lost)

    def _run(self, sql: str, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        """Runs statements of one text, up to the first that fails."""
        if kind is Kind.BEGIN:
            self.begin("READONLY" if self._mode == "READONLY" else mode_of(sql))
        elif kind is Kind.COMMIT:
            self.commit()
        elif kind is Kind.ROLLBACK:
            self.rollback()
        elif kind is Kind.SETS_FOREIGN_KEYS:
            self._call(lambda: self._set_foreign_keys(turns_foreign_keys_on(sql)))
        else:
            return self._call(lambda: self._run_statements(kind, statements))
        return []

    def _set_foreign_keys(self, on: bool) -> None:
        """SQLite ignores that pragma in a transaction, but `sqlite3` begins one only to write."""
        transaction = self._open()
        if transaction and not (transaction.is_sent or transaction.is_explicit):
            transaction.has_foreign_keys = on
        # To turn them on again at a block's end does no harm, as long as no write follows.
        elif transaction and transaction.has_foreign_keys and not on:
            raise ProgrammingError(
                "PRAGMA foreign_keys does nothing in a transaction, and even a query begins one; "
                "commit or roll back first, or run it as a block's first statement"
            )
        self._stream.has_foreign_keys = on

    def _run_statements(self, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        if self._autocommit and kind not in (Kind.QUERY, Kind.SETTING):
            self._blocks.check_lone_write()
        # The outcome of the last COMMIT has nothing to do with this statement.
        self._transaction = transaction = self._open()
        # After `commit` or `rollback`, a block goes on in a new transaction.
        is_alone = self._autocommit and not self._blocks.line
        if kind is Kind.SETTING and not (transaction and transaction.is_sent):
            return [self._stream.ask(statements[0])]
        if not transaction and kind is Kind.QUERY and is_alone:
            return [self._stream.ask(statements[0])]
        if not transaction and kind is Kind.VACUUM:
            if self._mode == "READONLY":
                raise OperationalError("VACUUM writes, and the mode is READONLY", "SQLITE_READONLY")
            return [self._stream.ask(statements[0])]
        if not transaction and is_alone:
            return self._write_alone(kind, statements)
        self._transaction = transaction = transaction or Transaction(self._stream, self._mode)
        is_write = kind in (Kind.CHANGES_ROWS, Kind.WRITE)
        if is_write and transaction.has_foreign_keys != self._stream.has_foreign_keys:
            raise ProgrammingError(
                "PRAGMA foreign_keys = ON takes effect only when the transaction ends; "
                "commit or roll back before you write again"
            )
        return transaction.run(kind, statements)

    def _write_alone(self, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        """One request could do this too, but its results would be lost with its answer."""
        if kind in (Kind.SAVEPOINT, Kind.ROLLBACK_TO):
            raise ProgrammingError("a savepoint needs a transaction, so BEGIN one first")

        def attempt(transaction: Transaction) -> list[Outcome]:
            try:
                outcomes = transaction.run(kind, statements)
                if "code" in outcomes[-1]:
                    raise error_of(outcomes[-1]["code"], outcomes[-1]["message"])
                self.lsn = transaction.commit() or self.lsn
            except BaseException:
                transaction.roll_back()
                raise
            return outcomes

        return self._insist(attempt, "READONLY" if self._mode == "READONLY" else "IMMEDIATE")


def _abandoned() -> OperationalError:
    return OperationalError(ABANDONED, "SQLITE_ABORT_ROLLBACK")


def checked_mode(mode: str) -> str:
    """As in SQLite's write-ahead mode, EXCLUSIVE is the same as IMMEDIATE."""
    name = {"EXCLUSIVE": "IMMEDIATE"}.get(mode.upper(), mode.upper())
    if name not in MODES:
        raise InterfaceError(f"a transaction's mode is one of {', '.join(MODES)}; got {mode!r}")
    return name


def _route(at: int | datetime.datetime | str | None) -> str:
    if isinstance(at, datetime.datetime):
        if at.utcoffset() is None:
            raise InterfaceError("`at` needs a time with a time zone")
        at = at.isoformat()
    return "sql" if at is None else f"at/{quote(str(at), safe='')}/sql"
