"""Sending one commit until its outcome is known."""

import secrets
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass
from io import BytesIO
from pathlib import Path

from . import _files, _sqlite_file
from ._errors import (
    Conflict,
    Error,
    Invalid,
    NoSuchVolume,
    OutcomeUnknown,
    Unavailable,
    Unreachable,
)
from ._nodes import Node, Nodes
from ._values import MESSAGE_PAGES_MAX, PAGE_BYTES, in_messages
from .v1 import fencepost_pb2 as pb

# A larger commit is streamed. A node takes messages of up to 64 MiB.
MESSAGE_BYTES_MAX = 32 << 20


def new_id() -> str:
    return secrets.token_urlsafe(16)


@dataclass(frozen=True)
class Outgoing:
    """A commit that is the same, byte for byte, each time it is sent."""

    volume: str
    id: str
    send_once: Callable[[Node], pb.CommitReply]
    stay: bool = False

    def send(self, nodes: Nodes, in_doubt: bool = False) -> int:
        """Returns the LSN. `in_doubt` says that an earlier attempt may have been saved."""

        def attempt(node: Node) -> int:
            nonlocal in_doubt
            node.reach(self.volume)
            try:
                return self.send_once(node).lsn
            except Unreachable:
                in_doubt = True
                raise
            except OutcomeUnknown as error:
                in_doubt = True
                raise Unavailable(str(error)) from error

        try:
            return nodes.insist(attempt, stay=self.stay)
        except Error as error:
            # Only a conflict speaks for the earlier attempts too.
            if not in_doubt or isinstance(error, Conflict):
                raise
            unknown = OutcomeUnknown(
                f"commit {self.id!r} to {self.volume} may or may not be saved; call this error's "
                f"settle() to find out. The last attempt failed with: {error}"
            )
            unknown.id = self.id
            unknown.settle = lambda: self._settle(nodes)
            raise unknown from error

    def _settle(self, nodes: Nodes) -> int:
        """An error is often caught outside the block that closes its client."""
        with closing(nodes.anew()) as own:
            return self.send(own, in_doubt=True)


def plain(request: pb.CommitRequest) -> Outgoing:
    def send_once(node: Node) -> pb.CommitReply:
        if request.ByteSize() <= MESSAGE_BYTES_MAX:
            return node.call("Commit", request, pb.CommitReply)
        fields = {field.name: value for field, value in request.ListFields()}
        writes = sorted(fields.pop("writes", ()), key=lambda write: (write.page, write.offset))
        return _stream(node, pb.CommitRequest(**fields), in_messages(writes))

    return Outgoing(request.volume, request.id, send_once)


def from_file(request: pb.CommitRequest, path: Path) -> Outgoing:
    """A commit that writes the file as it is now. Once the file has changed, it is sent no more."""
    path, changed = path.resolve(), f"{path} changed while it was imported; import a copy"
    version = _sqlite_file.version(path)
    _sqlite_file.check(path)
    if path.stat().st_size != request.page_count * PAGE_BYTES:
        raise Invalid(changed)

    def batches() -> Iterator[list[pb.Write]]:
        for number, pages in enumerate(in_messages(range(request.page_count))):
            block = BytesIO(_files.read_block(path, MESSAGE_PAGES_MAX * PAGE_BYTES, number))
            if _sqlite_file.version(path) != version:
                raise OSError(changed)
            yield [pb.Write(page=page, data=block.read(PAGE_BYTES)) for page in pages]

    def send_once(node: Node) -> pb.CommitReply:
        try:
            return _stream(node, request, batches())
        except _Unreadable:
            # An earlier sending can only be the commit just after the base.
            after = pb.LogRequest(volume=request.volume, after=request.base, limit=1)
            with suppress(NoSuchVolume):
                for event in node.call("Log", after, pb.LogReply).events:
                    if event.id == request.id:
                        return pb.CommitReply(lsn=event.state.lsn)
                    conflict = Conflict(f"another commit to {request.volume} got in first")
                    conflict.head = _head(node, request.volume)
                    raise conflict from None
            raise

    return Outgoing(request.volume, request.id, send_once)


def _head(node: Node, volume: str) -> int:
    try:
        return node.call("Head", pb.HeadRequest(volume=volume), pb.VolumeState).lsn
    except NoSuchVolume as deleted:
        return deleted.head


class _Unreadable(Error):
    """A sending has ended for its file's sake, and saved nothing."""


def _stream(
    node: Node, request: pb.CommitRequest, batches: Iterable[Iterable[pb.Write]]
) -> pb.CommitReply:
    unreadable: list[OSError] = []

    def parts() -> Iterator[pb.CommitPart]:
        yield pb.CommitPart(commit=request)
        try:
            yield from (pb.CommitPart(writes=writes) for writes in batches)
        except OSError as error:
            # gRPC would only log it. Without `end`, the stream commits nothing.
            unreadable.append(error)
        else:
            yield pb.CommitPart(end=True)

    try:
        return node.transfer("CommitStream", parts(), pb.CommitReply)
    except Error:
        if unreadable:
            raise _Unreadable(f"the file cannot be read: {unreadable[0]}") from unreadable[0]
        raise
