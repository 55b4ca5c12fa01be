"""What a transaction's function sees: one state of a volume, under its own writes."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

from ._commit import new_id
from ._errors import Invalid
from ._values import PAGE_BYTES, PAGES_MAX, checked_page
from .v1 import fencepost_pb2 as pb

_ZEROS = bytes(PAGE_BYTES)


class _Draft:
    """The bytes written to one page."""

    def __init__(self) -> None:
        self._data = bytearray(PAGE_BYTES)
        self._written = bytearray(PAGE_BYTES)

    def write(self, offset: int, data: bytes) -> None:
        self._data[offset : offset + len(data)] = data
        self._written[offset : offset + len(data)] = b"\1" * len(data)

    def spans(self) -> Iterator[tuple[int, bytes]]:
        end = 0
        while (start := self._written.find(1, end)) >= 0:
            end = self._written.find(0, start) % (PAGE_BYTES + 1)
            yield start, bytes(self._data[start:end])

    def over(self, page: bytes) -> bytes:
        result = bytearray(page)
        for start, data in self.spans():
            result[start : start + len(data)] = data
        return bytes(result)


def _trimmed(offset: int, data: bytes, before: bytes) -> tuple[int, bytes]:
    """Leaves out the ends of a write that change nothing, and keeps at least a byte."""
    old = before[offset : offset + len(data)]
    changed = int.from_bytes(old, "little") ^ int.from_bytes(data, "little") or 1
    first = ((changed & -changed).bit_length() - 1) // 8
    return offset + first, data[first : (changed.bit_length() + 7) // 8]


class Transaction:
    """One run of a transaction's function. Set `note` to send a note to subscribers."""

    def __init__(
        self,
        attempt: pb.Attempt,
        pages: Mapping[int, bytes],
        fetch: Callable[[Sequence[int]], Iterable[bytes]],
    ) -> None:
        self.note = ""
        self._attempt = attempt
        self._fetch = fetch
        self._fetched = dict(pages)
        self._reads: set[int] = set()
        self._drafts: dict[int, _Draft] = {}
        self._page_count = attempt.page_count
        # Pages from here on were cut off by this transaction.
        self._cut_at: int | None = None
        # Whether its function has returned.
        self._is_over = False

    @property
    def page_count(self) -> int:
        """The volume's size. Asking makes a change of size by another writer a conflict."""
        size = self._attempt.page_count
        self._reads.update(page for page in (size - 1, size) if 0 <= page < PAGES_MAX)
        return self._page_count

    def read(self, page: int) -> bytes:
        """One page, with this transaction's own writes. A page past the end is zeros."""
        return self.read_many([page])[0]

    def read_many(self, pages: Iterable[int]) -> list[bytes]:
        """Several pages, fetched together."""
        pages = [checked_page(page) for page in pages]
        self._reads.update(pages)
        missing = [page for page in set(pages) if self._before(page) is None]
        self._fetched.update(zip(missing, self._fetch(missing), strict=True))
        stored = ((page, self._before(page) or _ZEROS) for page in pages)
        return [self._drafts[p].over(data) if p in self._drafts else data for p, data in stored]

    def write(self, page: int, data: bytes | bytearray | memoryview, offset: int = 0) -> None:
        """Changes bytes of a page. Writing past the end grows the volume."""
        self._check_running()
        data = bytes(memoryview(data))
        if not 0 <= offset < offset + len(data) <= PAGE_BYTES:
            raise Invalid(
                f"a write to page {page} has {len(data)} bytes at offset {offset}; it needs at "
                f"least one, all within the page's {PAGE_BYTES}"
            )
        self._drafts.setdefault(checked_page(page), _Draft()).write(offset, data)
        self._page_count = max(self._page_count, page + 1)

    def resize(self, page_count: int) -> None:
        """Sets the volume's size. Any commit by another writer is then a conflict."""
        self._check_running()
        if page_count:
            checked_page(page_count - 1)
        self._drafts = {page: draft for page, draft in self._drafts.items() if page < page_count}
        self._page_count = page_count
        self._cut_at = page_count if self._cut_at is None else min(self._cut_at, page_count)

    def _check_running(self) -> None:
        if self._is_over:
            raise Invalid("the transaction's function has returned, so this would not be saved")

    def _before(self, page: int) -> bytes | None:
        """The page under this transaction's writes, if that is known."""
        if page >= self._attempt.page_count or (self._cut_at is not None and page >= self._cut_at):
            return _ZEROS
        return self._fetched.get(page)

    def _commit(self, volume: str) -> pb.CommitRequest | None:
        """The commit, unless nothing was written."""
        if not self._drafts and self._cut_at is None:
            return None
        return pb.CommitRequest(
            volume=volume,
            id=new_id(),
            base=self._attempt.base,
            base_checksum=self._attempt.checksum,
            tip=self._attempt.tip if self._attempt.HasField("tip") else None,
            reads=pb.Reads(pages=sorted(self._reads)),
            writes=self._writes(),
            page_count=None if self._cut_at is None else self._page_count,
            note=self.note,
        )

    def _writes(self) -> Iterator[pb.Write]:
        # The commit has only its final size, so what was cut off and grown again is cleared here.
        kept = min(self._page_count, self._attempt.page_count)
        cleared = range(kept if self._cut_at is None else self._cut_at, kept)
        for page in sorted({*self._drafts, *cleared}):
            draft = self._drafts.get(page) or _Draft()
            if page in cleared:
                yield pb.Write(page=page, data=draft.over(_ZEROS))
                continue
            before = self._before(page) if page in self._reads else None
            for span in draft.spans():
                offset, data = span if before is None else _trimmed(*span, before)
                yield pb.Write(page=page, offset=offset, data=data)
