"""A page whose commit is on its way to the bucket, and is then lost."""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import ProxyHandler, Request, build_opener

import pytest

import fencepost

HTTP = build_opener(ProxyHandler({}))


class Shop:
    """Page 0 starts with "a". A writer holds the turn, and will commit "b"."""

    def __init__(self, cluster):
        self.cluster, self._url = cluster, f"{cluster.urls[0]}/v1/volumes/shop"
        self._commit("YQ==", base=0)
        with self.turn("hold_ms=5000") as answer:
            self._token = answer.headers["fencepost-turn"]

    def turn(self, query):
        return HTTP.open(Request(f"{self._url}/turns?page=0&{query}", method="POST"))

    def send_a_commit_that_sticks(self):
        """The next writer has had time to queue."""
        time.sleep(0.5)
        self.cluster.set_store_faults({"kind": "conflict"})
        with pytest.raises(TimeoutError):
            self._commit("Yg==", timeout=0.5, turn=self._token)

    def lose(self):
        self.cluster.nodes[0].kill()
        self.cluster.set_store_faults()
        self.cluster.nodes[0].start()

    def _commit(self, data, timeout=None, **base):
        body = json.dumps({"writes": [{"page": 0, "offset": 0, "data": data}], **base})
        HTTP.open(f"{self._url}/commits", body.encode(), timeout).close()


@pytest.fixture
def shop(start_cluster):
    return Shop(start_cluster(nodes=1, latency="0"))


def fail():
    raise LookupError


@pytest.mark.parametrize("leave", [lambda: None, fail, sys.exit], ids=["return", "error", "exit"])
def test_no_way_out_of_a_function_rests_on_it(shop, leave):
    seen, is_stuck = [], threading.Event()

    def record(tx):
        seen.append(tx.read(0)[:1])
        if seen[-1] == b"b":
            assert is_stuck.wait(60)
            shop.lose()
            return leave()
        tx.write(0, b"c")
        return "saved"

    with fencepost.Client(shop.cluster.urls) as client, ThreadPoolExecutor(1) as pool:
        recording = pool.submit(client.transact, "shop", record)
        shop.send_a_commit_that_sticks()
        is_stuck.set()
        assert recording.exception() is None and recording.result().value == "saved"
        assert b"b" in seen and client.snapshot("shop").read(0)[:1] == b"c"


def test_an_exit_is_not_dropped_for_a_later_commit(client, volume):
    def leave(tx):
        if tx.read(0)[0] == 0:
            client.transact(volume, lambda other: other.write(0, b"a"))
            sys.exit()

    with pytest.raises(SystemExit):
        client.transact(volume, leave)


@pytest.mark.parametrize("query", ["", "unsaved=1"])
def test_a_turn_over_http_shows_it_only_on_request(shop, query):
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(shop.turn, query)
        shop.send_a_commit_that_sticks()
        assert waiting.done() == bool(query)
        shop.cluster.set_store_faults()
        with waiting.result() as answer:
            assert answer.read()[:1] == b"b"
