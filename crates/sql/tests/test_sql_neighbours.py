"""What one volume's clients may cost another's, and what an operator sees of SQL."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

import pytest
from hrana import COUNT_TO, RICE, SELL, SHOP, TEA, SqlError, Stream, metrics

# SQLite is asked in advance only about the start of a text.
HIDDEN = f"/* {'x' * 20_000} */ {SELL}"


def await_metric(url, name, least):
    for _ in range(3000):
        if metrics(url).get(name, 0) >= least:
            return
        time.sleep(0.01)
    pytest.fail(f"{name} has not reached {least}")


def block(url, volume):
    """Holds the volume for 5 s: with a statement before its BEGIN, it cannot give way."""
    holder = Stream(url, volume)
    holder.run("SELECT 1", "BEGIN IMMEDIATE")
    return holder


@pytest.fixture
def url(start_cluster):
    return start_cluster(nodes=1, node_args=["--memory", "1GiB"]).urls[0]


@pytest.mark.parametrize("is_open", [False, True])
def test_waiting_writers_leave_other_volumes_readable(url, is_open):
    till, shops = Stream(url, "till").script(SHOP), [f"v{n}" for n in range(9)]
    for shop in shops:
        Stream(url, shop).script(SHOP)
    # More than may read on one node at once.
    writers = [Stream(url, shop) for shop in shops * 8]
    for writer in writers * is_open:
        writer.run("BEGIN", "SELECT item FROM stock")
    holders, sql = [block(url, shop) for shop in shops], [SELL, "COMMIT"] if is_open else [HIDDEN]
    with ThreadPoolExecutor(len(writers)) as pool:
        sales = [pool.submit(writer.run, *sql) for writer in writers]
        time.sleep(0.5)
        assert till.one(TEA) == 10
        # Had the read waited for the writers, these would have expired.
        for holder in holders:
            holder.run("COMMIT")
        assert all(sale.result() for sale in sales)
    assert [Stream(url, shop).one(TEA) for shop in shops] == [2] * len(shops)


def test_a_queue_of_large_writers_leaves_room_for_other_volumes(url):
    till = Stream(url, "till").script(SHOP)
    Stream(url, "shop").script(SHOP)
    holder, refused = block(url, "shop"), 'requests_total{kind="unread",outcome="overloaded"}'

    def queue(size):
        with suppress(SqlError):
            Stream(url, "shop").run(f"{SELL} /* {'x' * size} */")

    with ThreadPoolExecutor(100) as pool:
        # Each size fills what the one before has left of the budget's 16 MiB.
        for size, count in [(1_000_000, 8), (100_000, 20), (10_000, 70)]:
            before = metrics(url).get(refused, 0)
            for _ in range(count):
                pool.submit(queue, size)
            await_metric(url, refused, before + 1)
        till.run(HIDDEN)
        holder.run("COMMIT")


def test_unread_downloads_leave_small_statements_alone(url):
    till, node = Stream(url, "till").script(SHOP), urlsplit(url)
    report = f"{COUNT_TO.format(70)} SELECT printf('%.100000c', 'x') FROM n"
    body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": report}}]})
    head = f"POST /v1/volumes/reports/sql/v3/pipeline HTTP/1.1\r\nContent-Length: {len(body)}"
    with ExitStack() as links:
        # Their answers are several times the room for unread ones.
        for sold in range(1, 21):
            link = links.enter_context(socket.create_connection((node.hostname, node.port)))
            link.sendall(f"{head}\r\nHost: node\r\n\r\n{body}".encode())
            link.recv(1)
            till.run(SELL)
            assert till.one(TEA) == 10 - sold


def test_metrics_count_what_clients_did(start_cluster):
    cluster = start_cluster(nodes=1, node_args=["--memory", "1GiB"])
    cluster.set_transactions("serial")
    [url] = cluster.urls
    till, rival = Stream(url, "shop").script(SHOP), Stream(url, "shop")
    till.run("BEGIN", TEA)
    assert metrics(url)["open_transactions"] == 1
    rival.run(RICE)
    till.run(SELL, "COMMIT")
    till.run("BEGIN", TEA)
    rival.run(HIDDEN)
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run(SELL)
    with pytest.raises(SqlError):
        till.post("v3/pipeline", b"[]")
    seen = metrics(url)
    assert {name: value for name, value in seen.items() if name.startswith("requests")} == {
        'requests_total{kind="read",outcome="ok"}': 3,
        'requests_total{kind="write",outcome="ok"}': 2,
        'requests_total{kind="held",outcome="ok"}': 1,
        'requests_total{kind="held",outcome="sqlite_busy"}': 1,
        'requests_total{kind="unread",outcome="invalid"}': 1,
    }
    assert seen['replays_total{outcome="same"}'] == seen['replays_total{outcome="changed"}'] == 1
    assert seen['reruns_total{cause="unforeseen_write"}'] == 1
    assert seen["turn_wait_seconds_count"] >= 4 and seen["turn_wait_seconds_sum"] > 0
    assert seen["run_seconds_count"] >= 7 and seen["open_transactions"] == 0
    assert 0 < seen["memory_bytes"] < seen["memory_limit_bytes"]
    till.run("BEGIN IMMEDIATE")
    await_metric(url, "expired_total", 1)
    assert metrics(url)["open_transactions"] == 0


def test_metrics_count_what_concurrent_clients_did(start_cluster):
    cluster = start_cluster(nodes=1)
    [url] = cluster.urls
    till, rival = Stream(url, "shop").script(SHOP), Stream(url, "shop")
    cluster.make_busy("shop")
    till.run("BEGIN IMMEDIATE", TEA)
    with ThreadPoolExecutor(1) as pool:
        sale = pool.submit(rival.run, SELL)
        assert not wait([sale], 0.3).done
        till.run(SELL, "COMMIT")
    till.run("BEGIN", "SELECT count FROM stock")
    rival.run(SELL)
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run(SELL)
    seen = metrics(url)
    assert seen['requests_total{kind="held",outcome="ok"}'] == 1
    assert seen['requests_total{kind="held",outcome="sqlite_busy"}'] == 1
    assert seen['replays_total{outcome="same"}'] >= seen['replays_total{outcome="changed"}'] == 1
    assert seen["reservations_total"] >= 1
