"""A node without peers, whose every fresh head waits for the bucket."""

from concurrent.futures import ThreadPoolExecutor

from selling import Access

CONSUMERS = 48


def test_the_consumers_of_one_shop_save_side_by_side(start_cluster):
    cluster = start_cluster(nodes=1, latency="300")
    cluster.run("sql", "shop", "CREATE TABLE sales(id)")
    send = Access().send

    def save(number):
        return send("POST", f"{cluster.urls[0]}/v1/consumers/c{number}", {"cursors": {"shop": 1}})

    with ThreadPoolExecutor(CONSUMERS) as threads:
        assert list(threads.map(save, range(CONSUMERS))) == [{"saved": True}] * CONSUMERS
