"""Tells a SQLite file whose bytes alone would not be its database on a volume."""

import sqlite3
from contextlib import closing
from pathlib import Path

from . import _files
from ._errors import Invalid
from ._values import PAGE_BYTES

_MAGIC = b"SQLite format 3\0"
# The page size, then two bytes that are 1 with a rollback journal and 2 in WAL mode.
_FIT = _MAGIC + PAGE_BYTES.to_bytes(2, "big") + b"\1\1"
_HEADER_BYTES = 100
# So much of a journal is zeroed when its transaction ends.
_JOURNAL_HEADER_BYTES = 28


def version(path: Path) -> tuple[object, ...]:
    """Differs once the file has changed. SQLite's header also tells where times are coarse."""
    header, facts = _files.read_block(path, _HEADER_BYTES), path.stat()
    return facts.st_ino, facts.st_size, facts.st_mtime_ns, header


def check(path: Path) -> None:
    """Refuses a database that is not whole, or that would not work as a volume."""
    header = _files.read_block(path, _HEADER_BYTES)
    # A new database has zeros there until its first commit.
    is_blank = not any(header)
    if not (is_blank or header.startswith(_MAGIC)):
        return
    if not (is_blank or header.startswith(_FIT)) or any(
        _has_data(log, 1 if header else _JOURNAL_HEADER_BYTES) for log in _journals(path)
    ):
        raise Invalid(
            f"the SQLite database {path} is in WAL mode, has a live journal, or has pages of "
            f"another size than {PAGE_BYTES} bytes; use `fencepost import`"
        )
    # The header's count of pages is true only if its two change counters agree.
    counted = int.from_bytes(header[28:32], "big") if header[24:28] == header[92:96] else 0
    size = path.stat().st_size
    if not is_blank and (size < counted * PAGE_BYTES or size % PAGE_BYTES):
        raise Invalid(f"the SQLite database {path} is truncated: it ends after {size} bytes")
    if _is_being_written(path, is_empty=not header):
        raise Invalid(f"a program has {path} locked for writing; import it afterwards")


def check_replaceable(path: Path) -> None:
    """Refuses to replace a database whose journal SQLite would apply to the new file.

    That includes an empty -wal and a -journal that is only begun, which a program may still fill.
    """
    wal, journal = _journals(path)
    if wal.exists() or _has_data(journal, _JOURNAL_HEADER_BYTES):
        raise Invalid(
            f"SQLite would apply {wal if wal.exists() else journal} to the new file; close the old "
            "one's programs, or choose another name"
        )


def _is_being_written(path: Path, is_empty: bool) -> bool:
    """With the journal modes MEMORY and OFF, only the lock tells of pages that are not committed.

    SQLite is asked, as the system would not tell of a lock that this very process holds.
    An empty file has no state to import meanwhile, so a writer that has only begun counts too.
    """
    try:
        uri = f"{path.resolve().as_uri()}?mode={'rw' if is_empty else 'ro'}"
        with closing(sqlite3.connect(uri, uri=True, timeout=0)) as db:
            db.execute("BEGIN IMMEDIATE" if is_empty else "PRAGMA schema_version")
    except sqlite3.DatabaseError as error:
        return "locked" in str(error)
    return False


def _journals(path: Path) -> list[Path]:
    return [Path(f"{path.resolve()}{suffix}") for suffix in ("-wal", "-journal")]


def _has_data(path: Path, size: int) -> bool:
    """A spent journal is gone, is empty, or has had its start zeroed."""
    try:
        with path.open("rb") as file:
            return any(file.read(size))
    except FileNotFoundError:
        return False
