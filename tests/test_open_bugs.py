"""Open bugs of the commands and of access, which docs/known-issues.md describes.

Only `pytest.fail` counts as the bug, so a test whose steps stop working fails outright.
"""

import os
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing
from urllib.request import ProxyHandler, build_opener

import pytest

import fencepost

HTTP = build_opener(ProxyHandler({}))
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


@pytest.mark.xfail(**KNOWN, reason="the file looks like one that was closed")
def test_an_import_misses_no_wal_that_a_dead_program_left_elsewhere(cluster, volume, tmp_path):
    with closing(sqlite3.connect(tmp_path / "live.db")) as db:
        db.executescript("CREATE TABLE t(a); PRAGMA journal_mode = WAL; INSERT INTO t VALUES (7)")
        for suffix in "", "-wal":
            shutil.copy(tmp_path / f"live.db{suffix}", tmp_path / f"dead.db{suffix}")
    os.link(tmp_path / "dead.db", tmp_path / "mounted.db")
    is_imported = succeeds(cluster, "import", volume, tmp_path / "mounted.db")
    if is_imported and "7" not in cluster.run("sql", volume, "SELECT a FROM t"):
        pytest.fail("the row is missing")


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


@pytest.mark.xfail(**KNOWN, reason="all consumers are measured together")
def test_a_damaged_consumer_hides_no_others_lag(start_cluster):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    cluster.run("sql", "shop", "CREATE TABLE t(a)")
    cluster.run("sql", "shop", "INSERT INTO t VALUES (1)")
    with fencepost.Client(cluster.urls) as client:
        for name in "audit", "erp":
            client.save_cursors(name, {"shop": 1})

    def has_lag():
        with HTTP.open(f"{node.url}/metrics") as answer:
            return b'fencepost_consumer_lag_commits{consumer="erp"} 1' in answer.read()

    def is_exported_within(seconds):
        deadline = time.monotonic() + seconds
        while not has_lag():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.1)
        return True

    assert is_exported_within(60)
    stored = bytearray(cluster.s3("GET", "consumers/audit"))
    stored[12] ^= 1
    node.kill()
    cluster.s3("PUT", "consumers/audit", bytes(stored))
    node.start()
    cluster.run("sql", "shop", "SELECT * FROM t")
    if not is_exported_within(2):
        pytest.fail("the sound consumer's lag is missing")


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
