"""PEP 249's connection: when a transaction begins and ends."""

import datetime
import os
import re
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple, TypeVar
from urllib.parse import quote

from .._caller import Caller, current_caller
from .._patience import Patience
from .._settings import resolve
from .._unfinished import refuse_unfinished
from ._cursor import Cursor
from ._errors import InterfaceError, OperationalError, ProgrammingError, RolledBack, error_of
from ._kinds import Kind, mode_of, turns_foreign_keys_on
from ._link import Link
from ._stream import Stream
from ._transaction import MODES, Transaction
from ._values import Outcome, Parameters

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}")
# Many statements go in requests of about this size, which is far within a node's limits.
_REQUEST_BYTES = 1 << 20

T = TypeVar("T")


class _Block(NamedTuple):
    """One `with` block, or one try of `transact`."""

    caller: Caller
    may_repeat: bool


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
        "_block",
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
        path = f"/v1/volumes/{volume}/{_route(at)}/v3/pipeline"
        link = Link(*resolve(nodes, token, ca_file, InterfaceError), path)
        self._stream = Stream(link, timeout)
        self._lock = threading.RLock()
        self._transaction: Transaction | None = None
        self._block: _Block | None = None
        self._autocommit = autocommit
        self.mode = mode if at is None else "READONLY"
        self.closed = False
        # That of this connection's last commit.
        self.lsn: int | None = None

    @property
    def in_transaction(self) -> bool:
        """One that has failed counts until `rollback`."""
        return self._transaction is not None

    @property
    def has_failed(self) -> bool:
        """Whether every statement and `commit` will raise until `rollback`."""
        return self._transaction is not None and self._transaction.has_failed

    @property
    def mode(self) -> str:
        return self._mode

    @mode.setter
    def mode(self, value: str) -> None:
        self._mode = _checked(value)

    @property
    def autocommit(self) -> bool:
        return self._autocommit

    @autocommit.setter
    def autocommit(self, value: bool) -> None:
        if self._transaction and value != self._autocommit:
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
        self._begin(mode).is_explicit = True

    def _begin(self, mode: str | None = None) -> Transaction:
        with self._lock:
            self._check_caller()
            if self._transaction:
                raise OperationalError(
                    "a transaction is open already, as without autocommit even a query begins "
                    "one; commit or roll back first"
                )
            self._transaction = Transaction(self._stream, _checked(mode or self.mode))
            return self._transaction

    def commit(self) -> None:
        """Returns once the transaction is in the bucket. After any error, call `rollback`."""
        self._end(self._commit)

    def rollback(self) -> None:
        """It undoes no commit whose outcome is unknown."""
        self._end(self._roll_back)

    def close(self) -> None:
        """Rolls back any open transaction."""
        with self._lock:
            self._roll_back()
            self.closed = True
            self._stream.link.close()

    def transact(self, function: Callable[["Connection"], T]) -> T:
        """Runs `function` as one transaction, and again after `RolledBack`, until the timeout.

        It must have no other effects, and may not commit or roll back.
        """
        return self._insist(lambda: function(self), self.mode)

    def __enter__(self) -> "Connection":
        """A block is one transaction, with any queries that were still open. It leaves the
        connection open."""
        with self._lock:
            self._check_no_block()
            if not self._transaction or self._transaction.has_written:
                self._begin()
            self._block = _Block(current_caller(), may_repeat=False)
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        with self._lock:
            try:
                if kind is None:
                    self._commit()
            finally:
                self._leave_block()

    def _check_open(self) -> None:
        if self.closed:
            raise ProgrammingError("the connection is closed")

    def _check_caller(self) -> None:
        self._check_open()
        if self._block and self._block.caller != current_caller():
            raise ProgrammingError(
                "another thread or task has a block open here; give each its own connection"
            )

    def _check_no_block(self) -> None:
        self._check_caller()
        if self._block:
            raise ProgrammingError("blocks and transact() do not nest; use SAVEPOINT")

    def _commit(self) -> None:
        self._check_open()
        if self._transaction:
            self.lsn = self._transaction.commit() or self.lsn
            self._transaction = None

    def _roll_back(self) -> None:
        transaction, self._transaction = self._transaction, None
        if transaction:
            transaction.roll_back()

    def _end(self, end: Callable[[], None]) -> None:
        with self._lock:
            self._check_caller()
            if self._block and self._block.may_repeat:
                raise ProgrammingError("the function of transact() may not commit or roll back")
            end()

    def _leave_block(self) -> None:
        with self._lock:
            self._block = None
            self._roll_back()

    def _insist(self, work: Callable[[], T], mode: str) -> T:
        patience = Patience(self._stream.timeout_s)
        while True:
            block, own = _Block(current_caller(), may_repeat=True), None
            try:
                with self._lock:
                    self._check_no_block()
                    own, self._block = self._begin(mode), block
                value = work()
                refuse_unfinished(value)
                with self._lock:
                    self._commit()
                return value
            except RolledBack as error:
                if not (own and own.is_worth_a_rerun):
                    raise
                lost = error
            finally:
                if self._block is block:
                    self._leave_block()
            patience.wait(lost)

    def _run(self, sql: str, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        """Runs statements of one text, up to the first that fails."""
        with self._lock:
            self._check_caller()
            if kind is Kind.BEGIN:
                self.begin(mode_of(sql))
            elif kind is Kind.COMMIT:
                self.commit()
            elif kind is Kind.ROLLBACK:
                self.rollback()
            elif self._transaction:
                if kind is Kind.SETS_FOREIGN_KEYS:
                    self._check_pragma(sql, self._transaction)
                return self._run_inside(kind, statements)
            else:
                return self._run_outside(sql, kind, statements)
            return []

    def _check_pragma(self, sql: str, transaction: Transaction) -> None:
        """SQLite ignores `foreign_keys` in a transaction. But `sqlite3` would have none yet."""
        is_early = not (transaction.is_explicit or transaction.has_written)
        if is_early and turns_foreign_keys_on(sql) != self._stream.has_foreign_keys:
            raise ProgrammingError(
                "PRAGMA foreign_keys does nothing in a transaction, and even a query begins one; "
                "commit or roll back first, and run it before any block"
            )

    def _run_inside(self, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        assert self._transaction
        self._transaction.is_explicit |= kind is Kind.SAVEPOINT
        outcomes: list[Outcome] = []
        for part in _parts(statements):
            outcomes += self._transaction.run(part, kind in (Kind.CHANGES_ROWS, Kind.WRITE))
            if "code" in outcomes[-1]:
                break
        if kind is Kind.ROLLBACK_TO:
            self._transaction.note_partial_rollback()
        return outcomes

    def _run_outside(self, sql: str, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        if kind is Kind.VACUUM and self.mode == "READONLY":
            raise OperationalError("VACUUM writes, and the mode is READONLY", "SQLITE_READONLY")
        # After `commit` or `rollback`, a block goes on in a new transaction.
        is_alone = self._autocommit and not self._block
        if kind in (Kind.VACUUM, Kind.SETS_FOREIGN_KEYS) or (kind is Kind.QUERY and is_alone):
            outcome = self._stream.ask(statements[0])
            if kind is Kind.SETS_FOREIGN_KEYS and "code" not in outcome:
                self._stream.setting = statements[0]
                self._stream.has_foreign_keys = turns_foreign_keys_on(sql)
            return [outcome]
        if not is_alone:
            self._begin()
            return self._run_inside(kind, statements)
        if kind in (Kind.SAVEPOINT, Kind.ROLLBACK_TO):
            raise ProgrammingError("a savepoint needs a transaction, so BEGIN one first")

        # One request could do this too, but its results would be lost with its answer.
        def alone() -> list[Outcome]:
            outcomes = self._run_inside(kind, statements)
            if "code" in outcomes[-1]:
                raise error_of(outcomes[-1]["code"], outcomes[-1]["message"])
            return outcomes

        return self._insist(alone, "READONLY" if self.mode == "READONLY" else "IMMEDIATE")


def _parts(statements: list[bytes]) -> Iterator[list[bytes]]:
    start = size = 0
    for end, statement in enumerate(statements):
        if end > start and size + len(statement) > _REQUEST_BYTES:
            yield statements[start:end]
            start, size = end, 0
        size += len(statement)
    yield statements[start:]


def _checked(mode: str) -> str:
    if mode.upper() not in MODES:
        raise InterfaceError(f"a transaction's mode is one of {', '.join(MODES)}; got {mode!r}")
    return mode.upper()


def _route(at: int | datetime.datetime | str | None) -> str:
    if isinstance(at, datetime.datetime):
        if at.utcoffset() is None:
            raise InterfaceError("`at` needs a time with a time zone")
        at = at.isoformat()
    return "sql" if at is None else f"at/{quote(str(at), safe='')}/sql"
