"""The names at the top of the package."""

from ._client import Client
from ._connection import Connection
from ._errors import (
    Conflict,
    Damaged,
    Diverged,
    Error,
    Expired,
    FeedGap,
    Forbidden,
    Invalid,
    MalformedDatabase,
    NoSuchLsn,
    NoSuchPage,
    NoSuchVolume,
    NotADatabase,
    OutcomeUnknown,
    Overloaded,
    TooLarge,
    Unauthenticated,
    Unavailable,
)
from ._feed import Detail, Feed, Trouble
from ._rows import Row, SchemaChange, Value
from ._snapshot import Snapshot
from ._sqlite import connect, extension_path, sqlite_uri
from ._transaction import Transaction
from ._values import PAGE_BYTES, PAGES_MAX, Committed, Cursor, Event, Position, State, Write

__all__ = [
    "PAGES_MAX",
    "PAGE_BYTES",
    "Client",
    "Committed",
    "Conflict",
    "Connection",
    "Cursor",
    "Damaged",
    "Detail",
    "Diverged",
    "Error",
    "Event",
    "Expired",
    "Feed",
    "FeedGap",
    "Forbidden",
    "Invalid",
    "MalformedDatabase",
    "NoSuchLsn",
    "NoSuchPage",
    "NoSuchVolume",
    "NotADatabase",
    "OutcomeUnknown",
    "Overloaded",
    "Position",
    "Row",
    "SchemaChange",
    "Snapshot",
    "State",
    "TooLarge",
    "Transaction",
    "Trouble",
    "Unauthenticated",
    "Unavailable",
    "Value",
    "Write",
    "connect",
    "extension_path",
    "sqlite_uri",
]
