"""The real release 0.6 beside this one: its nodes, its clients, and what its commands stored."""

import json
import random
import sqlite3
import subprocess
import sys
import time
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path
from unittest.mock import patch

import pyarrow.parquet as pq
import pytest
from selling import Selling

import fencepost

HERE = Path(__file__).parent
RELEASE = HERE.parents[3] / ".tools/release-0.6"
OLD = RELEASE / "fencepost"
LATER = RELEASE.with_name("release-0.7") / "fencepost"
TILLS = """
import sys, time
from selling import Access, Selling

with Selling(sys.argv[3:], Access(*sys.argv[1:3])) as selling:
    for step in sys.stdin:
        while selling.ready != selling.urls:
            time.sleep(0.2)
        selling.await_sales(step.strip())
"""

pytestmark = pytest.mark.skipif(not OLD.exists(), reason="needs scripts/build-last-release")


@contextmanager
def old_tills(cluster):
    """Gives a function that waits for a new sale of each till. No sale may fail, or be lost."""
    env = {
        "PYTHONPATH": f"{RELEASE}/python:{HERE}",
        "FENCEPOST_EXTENSION": f"{RELEASE}/libfencepost_sqlite.so",
    }
    access = cluster.env["FENCEPOST_TOKEN"], cluster.env["FENCEPOST_CA_FILE"]
    command, pipe = [sys.executable, "-u", "-c", TILLS, *access, *cluster.urls], subprocess.PIPE
    with subprocess.Popen(command, env=env, stdin=pipe, stdout=pipe, text=True) as tills:

        def await_sales(step):
            print(step, file=tills.stdin, flush=True)
            assert tills.stdout.readline().startswith(step)

        assert tills.stdout.readline().startswith("start")
        yield await_sales
    assert tills.returncode == 0


