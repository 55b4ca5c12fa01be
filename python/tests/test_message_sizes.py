"""What a generated client gets with gRPC's usual limit on a message."""

import grpc
import pytest

from fencepost.v1 import fencepost_pb2 as pb


@pytest.mark.parametrize(
    "size",
    [
        1_000_000,
        pytest.param(
            2_500_000,
            marks=pytest.mark.xfail(strict=True, raises=grpc.RpcError, reason="a row is not split"),
        ),
    ],
)
def test_a_feed_of_rows_keeps_within_4_mib(cluster, volume, size):
    cluster.run("sql", volume, f"CREATE TABLE items AS SELECT randomblob({size}) picture")
    cluster.run("sql", volume, f"UPDATE items SET picture = randomblob({size})")
    request = pb.FollowRequest(
        cursors=[pb.Cursor(volume=volume, after=1)], rows=pb.RowFilter(restate=True)
    )
    address, options = f"127.0.0.1:{cluster.nodes[0].port}", [("grpc.enable_http_proxy", 0)]
    with grpc.insecure_channel(address, options) as channel:
        follow = channel.unary_stream(
            "/fencepost.v1.Fencepost/Follow",
            pb.FollowRequest.SerializeToString,
            pb.FeedMessage.FromString,
        )
        row = next(row for it in follow(request) for event in it.events for row in event.rows.rows)
    assert [len(record.values[-1].blob) for record in (row.before, row.after)] == [size, size]
