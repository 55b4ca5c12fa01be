"""A sale with no rival takes no turn, and that changes no answer."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from hrana import ITEMS, RICE, SELL, SHOP, TEA, SqlError, Stream, metrics, naming
from sidecar import Sidecar

LOST = 'reruns_total{cause="no_turn"}'


def sell_without_a_turn(till, home):
    """Sells until a sale has needed no turn at the node that ran it. Gives the number sold."""
    for sold in range(1, 100):
        turns = metrics(home)["turn_wait_seconds_count"]
        till.run(SELL)
        assert home.endswith(till.home)
        if metrics(home)["turn_wait_seconds_count"] == turns:
            return sold
        time.sleep(0.05)
    pytest.fail("every sale took a turn")


@pytest.mark.parametrize("entry", [0, 1], ids=["at its home", "passed on"])
def test_a_quiet_shop_sells_without_turns(start_cluster, entry):
    urls = start_cluster(nodes=2).urls
    Stream(urls[0], "shop").script(f"{SHOP}; CREATE TABLE ballast AS SELECT zeroblob({2 << 20})")
    till = Stream(urls[entry], "shop")
    sold = sell_without_a_turn(till, urls[0])
    assert till.one(TEA) == 10 - sold


def test_a_refused_resend_leaves_the_shop_its_connection_and_nothing_else(start_cluster):
    [url] = start_cluster(nodes=1).urls
    till, name = Stream(url, "shop").script(SHOP), naming("sale")
    till.run("BEGIN IMMEDIATE", name, SELL, "COMMIT")
    note, defer = "SELECT fencepost_note('again')", "PRAGMA defer_foreign_keys = ON"
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        Stream(url, "shop").run("BEGIN IMMEDIATE", note, defer, RICE, SELL, name, "COMMIT")
    assert metrics(url)["memory_bytes"] > 10_000
    after = till.run(SELL, TEA, ITEMS, "PRAGMA defer_foreign_keys")
    assert after == [[], [(8,)], [("tea",)], [(0,)]]


def test_a_sale_that_meets_another_nodes_turn_waits_for_it_and_applies_once(start_cluster):
    urls = start_cluster(nodes=2).urls
    till, rival = Stream(urls[0], "shop").script(SHOP), Stream(urls[1], "shop")
    sell_without_a_turn(till, urls[0])
    lost = metrics(urls[0])[LOST]
    rival.run("SELECT 1", "BEGIN IMMEDIATE", "UPDATE stock SET count = 100")
    with ThreadPoolExecutor(1) as pool:
        sale = pool.submit(till.run, SELL, TEA)
        assert not wait([sale], timeout=0.3).done
        rival.run("COMMIT")
        assert sale.result() == [[], [(99,)]]
    assert till.one(TEA) == 99 and metrics(urls[0])[LOST] == lost + 1


def test_a_transaction_that_stays_open_against_expectation_has_a_real_turn(start_cluster):
    urls = start_cluster(nodes=2).urls
    orders = "CREATE TABLE orders(item REFERENCES stock DEFERRABLE INITIALLY DEFERRED)"
    till, rival = Stream(urls[0], "shop").script(f"{SHOP}; {orders}"), Stream(urls[1], "shop")
    sell_without_a_turn(till, urls[0])
    with pytest.raises(SqlError, match="FOREIGNKEY"):
        till.run(f"{SELL} AND 0", "BEGIN", "INSERT INTO orders VALUES ('rice')", "COMMIT")
    with ThreadPoolExecutor(1) as pool:
        sale = pool.submit(rival.run, SELL, ITEMS)
        assert not wait([sale], timeout=0.3).done
        till.run(RICE, "COMMIT")
        assert sale.result()[1] == [("tea",), ("rice",)]


def test_a_node_that_is_behind_finds_an_id_that_was_saved_without_a_write(start_cluster):
    with Sidecar(None, node=0) as sidecar:
        cluster = start_cluster(nodes=1, node_args=["--advertise", sidecar.address])
        sidecar.cluster, near = cluster, Stream(cluster.urls[0], "shop").script(SHOP)
        cluster.add_node("--no-lanes")
        for name in "abc":
            far, sidecar.delay = Stream(cluster.urls[1], "shop"), 0
            far.run("BEGIN", naming(f"before-{name}"), SELL, "COMMIT")
            sell_without_a_turn(far, far.node)
            sidecar.delay = 0.08
            near.run("BEGIN", naming(name), "COMMIT")
            resend = f"BEGIN IMMEDIATE; {naming(name)}; {SELL}; ROLLBACK"
            with pytest.raises(SqlError, match="ALREADY_SAVED"):
                far.send({"type": "sequence", "sql": resend}, {"type": "close"})
