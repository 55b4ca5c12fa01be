"""Open bugs of the commands and of access, which docs/known-issues.md describes.

Only `pytest.fail` counts as the bug, so a test whose steps stop working fails outright.
"""

import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer
from unittest.mock import patch

import pytest
from independent.clocks import Clocks

import fencepost

KNOWN = {"strict": True, "raises": pytest.fail.Exception}


def start(cluster, *args, **variables):
    env = {"FENCEPOST_STORE": cluster.store_url, "FENCEPOST_NODE": ",".join(cluster.urls)}
    pipes = dict.fromkeys(["stdout", "stderr"], subprocess.PIPE)
    env |= cluster.env | variables
    return subprocess.Popen([cluster.release, *args], env=env, text=True, **pipes)


def succeeds(cluster, *args):
    with start(cluster, *args) as process:
        process.communicate()
    return process.returncode == 0


@pytest.mark.xfail(**KNOWN, reason="a total is not tied to the rows that it counts")
def test_a_total_keeps_a_sale_that_revert_leaves(cluster, volume):
    for script in (
        """CREATE TABLE sales(id TEXT PRIMARY KEY, pence, state); CREATE TABLE totals(pence);
        INSERT INTO totals VALUES (0); CREATE TRIGGER counted AFTER INSERT ON sales
        BEGIN UPDATE totals SET pence = pence + new.pence; END""",
        "BEGIN; SELECT fencepost_note('push'); INSERT INTO sales VALUES ('a', 5, 'open'); COMMIT",
        "UPDATE sales SET state = 'paid'",
    ):
        cluster.run("sql", volume, script)
    with start(cluster, "revert", "--volume", volume, "--note", "push") as revert:
        printed, errors = revert.communicate()
    assert revert.returncode == 5 and "left sales" in printed, errors
    both = "SELECT pence FROM sales UNION ALL SELECT pence FROM totals"
    if cluster.run("sql", volume, both, "--csv").split() != ["pence", "5", "5"]:
        pytest.fail("the total lacks the sale")


@pytest.mark.xfail(**KNOWN, reason="a consumer does not know its sink's target")
def test_a_second_target_takes_no_rows_from_the_first(cluster, volume, tmp_path):
    bodies = []

    class Hook(BaseHTTPRequestHandler):
        def do_POST(self):
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(204)
            self.end_headers()

    cluster.run("sql", volume, "CREATE TABLE sales AS SELECT 'tea' item")
    rest = [volume, "--consumer", volume, "--once"]
    cluster.run("sink", tmp_path, *rest)
    with HTTPServer(("127.0.0.1", 0), Hook) as hook:
        threading.Thread(target=hook.serve_forever, args=[0.01], daemon=True).start()
        has_run = succeeds(cluster, "sink", f"http://127.0.0.1:{hook.server_port}", *rest)
        hook.shutdown()
    if has_run and not bodies:
        pytest.fail("the hook lacks the sale")


@pytest.mark.xfail(**KNOWN, reason="a recovered source may rightly lack it")
def test_a_backup_reports_a_consumer_that_was_deleted_by_hand(start_cluster):
    cluster, backup = start_cluster(nodes=1), ["backup", "--to", "s3://test/vault"]
    cluster.run("sql", "shop", "CREATE TABLE t(a)")
    with fencepost.Client(cluster.urls) as client:
        client.save_cursors("audit", {"shop": 1})
    cluster.run(*backup)
    assert cluster.keys("consumers/") == ["consumers/audit"]
    cluster.s3("DELETE", "consumers/audit")
    with start(cluster, *backup) as again:
        if "audit" not in "".join(again.communicate()):
            pytest.fail("the backup is silent")


# The pause may come just as the lease runs out.
@pytest.mark.xfail(**KNOWN | {"strict": False}, reason="each vouches for the other's clock")
def test_two_nodes_that_are_paused_with_their_clocks_give_no_old_head(
    start_cluster, binary, tmp_path
):
    def head(node):
        with closing(HTTPConnection("127.0.0.1", node.port)) as http:
            http.request("GET", "/v1/volumes/shop")
            return json.load(http.getresponse())["head"]

    cluster, clocks = start_cluster(nodes=0), Clocks(binary, tmp_path)
    for name, options in [("hub", []), ("edge", ["--no-lanes"])]:
        with patch.dict(cluster.env, clocks.variables(name), AWS_ACCESS_KEY_ID="paused"):
            cluster.add_node(*options)
    hub, edge = cluster.nodes
    cluster.run("sql", "shop", "CREATE TABLE t(a)")
    assert [head(edge) for _ in range(50)] == [1] * 50
    with clocks.stopped("hub", hub.pid), clocks.stopped("edge", edge.pid):
        cluster.add_node()
        cluster.run("sql", "shop", "INSERT INTO t VALUES (1)", "--node", cluster.urls[2])
        cluster.nodes[2].pause()
        cluster.set_store_faults({"kind": "hang", "client": "paused"})
    with ThreadPoolExecutor(1) as pool:
        told = pool.submit(head, edge)
        wait([told], 1)
        cluster.set_store_faults()
        cluster.nodes[2].resume()
    if told.result() == 1:
        pytest.fail("the sale is missing")


@pytest.mark.xfail(**KNOWN, reason="no trigger ties the index to a table")
def test_erase_leaves_no_customer_in_an_index_that_a_program_fills(start_cluster):
    cluster = start_cluster(nodes=1)
    script = """CREATE TABLE customers(name); CREATE VIRTUAL TABLE search USING fts5(name);
        INSERT INTO customers VALUES ('ann'); INSERT INTO search VALUES ('ann')"""
    for sql in script, "DELETE FROM customers", "VACUUM":
        cluster.run("sql", "shop", sql)
    with start(cluster, "erase", "shop") as erase:
        said = erase.stderr.readline()
        erase.kill()
    assert said.startswith("Waiting") or "search" in said, said
    if "search" not in said and "ann" in cluster.run("sql", "shop", "SELECT * FROM search('ann')"):
        pytest.fail("the erasure has begun, and a search finds the customer")


@pytest.mark.xfail(**KNOWN, reason="a token that writes may change the schema")
def test_a_tills_token_drops_no_table(guarded):
    guarded.run("sql", "shop", "CREATE TABLE sales(item)")
    token = guarded.run("token", "--volume", "shop", "--till").strip()
    guarded.run("sql", "shop", "INSERT INTO sales VALUES ('tea')", "--token", token)
    if succeeds(guarded, "sql", "shop", "DROP TABLE sales", "--token", token):
        pytest.fail("the table is gone")


@pytest.mark.xfail(**KNOWN, reason="the file is read only for a new connection")
def test_a_feed_goes_on_with_a_token_that_was_in_its_file(guarded, tmp_path):
    guarded.run("sql", "shop", "CREATE TABLE t(a)")
    file, lasting = tmp_path / "token", guarded.env["FENCEPOST_TOKEN"]
    file.write_text(first := guarded.run("token", "--all").strip())
    follow = ["follow", "shop", "--after", "0", "--json", "--token-file", file]
    with start(guarded, *follow, FENCEPOST_TOKEN="") as feed:
        try:
            assert feed.stdout.readline()
            file.write_text(lasting)
            time.sleep(2)
            file.write_text("")
            guarded.run("token", "--revoke", first)
            guarded.run("sql", "shop", "INSERT INTO t VALUES (1)")
            if not feed.stdout.readline():
                assert "revoked" in feed.stderr.read()
                pytest.fail("the feed has ended")
        finally:
            feed.kill()
