"""The settings, log buckets and backup that the binary of 0.7 wrote in format 6 open whole."""

import json

import grpc
import pytest
from old_data import FIXTURES, assert_whole, plant

from fencepost.v1 import fencepost_pb2 as pb

FIXTURE = FIXTURES / "format-6-settings"
LOGS = {f"log-{zone}": f"s3://log-{zone}/prod" for zone in "abc"}


def give_log_access(cluster):
    keys = {name: value for name, value in cluster.env.items() if name.startswith("AWS_")}
    access = cluster.folder / "log-access.json"
    access.write_text(json.dumps(dict.fromkeys(LOGS.values(), keys)))
    cluster.env["FENCEPOST_LOG_ACCESS"] = str(access)


def fix_partitions(cluster, count):
    """Gives the count that holds."""
    with grpc.insecure_channel(f"127.0.0.1:{cluster.nodes[0].port}") as channel:
        call = channel.unary_unary("/fencepost.v1.Fencepost/FixPartitions")
        token = [("authorization", f"Bearer {cluster.env['FENCEPOST_TOKEN']}")]
        offer = pb.Partitions(consumer="copy", count=count).SerializeToString()
        return pb.Partitions.FromString(call(offer, metadata=token)).count


@pytest.mark.parametrize("source", ["bucket", "backup"])
def test_it_opens_whole(start_cluster, source):
    cluster = start_cluster(nodes=0)
    tokens = json.loads((FIXTURE / "tokens.json").read_text())
    cluster.env["FENCEPOST_TOKEN"] = tokens["good"]
    if source == "backup":
        plant(cluster, FIXTURE / source, "s3://test/backup")
        cluster.store_url = "s3://test/recovered"
        cluster.run("recover", "--from", "s3://test/backup")
    else:
        give_log_access(cluster)
        for name, url in [*LOGS.items(), (source, cluster.store_url)]:
            plant(cluster, FIXTURE / name, url)
        # By their dates, all four buckets are copies.
        with pytest.raises(AssertionError, match="--salvage"):
            cluster.run("verify")
        cluster.run("log-buckets", "--salvage")
    cluster.run("verify")
    cluster.add_node()
    cluster.run("consumers", "--confirm-all")
    assert_whole(cluster, tokens)
    assert "[1,2]" in cluster.run("sql", "late", "SELECT json_group_array(id) FROM sales")
    assert "05:30:00" in cluster.run("sql", "shop", "SELECT time(0, 'unixepoch', 'localtime')")
    assert "4321" in cluster.run("lanes")
    assert "bank-*: serial\nbut bank-test: concurrent" in cluster.run("transactions")
    assert fix_partitions(cluster, 16) == 3
    with pytest.raises(AssertionError, match="already erasing all of erasing before LSN 2"):
        cluster.run("erase", "erasing", "--lsn", "1", "--without-vacuum")
