"""Python's own `sqlite3` module on a volume, through the extension."""

import functools
import os
import re
import sqlite3
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from typing import Any, Literal, cast
from urllib.parse import quote, urlencode

from ._errors import Invalid

_LIBRARY = "libfencepost_sqlite"
_BUSY_SNAPSHOT = 517
_QUOTED_OR_COMMENT = re.compile(
    r"""'[^']*'|"[^"]*"|`[^`]*`|\[[^]]*]|--[^\n]*|/\*.*?\*/""", re.DOTALL
)
_WRITE = re.compile(r"\s*(WITH\b.*\b)?(INSERT|UPDATE|DELETE|REPLACE)\b(?!\s*\()", re.I | re.DOTALL)
_END = re.compile(r"\s*(COMMIT|END|ROLLBACK)\b(?!.*\bTO\b)", re.I | re.DOTALL)
_READ = re.compile(r"\s*(SELECT|VALUES|WITH)\b", re.I)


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
    """
    _load_extension()
    node = nodes if nodes is None or isinstance(nodes, str) else ",".join(nodes)
    given = {"vfs": "fencepost", "node": node, **parameters}
    query = {name: value for name, value in given.items() if value is not None}
    return f"file:{quote(volume, safe='')}?{urlencode(query, quote_via=quote)}"


class _Cursor(sqlite3.Cursor):
    def execute(self, sql: str, parameters: Any = (), /) -> "_Cursor":
        cast(Connection, self.connection)._guard(sql, parameters)
        return super().execute(sql, parameters)

    def executemany(self, sql: str, parameters: Iterable[Any], /) -> "_Cursor":
        cast(Connection, self.connection)._guard(sql)
        return super().executemany(sql, parameters)


class Connection(sqlite3.Connection):
    """An `sqlite3` connection that does not lose another writer's update.

    `with connection:` is one transaction from its first line, which waits for its turn to write.
    Elsewhere a read sees the latest commits, and a write begins a transaction for `commit` to end.
    However a transaction begins, its first write fails if the volume has changed since a read that
    came between it and the last transaction.
    """

    # SQLite's `data_version` before the first of those reads.
    _version_read: int | None = None

    def __enter__(self) -> "Connection":
        if not self.in_transaction:
            super().execute("BEGIN IMMEDIATE")
        return self

    def __exit__(self, *exception: Any) -> Literal[False]:
        self._version_read = None
        return super().__exit__(*exception)

    def cursor(self, factory: Any = _Cursor) -> Any:
        return super().cursor(factory)

    def execute(self, sql: str, parameters: Any = (), /) -> sqlite3.Cursor:
        return cast(_Cursor, self.cursor()).execute(sql, parameters)

    def executemany(self, sql: str, parameters: Iterable[Any], /) -> sqlite3.Cursor:
        return cast(_Cursor, self.cursor()).executemany(sql, parameters)

    def commit(self) -> None:
        self._version_read = None
        super().commit()

    def rollback(self) -> None:
        self._version_read = None
        super().rollback()

    def _guard(self, sql: str, parameters: Any = ()) -> None:
        """Runs before each statement. With `isolation_level = None`, the caller is in charge."""
        if self.isolation_level is None or (self.in_transaction and self._version_read is None):
            return
        words = _QUOTED_OR_COMMENT.sub(" ", sql)
        if _WRITE.match(words):
            if not self.in_transaction:
                sqlite3.Cursor(self).execute("BEGIN IMMEDIATE")
            read, self._version_read = self._version_read, None
            if read is not None and read != self._version():
                self.rollback()
                raise _stale_read()
        elif _END.match(words):
            self._version_read = None
        elif self._version_read is None and _READ.match(words) and self._reads(sql, parameters):
            self._version_read = self._version()

    def _reads(self, sql: str, parameters: Any) -> bool:
        """Whether a query opens a database or a virtual table. `SELECT fencepost_lsn()` does not.

        `_version` reads the volume's head, which would change the answer to such a query.
        """
        own_texts, self.text_factory = self.text_factory, bytes
        try:
            program = sqlite3.Cursor(self).execute(f"EXPLAIN {sql}", parameters).fetchall()
        except sqlite3.Error:
            return True
        finally:
            self.text_factory = own_texts
        return any(opcode in (b"Transaction", b"VOpen") for _, opcode, *_ in program)

    def _version(self) -> int:
        [(version,)] = sqlite3.Cursor(self).execute("PRAGMA data_version")
        return cast(int, version)


def _stale_read() -> sqlite3.OperationalError:
    error = sqlite3.OperationalError(
        "database is locked: the volume has changed since this connection read it, and nothing "
        "was written; put the reads and the writes in one `with connection:` block, or call "
        "`rollback()` after reads that the writes do not depend on"
    )
    error.sqlite_errorcode, error.sqlite_errorname = _BUSY_SNAPSHOT, "SQLITE_BUSY_SNAPSHOT"
    return error


def connect(
    volume: str,
    nodes: str | Iterable[str] | None = None,
    *,
    detect_types: int = 0,
    check_same_thread: bool = True,
    **parameters: object,
) -> Connection:
    """Opens a volume as an SQLite database. Its first commit makes the volume.

    `nodes` and `parameters` are as for `sqlite_uri`, and the others as for `sqlite3.connect`.
    """
    return sqlite3.connect(
        sqlite_uri(volume, nodes, **parameters),
        uri=True,
        factory=Connection,
        isolation_level="IMMEDIATE",
        detect_types=detect_types,
        check_same_thread=check_same_thread,
    )
