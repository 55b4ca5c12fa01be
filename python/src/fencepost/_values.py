"""Plain values that calls take and return."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from typing import Generic, TypeVar

from ._errors import Invalid, TooLarge
from ._rows import ORIGINS, Origin, Row, SchemaChange, rows_of, schema_of
from .v1 import fencepost_pb2 as pb

PAGE_BYTES = 4096
PAGES_MAX = 8_388_608
# Keeps one message under gRPC's usual limit of 4 MiB.
MESSAGE_PAGES_MAX = 512

_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_MICROSECOND = timedelta(microseconds=1)

T = TypeVar("T")


class Cursor(int):
    """An LSN that knows the volume's checksum there, so that it fits no other history."""

    checksum: str

    def __new__(cls, lsn: int, checksum: str = "") -> "Cursor":
        cursor = super().__new__(cls, lsn)
        cursor.checksum = checksum
        return cursor


@dataclass(frozen=True)
class State:
    """A volume as of one LSN. Equal histories have equal checksums."""

    lsn: int
    page_count: int
    checksum: str
    time: datetime
    deleted: bool

    @property
    def cursor(self) -> Cursor:
        """The LSN with its checksum, to follow from, to save, or to commit on."""
        return Cursor(self.lsn, self.checksum)


@dataclass(frozen=True)
class Write:
    """Bytes of one page. Without `offset`, `data` is the whole page."""

    page: int
    data: bytes
    offset: int | None = None


@dataclass(frozen=True)
class Event(State):
    """One commit, with the volume's state after it. `writes` is empty if bytes were not sent.

    In a feed with rows, a commit with many of them takes several events, and all but the last have
    `more`. Only the first has `schema`, and only the last has `pages` and `writes`.
    """

    volume: str
    id: str
    note: str
    pages: Sequence[int]
    writes: Sequence[Write]
    rows: Sequence[Row] = ()
    schema: Sequence[SchemaChange] = ()
    origin: Origin | None = None
    more: bool = False
    # The subject of the token that made the commit.
    author: str | None = None


@dataclass(frozen=True)
class Committed(Generic[T]):
    """What a transaction's function returned, and the LSN at which that holds."""

    value: T
    lsn: int


@dataclass(frozen=True)
class Position:
    """A named consumer's saved cursor in one volume."""

    after: int
    head: int
    # The age of the first commit after the cursor, or 0 if there is none.
    lag_seconds: int = field(default=0, compare=False)

    @property
    def lag(self) -> int:
        """Commits that the consumer has yet to handle."""
        return max(0, self.head - self.after)


def state_of(state: pb.VolumeState) -> State:
    time = _EPOCH + state.time_us * _MICROSECOND
    return State(state.lsn, state.page_count, state.checksum.hex(), time, state.deleted)


def checksum_of(lsn: int | None) -> bytes:
    """Empty for a plain LSN."""
    try:
        return bytes.fromhex(lsn.checksum) if isinstance(lsn, Cursor) else b""
    except ValueError:
        raise Invalid("a checksum has 32 hexadecimal digits") from None


def cursor_messages(cursors: Mapping[str, int | None]) -> list[pb.Cursor]:
    return [pb.Cursor(volume=v, after=at, checksum=checksum_of(at)) for v, at in cursors.items()]


def event_of(event: pb.Event) -> Event:
    writes = [
        Write(w.page, w.data, w.offset if w.HasField("offset") else None) for w in event.writes
    ]
    return Event(
        **vars(state_of(event.state)),
        volume=event.volume,
        id=event.id,
        note=event.note,
        pages=pages_of(event.pages) or sorted({write.page for write in writes}),
        writes=writes,
        rows=rows_of(event.rows) if event.rows.rows else (),
        schema=schema_of(event.rows) if event.rows.schema else (),
        origin=ORIGINS.get(event.rows.origin),
        more=event.more,
        author=event.author or None,
    )


def pages_of(runs: Iterable[pb.PageRun]) -> list[int]:
    return [page for run in runs for page in range(run.start, run.end)]


def microseconds(time: datetime) -> int:
    if time.utcoffset() is None:
        raise Invalid("the time has no time zone; give it one, such as datetime.timezone.utc")
    return max(0, (time - _EPOCH) // _MICROSECOND)


def in_messages(items: Sequence[T]) -> Iterable[Sequence[T]]:
    """Splits pages, or writes, into as many as one message carries."""
    starts = range(0, len(items), MESSAGE_PAGES_MAX)
    return (items[start : start + MESSAGE_PAGES_MAX] for start in starts)


def checked_page(page: int) -> int:
    if page < 0:
        raise Invalid(f"pages are numbered from 0; got {page}")
    if page >= PAGES_MAX:
        raise TooLarge(f"a volume has at most {PAGES_MAX} pages, numbered from 0; got {page}")
    return page
