"""A shop costs its node little memory and no thread, and its long SQL holds up no other shop."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from hrana import COUNT_TO, SELL, SHOP, TEA, Stream, metrics

PATTERN = f"'%{'a' * 490}b'"
LONG = {
    "loop": f"{COUNT_TO.format(10**15)} SELECT count(*) FROM n",
    # It neither loops nor allocates, and its values are short.
    "row": f"WITH v(x, p) AS MATERIALIZED (SELECT printf('%.50000c', 'a'), {PATTERN})"
    f" SELECT {'+'.join(['(x LIKE p)'] * 150)} FROM v",
}


@pytest.mark.parametrize("query", LONG.values(), ids=LONG)
def test_long_sql_leaves_a_nodes_only_thread_to_sales(start_cluster, query):
    [url] = start_cluster(nodes=1, node_args=["--threads", "1"]).urls
    till, reader, writer = (Stream(url, name).script(SHOP) for name in "abc")
    pool = ThreadPoolExecutor(2)
    slow = [pool.submit(reader.run, query), pool.submit(writer.run, f"{SELL} AND ({query})")]
    wait(slow, timeout=0.5)
    for _ in range(5):
        till.run(SELL)
    assert till.one(TEA) == 5
    assert not any(request.done() for request in slow)
    pool.shutdown(wait=False)


def test_a_request_that_turns_out_long_is_applied_once(start_cluster):
    [url] = start_cluster(nodes=1).urls
    till, sold, reruns = Stream(url, "shop").script(SHOP), 0, 'reruns_total{cause="long"}'
    before = metrics(url)[reruns]
    while metrics(url)[reruns] == before and sold < 1000:
        sold += 1
        assert till.run(SELL, "SELECT length(randomblob(1e6))", TEA)[2] == [(10 - sold,)]
    assert metrics(url)[reruns] > before
    assert till.one(TEA) == 10 - sold


def test_a_quiet_shop_keeps_few_of_the_pages_that_it_has_written(start_cluster):
    [url] = start_cluster(nodes=1).urls
    rows = f"{COUNT_TO.format(500)} SELECT 0 AS price, zeroblob(3000) FROM n"
    for shop in range(10):
        till = Stream(url, f"shop-{shop}").script(f"CREATE TABLE items AS {rows}")
        till.run("UPDATE items SET price = 2")
    assert metrics(url)["memory_bytes"] < 10 * (400 << 10)


def test_sales_that_have_waited_out_a_stall_take_few_threads(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.add_node("--no-lanes", "--memory", "1GiB")
    hub, edge = cluster.nodes
    tills = [Stream(edge.url, f"shop-{shop}") for shop in range(400)]
    with ThreadPoolExecutor(len(tills)) as pool:
        list(pool.map(lambda till: till.script(SHOP), tills))
        hub.pause()
        sales = [pool.submit(till.run, SELL, TEA) for till in tills]
        time.sleep(1)
        hub.resume()
        assert all(sale.result() == [[], [(9,)]] for sale in sales)
    # Each takes about 2 MiB.
    assert edge.threads() < 100


@pytest.mark.parametrize(
    "deep",
    [
        "0" + " + 1" * 900,
        "abs(" * 300 + "900" + ")" * 300,
        f"length(json('{'[' * 900}{']' * 900}')) / 2",
    ],
    ids=["sum", "calls", "json"],
)
def test_deep_sql_is_not_bound_by_the_small_stack_on_which_it_starts(stream, deep):
    assert stream().one(f"SELECT {deep}") == 900
