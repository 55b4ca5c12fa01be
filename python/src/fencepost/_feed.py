"""Following commits in order, across the failure of any node.

A signal's handler may raise at the start or the end of any call, and the consumer may read on. So
an item is kept until `__next__` returns it, and only then does its cursor move.
"""

import math
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from typing import Literal, NamedTuple

from ._errors import (
    Damaged,
    Diverged,
    Error,
    Expired,
    FeedGap,
    Invalid,
    NoSuchVolume,
    TooLarge,
    Unavailable,
    Unreachable,
    from_failure,
)
from ._nodes import Node, Nodes, log
from ._patience import Patience
from ._saver import Lease, Saver, save_cursors
from ._stream import Stream
from ._values import Cursor, Event, cursor_messages, event_of
from .v1 import fencepost_pb2 as pb

Detail = Literal["numbers", "changes", "pages"]
DETAILS = {"numbers": pb.DETAIL_NUMBERS, "changes": pb.DETAIL_CHANGES, "pages": pb.DETAIL_PAGES}
# Callers read on after `Damaged`. If it stops the whole feed, each read is a new stream.
_DAMAGE_PAUSE_S = 0.5
# The cursors that one request can save.
_SAVED_CURSORS_MAX = 100_000
# The writes of one event, which is held whole. A fork or an import has all of its volume's pages.
_EVENT_BYTES_MAX = 2 << 30


class _Outdated(Exception):
    """A new stream is needed: a worker must follow other volumes, or events were passed over."""


@dataclass(frozen=True)
class Trouble:
    """A volume that waits after the LSN `after`, as the rows of its next commit cannot be read.

    With the error `Unavailable`, other workers have handled a commit of which this one has parts.
    """

    volume: str
    after: int
    error: Error


class _Due(NamedTuple):
    """What the feed gives next."""

    item: Event | Trouble | Error
    # For a part of a commit: the commit's state, and how many of its rows will then have come.
    begun: tuple[pb.VolumeState, int] | None = None


def _open(node: Node, request: pb.FollowRequest) -> Stream[pb.FeedMessage]:
    return node.stream("Follow", [request], pb.FeedMessage)


def _check_size(part: pb.Event, gathered_bytes: int) -> None:
    if gathered_bytes > _EVENT_BYTES_MAX:
        raise TooLarge(
            f"{part.volume}: the commit at LSN {part.state.lsn} writes more than 2 GiB, which is "
            "too much for one event; follow with detail='numbers' or rows=True"
        )


def _noted(report: pb.Event, what_waits: str) -> Error:
    error = from_failure(report.trouble)
    # What `add_note` does, which Python 3.10 lacks.
    vars(error)["__notes__"] = [f"{what_waits}. Read on for the others."]
    return error


