"""PEP 249's connection: when a transaction begins and ends."""

import datetime
import os
import re
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar
from urllib.parse import quote

from .._patience import Patience
from .._settings import resolve
from ._cursor import Cursor
from ._errors import InterfaceError, OperationalError, ProgrammingError, RolledBack, error_of
from ._kinds import Kind, mode_of
from ._link import Link
from ._stream import Stream
from ._transaction import MODES, Transaction
from ._values import Outcome, Parameters

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}")
# Many statements go in requests of about this size, which is far within a node's limits.
_REQUEST_BYTES = 1 << 20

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
        at: int | datetime.datetime | None = None,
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
        self._autocommit = autocommit
        self.mode = _checked(mode) if at is None else "READONLY"
        self.closed = False
        # That of this connection's last commit.
        self.lsn: int | None = None

    @property
    def in_transaction(self) -> bool:
        """One that has failed counts until `rollback`."""
        return self._transaction is not None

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
        with self._lock:
            self._check_open()
            if self._transaction:
                raise OperationalError("a transaction is open already; commit or roll back first")
            self._transaction = Transaction(self._stream, _checked(mode or self.mode))

    def commit(self) -> None:
        """Returns once the transaction is in the bucket. After any error, call `rollback`."""
        with self._lock:
            self._check_open()
            if self._transaction:
                self.lsn = self._transaction.commit() or self.lsn
                self._transaction = None

    def rollback(self) -> None:
        """It undoes no commit whose outcome is unknown."""
        with self._lock:
            self._check_open()
            transaction, self._transaction = self._transaction, None
            if transaction:
                transaction.roll_back()

    def close(self) -> None:
        """Rolls back any open transaction."""
        with self._lock:
            if not self.closed:
                self.rollback()
                self.closed = True
                self._stream.link.close()

    def transact(self, function: Callable[["Connection"], T]) -> T:
        """Runs `function` as one transaction, and again after `RolledBack`, until the timeout.

        It must have no other effects, and may not commit or roll back.
        """
        return self._insist(lambda: function(self), self.mode)

    def __enter__(self) -> "Connection":
        """A block is one transaction. It leaves the connection open."""
        self.begin()
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        try:
            if kind is None:
                self.commit()
        finally:
            if not self.closed:
                self.rollback()

    def _check_open(self) -> None:
        if self.closed:
            raise ProgrammingError("the connection is closed")

    def _insist(self, work: Callable[[], T], mode: str) -> T:
        patience = Patience(self._stream.timeout_s)
        while True:
            self.begin(mode)
            own = self._transaction
            try:
                value = work()
                if self._transaction is not own:
                    raise ProgrammingError("the function of transact() has ended its transaction")
                self.commit()
                return value
            except RolledBack as error:
                if self._transaction is not own or not (own and own.is_worth_a_rerun):
                    raise
                lost = error
            finally:
                self.rollback()
            patience.wait(lost)

    def _run(self, sql: str, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        """Runs statements of one text, up to the first that fails."""
        with self._lock:
            self._check_open()
            if kind is Kind.BEGIN:
                self.begin(mode_of(sql))
            elif kind is Kind.COMMIT:
                self.commit()
            elif kind is Kind.ROLLBACK:
                self.rollback()
            elif self._transaction:
                return self._run_inside(kind, statements)
            else:
                return self._run_outside(kind, statements)
            return []

    def _run_inside(self, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        assert self._transaction
        outcomes: list[Outcome] = []
        for part in _parts(statements):
            outcomes += self._transaction.run(part, kind in (Kind.CHANGES_ROWS, Kind.WRITE))
            if "code" in outcomes[-1]:
                break
        if kind is Kind.ROLLBACK_TO:
            self._transaction.note_partial_rollback()
        return outcomes

    def _run_outside(self, kind: Kind, statements: list[bytes]) -> list[Outcome]:
        if kind is Kind.VACUUM and self.mode == "READONLY":
            raise OperationalError("VACUUM writes, and the mode is READONLY", "SQLITE_READONLY")
        if kind in (Kind.VACUUM, Kind.SETS_FOREIGN_KEYS) or (
            kind is Kind.QUERY and self._autocommit
        ):
            outcome = self._stream.ask(statements[0])
            if kind is Kind.SETS_FOREIGN_KEYS and "code" not in outcome:
                self._stream.setting = statements[0]
            return [outcome]
        if not self._autocommit:
            self.begin()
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


def _route(at: int | datetime.datetime | None) -> str:
    if isinstance(at, datetime.datetime):
        if at.utcoffset() is None:
            raise InterfaceError("`at` needs a time with a time zone")
        return f"at/{quote(at.isoformat())}/sql"
    return "sql" if at is None else f"at/{int(at)}/sql"
