"""Blobs that hide no failure, and keep no connection in the past."""

import sqlite3
import weakref
from typing import TYPE_CHECKING, Any

from ._guard import Facts

if TYPE_CHECKING:
    from ._connection import Connection


class Blob:
    """A blob that is open for writing. `sqlite3.Blob` drops the error of the commit at its end."""

    def __init__(self, db: "Connection", blob: Any) -> None:
        self._db, self._blob = db, blob
        db._written_blobs.add(self)

    def close(self) -> None:
        self._blob.close()
        self._db._written_blobs.discard(self)
        if not self._db.in_transaction:
            self._db._confirm()

    def __enter__(self) -> "Blob":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blob, name)

    def __len__(self) -> int:
        return len(self._blob)

    def __getitem__(self, key: int | slice) -> Any:
        return self._blob[key]

    def __setitem__(self, key: int | slice, value: Any) -> None:
        self._blob[key] = value


class ReadBlob:
    """A blob that is open for reading. Like a query's rows, it can be set aside."""

    _query = None
    # The database in memory that has its copy.
    _aside: Any = None
    # Why it could not be copied.
    _failure: sqlite3.Error | None = None

    def __init__(self, db: "Connection", blob: Any, facts: Facts) -> None:
        self._db, self._blob, self._facts = db, blob, facts
        db._unfinished.add(self)

    def read(self, length: int = -1, /) -> Any:
        return self._fetch("read", length)

    def write(self, data: Any, /) -> None:
        self._use("write", data)

    def seek(self, offset: int, origin: int = 0, /) -> None:
        self._use("seek", offset, origin)

    def tell(self) -> Any:
        return self._use("tell")

    def close(self) -> None:
        with self._db._lock:
            self._blob.close()
            self._db._unfinished.discard(self)
            self._db._overtaken.discard(self)

    def __enter__(self) -> "ReadBlob":
        self._use("__enter__")
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __len__(self) -> int:
        return int(self._use("__len__"))

    def __getitem__(self, key: int | slice) -> Any:
        return self._fetch("__getitem__", key)

    def __setitem__(self, key: int | slice, value: Any) -> None:
        self._use("__setitem__", key, value)

    def _use(self, method: str, *arguments: Any) -> Any:
        with self._db._lock:
            if self._failure:
                raise self._failure
            return getattr(self._blob, method)(*arguments)

    def _fetch(self, method: str, argument: Any) -> Any:
        data = self._use(method, argument)
        self._db._remember(self._facts)
        return data

    def _set_aside(self) -> None:
        try:
            place, data = self._blob.tell(), self._blob[:]
        except sqlite3.Error as failure:
            self._failure = failure
            self.close()
            return
        aside: Any = sqlite3.connect(":memory:", check_same_thread=False)
        weakref.finalize(self, aside.close)
        aside.execute("CREATE TABLE copy AS SELECT ? AS data", [data])
        copy = aside.blobopen("copy", "data", 1, readonly=True)
        copy.seek(place)
        own, self._blob, self._aside = self._blob, copy, aside
        own.close()
        self._db._unfinished.discard(self)
