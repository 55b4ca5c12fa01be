"""A transaction that outlives a sequencer looks for its ban without holding up the shop."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from hrana import HTTP, SELL, SHOP, TEA, sequencer


def faulted(cluster):
    with HTTP.open(f"{cluster.store.url}/_control/stats") as answer:
        return json.load(answer)["faulted"]


def test_a_sale_passes_one_that_waits_to_read_its_ban(start_cluster, stream):
    cluster = start_cluster(nodes=2)
    stream(on=cluster).script(SHOP)
    old = sequencer(cluster)
    [other] = (node for node in cluster.nodes if node is not old)
    slow, quick = stream(on=cluster), stream(on=cluster)
    slow.node = quick.node = other.url
    slow.run("BEGIN", "SELECT count(*) FROM stock")
    old.stop()
    quick.one(TEA)
    cluster.set_store_faults({"kind": "hang", "path": "bans/"})
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(slow.run, SELL, "COMMIT")
        while not faulted(cluster) and not waiting.done():
            time.sleep(0.01)
        quick.run(SELL)
        assert not waiting.done()
        cluster.set_store_faults()
        waiting.result()
    assert quick.one(TEA) == 8
