"""A DB-API 2 driver (PEP 249) for SQL over HTTP. Start with `connect`."""

import datetime

from ._connection import Connection
from ._cursor import Cursor
from ._errors import (
    DatabaseError,
    DataError,
    Error,
    IntegrityError,
    InterfaceError,
    InternalError,
    NotSupportedError,
    OperationalError,
    OutcomeUnknown,
    ProgrammingError,
    RolledBack,
    Warning,
)

apilevel = "2.0"
threadsafety = 1
paramstyle = "qmark"
# Frameworks ask `sqlite3` for this. Every node has at least this version of SQLite.
sqlite_version_info = (3, 53, 0)

connect = Connection

Binary = bytes
Date = datetime.date
Time = datetime.time
Timestamp = datetime.datetime
DateFromTicks = Date.fromtimestamp
TimestampFromTicks = Timestamp.fromtimestamp


def TimeFromTicks(ticks: float) -> datetime.time:
    return TimestampFromTicks(ticks).time()


class _Type:
    """Equals each declared type in a cursor's `description` that has one of these words."""

    def __init__(self, *words: str) -> None:
        self._words = words

    def __eq__(self, other: object) -> bool:
        if isinstance(other, str):
            return any(word in other.upper() for word in self._words)
        return other is self

    def __hash__(self) -> int:
        return hash(self._words)


STRING = _Type("CHAR", "CLOB", "TEXT")
BINARY = _Type("BLOB")
NUMBER = _Type("INT", "REAL", "FLOA", "DOUB", "NUM", "DEC", "BOOL")
DATETIME = _Type("DATE", "TIME")
ROWID = _Type("INTEGER")

__all__ = [
    "BINARY",
    "DATETIME",
    "NUMBER",
    "ROWID",
    "STRING",
    "Binary",
    "Connection",
    "Cursor",
    "DataError",
    "DatabaseError",
    "Date",
    "DateFromTicks",
    "Error",
    "IntegrityError",
    "InterfaceError",
    "InternalError",
    "NotSupportedError",
    "OperationalError",
    "OutcomeUnknown",
    "ProgrammingError",
    "RolledBack",
    "Time",
    "TimeFromTicks",
    "Timestamp",
    "TimestampFromTicks",
    "Warning",
    "apilevel",
    "connect",
    "paramstyle",
    "sqlite_version_info",
    "threadsafety",
]
