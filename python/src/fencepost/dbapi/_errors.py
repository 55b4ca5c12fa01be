"""PEP 249's errors, and two more that say what became of a transaction."""

from collections.abc import Callable


class Warning(Exception):
    """PEP 249 asks for this class. The driver never raises it."""


class Error(Exception):
    """`code` is the node's name for the cause, such as `SQLITE_CONSTRAINT_UNIQUE`, or empty."""

    def __init__(self, message: str, code: str = "") -> None:
        super().__init__(message)
        self.code = code


class InterfaceError(Error):
    """A setting is malformed."""


class DatabaseError(Error):
    """The base of the errors below."""


class DataError(DatabaseError):
    """A value cannot be stored as it is, or something is past a limit on size."""


class OperationalError(DatabaseError):
    """As in `sqlite3`, this includes a wrong statement. What failed is not saved."""


class IntegrityError(DatabaseError):
    """A constraint has failed."""


class InternalError(DatabaseError):
    """PEP 249 asks for this class. The driver never raises it."""


class ProgrammingError(DatabaseError):
    """The driver was used wrongly, as with too few values or after `close`."""


class NotSupportedError(DatabaseError):
    """A node cannot do this. The SQLite extension may."""


class RolledBack(OperationalError):
    """A rival or a failure has ended the transaction. Nothing of it is saved, so run it again."""


class OutcomeUnknown(DatabaseError):
    """No node could tell in time whether the transaction `id` is saved. Do not run it again yet.

    `settle()` goes on asking. It returns the commit's LSN, or raises `RolledBack` or this error.
    It is no `OperationalError`, so that a loop which retries those does not sell twice.
    """

    id: str
    settle: Callable[[], int]

    def __reduce__(self) -> tuple[object, ...]:
        """In another process it has its `id` to look for in the log, and no `settle`."""
        return type(self), self.args, {k: v for k, v in vars(self).items() if k != "settle"}


_KINDS: dict[str, type[Error]] = {
    "SQLITE_CONSTRAINT": IntegrityError,
    "SQLITE_MISMATCH": IntegrityError,
    "SQLITE_TOOBIG": DataError,
    "TOO_LARGE": DataError,
    "SQLITE_AUTH": NotSupportedError,
    "ARGS_INVALID": ProgrammingError,
    "SQL_MANY": ProgrammingError,
    "SQL_NO": ProgrammingError,
}


def error_of(code: str, message: str) -> Error:
    """An extended code is of the same kind as its first two words."""
    if message.startswith("no such function"):
        message += "; a node has only SQLite's own functions, so use the extension for others"
    return _KINDS.get("_".join(code.split("_")[:2]), OperationalError)(message, code)
