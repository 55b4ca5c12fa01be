"""Tells a SQLite file whose bytes alone would not be its database on a volume."""

from pathlib import Path

from ._errors import Invalid
from ._values import PAGE_BYTES

_MAGIC = b"SQLite format 3\0"
# The page size, then two bytes that are 1 with a rollback journal and 2 in WAL mode.
_FIT = _MAGIC + PAGE_BYTES.to_bytes(2, "big") + b"\1\1"
_HEADER_BYTES = 100


def check(path: Path) -> None:
    """Refuses a database that is not whole, or that would not work as a volume."""
    header = _start(path, _HEADER_BYTES)
    if not header.startswith(_MAGIC):
        return
    if not header.startswith(_FIT) or live_journal(path):
        raise Invalid(
            f"the SQLite database {path} is in WAL mode, has a live journal, or has pages of "
            f"another size than {PAGE_BYTES} bytes; use `fencepost import`"
        )
    # The header's count of pages is true only if its two change counters agree.
    counted = int.from_bytes(header[28:32], "big") if header[24:28] == header[92:96] else 0
    size = path.stat().st_size
    if size < counted * PAGE_BYTES or size % PAGE_BYTES:
        raise Invalid(f"the SQLite database {path} is truncated: it ends after {size} bytes")


def live_journal(path: Path) -> Path | None:
    """A file beside `path` that SQLite would apply to the database when it opens it."""
    journals = (Path(f"{path.resolve()}{suffix}") for suffix in ("-wal", "-journal"))
    # A spent journal is empty, or has had its start zeroed.
    return next((file for file in journals if file.is_file() and any(_start(file, 1))), None)


def _start(path: Path, size: int) -> bytes:
    with path.open("rb") as file:
        return file.read(size)