def run(cluster, binary, *args):
    env = {"FENCEPOST_NODE": ",".join(cluster.urls), "FENCEPOST_STORE": cluster.store_url}
    done = subprocess.run([binary, *args], env=env | cluster.env, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def replace(node, binary):
    node.stop()
    node.binary = binary
    node.start()


def contents(cluster):
    """Leaves out what a node writes to try the store."""
    keys = [key for key in cluster.keys("") if not key.startswith("probes/")]
    return {key: cluster.s3("GET", key) for key in keys}


def formats(cluster):
    """Those of the identity and the first manifest."""
    return [cluster.s3("GET", key)[4] for key in ("identity", "lanes/00/manifest")]


def test_no_sale_of_its_clients_fails_in_the_upgrade_or_on_the_way_back(
    start_cluster, eventually, binary
):
    node_args = ["--drain", "1s", "--min-lanes", "2", "--guard"]
    cluster = start_cluster(latency="20-80", node_args=node_args, release=OLD)
    authority = cluster.folder / "ca.pem"
    authority.write_text(run(cluster, OLD, "token", "--ca"))
    token = run(cluster, OLD, "token", "--all", "--write").strip()
    cluster.env |= {"FENCEPOST_CA_FILE": str(authority), "FENCEPOST_TOKEN": token}
    for node in cluster.nodes:
        node.url = node.url.replace("http:", "https:")

    with old_tills(cluster) as await_sales:
        for version, release in [("0.8.", binary), ("0.6.", OLD), ("0.8.", binary)]:
            assert version not in cluster.run("upgrade")
            for node in cluster.nodes:
                replace(node, release)
                await_sales(f"{node.log.stem} to {version}")
            assert cluster.run("upgrade").count(version) == len(cluster.nodes)
            run(cluster, OLD, "verify")
        assert formats(cluster) == [5, 5]
        cluster.run("upgrade", "--finish")
        eventually(lambda: formats(cluster) == [6, 6])
        await_sales("finish")
    for node in cluster.nodes:
        node.stop()
    cluster.run("verify")


def test_it_reads_every_setting_that_this_release_stores_before_the_finish_and_none_after(
    start_cluster, binary
):
    cluster = start_cluster(nodes=1, release=OLD)
    [node], backup = cluster.nodes, ["backup", "--to", "s3://test/vault"]
    cluster.run("sql", "shop", "CREATE TABLE sales(id)")
    with pytest.raises(AssertionError, match=f"cannot read format 6: 127.0.0.1:{node.port};"):
        cluster.run("upgrade", "--finish")
    replace(node, binary)
    cluster.run("retention", "90d")
    cluster.run("lanes", "--min-lanes", "2")
    cluster.run(*backup)
    cluster.env["FENCEPOST_TOKEN"] = cluster.run("token", "--all", "--write").strip()
    cluster.run("token", "--rotate", "--overlap", "30d")
    replace(node, OLD)
    run(cluster, OLD, "sql", "shop", "INSERT INTO sales VALUES (1)")
    assert "90d" in run(cluster, OLD, "retention")
    run(cluster, OLD, *backup)

    replace(node, binary)
    cluster.run("upgrade", "--finish")
    cluster.run(*backup)
    node.stop()
    before = contents(cluster)
    recover = ["recover", "--from", "s3://test/vault", "--store", "s3://test/new"]
    for command in ["retention", "off"], ["token", "--all"], ["erase", "shop"], backup, recover:
        with pytest.raises(AssertionError, match=r"has format version 6.*upgrade Fencepost"):
            run(cluster, OLD, *command)
    node.binary = OLD
    with pytest.raises(pytest.fail.Exception, match=r"has format version 6.*upgrade Fencepost"):
        node.start()
    assert contents(cluster) == before
    cluster.run(*recover)
    cluster.run("verify", "--store", "s3://test/new")


def test_no_sale_is_lost_in_a_finish_under_faults_and_no_manifest_goes_back(
    start_cluster, eventually, binary
):
    cluster = start_cluster(nodes=1, latency="20-80", release=OLD)
    with patch.dict(cluster.env, AWS_ACCESS_KEY_ID="late"):
        cluster.add_node()
    first, late = cluster.nodes
    with Selling(cluster.urls, kinds=["pages"]) as selling:
        # The lane ends up on the node that is replaced first.
        for node in first, late:
            replace(node, binary)
        unseen = {"kind": "outage", "client": "late", "path": "identity"}
        cluster.set_store_faults(unseen, {"kind": "lose_reply", "share": 0.1})
        command = [binary, "upgrade", "--finish", "--store", cluster.store_url]
        eventually(lambda: subprocess.run(command, env=cluster.env).returncode == 0)
        selling.await_sales("finish")
        cluster.set_store_faults(unseen)
        eventually(lambda: formats(cluster) == [6, 6])
        # Its successor has never read the new identity.
        first.kill()
        selling.await_sales("takeover")
        assert formats(cluster) == [6, 6]
        cluster.set_store_faults()
        first.start()
    for node in cluster.nodes:
        node.stop()
    cluster.run("verify")


def test_its_node_takes_the_baton_of_a_rollback_that_this_release_has_refused(
    start_cluster, binary
):
    def send(node, baton, sql, volume="shop"):
        body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
        with closing(HTTPConnection("127.0.0.1", node.port)) as http:
            http.request("POST", f"/v1/volumes/{volume}/sql/v3/pipeline", json.dumps(body))
            return json.load(http.getresponse())

    cluster = start_cluster(nodes=1, release=OLD)
    cluster.release = binary
    cluster.add_node()
    old, new = cluster.nodes
    baton = send(new, None, "BEGIN")["baton"]
    refusal = send(new, baton, "ROLLBACK", "another-shop")
    assert "error" in refusal
    refusal = send(old, refusal["baton"], "CREATE TABLE half_a_sale(x)")
    assert refusal["code"] == "STREAM_EXPIRED"
    assert send(old, refusal["baton"], "ROLLBACK")["results"][0]["type"] == "ok"


@pytest.mark.parametrize("old", [OLD, LATER], ids=["0.6", "0.7"])
def test_each_release_goes_on_with_the_others_cursors_copies_and_backup(
    start_cluster, binary, tmp_path, old
):
    cluster = start_cluster(nodes=1, release=old)
    lake, replica, audit = tmp_path / "lake", tmp_path / "shop.db", tmp_path / "audit"
    cluster.run("sql", "shop", "CREATE TABLE sales(id INTEGER PRIMARY KEY)")
    follow = ["follow", "shop", "--consumer", "audit", "--limit", "1", "--exec", f"cat >> {audit}"]
    run(cluster, old, *follow)

    for sale, release in enumerate([old, binary, old, binary], start=1):
        replace(cluster.nodes[0], release)
        run(cluster, release, "sql", "shop", f"INSERT INTO sales VALUES ({sale})")
        run(cluster, release, *follow)
        run(cluster, release, "sink", lake, "--prefix", "shop", "--consumer", "lake", "--once")
        run(cluster, release, "replica", "shop", replica, "--once")
        run(cluster, release, "backup", "--to", "s3://test/vault")

        sales = list(range(1, sale + 1))
        handled = [json.loads(line)["lsn"] for line in audit.read_text().splitlines()]
        assert handled == [*sales, sale + 1]
        rows = pq.read_table(lake / "sales")["after"].to_pylist()
        assert sorted(row["id"] for row in rows) == sales
        with closing(sqlite3.connect(replica)) as db:
            assert [id for [id] in db.execute("SELECT id FROM sales")] == sales
        other = binary if release == old else old
        run(cluster, other, "recover", "--from", "s3://test/vault", "--store", f"s3://test/{sale}")

    for sale, release in [(3, binary), (4, old)]:
        cluster.nodes.pop().stop()
        cluster.store_url, cluster.release = f"s3://test/{sale}", release
        cluster.add_node()
        assert f"[{sale}]" in cluster.run("sql", "shop", "SELECT json_array(count(*)) FROM sales")


def test_its_clients_and_its_backup_go_on_after_the_finish(start_cluster, binary, tmp_path):
    cluster, backup = start_cluster(nodes=1, release=OLD), ["backup", "--to", "s3://test/vault"]
    [node], lake, replica = cluster.nodes, tmp_path / "lake", tmp_path / "shop.db"
    run(cluster, OLD, "sql", "shop", "CREATE TABLE sales(id INTEGER PRIMARY KEY)")

    def sell_and_copy():
        run(cluster, OLD, "sql", "shop", "INSERT INTO sales DEFAULT VALUES")
        run(cluster, OLD, "sink", lake, "--prefix", "shop", "--consumer", "lake", "--once")
        run(cluster, OLD, "replica", "shop", replica, "--once")

    sell_and_copy()
    run(cluster, OLD, *backup)
    node.stop()
    cluster.run("upgrade", "--finish")
    replace(node, binary)
    sell_and_copy()
    assert cluster.s3("GET", "consumers/lake")[4] == 6
    assert sorted(row["id"] for row in pq.read_table(lake / "sales")["after"].to_pylist()) == [1, 2]
    with closing(sqlite3.connect(replica)) as db:
        assert db.execute("SELECT id FROM sales").fetchall() == [(1,), (2,)]
    for listing in ["consumers"], ["volumes"], ["log", "shop"]:
        assert run(cluster, OLD, *listing, "--json") == cluster.run(*listing, "--json")
    for status in ["status"], ["status", "shop"]:
        run(cluster, OLD, *status)

    cluster.run(*backup)
    cluster.nodes.pop().stop()
    cluster.store_url, cluster.release = "s3://test/recovered", binary
    cluster.run("recover", "--from", "s3://test/vault")
    cluster.add_node()
    assert "[1,2]" in cluster.run("sql", "shop", "SELECT json_group_array(id) FROM sales")


def test_a_backup_takes_no_upload_of_its_that_has_the_bytes_of_another(
    start_cluster, binary, tmp_path
):
    cluster, backup = start_cluster(nodes=1, release=OLD), ["backup", "--to", "s3://test/vault"]
    for seed, volume in enumerate(["shop", "other"]):
        (tmp_path / volume).write_bytes(random.Random(seed).randbytes(2 << 20))
        run(cluster, OLD, "import", volume, tmp_path / volume)
    cluster.nodes[0].stop()
    key, twin = (key for key in cluster.keys("shards/") if ".upload" in key)
    sound = cluster.s3("GET", key)
    cluster.s3("PUT", key, cluster.s3("GET", twin))
    with pytest.raises(AssertionError, match=f"{key} is damaged: it has the bytes of another"):
        run(cluster, binary, *backup)
    cluster.s3("PUT", key, sound)
    run(cluster, binary, *backup)
    run(cluster, binary, "recover", "--from", "s3://test/vault", "--store", "s3://test/new")
    run(cluster, binary, "verify", "--store", "s3://test/new")


def test_nor_a_segment_of_its_from_another_history(start_cluster, binary):
    cluster = start_cluster(nodes=1, release=OLD)
    [node], twin = cluster.nodes, start_cluster(nodes=1, release=OLD)
    for store, page in [(twin, b"b"), (cluster, b"a")]:
        with fencepost.Client(store.urls) as client:
            client.commit("shop", 0, [fencepost.Write(0, page * 4096)], id="first")
        store.nodes[0].stop()
    [key], [other] = cluster.keys("shards/"), twin.keys("shards/")
    node.start()
    with fencepost.Client(cluster.urls) as client:
        client.commit("shop", 1, [fencepost.Write(1, b"c" * 4096)])
    node.stop()
    cluster.s3("PUT", key, twin.s3("GET", other))
    with pytest.raises(AssertionError, match=f"{key} is damaged"):
        run(cluster, binary, "backup", "--to", "s3://test/vault")


@pytest.mark.parametrize("hub_knows", [True, False])
def test_a_node_without_the_bucket_asks_its_peers_which_tokens_have_ended(
    start_cluster, end_tokens, hub_knows
):
    cluster = start_cluster(nodes=0, release=OLD)
    with patch.dict(cluster.env, AWS_ACCESS_KEY_ID="hub"):
        cluster.add_node()
    leaked = cluster.run("token", "--all").strip()
    cluster.release = cluster.store.binary
    cluster.add_node("--no-lanes")
    with patch.dict(cluster.env, AWS_ACCESS_KEY_ID="edge"):
        cluster.add_node("--no-lanes")

    def is_refused():
        with closing(HTTPConnection("127.0.0.1", cluster.nodes[2].port)) as edge:
            edge.request("GET", "/v1/volumes", headers={"Authorization": f"Bearer {leaked}"})
            return edge.getresponse().status == 401

    assert not is_refused()
    of_hub = [] if hub_knows else [{"kind": "outage", "client": "hub", "path": "revoked"}]
    cluster.set_store_faults({"kind": "outage", "client": "edge"}, *of_hub)
    end_tokens(cluster, "--revoke", leaked)
    assert is_refused()


def test_erase_waits_for_the_upgrade_and_a_crashed_node_of_its_is_named_as_gone_once(
    start_cluster, binary
):
    cluster = start_cluster(nodes=1, release=OLD)
    [node] = cluster.nodes
    cluster.run("sql", "shop", "CREATE TABLE sales(id)")
    node.kill()
    for release, gone, cause in [
        (binary, [], "nothing was erased.*release 0.6"),
        (None, ["--gone", node.url], "nodes go on"),
        (None, [], "nodes go on"),
        (OLD, [], "nothing was erased.*release 0.6"),
        (binary, [], "nodes go on"),
    ]:
        if release:
            replace(node, release)
        with pytest.raises(AssertionError, match=cause):
            cluster.run("erase", "shop", "--wait", "1ms", *gone)


def test_an_erased_sale_learns_its_outcome_after_its_pass_of_retention(start_cluster, binary):
    cluster, same_shard = start_cluster(nodes=1, release=OLD), "n7"
    [node], env = cluster.nodes, cluster.env | {"FENCEPOST_STORE": cluster.store_url}

    def sell_until_expired(volume, lsn):
        with fencepost.Client(cluster.urls) as client, suppress(fencepost.Expired):
            for _ in range(300):
                cluster.run("sql", same_shard, "INSERT INTO sales VALUES (1)")
                time.sleep(0.3)
                client.snapshot(volume, lsn)
            raise AssertionError(f"{volume} keeps its history")

    sale = f"BEGIN; SELECT fencepost_id('1-{'a' * 32}'); INSERT INTO sales VALUES (1); COMMIT"
    cluster.run("sql", same_shard, "CREATE TABLE sales(id)")
    for sql in "CREATE TABLE sales(id)", sale, "DELETE FROM sales":
        cluster.run("sql", "shop", sql)
    node.stop()
    node.binary = binary
    with subprocess.Popen([binary, "erase", "shop"], env=env, stderr=subprocess.PIPE) as erase:
        assert erase.stderr.readline().startswith(b"Waiting")
        erase.kill()
    node.start()
    sell_until_expired("shop", 2)
    node.stop()
    cluster.run("retention", "--prefix", same_shard, "1s", "--short")
    replace(node, OLD)
    sell_until_expired(same_shard, 1)
    replace(node, binary)
    command = [binary, "sql", "--node", node.url, "shop", sale]
    refusal = subprocess.run(command, env=env, capture_output=True, text=True).stderr
    assert "LSN 2" in refusal
