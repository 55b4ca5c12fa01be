"""Shops whose pages are only in the bucket."""

import json
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from hrana import COUNT_TO, HTTP, SELL, SHOP, TEA, SqlError, Stream

SALES = 60_000
SHOP_BYTES = SALES * 1000
OLD_SALE = "UPDATE sales SET returns = returns + 1 WHERE id = {} RETURNING returns"
NEW_SALE = "INSERT INTO sales(receipt) VALUES ('new') RETURNING id"
# The imported pages. Commits go on meanwhile.
HOLD_PAGES = {"kind": "hang", "path": ".upload"}


@pytest.fixture
def cold(start_cluster, volume, tmp_path, request):
    """One node, which has no page of a large shop."""
    with closing(sqlite3.connect(tmp_path / "shop.db")) as file:
        file.executescript(f"""{SHOP};
            CREATE TABLE sales(id INTEGER PRIMARY KEY, returns DEFAULT 0, receipt);
            {COUNT_TO.format(SALES)} INSERT INTO sales SELECT i, 0, zeroblob(1000) FROM n""")
    cluster = start_cluster(nodes=1, **getattr(request, "param", {}))
    cluster.run("import", volume, tmp_path / "shop.db")
    return cluster


def fetch(url):
    with HTTP.open(url) as answer:
        return json.load(answer)


def store_count(cluster, name):
    return fetch(f"{cluster.store.url}/_control/stats")[name]


def segment_reads(cluster):
    folders = store_count(cluster, "by_folder")
    return sum(counts["reads"] for name, counts in folders.items() if "shards" in name)


def cached_bytes(cluster):
    return fetch(f"{cluster.urls[0]}/v1/status")["page_cache_bytes"]


def wait_until(holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.005)


