"""What the status says of a shop that is stopped, and of one that is healthy."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import fencepost

SALE = "UPDATE stock SET count = count - 1"


def sell(volume, node, sales):
    with closing(fencepost.connect(volume, [node], isolation_level=None)) as db:
        for _ in range(sales):
            db.executescript(f"BEGIN IMMEDIATE; {SALE}; COMMIT")


def test_it_counts_the_writers_that_wait_on_every_node(cluster, extension, volume):
    first, second, third = cluster.urls
    cluster.run("sql", volume, "CREATE TABLE stock AS SELECT 100 count", "--node", first)

    def waiting():
        return json.loads(cluster.run("status", volume, "--node", third, "--json"))["waiting"]

    with ThreadPoolExecutor(7) as pool, closing(fencepost.connect(volume, [first])) as office:
        office.execute("BEGIN IMMEDIATE")
        office.execute(SALE)
        assert waiting() == 0
        tills = [pool.submit(sell, volume, node, 1) for node in [first] * 4 + [second] * 3]
        deadline = time.monotonic() + 15
        while (shown := waiting()) != len(tills) and time.monotonic() < deadline:
            time.sleep(0.05)
        office.commit()
        assert [till.result() for till in tills] == [None] * 7
    assert shown == 7


def test_tills_that_wait_for_each_others_commits_count_as_no_errors(start_cluster, extension):
    cluster = start_cluster(nodes=2, latency="20-40")
    node = cluster.urls[0]
    cluster.run("sql", "shop", "CREATE TABLE stock AS SELECT 100 count")

    def errors():
        return json.loads(cluster.run("status", "--node", node, "--json"))["errors"]

    before = errors()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(sell, ["shop"] * 4, [node] * 4, [5] * 4))
    assert errors() == before
    assert json.loads(cluster.run("sql", "shop", "SELECT count FROM stock", "--json")) == {
        "count": 80
    }
