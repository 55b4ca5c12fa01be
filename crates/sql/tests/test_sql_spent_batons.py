"""A node that reaches nobody refuses a statement, and the rest is not saved."""

import json
import multiprocessing
import socket
import subprocess
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import product
from urllib.error import HTTPError
from urllib.request import Request

import libsql
import pytest
from hrana import HTTP, ITEMS, RICE, SELL, SHOP, TEA, SqlError, Stream
from sidecar import Sidecar


class Balancer(BaseHTTPRequestHandler):
    """Passes each request to its server's `port`."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        url = f"http://127.0.0.1:{self.server.port.value}{self.path}"
        try:
            answer = HTTP.open(Request(url, body), timeout=30)
        except HTTPError as error:
            answer = error
        with answer:
            self.send_response(answer.status)
            self.end_headers()
            self.wfile.write(answer.read())


def is_listening(node):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", node.port)) == 0


@pytest.fixture(params=["running", "starting"])
def chain(request, start_cluster, stream):
    """A balancer's URL, a way to lead it to a node that is cut off, and a stream past it."""
    cluster = start_cluster(nodes=1)
    with Sidecar(cluster) as sidecar:
        cluster.add_node("--advertise", sidecar.address)
        direct = stream(1, cluster).script(SHOP)
    other, holder = cluster.nodes

    @contextmanager
    def cut_off():
        cluster.set_store_faults({"kind": "slow_down"})
        if request.param == "starting":
            other.kill()
            other._spawn()
            while not is_listening(other):
                time.sleep(0.01)
        balancer.port.value = other.port
        yield
        other.kill()
        cluster.set_store_faults()
        balancer.port.value = holder.port

    with ThreadingHTTPServer(("127.0.0.1", 0), Balancer) as balancer:
        # No thread runs while libSQL's client waits.
        forks = multiprocessing.get_context("fork")
        balancer.port = forks.Value("i", holder.port)
        process = forks.Process(target=balancer.serve_forever)
        process.start()
        yield f"http://127.0.0.1:{balancer.server_port}", cut_off, direct
        process.kill()
        process.join()


@pytest.mark.parametrize("refused", [SELL, "DROP TABLE stock", float("nan")])
def test_the_baton_of_a_refusal_can_only_roll_back(chain, stream, refused):
    till = stream()
    till.node, cut_off, direct = chain
    till.run("BEGIN", TEA)
    request = {"type": "execute", "stmt": {"sql": refused}}
    body = {"baton": till.baton, "requests": [request]}
    with cut_off(), pytest.raises(SqlError) as refusal:
        till.post("v3/pipeline", json.dumps(body).encode())
    body = refusal.value.body
    assert [result["type"] for result in body["results"]] == ["error"]
    till.baton = body["baton"]
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        till.run(RICE, "COMMIT")
    assert direct.run(ITEMS, TEA) == [[("tea",)], [(10,)]]
    till.baton = body["baton"]
    till.run("ROLLBACK")
    till.run(SELL)
    assert direct.one(TEA) == 9


@pytest.mark.parametrize("way", ["execute", "executescript"])
def test_the_python_client_cannot_commit_the_rest(chain, volume, way):
    url, cut_off, direct = chain
    db = libsql.connect(f"{url}/v1/volumes/{volume}/sql/")
    db.execute("BEGIN")
    db.execute(TEA).fetchall()
    with cut_off(), pytest.raises(ValueError, match=r"STREAM_EXPIRED|UNAVAILABLE"):
        getattr(db.cursor(), way)(SELL)
    with pytest.raises(ValueError, match="STREAM_EXPIRED"):
        db.execute(RICE)
        db.commit()
    db.rollback()
    db.execute(SELL)
    db.commit()
    assert direct.run(ITEMS, TEA) == [[("tea",)], [(9,)]]


def test_the_shell_tells_the_cause(chain, binary, volume):
    url, cut_off, _ = chain
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([binary, "sql", volume, "--node", url], text=True, **pipes) as shell:
        print(f"BEGIN; {TEA};", file=shell.stdin, flush=True)
        assert shell.stdout.readline()
        with cut_off():
            _, printed = shell.communicate(f"{SELL};")
    assert shell.returncode == 1
    assert "roll its transaction back" in printed or "waiting for its object store" in printed


@pytest.mark.parametrize("chain", ["starting"], indirect=True)
def test_a_rollback_with_a_spent_baton_stops_a_commit_that_is_late(chain, stream):
    till = stream()
    till.node, cut_off, direct = chain
    till.run("BEGIN IMMEDIATE", SELL)
    first = till.baton
    with cut_off(), pytest.raises(SqlError, match="UNAVAILABLE") as refusal:
        till.run("COMMIT")
    till.baton = refusal.value.body["baton"]
    assert till.baton != first
    till.run("ROLLBACK")
    till.baton = first
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        till.run("COMMIT")
    assert direct.one(TEA) == 10


def test_so_does_one_through_a_node_that_cannot_reach_the_holder(start_cluster, stream):
    cluster = start_cluster(nodes=1)
    with Sidecar(cluster) as sidecar:
        cluster.add_node("--advertise", sidecar.address)
        till, other = stream(1, cluster).script(SHOP), stream(0, cluster)
        till.run("BEGIN", TEA)
        sidecar.close()
        other.baton = f"~{till.baton}"
        other.run("ROLLBACK")
    with pytest.raises(SqlError, match=r"STREAM_EXPIRED|SQLITE_BUSY"):
        till.run(SELL, "COMMIT")
    assert other.one(TEA) == 10


def test_a_holder_that_has_heard_of_no_refusal_goes_on_with_nothing(start_cluster, stream, volume):
    """It meets a ban only if it has something to save."""
    sell, commit = ({"type": "execute", "stmt": {"sql": sql}} for sql in (SELL, "COMMIT"))
    refused = [
        (0, volume, "v3/pipeline", {"requests": [sell]}),
        (0, volume, "v2/pipeline", {"requests": [sell, commit]}),
        (0, volume, "v3/pipeline", {"requests": [{"type": "?"}]}),
        (0, volume, "v3/cursor", {"batch": {"steps": [sell]}}),
        (1, "another", "v3/pipeline", {"requests": [sell]}),
    ]
    cluster = start_cluster(nodes=1)
    with Sidecar(cluster) as sidecar:
        cluster.add_node("--advertise", sidecar.address)
        stream(1, cluster).script(SHOP)
        cases = [(stream(1, cluster), *it) for it in product(refused, ["COMMIT", TEA])]
        for till, *_ in cases:
            till.run("BEGIN", TEA)
            assert till.home == sidecar.address
    for till, (node, asked, route, body), next_statement in cases:
        with pytest.raises(SqlError) as refusal:
            sent = json.dumps({"baton": till.baton, **body}).encode()
            Stream(cluster.urls[node], asked).post(route, sent)
        till.baton = refusal.value.body["baton"]
        with pytest.raises(SqlError, match="STREAM_EXPIRED"):
            till.run(next_statement)
