"""A home that runs but cannot do the work is passed over like a dead one."""

import socket
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from hrana import COUNT_TO, SELL, SHOP, TEA, SqlError
from test_sql_cold import cached_bytes, wait_until

LARGE_SHOP = f"{SHOP}; CREATE TABLE ballast AS SELECT zeroblob(4 << 20)"


class Firewall:
    """Passes connections on, and can drop all that the open ones carry from then on."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.sockets, self.forgotten, self.last_words = [], set(), None

    def lead_to(self, port):
        threading.Thread(target=self._accept, args=[port], daemon=True).start()

    def forget_all(self):
        self.forgotten |= set(self.sockets)

    def close(self):
        for end in [self.listener, *self.sockets]:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
            end.close()

    def _accept(self, port):
        with suppress(OSError):
            while True:
                ends = [self.listener.accept()[0], socket.create_connection(("127.0.0.1", port))]
                self.sockets += ends
                for pair in ends, ends[::-1]:
                    threading.Thread(target=self._carry, args=pair, daemon=True).start()

    def _carry(self, source, target):
        with suppress(OSError):
            while (data := source.recv(65536)) and source not in self.forgotten:
                if self.last_words and self.last_words in data:
                    self.last_words = None
                    self.forgotten.add(target)
                target.sendall(data)


def test_a_home_without_its_bucket_is_passed_over(start_cluster, stream, volume, tmp_path):
    cluster = start_cluster(nodes=1)
    with closing(sqlite3.connect(tmp_path / "shop.db")) as db:
        db.executescript(f"CREATE TABLE ballast AS SELECT randomblob(6 << 20); {SHOP}")
    cluster.run("import", volume, tmp_path / "shop.db")
    cluster.env["AWS_ACCESS_KEY_ID"] = "sick"
    cluster.add_node("--no-lanes")
    healthy, sick = stream(0, cluster), stream(1, cluster)
    assert sick.one("SELECT 1") == healthy.one("SELECT 1") == 1
    assert f"http://{healthy.home}" == cluster.urls[1]
    cluster.set_store_faults({"kind": "outage", "client": "sick"})
    assert [healthy.one(f"{SELL} RETURNING count") for _ in range(2)] == [9, 8]
    assert f"http://{healthy.home}" == cluster.urls[0]


@pytest.mark.parametrize("begin", [[], ["BEGIN"]], ids=["alone", "in a transaction"])
def test_a_small_home_limits_no_large_node(start_cluster, stream, begin):
    cluster = start_cluster(nodes=0)
    cluster.add_node("--memory", "1GiB")
    cluster.add_node("--memory", "9GiB")
    small, large = stream(0, cluster).script(LARGE_SHOP), stream(1, cluster)
    report = ["SELECT hex(zeroblob(2 << 20))"] * 3
    with pytest.raises(SqlError, match="SQLITE_TOOBIG"):
        small.run(*report)
    large.run(*begin, TEA)
    assert [len(text) for [(text,)] in large.run(*report)] == [4 << 20] * 3


def test_a_home_whose_memory_is_full_is_passed_over(start_cluster, stream):
    cluster = start_cluster(nodes=0)
    for _ in range(2):
        cluster.add_node("--memory", "1GiB")
    stream(0, cluster).script(LARGE_SHOP)
    store = {"type": "store_sql", "sql_id": 1, "sql": f"{TEA} -- {'x' * 900_000}"}
    with pytest.raises(SqlError, match="memory for SQL is in use"):
        for _ in range(200):
            stream(0, cluster).send(store)
    elsewhere = stream(1, cluster)
    elsewhere.send(store)
    assert f"http://{elsewhere.home}" == cluster.urls[1]


@pytest.mark.parametrize("is_delivered", [False, True], ids=["before", "after the request"])
def test_a_sale_is_settled_when_its_connection_dies_unnoticed(start_cluster, stream, is_delivered):
    cluster = start_cluster(nodes=1, latency="20-40")
    with closing(Firewall()) as firewall, ThreadPoolExecutor(6) as pool:
        cluster.add_node("--no-lanes", "--advertise", firewall.address)
        firewall.lead_to(cluster.nodes[1].port)
        stream(1, cluster).script(LARGE_SHOP)
        list(pool.map(lambda _: stream(0, cluster).run(SELL), range(6)))
        if is_delivered:
            firewall.last_words = b"RETURNING"
        else:
            firewall.forget_all()
        till = stream(0, cluster)
        assert (till.one(f"{SELL} RETURNING count"), till.one(TEA)) == (3, 3)


def test_a_cold_node_makes_lost_results_again_from_its_cache(start_cluster, stream):
    """Pages that came one by one from the past would not stay. One of them has changed since."""
    cluster = start_cluster(nodes=1)
    items = f"{COUNT_TO.format(800)} SELECT i, 1 price, zeroblob(3000) z FROM n"
    with closing(Firewall()) as firewall, ThreadPoolExecutor(1) as pool:
        cluster.add_node("--no-lanes", "--advertise", firewall.address)
        firewall.lead_to(cluster.nodes[1].port)
        home = stream(1, cluster).script(f"{SHOP}; CREATE TABLE items AS {items}")
        firewall.last_words = b"RETURNING"
        sale = f"{SELL} RETURNING (SELECT sum(price) FROM items)"
        total = pool.submit(stream(0, cluster).one, sale)
        wait_until(lambda: home.one(TEA) == 9)
        home.run("UPDATE items SET price = 5 WHERE rowid = 400")
        assert total.result() == 800
    assert cached_bytes(cluster) > 800 * 3000


def test_a_query_is_not_in_doubt_when_its_home_and_its_sequencer_freeze(start_cluster, stream):
    cluster = start_cluster(nodes=1)
    for _ in range(2):
        cluster.add_node("--no-lanes")
    stream(1, cluster).script(LARGE_SHOP)
    till = stream(2, cluster)
    till.run(TEA)
    for node in cluster.nodes[:2]:
        node.pause()
    with pytest.raises(SqlError, match="UNAVAILABLE"):
        till.run(TEA)


def test_a_node_without_bucket_and_peers_sends_its_tills_away_at_once(start_cluster, stream):
    cluster = start_cluster(nodes=1)
    healthy = stream(0, cluster).script(SHOP)
    cluster.env["AWS_ACCESS_KEY_ID"] = "lost"
    cluster.add_node("--no-lanes")
    (hub, lost), deadline = cluster.nodes, time.monotonic() + 60
    assert stream(1, cluster).one(TEA) == 10
    cluster.set_store_faults({"kind": "hang", "client": "lost"})
    hub.pause()
    with ThreadPoolExecutor(600) as pool:
        while "refuses SQL" not in lost.log.read_text():
            assert time.monotonic() < deadline
            pool.submit(stream(1, cluster).run, TEA)
            time.sleep(0.1)
        with pytest.raises(SqlError, match=r"UNAVAILABLE.*cut off"):
            stream(1, cluster).run(SELL)
        hub.resume()
        cluster.set_store_faults()
    while True:
        assert time.monotonic() < deadline
        with suppress(SqlError):
            stream(1, cluster).run(TEA)
            break
    assert healthy.one(TEA) == 10
