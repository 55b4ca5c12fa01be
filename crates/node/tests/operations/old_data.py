"""What the fixtures that a release's own binary wrote have in common.

`shop` has an erased sale with an id, `large` an upload, and `erasing` an erasure that has only
begun. The consumer `copy` is due a snapshot of `due` at LSN 1. The secret has been rotated, and one
subject revoked.
"""

from pathlib import Path

import pytest

import fencepost

FIXTURES = Path(__file__).parents[3] / "fencepost/tests/fixtures"
SALE = f"BEGIN; SELECT fencepost_id('1-{'a' * 32}'); INSERT INTO sales VALUES (1); COMMIT"


def plant(cluster, folder, store_url):
    cluster.store_url = store_url
    for file in filter(Path.is_file, folder.rglob("*")):
        cluster.s3("PUT", str(file.relative_to(folder)), file.read_bytes())


def assert_whole(cluster, tokens):
    assert "[2]" in cluster.run("sql", "shop", "SELECT json_array(id) FROM sales")
    assert "[7,1500000]" in cluster.run("sql", "large", "SELECT json_array(n, length(b)) FROM t")
    with pytest.raises(AssertionError, match="LSN 2"):
        cluster.run("sql", "shop", SALE)
    with pytest.raises(AssertionError, match="revoked"):
        cluster.run("volumes", "--token", tokens["revoked"])
    with (
        fencepost.Client(cluster.urls, token=tokens["good"]) as client,
        client.follow(prefix="due", consumer="copy", snapshot=True, worker=True) as feed,
    ):
        assert next(feed).lsn == 1
