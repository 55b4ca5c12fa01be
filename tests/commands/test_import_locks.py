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
    assert path not in {entry.resolve() for entry in Path("/dev/fd").iterdir()}
