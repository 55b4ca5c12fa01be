"""A command's exit code says what became of its work, whatever happens to answers and output."""

import json
import os
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import pytest

SHOP = "CREATE TABLE prices(cents); INSERT INTO prices VALUES (100)"
RAISE = "UPDATE prices SET cents = cents + 5;\n"
CENTS = "SELECT cents FROM prices"


@pytest.fixture
def gateway(cluster):
    """Starts a proxy. `meddle` gets each request, and may give an answer in the node's place."""

    def start(meddle):
        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                request = Request(cluster.urls[0] + self.path, body)
                with build_opener(ProxyHandler({})).open(request) as passed:
                    status, answer = meddle(body) or (200, passed.read())
                self.send_response(status)
                self.send_header("Content-Length", str(len(answer)))
                self.end_headers()
                self.wfile.write(answer)

        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        stack.callback(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    with ExitStack() as stack:
        yield start


@pytest.mark.parametrize(
    "answer",
    [
        (502, b"<h1>Bad Gateway</h1>"),
        (503, b'{"error": "Service Unavailable", "message": "upstream reset"}'),
        (200, b"<h1>Back soon</h1>"),
    ],
)
def test_a_gateways_own_answer_is_no_verdict(commands, gateway, answer):
    commands.values(SHOP)
    node = gateway(lambda body: answer if b"UPDATE prices" in body else None)
    assert commands.run("sql", commands.volume, RAISE, "--node", node)[0] == 3
    code, printed = commands.migrate({"1.sql": RAISE}, "--node", node)
    assert (code, commands.values(CENTS)) == (0, [110]), printed


def test_a_script_is_not_run_again_after_it_was_called_saved(commands, gateway):
    """A node says so of the request itself, if its home died and its results are lost."""
    commands.values(SHOP)
    saved = 409, b'{"error": "already_saved", "message": "it was saved"}'
    node = gateway(lambda body: saved if b"fencepost_id" in body else None)
    script = f"{RAISE} BEGIN; SELECT fencepost_id('0-{'ab' * 16}'); COMMIT;"
    code, printed = commands.run("sql", commands.volume, script, "--node", node)
    assert (code, commands.values(CENTS)) == (1, [105]) and "first statement committed" in printed


def test_a_shop_that_gives_up_earns_the_others_no_more_time(commands, gateway):
    tries = []
    node = gateway(lambda body: tries.append(body) or (429, b'{"error": "overloaded"}'))
    others = ",".join(f"{commands.volume}-{number}" for number in range(7))
    options = "--volume", others, "--node", node, "--timeout", "1"
    assert commands.migrate({"1.sql": RAISE}, *options)[0] == 1
    # A pause is at least an eighth of a second.
    assert len(tries) <= 8 * 9


def test_a_node_that_uses_up_the_timeout_does_not_fail_a_migration(commands, gateway, cluster):
    def stall(_):
        time.sleep(3.5)
        return 504, b'{"error": "outcome_unknown", "message": "late"}'

    commands.values(SHOP)
    nodes = ",".join([gateway(stall), gateway(stall), cluster.urls[0]])
    code, printed = commands.migrate({"1.sql": RAISE}, "--node", nodes, "--timeout", "3")
    assert (code, commands.values(CENTS)) == (0, [105]), printed


def test_a_change_whose_result_cannot_be_printed_has_not_failed(commands, cluster, tmp_path):
    volume, page = commands.volume, tmp_path / "page"
    page.write_bytes(b"x" * 4096)
    (tmp_path / "1.sql").write_text(SHOP)
    for command in [
        ["write", volume, "0", page],
        ["import", volume, page],
        ["export", volume, page],
        ["restore", volume, "--lsn", "1"],
        ["delete", volume],
        ["migrate", tmp_path / "1.sql", "--volume", volume],
        ["retention", "off", "--store", cluster.store_url],
        ["lanes", "--min-lanes", "default", "--store", cluster.store_url],
    ]:
        with Path("/dev/full").open("w") as full:
            code, errors = commands.run(*command, stdout=full)
        assert code == 0 and "cannot print this result" in errors, (command, errors)


def test_a_store_that_cannot_print_its_address_serves_all_the_same(commands):
    with socket.socket() as reserved, Path("/dev/full").open("w") as full:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        with commands.start("store", "--memory", "--listen", address, stdout=full) as store:
            answers = 0
            while answers < 20 and store.poll() is None:
                with suppress(OSError):
                    build_opener(ProxyHandler({})).open(f"http://{address}/_control/stats").close()
                    answers += 1
                time.sleep(0.01)
            store.kill()
    assert answers == 20


def test_a_script_runs_to_its_end_whatever_becomes_of_its_output(commands):
    commands.values(SHOP)
    script = f"{CENTS};\n" + "-- Enough for a second request.\n" * 20_000 + RAISE
    reading, writing = os.pipe()
    os.close(reading)
    with os.fdopen(writing, "w") as closed, Path("/dev/full").open("w") as full:
        assert commands.run("sql", commands.volume, typed=script, stdout=closed) == (0, "")
        assert commands.run("sql", commands.volume, typed=script, stdout=full)[0] == 4
        failing = f"{CENTS}; SELECT * FROM nowhere;"
        assert commands.run("sql", commands.volume, failing, stdout=closed)[0] == 1
    assert commands.values(CENTS) == [110]


def test_the_shell_takes_a_last_comment_without_a_line_end(commands):
    assert commands.run("sql", commands.volume, f"{SHOP}; -- the end") == (0, "")


def test_json_has_every_column_of_a_repeated_name(commands):
    sql = 'SELECT 1 AS id, 2 AS id, 3 AS "id:1", 4 AS id'
    _, printed = commands.run("sql", commands.volume, "--json", sql)
    assert json.loads(printed) == {"id": 1, "id:2": 2, "id:1": 3, "id:3": 4}


def test_a_deletion_is_not_restored_as_an_empty_volume(commands):
    volume = commands.volume
    commands.run("sql", volume, "CREATE TABLE t(a)")
    commands.run("delete", volume)
    assert f"fencepost delete {volume}" in commands.run("restore", volume, "--lsn", "1")[1]
    code, printed = commands.run("restore", volume, "--lsn", "2")
    assert code == 1 and "was deleted at LSN 2" in printed
    assert commands.values("SELECT name FROM sqlite_schema") == ["t"]


def test_a_command_waits_for_nodes_that_restart(commands, start_cluster):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    cluster.run("sql", "shop", SHOP)
    node.kill()
    with commands.start("head", "shop", "--node", node.url, "--timeout", "60") as head:
        with pytest.raises(subprocess.TimeoutExpired):
            head.wait(1)
        node.start()
        assert head.wait() == 0


def test_a_command_waits_for_a_node_that_is_paused(commands, start_cluster):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    cluster.run("sql", "shop", SHOP)
    node.pause()
    options = "--node", node.url, "--timeout", "60"
    # One goes in frames, and one over gRPC.
    with (
        commands.start("head", "shop", *options) as head,
        commands.start("volumes", *options) as listing,
    ):
        with pytest.raises(subprocess.TimeoutExpired):
            listing.wait(7)
        node.resume()
        assert (head.wait(), listing.wait()) == (0, 0)
