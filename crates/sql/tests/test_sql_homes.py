"""One node runs a shop's SQL, and where that is changes no answer."""

import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count

import pytest
from hrana import HTTP, RICE, SELL, SHOP, TEA, SqlError, Stream, sequencer

SHOP_BYTES = 4 << 20
LARGE_SHOP = f"""{SHOP}; CREATE TABLE sales(id INTEGER PRIMARY KEY, receipt UNIQUE);
    CREATE TABLE ballast AS SELECT zeroblob({SHOP_BYTES})"""


def cached_bytes(node):
    with HTTP.open(f"{node.url}/v1/status") as answer:
        return json.load(answer)["page_cache_bytes"]


def ran_at(till):
    till.run(TEA)
    return f"http://{till.home}"


def open_shop(cluster, stream):
    """Makes a shop at a node that is not its sequencer. Gives it, and the others' indexes."""
    Stream(cluster.urls[0], "elsewhere").script(SHOP)
    home = next(node for node in cluster.nodes if node is not sequencer(cluster))
    stream(cluster.nodes.index(home), cluster).script(LARGE_SHOP)
    return home, [index for index, node in enumerate(cluster.nodes) if node is not home]


@contextmanager
def selling(sell, nodes):
    """Runs `sell(node, receipt)` at 12 tills. Gives a function that waits for more sales."""
    receipts, done, stop = count(), [], threading.Event()

    def till(node):
        while not stop.is_set():
            done.append(sell(node, next(receipts)))

    def await_sales(more):
        goal = len(done) + more
        while len(done) < goal:
            assert not [till.result() for till in tills if till.done()]
            time.sleep(0.02)

    with ThreadPoolExecutor(12) as pool:
        tills = [pool.submit(till, nodes[number % len(nodes)]) for number in range(12)]
        try:
            yield await_sales
        finally:
            stop.set()
    assert [till.result() for till in tills] == [None] * 12


def test_a_small_quiet_shop_is_served_where_a_request_arrives(till, stream, cluster):
    assert [ran_at(stream(node)) for node in range(3)] == cluster.urls


def test_only_the_first_node_to_need_a_shop_holds_its_pages(own_cluster, stream):
    home, others = open_shop(own_cluster, stream)
    for sold, node in enumerate(others, 1):
        till = stream(node, own_cluster)
        for statement in ["BEGIN IMMEDIATE", SELL, "COMMIT"]:
            till.run(statement)
        assert till.run(TEA, "PRAGMA integrity_check") == [[(10 - sold,)], [("ok",)]]
        assert (ran_at(till), cached_bytes(own_cluster.nodes[node])) == (home.url, 0)


def test_a_shop_keeps_its_home_when_its_sequencer_changes(own_cluster, stream):
    home, others = open_shop(own_cluster, stream)
    leaving = sequencer(own_cluster)
    [till] = [stream(i, own_cluster) for i in others if own_cluster.nodes[i] is not leaving]
    till.run(SELL)
    leaving.stop()
    assert (till.one(f"{SELL} RETURNING count"), ran_at(till)) == (8, home.url)


def test_the_standby_of_a_busy_shop_is_warm_when_it_takes_over(start_cluster, stream):
    cluster = start_cluster(nodes=4)
    home, others = open_shop(cluster, stream)
    nodes = [cluster.nodes[index] for index in others]
    with selling(lambda node, _: stream(node, cluster).run(SELL), others) as await_sales:
        for _ in range(600):
            await_sales(20)
            if warm := [node.url for node in nodes if cached_bytes(node) >= SHOP_BYTES]:
                break
        home.kill()
        await_sales(100)
        assert {ran_at(stream(node, cluster)) for node in others} <= set(warm)


def test_a_home_that_is_short_of_cpu_gives_way_to_its_standby(start_cluster, stream):
    cluster = start_cluster(nodes=3)
    home, _ = open_shop(cluster, stream)
    saved = {}

    def sell(node, receipt):
        sale = f"INSERT INTO sales(receipt) VALUES ({receipt}) RETURNING id"
        saved[receipt] = stream(node, cluster).one(sale)

    with selling(sell, range(3)) as await_sales:
        deadline = time.monotonic() + 90
        while "the standby has become the home" not in home.log.read_text():
            assert time.monotonic() < deadline
            for step in home.pause, home.resume:
                step()
                time.sleep(0.04)
        await_sales(100)
        [new_home] = {ran_at(stream(node, cluster)) for node in range(3)}
    assert new_home != home.url
    assert dict(stream(0, cluster).run("SELECT receipt, id FROM sales")[0]) == saved


