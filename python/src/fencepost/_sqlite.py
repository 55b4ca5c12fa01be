"""Python's own `sqlite3` module on a volume, through the extension."""

import functools
import os
import sqlite3
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from typing import Literal
from urllib.parse import quote, urlencode

from ._connection import Connection
from ._errors import Invalid
from ._values import Cursor

_LIBRARY = "libfencepost_sqlite"


def extension_path() -> str:
    """The SQLite extension: FENCEPOST_EXTENSION, the package's own, or a name to search for."""
    packaged = next(Path(__file__).parent.glob(f"{_LIBRARY}.*"), _LIBRARY)
    return os.environ.get("FENCEPOST_EXTENSION", "").strip() or str(packaged)


@functools.cache
def _load_extension() -> None:
    """Loaded once, it serves every later connection of the process."""
    with closing(sqlite3.connect(":memory:")) as loader:
        try:
            loader.enable_load_extension(True)
            loader.load_extension(extension_path())
        except AttributeError:
            raise Invalid("this Python cannot load SQLite extensions; Debian's can") from None
        except sqlite3.OperationalError as error:
            raise Invalid(
                f"cannot load the SQLite extension ({error}); install this package again with "
                "cargo 1.95 or later on the PATH, or set FENCEPOST_EXTENSION to the library"
            ) from None


def sqlite_uri(volume: str, nodes: str | Iterable[str] | None = None, **parameters: object) -> str:
    """Loads the extension, and gives the URI by which SQLite opens a volume.

    `parameters` are those of the URI, such as `lsn` or `mode`. One that is None is left out.
    An `lsn` that is a `Cursor` opens only a state with its checksum.
    """
    # SQLite would open a database of its own for these, and ask no node.
    if volume.partition("\0")[0] in ("", ":memory:"):
        raise Invalid(f"{volume!r} is not a volume's name")
    if parameters.get("mode") == "memory":
        raise Invalid("a volume's mode is ro, rw or rwc")
    _load_extension()
    node = nodes if nodes is None or isinstance(nodes, str) else ",".join(nodes)
    lsn = parameters.get("lsn")
    checksum = lsn.checksum if isinstance(lsn, Cursor) else None
    given = {"vfs": "fencepost", "node": node, "checksum": checksum or None, **parameters}
    query = {name: value for name, value in given.items() if value is not None}
    return f"file:{quote(volume, safe='')}?{urlencode(query, quote_via=quote)}"


def connect(
    volume: str,
    nodes: str | Iterable[str] | None = None,
    *,
    detect_types: int = 0,
    isolation_level: Literal["DEFERRED", "IMMEDIATE", "EXCLUSIVE"] | None = "IMMEDIATE",
    check_same_thread: bool = True,
    unsaved: bool | None = None,
    **parameters: object,
) -> Connection:
    """Opens a volume as an SQLite database. Its first commit makes the volume.

    `nodes` and `parameters` are as for `sqlite_uri`, and the others as for `sqlite3.connect`.

    A `with` block may read commits that are not in the bucket yet, since its end waits for them.
    Other transactions wait first, unless `unsaved` is true. If it is false, blocks wait first too.
    """
    db = sqlite3.connect(
        sqlite_uri(volume, nodes, unsaved=unsaved, **parameters),
        uri=True,
        factory=Connection,
        isolation_level=isolation_level,
        detect_types=detect_types,
        check_same_thread=check_same_thread,
    )
    if not db._effects("PRAGMA busy_timeout").is_known:
        db.close()
        raise Invalid(f"the SQLite extension {extension_path()} is older than this package")
    db._is_in_the_past = any(parameters.get(name) is not None for name in ("lsn", "time"))
    db._checks_lone_reads = True
    db._blocks_read_unsaved = unsaved is None
    return db
