"""The origins of commits whose writers give none."""

import sqlite3
from contextlib import closing

import pytest

from fencepost import PAGE_BYTES
from fencepost.v1 import fencepost_pb2 as pb


def origin_of_a_stream(client, volume, path, script, note, unchanged=()):
    """Runs a script on a file, and sends its pages as `import_file` of release 0.2 sends all."""
    with closing(sqlite3.connect(path)) as db:
        db.executescript(script)
    base, _ = client._last(volume)
    file = path.read_bytes()
    page_count = len(file) // PAGE_BYTES
    writes = [
        pb.Write(page=page, data=file[page * PAGE_BYTES :][:PAGE_BYTES])
        for page in range(page_count)
        if page not in unchanged
    ]
    commit = pb.CommitRequest(volume=volume, base=base, page_count=page_count, note=note)
    parts = [pb.CommitPart(commit=commit), pb.CommitPart(writes=writes), pb.CommitPart(end=True)]
    client._nodes.current.upload("CommitStream", iter(parts), pb.CommitReply)
    with client.follow({volume: base}, rows=True) as feed:
        return next(feed).origin


@pytest.mark.parametrize("note", ["import", "stock"])
def test_an_import_by_a_client_of_0_2_is_no_sale(cluster, client, volume, tmp_path, note):
    cluster.run("sql", volume, "CREATE TABLE sales AS SELECT 1 AS pence")
    script = "CREATE TABLE sales(pence);" + "INSERT INTO sales VALUES (5);" * 3
    # This leaves pages of zeros, which must count as written.
    script += "PRAGMA secure_delete = 1; CREATE TABLE t AS SELECT zeroblob(50000); DROP TABLE t"
    assert origin_of_a_stream(client, volume, tmp_path / "db", script, note) == "import"


def test_a_transaction_that_is_streamed_with_every_page_is_a_sale(client, volume, tmp_path):
    path = tmp_path / "db"
    origin_of_a_stream(client, volume, path, "CREATE TABLE sales(pence)", "import")
    assert origin_of_a_stream(client, volume, path, "INSERT INTO sales VALUES (5)", "sale") is None


def test_sales_that_are_streamed_together_with_many_new_pages_are_sales(client, volume, tmp_path):
    path, sale = tmp_path / "db", "INSERT INTO sales VALUES (zeroblob(50000));"
    origin_of_a_stream(client, volume, path, "CREATE TABLE t(x); CREATE TABLE sales(x)", "import")
    assert origin_of_a_stream(client, volume, path, sale * 2, "sales", unchanged={1}) is None