@pytest.mark.parametrize("fault", ["kill", "pause", "stop", "restart"])
def test_every_sale_gets_its_answer_when_the_home_fails(start_cluster, stream, fault):
    """Each receipt is sold, rolled back, or refused by a constraint. No request may fail."""
    cluster = start_cluster(nodes=4, latency="20-40")
    home, others = open_shop(cluster, stream)
    saved, seen = {}, {}

    def sell(node, receipt):
        till, last = stream(node, cluster), "SELECT * FROM sales ORDER BY id DESC LIMIT 1"
        sale = f"INSERT INTO sales(receipt) VALUES ({receipt}) RETURNING id"
        if receipt % 5 == 0:
            with pytest.raises(SqlError, match="SQLITE_CONSTRAINT"):
                till.run("INSERT INTO stock VALUES ('tea', 1)")
        ending = "ROLLBACK" if receipt % 4 == 0 else "COMMIT"
        _, rows, [(row,)], _ = till.run("BEGIN", last, sale, ending)
        seen.update((receipt, row) for row, receipt in rows)
        if ending == "COMMIT":
            saved[receipt] = row
            assert till.lsn == 1 + row <= 1 + till.one("SELECT max(id) FROM sales")

    with selling(sell, others) as await_sales:
        await_sales(200)
        getattr(home, "kill" if fault == "restart" else fault)()
        if fault == "restart":
            home.start()
        await_sales(100)
        if fault == "pause":
            home.resume()
        await_sales(100)
    survivor = stream(others[0], cluster)
    [rows, verdict] = survivor.run("SELECT receipt, id FROM sales", "PRAGMA integrity_check")
    assert verdict == [("ok",)] and survivor.lsn == 1 + len(rows)
    assert dict(rows) == saved and seen.items() <= saved.items()


def test_a_woken_home_saves_no_request_that_has_failed_elsewhere(own_cluster, stream):
    home, [first, _] = open_shop(own_cluster, stream)
    till = stream(first, own_cluster)
    till.run(RICE)
    home.pause()
    with pytest.raises(SqlError, match="SQLITE_CONSTRAINT"):
        till.run(RICE)
    till.run("DELETE FROM stock WHERE item = 'rice'")
    home.resume()
    at_home = stream(own_cluster.nodes.index(home), own_cluster)
    for _ in range(10):
        at_home.run(SELL)
    assert (at_home.run("SELECT * FROM stock"), at_home.lsn) == ([[("tea", 0)]], 13)


def test_only_a_commit_is_in_doubt_when_its_home_freezes(own_cluster, stream):
    home, [first, _] = open_shop(own_cluster, stream)
    updating, committing, leaving = tills = [stream(first, own_cluster) for _ in range(3)]
    for till in tills:
        till.run("BEGIN", TEA)
    home.pause()
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        updating.run(SELL)
    with pytest.raises(SqlError, match="OUTCOME_UNKNOWN"):
        committing.run(RICE, "COMMIT")
    leaving.run("ROLLBACK")
    assert leaving.one(f"{SELL} RETURNING count") == 9


@pytest.mark.parametrize("hangs", [False, True], ids=["refused", "hanging"])
def test_nodes_that_cannot_dial_the_home_share_another(start_cluster, stream, hangs):
    cluster = start_cluster(nodes=2)
    with socket.socket() as nowhere:
        nowhere.bind(("127.0.0.1", 0))
        if hangs:
            nowhere.listen()
        address = f"127.0.0.1:{nowhere.getsockname()[1]}"
        cluster.add_node("--no-lanes", "--advertise", address)
        tills = [stream(node, cluster) for node in (2, 0, 1)]
        tills[0].script(LARGE_SHOP)
        counts = [till.one(f"{SELL} RETURNING count") for till in tills * 2]
        assert counts == [9, 8, 7, 6, 5, 4]
        assert [ran_at(till) for till in tills] == [f"http://{address}", *cluster.urls[:1] * 2]
