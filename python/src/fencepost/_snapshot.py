"""Reading one state of a volume."""

import os
import shutil
import tempfile
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from . import _sqlite_file
from ._errors import Diverged, Invalid, Unreachable
from ._nodes import Node, Nodes
from ._values import PAGE_BYTES, State, checked_page, in_messages
from .v1 import fencepost_pb2 as pb


class Snapshot:
    """A volume at one LSN. It never changes, holds nothing open, and fetches pages on demand."""

    def __init__(self, nodes: Nodes, volume: str, state: State) -> None:
        self._nodes = nodes
        self.volume = volume
        self.state = state
        self.lsn = state.lsn
        self.page_count = state.page_count

    def read(self, page: int) -> bytes:
        """One page. A page past the end is `NoSuchPage`."""
        return self.read_many([page])[0]

    def read_many(self, pages: Iterable[int]) -> list[bytes]:
        """Several pages, in the order asked for."""
        found: list[bytes] = []
        for some in in_messages([checked_page(page) for page in pages]):
            request = pb.ReadRequest(volume=self.volume, lsn=self.lsn, pages=some)
            found += self._pages_of(self._nodes.call("Read", request, pb.ReadReply))
        return found

    def export(self, path: str | os.PathLike[str]) -> None:
        """Writes all pages to a file, which is replaced only once the export is whole.

        It refuses a state from before the first commit or of a deleted volume, and a name with a
        -wal file or a live -journal, which SQLite would apply to the new file.
        """
        if self.lsn == 0:
            raise Invalid(f"{self.volume} had no commit yet at this snapshot's time or LSN")
        if self.state.deleted:
            raise Invalid(f"{self.volume} was deleted at LSN {self.lsn}; export an earlier LSN")
        target = Path(path).resolve()
        if target.exists() and not target.is_file():
            raise Invalid(f"{target} is not a regular file")
        _sqlite_file.check_replaceable(target)
        with tempfile.TemporaryDirectory(dir=target.parent, prefix=".fencepost-") as folder:
            partial = Path(folder, target.name)
            self._nodes.insist(lambda node: self._download(node, partial))
            if target.exists():
                shutil.copymode(target, partial)
            _sqlite_file.check_replaceable(target)
            partial.replace(target)

    def _pages_of(self, reply: pb.ReadReply) -> Iterable[bytes]:
        if reply.HasField("state"):
            self._check(reply.state.checksum)
        return reply.pages

    def _check(self, checksum: bytes) -> None:
        if checksum.hex() != self.state.checksum:
            error = Diverged(
                f"LSN {self.lsn} of {self.volume} no longer has the checksum that it had, as "
                "happens when a bucket is put back from a copy; take a new snapshot"
            )
            error.volume, error.lsn = self.volume, self.lsn
            raise error

    def _download(self, node: Node, path: Path) -> None:
        request = pb.HeadRequest(volume=self.volume, lsn=self.lsn)
        with (
            path.open("wb") as file,
            closing(node.stream("Export", [request], pb.ReadReply)) as got,
        ):
            for reply in got:
                file.writelines(self._pages_of(reply))
            if file.tell() != self.page_count * PAGE_BYTES:
                raise Unreachable(f"{node.url} ended the export early")
            file.flush()
            os.fsync(file.fileno())
