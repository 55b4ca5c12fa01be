"""What release 0.6 added to format 5 in optional tails opens whole, before the finish and after.

That release's binary wrote the fixture. `shop` has an erased sale with an id, `large` an upload,
and `erasing` an erasure that has only begun. The consumer `copy` is due a snapshot of `due` at
LSN 1. The secret has been rotated, and one subject revoked.
"""

import json
from pathlib import Path

import pytest

import fencepost

FIXTURE = Path(__file__).parents[3] / "fencepost/tests/fixtures/format-5-tails"
TOKENS = json.loads((FIXTURE / "tokens.json").read_text())
SALE = f"BEGIN; SELECT fencepost_id('1-{'a' * 32}'); INSERT INTO sales VALUES (1); COMMIT"


def plant(cluster, folder, store_url):
    cluster.store_url = store_url
    for file in filter(Path.is_file, folder.rglob("*")):
        cluster.s3("PUT", str(file.relative_to(folder)), file.read_bytes())


def assert_whole(cluster):
    assert "[2]" in cluster.run("sql", "shop", "SELECT json_array(id) FROM sales")
    assert "[7,1500000]" in cluster.run("sql", "large", "SELECT json_array(n, length(b)) FROM t")
    with pytest.raises(AssertionError, match="LSN 2"):
        cluster.run("sql", "shop", SALE)
    with pytest.raises(AssertionError, match="revoked"):
        cluster.run("volumes", "--token", TOKENS["revoked"])
    with (
        fencepost.Client(cluster.urls, token=TOKENS["good"]) as client,
        client.follow(prefix="due", consumer="copy", snapshot=True, worker=True) as feed,
    ):
        assert next(feed).lsn == 1


@pytest.mark.parametrize("source", ["bucket", "backup"])
def test_it_opens_whole_and_stays_so_in_format_6(start_cluster, source):
    cluster = start_cluster(nodes=0)
    cluster.env["FENCEPOST_TOKEN"] = TOKENS["good"]
    plant(cluster, FIXTURE / source, f"s3://test/{source}")
    if source == "backup":
        cluster.store_url = "s3://test/recovered"
        cluster.run("recover", "--from", "s3://test/backup")
    cluster.run("verify")
    cluster.add_node()
    [node] = cluster.nodes
    cluster.run("consumers", "--confirm-all")
    assert_whole(cluster)
    assert cluster.s3("GET", "identity")[4] == 5

    cluster.run("upgrade", "--finish")
    node.stop()
    node.start()
    for _ in range(2):
        assert_whole(cluster)
    assert cluster.s3("GET", "consumers/copy")[4] == 6


def test_so_does_an_erasure_that_has_begun(start_cluster):
    cluster = start_cluster(nodes=0)
    plant(cluster, FIXTURE / "bucket", cluster.store_url)
    for version in 5, 6:
        cluster.run("retention", f"{version}000d")
        assert cluster.s3("GET", "retention")[4] == version
        with pytest.raises(AssertionError, match="already erasing all of erasing before LSN 2"):
            cluster.run("erase", "erasing", "--lsn", "1")
        cluster.run("upgrade", "--finish")