class Feed:
    """An iterator of commits: each volume's in LSN order, each once, none left out.

    When its node fails it goes on from its cursors on another, and it never stops trying.
    If the history is no longer the one that it has delivered, it raises `Diverged` or `NoSuchLsn`.
    It ends when it is closed, or when it has no prefix and all its volumes are deleted.
    With a prefix, it raises `Damaged` for a damaged shard, and can be read on for the other shards.

    A worker's feed gains and loses volumes between two events. One that it gains starts from the
    consumer's saved cursor, so a commit that a dead worker had handled may come again.
    """

    def __init__(
        self,
        nodes: Nodes,
        request: pb.FollowRequest,
        hung_after_s: float,
        on_trouble: Callable[[Trouble], object] | None = None,
    ) -> None:
        self._nodes = nodes
        self._request = request
        request.partial = True
        self._cursors: dict[str, Cursor] = {}
        self._share = request.share if request.HasField("share") else None
        # The share of the last stream that started.
        self._opened_share = self._share
        # For a commit that is delivered in part: its state, and how many of its rows have come.
        self._begun: dict[str, tuple[pb.VolumeState, int]] = {}
        self._on_trouble = on_trouble
        self._troubles: dict[str, Trouble] = {}
        # The volumes whose snapshots are due: at this LSN, or at the head if it is 0.
        self._snapshots: dict[str, int] = {}
        # The LSNs at which the consumer's workers get their snapshots, as of the last stream.
        self._fixed: dict[str, int] = {}
        self._closed = False
        self._saver: Saver | None = None
        self._stream = nodes.insist(lambda node: self._begin(_open(node, request), request))
        if request.HasField("share"):
            self._saver = Lease(nodes, request, hung_after_s)
        elif request.consumer:
            # From here on, retention spares what this consumer has yet to handle.
            # In a feed of rows, a volume whose history is gone gets a snapshot, or is reported.
            if unheld := self._unheld():
                has_rows = request.HasField("rows")
                with suppress(Expired) if has_rows else nullcontext():
                    save_cursors(nodes, request.consumer, unheld, all_or_none=not has_rows)
            self._saver = Saver(nodes, request.consumer)
        self._due: _Due | None = None
        # It pauses when an item is due, and before it waits for a message. An exception ends it.
        self._steps: Iterator[None] | None = self._follow(connected=True)
        self._awaits_message = False
        try:
            if self._saver:
                self._saver.start()
        except BaseException:
            # A heartbeat may have arrived, as when Ctrl-C came while its answer was awaited.
            with suppress(Error):
                self.close()
            raise

    @property
    def cursors(self) -> Mapping[str, Cursor]:
        """For each volume, the LSN last delivered, or else the one from which it started."""
        return dict(self._cursors)

    @property
    def troubles(self) -> Mapping[str, Trouble]:
        """The volumes that wait. One leaves the list when it delivers again."""
        return dict(self._troubles)

    def ack(self, event: Event) -> None:
        """Marks an event, and those before it in its volume, as handled by the named consumer.

        It does not wait. The cursor is saved within a few seconds, and by `save` and `close`.
        """
        saver = self._named()
        if not event.more:
            saver.advance(event.volume, event.cursor)

    def save(self) -> None:
        """Returns once every `ack` so far is in the bucket."""
        self._named().save()

    def close(self) -> None:
        """Ends the feed, from any thread, and saves what was acknowledged."""
        self._closed = True
        self._stream.close()
        if self._saver:
            self._saver.close()

    def __enter__(self) -> "Feed":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> "Feed":
        return self

    def __next__(self) -> Event:
        while True:
            if isinstance(self._saver, Lease):
                self._saver.waiting(self._wait)
            else:
                self._wait()
            if self._due is None or self._closed:
                self._stream.close()
                raise StopIteration
            item, begun = self._due
            # In each case, no call comes between forgetting the item and giving it.
            if isinstance(item, Event):
                if begun:
                    self._begun[item.volume] = begun
                else:
                    self._begun.pop(item.volume, None)
                    self._snapshots.pop(item.volume, None)
                    self._cursors[item.volume] = item.cursor
                self._due = None
                return item
            if isinstance(item, Error):
                self._due = None
                raise item
            if self._on_trouble is None:
                self._troubles[item.volume], self._due = item, None
                raise item.error
            self._troubles[item.volume], self._due = item, None
            self._on_trouble(item)

    def _wait(self) -> None:
        """Returns once an item is due, or the feed has ended."""
        while self._due is None and not self._closed:
            if self._steps is None:
                self._stream.close()
                self._awaits_message, self._steps = False, self._follow(connected=False)
            if self._awaits_message:
                # Here an exception spares the stream, and what has come of a large commit.
                self._stream.wait()
            steps, self._steps = self._steps, None
            next(steps, None)
            self._steps = steps

    def _named(self) -> Saver:
        if self._saver is None:
            raise Invalid("only a feed with a consumer's name saves cursors; pass consumer=")
        return self._saver

    def _begin(
        self, stream: Stream[pb.FeedMessage], request: pb.FollowRequest
    ) -> Stream[pb.FeedMessage]:
        node, first = stream.node, next(stream, None)
        if first is None:
            raise Unreachable(f"{node.url} ended the feed before it started")
        if request.rows.snapshot and not request.consumer:
            given = {at.volume for at in request.cursors if at.after}
            # A node of 0.2 ignores the option, and starts such a volume at its head.
            if any(at.after and at.volume not in given for at in first.started):
                raise Invalid(f"{node.url} is too old to send a snapshot; upgrade the nodes first")
        self._start(first)
        if request.rows.snapshot:
            self._snapshots = {
                at.volume: self._snapshots.get(at.volume, 0) for at in first.started if not at.after
            }
        if isinstance(self._saver, Lease):
            self._opened_share = request.share
            self._fixed = {at.volume: at.snapshot for at in first.started if at.snapshot}
            new = {at.volume for at in first.started if not at.after}
            due = new & (self._fixed.keys() | self._snapshots.keys())
            self._snapshots = {volume: self._snapshots.get(volume, 0) for volume in due}
            self._cursors = {at.volume: self._cursors[at.volume] for at in first.started}
            self._troubles = {v: t for v, t in self._troubles.items() if v in self._cursors}
            # A cursor at 0 moves nothing, but holds retention back in a volume that had none.
            for volume in self._unheld():
                self._saver.advance(volume, 0)
        return stream

    def _unheld(self) -> Mapping[str, Cursor]:
        """The cursors to save at a start. Past what one request takes, the consumer's prefix stands
        for those that the program has not named."""
        if len(self._cursors) <= _SAVED_CURSORS_MAX:
            return self._cursors
        named = (at.volume for at in self._request.cursors if at.volume in self._cursors)
        return {volume: self._cursors[volume] for volume in named}

    def _start(self, message: pb.FeedMessage) -> None:
        for cursor in message.started:
            given = Cursor(cursor.after, cursor.checksum.hex())
            known = self._cursors.setdefault(cursor.volume, given)
            if known == given and not known.checksum:
                self._cursors[cursor.volume] = given

    def _resumption(self) -> pb.FollowRequest:
        """Every volume that existed at the start has a cursor, so any other is wanted from 0."""
        # A worker asks for everything, and the node leaves out what is not in its share.
        is_worker = self._share is not None
        named = [cursor.volume for cursor in self._request.cursors if is_worker]
        request = pb.FollowRequest(
            cursors=cursor_messages(dict.fromkeys(named) | self._cursors),
            consumer=self._request.consumer if is_worker else None,
            share=self._share,
            partial=True,
            resumes=not is_worker,
            prefix=self._request.prefix if self._request.HasField("prefix") else None,
            detail=self._request.detail,
            rows=self._request.rows if self._request.HasField("rows") else None,
        )
        # Only another share brings volumes that need one. It never comes inside a commit.
        if request.rows.snapshot and self._share == self._opened_share:
            request.rows.snapshot = False
        for cursor in request.cursors:
            if cursor.volume in self._snapshots:
                cursor.snapshot = self._snapshots[cursor.volume]
        return request

    def _follow(self, connected: bool) -> Iterator[None]:
        patience = Patience(math.inf)
        node = self._stream.node if connected else self._nodes.current
        while not self._closed:
            try:
                if not connected:
                    if isinstance(self._saver, Lease):
                        # A volume that comes back starts from its saved cursor.
                        self._saver.save_unless_in(self._cursors)
                    request = self._resumption()
                    self._stream, self._awaits_message = _open(node, request), True
                    yield
                    self._begin(self._stream, request)
                    connected = True
                    continue
                for due in self._receive():
                    if due:
                        patience = Patience(math.inf)
                    self._due, self._awaits_message = due, due is None
                    yield
                if self._is_complete():
                    self._closed = True
                    return
                raise Unreachable(f"{node.url} ended the feed")
            except _Outdated:
                self._stream.close()
                connected = False
            except Expired:
                if not (saved := self._handled_past(self._cursors)):
                    raise
                for due in self._pass_over(saved):
                    self._due, self._awaits_message = due, False
                    yield
                self._stream.close()
                connected = False
            except Damaged:
                time.sleep(_DAMAGE_PAUSE_S)
                raise
            except Unavailable as error:
                if not self._closed:
                    log.warning("the feed was cut off and will resume: %s", error)
                    self._nodes.leave(node, error)
                    patience.wait(error)
                    node, connected = self._nodes.current, False

    def _receive(self) -> Iterator[_Due | None]:
        """Gives `None` before each wait for a message."""
        # Large commits in the making. If the stream breaks, they come again from their start.
        partial: dict[str, pb.Event] = {}
        self._check_share()
        rows_received: Counter[str] = Counter()
        bytes_gathered: Counter[str] = Counter()
        has_passed_over = False
        yield None
        for message in self._stream:
            self._check_share()
            self._start(message)
            for part in message.events:
                if part.HasField("trouble") and not part.volume:
                    yield _Due(_noted(part, "Only that shard's volumes wait"))
                    continue
                # A new stream does not know that a commit is open, and may begin with others.
                if (
                    self._begun
                    and part.volume not in self._begun
                    and not self._request.rows.interleave
                ):
                    has_passed_over = True
                    continue
                if part.HasField("trouble"):
                    partial.pop(part.volume, None)
                    del rows_received[part.volume], bytes_gathered[part.volume]
                    yield from self._note_trouble(part)
                    if has_passed_over:
                        raise _Outdated
                    continue
                self._check_due(part)
                self._troubles.pop(part.volume, None)
                if part.HasField("rows"):
                    self._drop_repeats(part, rows_received)
                    if part.more and not part.pages and not part.writes:
                        if part.rows.rows or part.rows.schema:
                            yield self._part_of_a_commit(part)
                        continue
                elif self._request.HasField("rows") and part.volume not in partial:
                    raise Invalid(f"{self._stream.node.url} is too old to send rows; upgrade it")
                whole = partial.setdefault(part.volume, part)
                if part.more or whole is not part:
                    bytes_gathered[part.volume] += sum(len(write.data) for write in part.writes)
                    _check_size(part, bytes_gathered[part.volume])
                if whole is not part:
                    whole.pages.extend(part.pages)
                    whole.writes.extend(part.writes)
                if not part.more:
                    whole.more = False
                    del rows_received[part.volume], bytes_gathered[part.volume]
                    yield _Due(event_of(partial.pop(part.volume)))
                    self._check_share()
                    if has_passed_over:
                        raise _Outdated
            yield None

    def _check_due(self, part: pb.Event) -> None:
        due = self._cursors.get(part.volume, 0) + 1
        if part.HasField("rows") and part.rows.origin != pb.ORIGIN_SNAPSHOT:
            self._snapshots.pop(part.volume, None)  # It did not exist when the feed started.
        elif part.rows.origin == pb.ORIGIN_SNAPSHOT and part.volume in self._snapshots:
            due = self._snapshots[part.volume] = self._snapshots[part.volume] or part.state.lsn
        if part.state.lsn != due:
            raise FeedGap(f"{part.volume}: LSN {due} was due, and {part.state.lsn} came")

    def _note_trouble(self, report: pb.Event) -> Iterator[_Due]:
        """Each new stream reports it again. The consumer discards the parts that it has."""
        if report.trouble.code == Expired.code and report.volume not in self._troubles:
            own = {report.volume: self._cursors.get(report.volume, 0)}
            if saved := self._handled_past(own):
                yield from self._pass_over(saved)
                raise _Outdated
        self._begun.pop(report.volume, None)
        if report.volume in self._snapshots:
            self._snapshots[report.volume] = 0
        if report.volume not in self._troubles:
            error = _noted(report, f"Only {report.volume} waits")
            yield _Due(Trouble(report.volume, self._cursors.get(report.volume, 0), error))

    def _handled_past(self, cursors: Mapping[str, int]) -> dict[str, int]:
        """While a worker stood still, others may have had its volumes. Retention follows them."""
        return self._saver.handled_past(cursors) if isinstance(self._saver, Lease) else {}

    def _pass_over(self, saved: Mapping[str, int]) -> Iterator[_Due]:
        """The consumer must not take the parts that it has for a later commit's."""
        for volume in self._begun.keys() & saved.keys():
            why = f"other workers have handled the next commit of {volume}; discard its parts"
            yield _Due(Trouble(volume, self._cursors[volume], Unavailable(why)))
        self._skip_to(saved)

    def _check_share(self) -> None:
        if isinstance(self._saver, Lease) and not self._begun:
            before, self._share = self._share, self._saver.take_up_share()
            skipped = self._saver.skips({v: it.after for v, it in self._troubles.items()})
            self._skip_to(skipped)
            latest, stuck = self._saver.snapshots, self._troubles.keys() & self._fixed.keys()
            has_moved = any(latest.get(volume, 0) > self._fixed[volume] for volume in stuck)
            if self._share != before or skipped or has_moved:
                raise _Outdated

    def _skip_to(self, saved: Mapping[str, int]) -> None:
        for volume, lsn in saved.items():
            self._cursors[volume] = Cursor(lsn, "")
            self._begun.pop(volume, None)
            self._troubles.pop(volume, None)
            self._snapshots.pop(volume, None)

    def _part_of_a_commit(self, part: pb.Event) -> _Due:
        # Or a worker would resume a new volume at the saved cursor, which another may have moved.
        self._cursors.setdefault(part.volume, Cursor(0))
        _, delivered = self._begun.get(part.volume, (None, 0))
        return _Due(event_of(part), (part.state, delivered + len(part.rows.rows)))

    def _drop_repeats(self, part: pb.Event, received: Counter[str]) -> None:
        """After a reconnection, a node sends a commit's rows from the first again."""
        earlier = received[part.volume]
        received[part.volume] += len(part.rows.rows)
        state, delivered = self._begun.get(part.volume, (None, 0))
        if state is None or state.lsn != part.state.lsn:
            self._begun.pop(part.volume, None)
        elif state.checksum != part.state.checksum:
            error = Diverged(f"{part.volume}: LSN {state.lsn} is no longer the commit that it was")
            error.volume, error.lsn = part.volume, state.lsn
            raise error
        else:
            del part.rows.rows[: max(0, delivered - earlier)]
            del part.rows.schema[:]

    def _is_complete(self) -> bool:
        """A stream that ends cleanly proves nothing, as a stopping node or a proxy may end it."""
        is_open_ended = self._request.HasField("prefix") or self._share is not None
        return not is_open_ended and all(map(self._has_ended, self._cursors))

    def _has_ended(self, volume: str) -> bool:
        try:
            self._nodes.call("Head", pb.HeadRequest(volume=volume), pb.VolumeState)
        except NoSuchVolume as gone:
            return 0 < gone.head == self._cursors[volume]
        return False
