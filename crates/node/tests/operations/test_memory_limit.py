"""A node stays within its `--memory`."""

from urllib.request import urlopen

import fencepost


def test_measuring_lag_keeps_no_copy_of_every_cursor(start_cluster):
    cluster = start_cluster(nodes=2, latency="0")
    cursors = dict.fromkeys((f"marrowfield-grocers-store-{n:05}" for n in range(14_000)), 0)
    with fencepost.Client(cluster.urls[0]) as client:
        for n in range(100):
            client.save_cursors(f"reader-{n}", cursors)
    at_rest = cluster.nodes[1].peak_bytes()
    while b'"count":100' not in urlopen(f"{cluster.urls[1]}/v1/status").read():
        pass
    assert cluster.nodes[1].peak_bytes() - at_rest < 64 << 20
