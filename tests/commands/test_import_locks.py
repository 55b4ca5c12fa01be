"""Python's import leaves alone the locks that its own process has on the file."""

import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path

import pytest

import fencepost

WRITE = "import sqlite3, sys; sqlite3.connect(sys.argv[1], timeout=0).execute('BEGIN EXCLUSIVE')"


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"])
def test_an_open_transaction_still_keeps_other_programs_out(cluster, volume, tmp_path, begin):
    path = tmp_path / "shop.db"
    with fencepost.Client(cluster.urls) as client:
        with closing(sqlite3.connect(path, isolation_level=None)) as db:
            db.executescript(f"CREATE TABLE t(a); {begin}; SELECT * FROM t")
            with suppress(fencepost.Invalid):
                client.import_file(volume, path)
            other = subprocess.run([sys.executable, "-c", WRITE, path], capture_output=True)
            assert b"locked" in other.stderr
        client.import_file(f"{volume}-again", path)
    for entry in Path("/dev/fd").iterdir():
        # Another thread may close its own file meanwhile.
        with suppress(FileNotFoundError):
            assert entry.resolve() != path


def test_so_does_one_that_begins_just_as_the_import_closes_a_file(cluster, volume, tmp_path):
    def begin_at_a_close(_, event, function):
        if event == "c_call" and function.__name__ == "close" and not opened:
            opened.append(sqlite3.connect(path, isolation_level=None))
            opened[0].executescript("BEGIN; SELECT * FROM t")

    path, opened = tmp_path / "shop.db", []
    with closing(sqlite3.connect(path)) as db:
        db.execute("CREATE TABLE t(a)")
    with fencepost.Client(cluster.urls) as client:
        sys.setprofile(begin_at_a_close)
        try:
            client.import_file(volume, path)
        finally:
            sys.setprofile(None)
    with closing(opened[0]):
        other = subprocess.run([sys.executable, "-c", WRITE, path], capture_output=True)
    assert b"locked" in other.stderr
