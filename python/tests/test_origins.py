"""The origins of commits whose writers give none."""

import sqlite3
from contextlib import closing

import pytest

from fencepost import PAGE_BYTES
from fencepost.v1 import fencepost_pb2 as pb


def origin_of_an_import_by_0_2(client, volume, path, note):
    with closing(sqlite3.connect(path)) as db:
        db.executescript("CREATE TABLE sales(pence); INSERT INTO sales VALUES (5)")
    file = path.read_bytes()
    writes = [
        pb.Write(page=page, data=file[page * PAGE_BYTES :][:PAGE_BYTES])
        for page in range(len(file) // PAGE_BYTES)
    ]
    commit = pb.CommitRequest(volume=volume, page_count=len(writes), note=note)
    parts = [pb.CommitPart(commit=commit), pb.CommitPart(writes=writes), pb.CommitPart(end=True)]
    client._nodes.current.upload("CommitStream", iter(parts), pb.CommitReply)
    with client.follow({volume: 0}, rows=True) as feed:
        return next(feed).origin


def test_an_import_by_a_client_of_0_2_is_no_sale(client, volume, tmp_path):
    assert origin_of_an_import_by_0_2(client, volume, tmp_path / "db", "import") == "import"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like any large commit")
def test_nor_is_one_with_a_note_of_its_own(client, volume, tmp_path):
    assert origin_of_an_import_by_0_2(client, volume, tmp_path / "db", "stock") == "import"
