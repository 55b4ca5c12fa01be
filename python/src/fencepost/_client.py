"""The entry point."""

import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from datetime import datetime
from pathlib import Path
from typing import TypeVar

from . import _commit, _saver, _session, _sqlite_file
from ._errors import Error, Invalid, NoSuchVolume, OutcomeUnknown, Unreachable, from_failure
from ._feed import DETAILS, Detail, Feed, Trouble
from ._nodes import Node, Nodes
from ._settings import listed, resolve
from ._snapshot import Snapshot
from ._transaction import Transaction
from ._values import (
    PAGE_BYTES,
    Committed,
    Event,
    Position,
    State,
    Write,
    checked_page,
    checksum_of,
    cursor_messages,
    event_of,
    microseconds,
    pages_of,
    state_of,
)
from .v1 import fencepost_pb2 as pb

_LIST_LIMIT = 1000

T = TypeVar("T")


class Client:
    """A connection to a cluster. Threads may share it; a forked process needs its own.

    `nodes` are URLs, in order of preference; a string may hold several, with commas between.
    `ca_file` has the authorities to trust for https. The three default to the variables
    FENCEPOST_NODE, FENCEPOST_TOKEN and FENCEPOST_CA_FILE. A call goes on trying, on one node
    after another, for `timeout` seconds from its first failure.

    Without a `ca_file` it trusts gRPC's public authorities. A frozen node is noticed in about 6 s,
    or 12 s behind a proxy. Failovers go to the logger `fencepost`.
    """

    def __init__(
        self,
        nodes: str | Iterable[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 30.0,
    ) -> None:
        urls, token, authorities = resolve(nodes, token, ca_file, Invalid)
        self._nodes = Nodes([Node(url, token, authorities) for url in urls], timeout)

    def close(self) -> None:
        """Closes the connections. Close feeds first."""
        self._nodes.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def transact(
        self, volume: str, function: Callable[[Transaction], T], *, prefetch: Iterable[int] = ()
    ) -> Committed[T]:
        """Runs `function` as one serializable transaction, and returns once it is durable.

        The function may run several times, so it must have no other effects. If it raises, nothing
        is written. `prefetch` names pages that it is likely to read, which saves round trips.
        Its writes are held in memory, and it may read from several threads. An exit such as
        `sys.exit` waits until what it read is durable, but not until that is known to be current.
        """
        return _session.transact(self._nodes, volume, function, list(map(checked_page, prefetch)))

    def commit(
        self,
        volume: str,
        base: int,
        writes: Iterable[Write] = (),
        *,
        reads: Iterable[int] | None = None,
        page_count: int | None = None,
        id: str | None = None,
        note: str = "",
    ) -> int:
        """Commits on top of the LSN `base`, and returns the new LSN, or raises `Conflict`.

        Without `reads`, `base` must be the head. With them, no page that is read or written may
        have changed since `base`. The same commit with the same `id` and `base` applies once.
        If `base` is a `Cursor`, a history with another checksum there is a conflict too.
        """
        request = pb.CommitRequest(
            volume=volume,
            id=id or _commit.new_id(),
            base=base,
            base_checksum=checksum_of(base),
            reads=None if reads is None else pb.Reads(pages=map(checked_page, reads)),
            writes=(
                pb.Write(page=checked_page(w.page), offset=w.offset, data=w.data) for w in writes
            ),
            page_count=page_count,
            note=note,
        )
        return _commit.plain(request).send(self._nodes)

    def head(self, volume: str) -> State:
        """The volume's state, with at least every commit acknowledged before this call."""
        return self.snapshot(volume).state

    def snapshot(self, volume: str, at: int | datetime | None = None) -> Snapshot:
        """The volume at an LSN, as of a time, or else at its head.

        A `Cursor` of another history raises `Diverged`.
        """
        request = pb.HeadRequest(volume=volume)
        if isinstance(at, datetime):
            request.time_us = microseconds(at)
        elif at is not None:
            request.lsn = at
        state = state_of(self._nodes.call("Head", request, pb.VolumeState))
        snapshot = Snapshot(self._nodes, volume, state)
        if isinstance(at, int) and (checksum := checksum_of(at)):
            snapshot._check(checksum)
        return snapshot

    def volumes(self, prefix: str = "", *, partial: bool = False) -> Iterator[tuple[str, State]]:
        """The volumes whose names start with `prefix`, in name order.

        While a shard is damaged it raises `Damaged`: with `partial`, after the others' volumes.
        """
        request, damage = pb.ListRequest(prefix=prefix, limit=_LIST_LIMIT, partial=partial), None
        while True:
            reply = self._nodes.call("List", request, pb.ListReply)
            yield from ((volume.name, state_of(volume.state)) for volume in reply.volumes)
            damage = reply.damage if reply.HasField("damage") else damage
            if not reply.HasField("next"):
                break
            request.after = reply.next
        if damage:
            raise from_failure(damage)

    def log(self, volume: str, after: int = 0) -> Iterator[Event]:
        """The commits after an LSN, up to the head, without their bytes."""
        request = pb.LogRequest(
            volume=volume, after=after, checksum=checksum_of(after), limit=_LIST_LIMIT
        )
        while events := self._nodes.call("Log", request, pb.LogReply).events:
            yield from map(event_of, events)
            request.after, request.checksum = events[-1].state.lsn, events[-1].state.checksum

    def diff(self, volume: str, first: int, second: int) -> list[int]:
        """The pages whose content differs between two LSNs."""
        request = pb.DiffRequest(volume=volume, to=second, **{"from": first})
        reply = self._nodes.insist(lambda node: node.call("Diff", request, pb.DiffReply), stay=True)
        for cursor in filter(checksum_of, (first, second)):
            self.snapshot(volume, cursor)
        return pages_of(reply.pages)

    def restore(self, volume: str, lsn: int, *, base: int | None = None) -> int:
        """Makes a past state the head, by a new commit.

        A commit after `base`, which is by default the head at the call, is a `Conflict`. So is a
        history that has other checksums, as after the bucket is put back from a copy.
        """
        target = self._with_checksum(volume, lsn)
        base = self._last(volume)[0] if base is None else self._with_checksum(volume, base)
        request = pb.RestoreRequest(
            volume=volume,
            lsn=target,
            checksum=checksum_of(target),
            id=_commit.new_id(),
            base=base,
            base_checksum=checksum_of(base),
        )
        outgoing = _commit.Outgoing(
            volume,
            request.id,
            lambda node: node.call("Restore", request, pb.CommitReply),
            stay=True,
        )
        return outgoing.send(self._nodes)

    def fork(self, parent: str, volume: str, at: int | datetime | None = None) -> int:
        """Makes `volume` from a state of `parent` without copying its pages, and gives its LSN.

        The name must be new or deleted.
        """
        # The node compares a cursor's checksum, as it makes the fork.
        state = self.snapshot(parent, int(at) if isinstance(at, int) else at).state.cursor
        base, exists = self._last(volume)
        if exists:
            raise Invalid(f"{volume} exists; a fork needs a new or deleted name")
        request = pb.ForkRequest(
            volume=volume,
            parent=parent,
            lsn=state,
            checksum=(isinstance(at, int) and checksum_of(at)) or checksum_of(state),
            id=_commit.new_id(),
            base=base,
        )
        outgoing = _commit.Outgoing(
            volume, request.id, lambda node: node.call("Fork", request, pb.CommitReply)
        )
        return outgoing.send(self._nodes)

    def delete(self, volume: str) -> int:
        """Deletes a volume, by a commit: its history stays. A commit meanwhile is a `Conflict`."""
        base = self.head(volume).cursor
        request = pb.CommitRequest(volume=volume, id=_commit.new_id(), base=base, delete=True)
        request.base_checksum = checksum_of(base)
        return _commit.plain(request).send(self._nodes)

    def import_file(
        self, volume: str, path: str | os.PathLike[str], *, replace: bool = False, note: str = ""
    ) -> int:
        """Makes a file's pages the volume's content, in one commit and in bounded memory.

        It fails if the file changes meanwhile, and `settle()` never sends a file that has changed.
        An SQLite database is refused if it is truncated, locked for writing or in WAL mode, has a
        journal or pages of another size, or has an index that `fencepost import` must rebuild.
        """
        path = Path(path)
        page_count, rest = divmod(path.stat().st_size, PAGE_BYTES)
        if path.is_file():
            _sqlite_file.check(path)
        if rest or not path.is_file():
            raise Invalid(f"{path} is not a file of whole {PAGE_BYTES}-byte pages")
        checked_page(max(0, page_count - 1))
        base, exists = self._last(volume)
        if exists and not replace:
            raise Invalid(f"the volume {volume} exists; pass replace=True to import over it")
        note = note or "import"
        request = pb.CommitRequest(
            volume=volume, id=_commit.new_id(), base=base, page_count=page_count, note=note
        )
        request.origin = pb.ORIGIN_IMPORT
        request.base_checksum = checksum_of(base)
        return _commit.from_file(request, path).send(self._nodes)

    def follow(
        self,
        volumes: str | Iterable[str] | Mapping[str, int] = (),
        *,
        prefix: str | None = None,
        from_head: bool = False,
        consumer: str | None = None,
        start_at_head: bool = False,
        worker: bool = False,
        hung_after: float = 30.0,
        detail: Detail | None = None,
        rows: bool = False,
        tables: str | Iterable[str] = (),
        snapshot: bool = False,
        interleave: bool = False,
        restate: bool = False,
        on_trouble: Callable[[Trouble], object] | None = None,
    ) -> Feed:
        """Follows volumes: names start at their heads, and a mapping's after the LSNs given.

        `prefix` adds all other volumes whose names start with it, later ones included, from LSN 0;
        with `from_head`, those that exist now start at their heads. With `consumer`, a volume
        for which no LSN is given starts at its saved cursor, or else at 0: see `Feed.ack`.
        With `start_at_head`, a consumer that does not exist yet starts at the heads. With `worker`,
        the feed has only a share of the volumes, and the consumer's other workers have the rest.
        One that neither asks for an event nor calls `ack` for `hung_after` seconds gives them up.

        With `rows`, each event has the rows that it changed in an SQLite database, and with
        `tables` only theirs; a string may name several, with commas between. `detail` is then
        "numbers" by default, and otherwise "changes".
        With `snapshot`, a volume without a cursor past 0 starts with all the rows that it has.
        With `interleave`, other volumes' events may come between those of one large commit.
        With `restate`, every row of an altered or renamed table comes again.

        If one of several volumes has rows that cannot be read, it waits and `on_trouble` is called.
        Without that the error is raised, and the feed can be read on for the other volumes.
        """
        if isinstance(tables, str) and not listed(tables):
            raise Invalid(f"tables names no table; got {tables!r}")
        tables, row_filter = listed(tables), None
        if not all(name.strip() for name in tables):
            raise Invalid(f"tables has an empty name; got {tables!r}")
        if rows or tables or snapshot or interleave or restate:
            row_filter = pb.RowFilter(
                tables=tables,
                report_troubles=True,
                snapshot=snapshot,
                interleave=interleave,
                restate=restate,
            )
        if detail is None:
            detail = "changes" if row_filter is None else "numbers"
        if detail not in DETAILS:
            raise Invalid(f"detail is one of {', '.join(DETAILS)}; got {detail!r}")
        if not hung_after > 0:
            raise Invalid(f"hung_after is a number of seconds above 0; got {hung_after!r}")
        if from_head and consumer:
            raise Invalid(
                "with from_head, a consumer would miss volumes made while it was down; "
                "pass start_at_head=True"
            )
        names = [volumes] if isinstance(volumes, str) else volumes
        cursors = names if isinstance(names, Mapping) else dict.fromkeys(names)
        if worker and (
            not consumer or isinstance(names, Mapping) or not (cursors or prefix is not None)
        ):
            raise Invalid(
                "a worker needs a consumer's name, and a prefix or volumes without cursors"
            )
        request = pb.FollowRequest(
            cursors=cursor_messages(cursors),
            prefix=prefix,
            prefix_from_head=from_head,
            detail=DETAILS[detail],
            rows=row_filter,
            consumer=consumer,
            start_at_head=start_at_head,
            share=0 if worker else None,
        )
        return Feed(self._nodes, request, hung_after, on_trouble)

    def save_cursors(self, consumer: str, cursors: Mapping[str, int]) -> None:
        """Moves a named consumer's cursors forward, never back. Returns once durable."""
        _saver.save_cursors(self._nodes, consumer, cursors, all_or_none=True)

    def consumers(self) -> dict[str, dict[str, Position]]:
        """Each named consumer's saved cursors and lag, by volume."""
        found: dict[str, dict[str, Position]] = {}
        for part in _saver.consumer_parts(self._nodes):
            found.setdefault(part.name, {}).update(
                (p.volume, Position(p.after, p.head, p.lag_seconds)) for p in part.positions
            )
        return found

    def confirm_consumer(self, consumer: str) -> None:
        """Lets a consumer go on from its saved cursors after the bucket was copied or put back."""
        if not consumer:
            raise Invalid("name the consumer to confirm")
        self._nodes.call("ConfirmConsumers", pb.ConsumersRequest(consumer=consumer), pb.Empty)

    def remove_consumer(self, consumer: str) -> None:
        """Forgets a named consumer, which then no longer holds retention back.

        After `OutcomeUnknown` it may yet be forgotten: call this again.
        """
        request, in_doubt = pb.ConsumersRequest(consumer=consumer), False

        def remove(node: Node) -> None:
            nonlocal in_doubt
            try:
                node.call("RemoveConsumer", request, pb.Empty)
            except (Unreachable, OutcomeUnknown) as error:
                in_doubt = True
                raise Unreachable(str(error)) from error

        try:
            self._nodes.insist(remove)
        except Error as error:
            if in_doubt:
                why = f"consumer {consumer} may yet be removed; the last try failed with: {error}"
                raise OutcomeUnknown(why) from error
            raise

    def _last(self, volume: str) -> tuple[int, bool]:
        """The last LSN used under this name, and whether the volume exists."""
        try:
            return self.head(volume).cursor, True
        except NoSuchVolume as gone:
            return self._with_checksum(volume, gone.head), False

    def _with_checksum(self, volume: str, lsn: int) -> int:
        """A bare LSN means the history of this moment, however late a request is sent again."""
        return lsn if lsn == 0 or checksum_of(lsn) else self.snapshot(volume, lsn).state.cursor
