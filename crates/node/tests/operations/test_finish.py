"""`upgrade --finish` on a bucket of the real 0.6, while tills sell and something fails.

Nodes learn of the finish one by one, so for a while some run a shop's SQL serially, and some
concurrently. Each node and the command has its own key, by which the store fails it.
"""

import re
import secrets
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import pytest
from selling import Access, Selling

from fencepost import dbapi

OLD = Path(__file__).parents[4] / ".tools/release-0.6/fencepost"
NODES, TILLS = 3, 6
SHOP = "CREATE TABLE counter AS SELECT 0 n; CREATE TABLE sales(id INTEGER PRIMARY KEY, n, tag)"

pytestmark = pytest.mark.skipif(not OLD.exists(), reason="needs scripts/build-last-release")


def sell(db):
    [(number,)], tag = db.execute("SELECT n + 1 FROM counter"), secrets.token_hex(8)
    db.execute("UPDATE counter SET n = ?", [number])
    db.execute("INSERT INTO sales(n, tag) VALUES (?, ?)", [number, tag])
    return number, tag


@contextmanager
def numbering(cluster, eventually):
    """Tills that queue for one row. Gives a function that waits for more sales. In the end the
    shop has the sales that they were told of and no others, and each has the next number."""
    told, is_over = [], threading.Event()

    def till(first):
        nodes = cluster.urls[first:] + cluster.urls[:first]
        with closing(dbapi.connect("shop", nodes=nodes, timeout=120)) as db:
            while not is_over.is_set():
                with suppress(dbapi.RolledBack):
                    told.append(db.transact(sell))

    def await_sales():
        goal = len(told) + 2 * TILLS
        eventually(lambda: len(told) > goal or [it.result() for it in tills if it.done()])

    cluster.run("sql", "shop", SHOP)
    with ThreadPoolExecutor(TILLS) as pool:
        tills = [pool.submit(till, number % NODES) for number in range(TILLS)]
        try:
            await_sales()
            yield await_sales
        finally:
            is_over.set()
    for it in tills:
        it.result()
    with closing(dbapi.connect("shop", nodes=cluster.urls)) as db:
        assert db.execute("SELECT n, tag FROM sales ORDER BY id").fetchall() == sorted(told)
    assert sorted(number for number, _ in told) == list(range(1, len(told) + 1))


def formats(cluster):
    manifests = [f"lanes/0{lane}/manifest" for lane in range(2)]
    return {cluster.s3("GET", key)[4] for key in ["identity", *manifests]}


def has_been_concurrent(url):
    with Access().http.open(f"{url}/metrics") as metrics:
        return re.search(rb"\nfencepost_sql_reservations_total [1-9]", metrics.read())


@pytest.fixture
def upgraded(start_cluster, binary, eventually):
    """Nodes of this release that write format 5 in two lanes. After the test they write 6."""
    cluster = start_cluster(nodes=0, latency="5-20", release=OLD)
    for number in range(NODES):
        with patch.dict(cluster.env, AWS_ACCESS_KEY_ID=f"node-{number}"):
            cluster.add_node("--min-lanes", "2", "--drain", "1s")
        cluster.release = binary
    cluster.nodes[0].stop()
    cluster.nodes[0].binary = binary
    cluster.nodes[0].start()
    eventually(lambda: cluster.keys("lanes/01/manifest"))

    with Selling(cluster.urls, kinds=["pages"]) as pages, numbering(cluster, eventually) as shop:
        cluster.await_sales = lambda step: (pages.await_sales(step), shop())
        assert formats(cluster) == {5}
        yield cluster
        eventually(lambda: formats(cluster) == {6})
        eventually(lambda: any(map(has_been_concurrent, cluster.urls)))
        cluster.await_sales("in format 6")
    for node in cluster.nodes:
        node.stop()
    assert formats(cluster) == {6}
    cluster.run("verify")


@contextmanager
def finish_before_its_put(cluster, binary):
    """The command has seen that all nodes are new, and has stored nothing yet."""
    cluster.set_store_faults({"kind": "conflict", "client": "command"})
    command = [binary, "upgrade", "--finish", "--store", cluster.store_url]
    env = cluster.env | {"AWS_ACCESS_KEY_ID": "command"}
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as finish:
        for _ in cluster.nodes:
            assert "reads up to format 6" in finish.stdout.readline()
        cluster.set_store_faults({"kind": "hang", "client": "command"})
        yield finish


@pytest.mark.parametrize("survivor", [0, 1])
def test_one_node_is_paused_through_it_and_one_is_killed(upgraded, survivor):
    paused, killed = (upgraded.nodes[(survivor + step) % NODES] for step in (1, 2))
    paused.pause()
    upgraded.run("upgrade", "--finish")
    killed.kill()
    upgraded.await_sales("alone")
    paused.resume()
    killed.start()
    upgraded.await_sales("back")


@pytest.mark.parametrize("informed", [0, 1])
def test_only_one_node_can_read_the_new_identity_and_one_has_no_bucket(upgraded, informed):
    blind, cut_off = (f"node-{(informed + step) % NODES}" for step in (1, 2))
    upgraded.set_store_faults(
        {"kind": "outage", "client": blind, "path": "identity"},
        {"kind": "outage", "client": cut_off},
    )
    upgraded.run("upgrade", "--finish")
    # A node that can read the identity does so within this time.
    known_at = time.monotonic() + 10
    while time.monotonic() < known_at:
        upgraded.await_sales("cut off")
    upgraded.set_store_faults()


def test_a_command_that_is_killed_is_run_again_while_the_bucket_fails(upgraded, binary):
    with finish_before_its_put(upgraded, binary) as finish:
        finish.kill()
    upgraded.await_sales("killed")
    assert formats(upgraded) == {5}
    kinds = ["lose_reply", "slow_down", {"land_late": {"after_ms": 1500}}]
    upgraded.set_store_faults(*({"kind": kind, "share": 0.1} for kind in kinds))
    while subprocess.run([*finish.args], env=upgraded.env).returncode:
        pass
    upgraded.await_sales("failing")
    upgraded.set_store_faults()


def test_a_node_that_goes_back_while_the_command_hangs_stops_when_that_ends(
    upgraded, binary, eventually
):
    node = upgraded.nodes[0]
    with finish_before_its_put(upgraded, binary) as finish:
        node.stop()
        node.binary = OLD
        node.start()
        upgraded.await_sales("gone back")
        upgraded.set_store_faults()
    if finish.returncode:
        # It gave up, so it is run as if it had looked before the node started.
        upgraded.run("upgrade", "--finish", "--gone", node.url)
    eventually(lambda: "upgrade Fencepost" in node.log.read_text())
    upgraded.await_sales("refused")
    node.stop()
    node.binary = binary
    node.start()
