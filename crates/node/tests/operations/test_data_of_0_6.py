"""What 0.6 added to format 5 in optional tails opens whole, before the finish and after."""

import json

import pytest
from old_data import FIXTURES, assert_whole, plant

FIXTURE = FIXTURES / "format-5-tails"
TOKENS = json.loads((FIXTURE / "tokens.json").read_text())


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
    assert_whole(cluster, TOKENS)
    assert cluster.s3("GET", "identity")[4] == 5

    cluster.run("upgrade", "--finish")
    node.stop()
    node.start()
    for _ in range(2):
        assert_whole(cluster, TOKENS)
    assert cluster.s3("GET", "consumers/copy")[4] == 6


def test_so_does_an_erasure_that_has_begun(start_cluster):
    cluster = start_cluster(nodes=0)
    plant(cluster, FIXTURE / "bucket", cluster.store_url)
    for version in 5, 6:
        cluster.run("retention", f"{version}000d")
        assert cluster.s3("GET", "retention")[4] == version
        with pytest.raises(AssertionError, match="already erasing all of erasing before LSN 2"):
            cluster.run("erase", "erasing", "--lsn", "1", "--node", cluster.store.url)
        cluster.run("upgrade", "--finish")
