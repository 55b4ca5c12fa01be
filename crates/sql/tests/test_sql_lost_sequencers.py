"""`BEGIN IMMEDIATE` as a lock while its shop's sequencer, or its own node, stops or fails."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hrana import SELL, SHOP, TEA, SqlError, Stream, sequencer

SALE = "INSERT INTO sales DEFAULT VALUES RETURNING id"


@pytest.fixture
def shop(start_cluster, volume, mode):
    """The sequencer, a node that takes no lane, a till there that holds the tea, and a rival."""
    cluster = start_cluster(nodes=2)
    cluster.add_node("--no-lanes")
    cluster.set_transactions(mode)
    hub, own = sequencer(cluster), cluster.nodes[2]
    [other] = (node for node in cluster.nodes[:2] if node is not hub)
    till = Stream(own.url, volume).script(f"{SHOP}; CREATE TABLE sales(id INTEGER PRIMARY KEY)")
    if mode == "concurrent":
        cluster.make_busy(volume)
    assert till.run("BEGIN IMMEDIATE", TEA, SALE)[1:] == [[(10,)], [(1,)]]
    # With this option its requests are never concurrent, so it waits as another writer.
    return hub, own, till, Stream(other.url, volume, unsaved=True)


def keep_asking(till, seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        assert till.one(TEA) == 10
        time.sleep(0.02)


@pytest.mark.parametrize("stopped", ["sequencer", "own node"])
def test_a_clean_stop_lets_no_rival_past_an_open_sale(shop, stopped):
    hub, own, till, rival = shop
    with ThreadPoolExecutor() as pool:
        stop = pool.submit((hub if stopped == "sequencer" else own).stop)
        second = pool.submit(rival.run, "BEGIN IMMEDIATE", TEA, SALE, "COMMIT")
        keep_asking(till, 2.3)
        assert not second.done()
        till.run(SELL, "COMMIT")
        assert second.result()[1:3] == [[(9,)], [(2,)]]
        stop.result()


def test_a_till_is_not_answered_under_a_lock_that_a_crash_has_given_to_another(shop):
    hub, _, till, rival = shop
    hub.kill()
    # If the till gets its lock back first, its 5 s end between two statements or inside one.
    refusal = r"BUSY|STREAM_EXPIRED|SQLITE_INTERRUPT.*may take 5 s"
    with ThreadPoolExecutor() as pool, pytest.raises(SqlError, match=refusal):
        second, is_sold = pool.submit(rival.run, SELL), False
        while not is_sold:
            is_sold = second.done()
            till.one(TEA)
    assert rival.one(TEA) == 9


def test_nor_is_one_that_asks_only_after_the_others_sale(shop):
    hub, _, till, rival = shop
    hub.kill()
    rival.run(SELL)
    with pytest.raises(SqlError, match=r"BUSY|STREAM_EXPIRED"):
        till.one(TEA)


@pytest.mark.xfail(strict=True, reason="a lock is lost in a crash: docs/known-issues.md")
@pytest.mark.parametrize("mode", ["serial"])
def test_a_crash_lets_no_rival_past_a_till_that_is_between_two_requests(shop):
    hub, _, till, rival = shop
    hub.kill()
    rival.run(SELL)
    till.run(SELL, "COMMIT")


def test_a_sale_outlasts_a_crash_after_which_nobody_else_writes(shop):
    hub, _, till, rival = shop
    hub.kill()
    assert rival.one(TEA) == 10
    assert till.one(TEA) == 10
    till.run(SELL, "COMMIT")
    assert rival.one(TEA) == 9