def test_one_statement_fetches_only_its_own_pages(cold, stream):
    before = segment_reads(cold)
    assert stream(on=cold).one(OLD_SALE.format(SALES // 2)) == 1
    assert stream(on=cold).one("SELECT sum(returns) FROM sales WHERE id = 30000") == 1
    assert 0 < segment_reads(cold) - before <= 12
    assert cached_bytes(cold) < 1 << 20


def test_a_shop_is_fetched_whole_once_its_misses_have_cost_as_much(cold, stream):
    for sale in range(1, SALES, SALES // 70):
        assert stream(on=cold).one(OLD_SALE.format(sale)) == 1
    wait_until(lambda: cached_bytes(cold) > SHOP_BYTES)


@pytest.mark.parametrize("start", [[], ["PRAGMA user_version = 7"]])
def test_a_writer_that_waits_for_the_bucket_holds_up_no_other(cold, stream, start):
    stream(on=cold).run(SELL)
    cold.set_store_faults(HOLD_PAGES)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(stream(on=cold).run, *start, SELL, OLD_SALE.format(SALES // 2))
        wait_until(lambda: store_count(cold, "faulted") > 0)
        assert stream(on=cold).one(f"{SELL} RETURNING count") == 8
        assert not waiting.done()
        cold.set_store_faults()
    # Its prefetch run saved nothing, and its real run came second.
    assert waiting.result()[-1] == [(1,)]
    assert stream(on=cold).one(TEA) == 7


def test_an_interactive_transaction_finds_the_likely_pages(cold, stream):
    cold.set_transactions("serial")
    till = stream(on=cold)
    till.run("BEGIN IMMEDIATE")
    cold.set_store_faults(HOLD_PAGES)
    assert till.run(SELL, f"SELECT max(id) FROM sales WHERE id > {SALES - 1}")[1] == [(SALES,)]
    till.run("COMMIT")
    assert store_count(cold, "faulted") == 0


def test_a_concurrent_transaction_that_waits_for_the_bucket_holds_up_no_batch(cold, stream, volume):
    stream(on=cold).run(SELL)
    cold.make_busy(volume)
    till = stream(on=cold)
    till.run("BEGIN IMMEDIATE")
    cold.set_store_faults(HOLD_PAGES)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(till.run, OLD_SALE.format(SALES // 2))
        wait_until(lambda: store_count(cold, "faulted") > 0)
        assert stream(on=cold).one(f"{SELL} RETURNING count") == 8
        assert not waiting.done()
        cold.set_store_faults()
    assert waiting.result() == [[(1,)]]
    assert till.run("COMMIT", "SELECT returns FROM sales WHERE id = 30000")[1] == [(1,)]


def test_sql_whose_time_went_into_waiting_for_pages_is_not_called_too_long(cold, stream):
    stream(on=cold).run(SELL)
    cold.set_store_faults(HOLD_PAGES)
    rest_of_its_time = f"{COUNT_TO.format(10**15)} SELECT count(*) FROM n"
    with ThreadPoolExecutor(1) as pool:
        sale = pool.submit(stream(on=cold).run, OLD_SALE.format(SALES // 2), rest_of_its_time)
        wait_until(lambda: store_count(cold, "faulted") > 0)
        time.sleep(3)
        cold.set_store_faults()
    with pytest.raises(SqlError, match="UNAVAILABLE"):
        sale.result()


def test_each_of_many_cold_writers_is_saved_once(cold, stream):
    def sell(number):
        old = OLD_SALE.format(1 + number * 997)
        return stream(on=cold).run("BEGIN IMMEDIATE", old, NEW_SALE, "COMMIT")[1:3]

    with ThreadPoolExecutor(20) as pool:
        results = sorted(pool.map(sell, range(60)))
    assert results == [[[(1,)], [(SALES + 1 + number,)]] for number in range(60)]
    assert stream(on=cold).run("SELECT count(*), sum(returns) FROM sales") == [[(SALES + 60, 60)]]


@pytest.mark.parametrize("cold", [{"latency": "200-200"}], indirect=True)
def test_scouts_fetch_pages_and_save_nothing(cold, stream):
    # A scout does not see the first statement's change, and so takes other sales.
    seen = [(1000 + 2000 * line, 31_000 + 2000 * line) for line in range(6)]
    lines = [OLD_SALE.format(f"iif(({TEA}) = 9, {real}, {other})") for real, other in seen]
    assert stream(on=cold).run("BEGIN IMMEDIATE", SELL, *lines, "COMMIT")[2:-1] == [[(1,)]] * 6
    cold.set_store_faults(HOLD_PAGES)
    returns = [f"SELECT returns FROM sales WHERE id = {sale}" for sale in seen[0]]
    assert stream(on=cold).run(*returns, TEA) == [[(1,)], [(0,)], [(9,)]]


def test_a_writer_that_wants_other_pages_at_each_run_is_saved(cold, stream):
    anywhere = f"(SELECT 1 + abs(random() % {SALES}))"
    assert stream(on=cold).one(OLD_SALE.format(anywhere)) == 1
    assert stream(on=cold).one("SELECT sum(returns) FROM sales") == 1


def test_a_scan_of_a_cold_shops_past_reads_ahead(cold, stream):
    stream(on=cold).run(SELL)
    cold.nodes[0].stop()
    cold.nodes[0].start()
    past, before = stream(on=cold), segment_reads(cold)
    past.volume += "/at/1"
    assert past.one("SELECT count(*) FROM sales WHERE returns = 0") == SALES
    assert segment_reads(cold) - before < 100


@pytest.mark.parametrize(
    ("memory", "shops", "tills", "cold_sql", "warm_sql"),
    [
        pytest.param("224MiB", 18, 1, NEW_SALE, SELL, id="more writers than threads"),
        pytest.param(
            "2GiB", 9, 8, "SELECT count(*) FROM sales", TEA, id="more readers than places"
        ),
    ],
)
def test_a_warm_shop_does_not_wait_behind_cold_ones(
    start_cluster, tmp_path, memory, shops, tills, cold_sql, warm_sql
):
    with closing(sqlite3.connect(tmp_path / "shop.db")) as file:
        file.executescript(f"""CREATE TABLE sales(id INTEGER PRIMARY KEY, receipt);
            {COUNT_TO.format(2000)} INSERT INTO sales SELECT i, zeroblob(1000) FROM n""")
    cluster = start_cluster(nodes=1, node_args=["--memory", memory])
    [url], names = cluster.urls, [f"cold-{shop}" for shop in range(shops)]
    with ThreadPoolExecutor(shops * tills) as pool:
        list(pool.map(lambda name: cluster.run("import", name, tmp_path / "shop.db"), names))
        warm = Stream(url, "warm").script(SHOP)
        warm.run(SELL, TEA)
        cluster.set_store_faults(HOLD_PAGES)
        waiting = [pool.submit(Stream(url, name).run, cold_sql) for name in names * tills]
        wait_until(lambda: store_count(cluster, "faulted") >= shops - 2)
        for _ in range(10):
            # The large value needs a thread of its own.
            warm.run(warm_sql, "SELECT length(randomblob(1e6))")
        assert [it.result() for it in waiting if it.done()] == []
        cluster.set_store_faults()
    assert all(request.result()[0][0][0] >= 2000 for request in waiting)
