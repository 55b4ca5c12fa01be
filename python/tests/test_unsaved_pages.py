"""A page whose commit is on its way to the bucket, and is then lost."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import ProxyHandler, Request, build_opener

import pytest

import fencepost

HTTP = build_opener(ProxyHandler({}))


@pytest.fixture
def stuck(start_cluster):
    """A cluster in which page 0 of `shop` starts with "a", and a commit of "b" is stuck."""
    cluster = start_cluster(nodes=1, latency="0")
    with fencepost.Client(cluster.urls) as client:
        client.commit("shop", 0, [fencepost.Write(page=0, data=b"a", offset=0)])
    cluster.set_store_faults({"kind": "conflict"})
    body = b'{"base": 1, "writes": [{"page": 0, "offset": 0, "data": "Yg=="}]}'
    with pytest.raises(TimeoutError):
        HTTP.open(f"{cluster.urls[0]}/v1/volumes/shop/commits", body, timeout=0.5)
    return cluster


def lose(cluster):
    cluster.nodes[0].kill()
    cluster.set_store_faults()
    cluster.nodes[0].start()


def fail():
    raise LookupError


@pytest.mark.parametrize("leave", [lambda: None, fail, sys.exit], ids=["return", "error", "exit"])
def test_no_way_out_of_a_function_rests_on_it(stuck, leave):
    seen = []

    def record(tx):
        seen.append(tx.read(0)[:1])
        if seen[-1] == b"b":
            lose(stuck)
            return leave()
        tx.write(0, b"c")
        return "saved"

    with fencepost.Client(stuck.urls) as client:
        assert client.transact("shop", record).value == "saved"
        assert b"b" in seen and client.snapshot("shop").read(0)[:1] == b"c"


def test_an_exit_is_not_dropped_for_a_later_commit(client, volume):
    def leave(tx):
        if tx.read(0)[0] == 0:
            client.transact(volume, lambda other: other.write(0, b"a"))
            sys.exit()

    with pytest.raises(SystemExit):
        client.transact(volume, leave)


def test_a_turn_over_http_shows_it_only_on_request(stuck):
    def turn(query):
        url = f"{stuck.urls[0]}/v1/volumes/shop/turns?page=0&hold_ms=1{query}"
        with HTTP.open(Request(url, method="POST")) as answer:
            return answer.read()[:1]

    assert turn("&unsaved=1") == b"b"
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(turn, "")
        time.sleep(0.5)
        assert not waiting.done()
        stuck.set_store_faults()
        assert waiting.result() == b"b"
