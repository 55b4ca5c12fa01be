"""Small helpers for the extension's tests."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

OLD_SHELL = Path(__file__).parents[3] / ".tools/sqlite-3.38/bin/sqlite3"


def load(extension):
    with closing(sqlite3.connect(":memory:")) as loader:
        loader.enable_load_extension(True)
        loader.load_extension(str(extension))


def uri(name, nodes, **parameters):
    extra = "".join(f"&{key}={value}" for key, value in parameters.items())
    return f"file:{name}?vfs=fencepost&node={nodes}{extra}"


def one(db, query, *values):
    [(value,)] = db.execute(query, values).fetchall()
    return value


def tea(db):
    return one(db, "SELECT count FROM stock WHERE item = 'tea'")


def sell(db):
    db.execute("UPDATE stock SET count = count - 1 WHERE item = 'tea'")


def fill(db, table, rows, size=1000):
    db.execute(
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows}) "
        f"INSERT INTO {table} SELECT randomblob({size}) FROM n"
    )


def assert_sound(db):
    assert one(db, "PRAGMA integrity_check") == "ok"


@contextmanager
def fails(*codes):
    with pytest.raises(sqlite3.Error) as raised:
        yield
    assert raised.value.sqlite_errorname in codes


def in_another_thread(work, *arguments):
    """A writer in the same thread would get SQLITE_BUSY, since it would wait for itself."""
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(work, *arguments).result()
