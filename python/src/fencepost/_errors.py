"""Every way in which a call fails, sorted by what the caller does next."""

import asyncio
import re
from collections.abc import Callable, Iterable
from typing import cast

import grpc

from .v1 import fencepost_pb2 as pb

_FAILURE_TRAILER = "fencepost-failure-bin"
# These come from outside the work that they end, and claim nothing about what it read. They must
# never turn into an error that a loop retries.
INTERRUPTS = (KeyboardInterrupt, asyncio.CancelledError)


class Error(Exception):
    """The base of this package's errors. `code` is the name that HTTP and gRPC use."""

    code = "error"


class Invalid(Error, ValueError):
    """The request is malformed."""

    code = "invalid"


class TooLarge(Error, ValueError):
    """The request is past a limit, which the message names."""

    code = "too_large"


class Unauthenticated(Error):
    """The token is missing, malformed or expired."""

    code = "unauthenticated"


class Forbidden(Error):
    """The token does not cover the request."""

    code = "forbidden"


class NoSuchVolume(Error):
    """`head` is the LSN of the volume's deletion, or 0 if it never existed."""

    code = "no_such_volume"
    head: int


class NoSuchPage(Error):
    """The page is at or past `page_count`."""

    code = "no_such_page"
    page_count: int


class NoSuchLsn(Error):
    """The LSN is past `head`."""

    code = "no_such_lsn"
    head: int


class Conflict(Error):
    """Not committed, by this or any earlier attempt. Read at `head` and try again."""

    code = "conflict"
    head: int


class Diverged(Error):
    """`lsn` of `volume` no longer has the checksum that a feed, a cursor or a snapshot knew.

    The bucket was put back from a copy. Drop what you kept of the volume, and read it afresh.

    With an empty `volume`, a named consumer waits for an operator: see `Client.confirm_consumer`.
    """

    code = "diverged"
    volume: str
    lsn: int


class Expired(Error):
    """Older than the retention. `oldest` is the first LSN that is kept."""

    code = "expired"
    oldest: int


class Damaged(Error):
    """`object` is missing or corrupt in the bucket."""

    code = "damaged"
    object: str


class NotADatabase(Error):
    """Rows were asked of a volume that is not an SQLite database."""

    code = "not_a_database"


class MalformedDatabase(Error):
    """The volume's pages are as they were committed, but break SQLite's file format."""

    code = "malformed_database"


class Unavailable(Error):
    """No node could serve the call in time. It committed nothing and never will."""

    code = "unavailable"


class Overloaded(Unavailable):
    """The cluster is past its capacity. Wait, then try again."""

    code = "overloaded"


class Unreachable(Unavailable):
    """The node gave no answer. A commit that meets this has an unknown outcome."""


class Blocked(Unavailable):
    """A proxy cannot pass the call on, so only another node is worth a try."""


class NoGrpc(Blocked, Unreachable):
    """What answers at the node's address speaks only HTTP/1.1."""


class CutShort(Unreachable):
    """An answer has ended without its trailers. A proxy's own page can look so too."""


class NoTrailers(Blocked, Unreachable):
    """A proxy passes calls on as HTTP/1.1. It cuts their answers short, and holds streams back."""


class OutcomeUnknown(Error):
    """The commit `id` may yet appear, whole. Do not run its transaction again before you know.

    `settle()` sends the same commit again: it returns the LSN, or raises `Conflict` or this error.
    """

    code = "outcome_unknown"
    id: str
    settle: Callable[[], int]

    def __reduce__(self) -> tuple[object, ...]:
        """In another process it has its `id` to look for in the log, and no `settle`."""
        return type(self), self.args, {k: v for k, v in vars(self).items() if k != "settle"}


class FeedGap(Error):
    """A node sent a commit out of order, which no correct node does. Nothing was skipped."""

    code = "feed_gap"


_KINDS: dict[str, type[Error]] = {kind.code: kind for kind in Error.__subclasses__()}
_KINDS[Overloaded.code] = Overloaded


def from_failure(failure: pb.Failure) -> Error:
    kind = _KINDS.get(failure.code, Error)
    error = kind(failure.message)
    for field in ("head", "oldest", "page_count", "object", "id", "volume", "lsn"):
        if field in kind.__annotations__:
            setattr(error, field, getattr(failure, field))
    return error


def from_status(url: str, status: grpc.RpcError) -> Error:
    trailers = dict(cast(Iterable[tuple[str, bytes]], status.trailing_metadata() or ()))
    if _FAILURE_TRAILER in trailers:
        return from_failure(pb.Failure.FromString(trailers[_FAILURE_TRAILER]))
    # gRPC gives these causes no code of their own.
    cause = status.details() or ""
    if "header with status: 413" in cause:
        return Blocked(f"a proxy at {url} limits the size of requests (413); lift its limit")
    if page := re.search(r"status:? (50[234])\b", cause):
        return Unreachable(f"no answer from {url}: a proxy there cannot reach a node ({page[1]})")
    if "an http1.x server" in cause or "NO_APPLICATION_PROTOCOL" in cause:
        return NoGrpc(
            f"what answers at {url} speaks only HTTP/1.1; give a Fencepost node's own address, or "
            "that of a proxy which passes gRPC or TCP"
        )
    if "Data frame with END_STREAM" in cause:
        return CutShort(
            f"no whole answer from {url}: a proxy there cannot reach a node, or uses HTTP/1.1 to it"
        )
    return Unreachable(f"no answer from {url}: {cause}")
