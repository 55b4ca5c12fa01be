"""Reads files without dropping this process's locks on them.

Closing any descriptor of a file drops all POSIX locks that the process has on it, such as those of
an open SQLite transaction. So a descriptor is kept while another of the same file is open.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

_kept: list[BinaryIO] = []
_lock = threading.Lock()


@contextmanager
def reading(path: Path) -> Iterator[BinaryIO]:
    """The file, unbuffered and at its start."""
    wanted = _identity(path)
    with _lock:
        at = next((at for at, it in enumerate(_kept) if _identity(it.fileno()) == wanted), None)
        file = path.open("rb", buffering=0) if at is None else _kept.pop(at)
    try:
        file.seek(0)
        yield file
    finally:
        with _lock:
            _kept.append(file)
            _close_unshared()


def _close_unshared() -> None:
    own, shared = {file.fileno() for file in _kept}, set()
    for entry in Path("/dev/fd").glob("*"):
        # The listing has its own descriptor, which is closed by now.
        with suppress(OSError):
            if int(entry.name) not in own:
                shared.add(_identity(int(entry.name)))
    for file in [file for file in _kept if _identity(file.fileno()) not in shared]:
        _kept.remove(file)
        file.close()


def _identity(file: Path | int) -> tuple[int, int]:
    facts = os.fstat(file) if isinstance(file, int) else file.stat()
    return facts.st_dev, facts.st_ino
