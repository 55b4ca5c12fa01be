"""A node that may start no more threads only makes work wait."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

# The limit does not hold for root. The binary's folder may be closed to others, so it stays open.
AS_ANOTHER_USER = 'exec 9<"$0"; exec prlimit --nproc=20 setpriv --reuid=61234 /proc/self/fd/9 "$@"'


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give the node a user of its own")
def test_sql_and_rows_go_on_at_a_limit_on_threads(start_cluster):
    cluster = start_cluster(nodes=1, node_args=["--disk-cache-size=0", "--threads=2"])
    [node] = cluster.nodes
    node.stop()
    node.start(through=["sh", "-c", AS_ANOTHER_USER])

    def trade(number):
        shop = f"shop-{number}"
        cluster.run("sql", shop, "CREATE TABLE sales(item); INSERT INTO sales VALUES ('tea')")
        assert "tea" in cluster.run("sql", shop, "SELECT item FROM sales")
        assert "tea" in cluster.run("follow", shop, "--rows", "--after", "0", "--limit", "2")

    with ThreadPoolExecutor(40) as pool:
        list(pool.map(trade, range(40)))
