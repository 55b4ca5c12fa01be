"""The origins of commits whose writers give none."""

import sqlite3
from contextlib import closing

import pytest

from fencepost import PAGE_BYTES, Invalid
from fencepost.v1 import fencepost_pb2 as pb


def origin_of_a_stream(client, volume, path, script, note, **fields):
    """Runs a script on a file, and sends its pages as `import_file` of release 0.2 sends all."""
    with closing(sqlite3.connect(path)) as db:
        db.executescript(script)
    base, _ = client._last(volume)
    file = path.read_bytes()
    page_count = len(file) // PAGE_BYTES
    writes = [
        pb.Write(page=page, data=file[page * PAGE_BYTES :][:PAGE_BYTES])
        for page in range(page_count)
    ]
    commit = pb.CommitRequest(volume=volume, base=base, page_count=page_count, note=note, **fields)
    parts = [pb.CommitPart(commit=commit), pb.CommitPart(writes=writes), pb.CommitPart(end=True)]
    client._nodes.current.transfer("CommitStream", iter(parts), pb.CommitReply)
    with client.follow({volume: base}, rows=True) as feed:
        return next(feed).origin


@pytest.mark.parametrize("note", ["import", "stock"])
def test_an_import_by_a_client_of_0_2_is_refused(cluster, client, volume, tmp_path, note):
    # Each file is one transaction past its volume, so nothing in its pages tells it from a sale.
    for script in ["CREATE TABLE sales(pence)", "INSERT INTO sales VALUES (5)"]:
        before = client._last(volume)
        with pytest.raises(Invalid, match="upgrade the client"):
            origin_of_a_stream(client, volume, tmp_path / "db", script, note)
        assert client._last(volume) == before
        cluster.run("sql", volume, script)


def test_a_transaction_that_is_streamed_is_a_sale(client, volume, tmp_path):
    path, sale = tmp_path / "db", "INSERT INTO sales VALUES (zeroblob(50000));"
    assert origin_of_a_stream(client, volume, path, "CREATE TABLE sales(x)", "") is None
    assert origin_of_a_stream(client, volume, path, sale * 2, "sales", reads=pb.Reads()) is None


def test_a_first_commit_that_the_extension_of_0_4_sends_again_is_saved(client, volume, tmp_path):
    script, path = "CREATE TABLE sales(x)", tmp_path / "db"
    assert origin_of_a_stream(client, volume, path, script, "load", base_checksum=bytes(16)) is None
