"""A token's rights end when it does, and a node without tokens closes with the first one."""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from unittest.mock import patch

import pytest

import fencepost

COMMITS = "/v1/volumes/shop/commits"
SQL = "/v1/volumes/shop/sql/v3/pipeline"
COMMIT = {"base": 0, "page_count": 1}
BODIES = {
    COMMITS: COMMIT,
    SQL: {"requests": [{"type": "sequence", "sql": "CREATE TABLE late(a)"}]},
    "/v1/consumers/audit": {"cursors": {"shop": 0}},
}


def begin(node, path, body, token):
    """Sends a request's head, and gives a function that sends the rest and gives the status."""
    link, content = HTTPConnection("127.0.0.1", node.port, timeout=30), json.dumps(body).encode()
    link.putrequest("POST", path)
    link.putheader("Authorization", f"Bearer {token}")
    link.putheader("Transfer-Encoding", "chunked")
    link.endheaders()

    def send(part):
        link.send(b"%x\r\n%s\r\n" % (len(part), part))

    def finish():
        send(content)
        send(b"")
        status = link.getresponse().status
        link.close()
        return status

    finish.keep_alive = lambda: send(b" ")
    return finish


def post(node, path, body, token=""):
    return begin(node, path, body, token)()


@pytest.mark.parametrize("end", ["expiry", "revocation"])
def test_a_request_that_is_still_arriving_ends_with_its_token(
    start_cluster, eventually, end_tokens, end
):
    cluster = start_cluster(nodes=1, node_args=["--guard", "--private-network"])
    [node], life = cluster.nodes, "4s" if end == "expiry" else "1h"
    token = cluster.run("token", "--all", "--write", "--expires", life).strip()
    begun = [begin(node, path, body, token) for path, body in BODIES.items()]

    def has_ended():
        for request in begun:
            request.keep_alive()
        return post(node, SQL, {"requests": []}, token) == 401

    if end == "revocation":
        end_tokens(cluster, "--revoke", token, notice_s=0)
    eventually(has_ended)
    assert [finish() for finish in begun] == [401] * len(BODIES)


@pytest.mark.long
def test_nothing_is_saved_for_a_token_once_its_revocation_has_returned(
    start_cluster, extension, eventually
):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    cluster.run("sql", "shop", "CREATE TABLE sales(pence)")
    leaked, own = (
        cluster.run("token", "--all", "--write", "--subject", it).strip() for it in ("thief", "ann")
    )
    # It has then just read the list, and so is as late as can be to hear of a change.
    node.stop()
    node.start()
    insert = {"type": "sequence", "sql": "INSERT INTO sales VALUES (1)"}
    sale, sales = {"requests": [insert, {"type": "close"}]}, []

    def sell_until_refused():
        sales.append(pool.submit(post, node, SQL, sale, leaked))
        return post(node, SQL, {"requests": []}, leaked) == 401

    with ThreadPoolExecutor(99) as pool, fencepost.Client(node.url, token=own) as client:
        with closing(fencepost.connect("shop", node.url, token=own)) as rival:
            rival.execute("BEGIN IMMEDIATE")
            selling = pool.submit(eventually, sell_until_refused)
            cluster.run("token", "--revoke", leaked)
        assert selling.result() and 200 not in [it.result() for it in sales]
        assert client.head("shop").lsn == 1


@pytest.mark.long
@pytest.mark.parametrize("client", ["test", None], ids=["of the node", "of all"])
def test_nor_by_a_put_that_the_bucket_has_held_back(start_cluster, client):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    cluster.run("sql", "shop", "CREATE TABLE sales(pence)")
    leaked = cluster.run("token", "--all", "--write").strip()
    assert post(node, COMMITS, {"base": 1, "page_count": 3}, leaked) == 200
    cluster.set_store_faults({"kind": "hang", "path": "lanes/00/0", "client": client})
    assert post(node, COMMITS, {"base": 2, "page_count": 4}, leaked) >= 500
    node.kill()
    cluster.env["AWS_ACCESS_KEY_ID"] = "operator"
    if client is None:
        with pytest.raises(AssertionError, match="may still be saved"):
            cluster.run("token", "--revoke", leaked)
        return
    cluster.run("token", "--revoke", leaked)
    cluster.set_store_faults()
    time.sleep(1)
    assert json.loads(cluster.run("verify", "--json"))["commits"] == 2
    node.start()
    assert post(node, COMMITS, {"base": 2, "page_count": 4}, leaked) == 401


@pytest.mark.parametrize("undo_later", [False, True])
def test_a_restore_that_outlasts_its_token_saves_nothing(
    start_cluster, eventually, end_tokens, undo_later
):
    cluster = start_cluster(nodes=1, latency="0")
    [node], path = cluster.nodes, "/v1/volumes/shop/restore"
    cluster.run("sql", "shop", "CREATE TABLE sales AS SELECT randomblob(2000000) AS pence")
    cluster.run("sql", "shop", "UPDATE sales SET pence = randomblob(2000000)")
    leaked, own = (
        cluster.run("token", "--all", "--write", "--subject", it).strip() for it in ("thief", "ann")
    )
    node.stop()
    shutil.rmtree(cluster.folder / "node-0")
    node.start()
    cluster.run("head", "shop", "--token", own)
    cluster.set_store_faults({"kind": "slow_down", "path": ".upload"})
    restore = {"id": "back", "base": 2, "lsn": 1, "undo_later": undo_later}
    assert post(node, path, restore, leaked) == 504
    end_tokens(cluster, "--revoke-subject", "thief")
    cluster.set_store_faults()
    # The same request waits for the first one's work, and would get its commit.
    eventually(lambda: post(node, path, restore, own) == 200)
    with fencepost.Client(cluster.urls, token=own) as client:
        assert [commit.author for commit in client.log("shop", after=2)] == ["ann"]


def test_ending_tokens_takes_no_option_that_only_a_new_token_has(start_cluster):
    cluster = start_cluster(nodes=1)
    for end in "--retire", "--rotate --overlap 1d", "--revoke token", "--revoke-subject ann":
        for option in "--subject bob", "--consumer audit", "--till", "--write", "--expires 1h":
            with pytest.raises(AssertionError, match="cannot be used with"):
                cluster.run("token", *end.split(), *option.split())


def test_a_revoked_token_ends_its_feeds_and_stays_out_after_a_restart(start_cluster, end_tokens):
    cluster = start_cluster(nodes=2)
    leaked = cluster.run("token", "--volume", "shop", "--write").strip()
    other = cluster.run("token", "--all", "--write").strip()
    assert post(cluster.nodes[0], COMMITS, COMMIT, leaked) == 200
    with fencepost.Client(cluster.urls[1], token=leaked) as client, client.follow("shop") as feed:
        end_tokens(cluster, "--revoke", leaked + "\r\n", notice_s=0)
        revoked_at = time.monotonic()
        with pytest.raises(fencepost.Error, match="revoked"):
            next(iter(feed))
        assert time.monotonic() - revoked_at < 10
    time.sleep(max(0, revoked_at + 10 - time.monotonic()))
    assert [post(node, SQL, {"requests": []}, leaked) for node in cluster.nodes] == [401, 401]
    cluster.nodes[0].kill()
    cluster.nodes[0].start()
    assert post(cluster.nodes[0], COMMITS, {"base": 1}, leaked) == 401
    assert post(cluster.nodes[1], COMMITS, {"base": 1}, other) == 200


@pytest.mark.parametrize(("end", "fault"), [("revocation", "hang"), ("retirement", "outage")])
def test_a_token_also_ends_on_a_node_that_has_peers_but_no_bucket(
    start_cluster, end_tokens, end, fault
):
    cluster = start_cluster(nodes=1)
    with patch.dict(cluster.env, AWS_ACCESS_KEY_ID="edge"):
        cluster.add_node("--no-lanes")
    edge, leaked = cluster.nodes[1], cluster.run("token", "--volume", "shop", "--write").strip()
    assert post(edge, COMMITS, COMMIT, leaked) == 200
    if end == "retirement":
        cluster.run("token", "--rotate", "--overlap", "30d")
    other = cluster.run("token", "--all", "--write").strip()
    cluster.set_store_faults({"kind": fault, "client": "edge"})
    end_tokens(cluster, *(["--retire"] if end == "retirement" else ["--revoke", leaked]))
    assert [post(edge, COMMITS, {"base": 1}, token) for token in (leaked, other)] == [401, 200]


def test_so_it_does_on_a_sequencer_that_cannot_read_the_list(start_cluster, end_tokens, eventually):
    cluster = start_cluster(nodes=1)
    [sequencer], leaked = cluster.nodes, cluster.run("token", "--all", "--write").strip()
    assert post(sequencer, COMMITS, COMMIT, leaked) == 200
    with patch.dict(cluster.env, AWS_ACCESS_KEY_ID="edge"):
        cluster.add_node("--no-lanes")
    cluster.set_store_faults({"kind": "hang", "client": "test", "path": "revoked"})
    with patch.dict(cluster.env, AWS_ACCESS_KEY_ID="operator"):
        end_tokens(cluster, "--revoke", leaked, notice_s=0)
    eventually(lambda: post(sequencer, SQL, {"requests": []}, leaked) == 401)


def test_a_commit_that_waits_out_an_outage_is_not_saved_for_a_token_that_ended_in_it(
    start_cluster, end_tokens, eventually
):
    cluster = start_cluster(nodes=1)
    [node], leaked = cluster.nodes, cluster.run("token", "--volume", "shop", "--write").strip()
    other = cluster.run("token", "--all", "--write").strip()
    cluster.set_store_faults({"kind": "outage", "client": "test"})
    with patch.dict(cluster.env, AWS_ACCESS_KEY_ID="operator"):
        end_tokens(cluster, "--revoke", leaked)
    with ThreadPoolExecutor(8) as pool:
        sales = [
            time.sleep(0.2) or pool.submit(post, node, COMMITS, COMMIT, leaked) for _ in range(8)
        ]
        cluster.set_store_faults()
    assert {sale.result() for sale in sales} <= {401, 503}
    eventually(lambda: post(node, COMMITS, COMMIT, other) == 200)


def test_a_node_that_slept_through_a_revocation_saves_nothing_for_it(
    start_cluster, end_tokens, eventually
):
    cluster = start_cluster(nodes=1)
    [node], leaked = cluster.nodes, cluster.run("token", "--all", "--write").strip()
    node.pause()
    end_tokens(cluster, "--revoke", leaked)
    cluster.set_store_faults({"kind": "hang", "path": "revoked"})
    node.resume()
    assert post(node, COMMITS, COMMIT, leaked) in (401, 503)
    cluster.set_store_faults()
    eventually(lambda: post(node, COMMITS, COMMIT, leaked) == 401)


@pytest.mark.parametrize("cure", ["restore", "delete"])
def test_a_damaged_list_of_revoked_tokens_is_cured_as_the_manual_says(
    start_cluster, end_tokens, cure
):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    leaked = cluster.run("token", "--volume", "shop", "--write").strip()
    other = cluster.run("token", "--all", "--write").strip()
    end_tokens(cluster, "--revoke", leaked, notice_s=0)
    node.stop()
    whole = cluster.s3("GET", "revoked")
    cluster.s3("PUT", "revoked", whole[:-1])
    with pytest.raises(pytest.fail.Exception, match="revoked is damaged"):
        node.start()
    if cure == "restore":
        cluster.s3("PUT", "revoked", whole)
    else:
        cluster.s3("DELETE", "revoked")
        end_tokens(cluster, "--revoke", leaked, notice_s=0)
    node.start()
    assert [post(node, COMMITS, COMMIT, token) for token in ("", leaked, other)] == [401, 401, 200]


@pytest.mark.parametrize("unread", [["guarded"], ["revoked"], ["guarded", "revoked"]])
def test_nothing_commits_without_a_token_once_one_is_issued(start_cluster, unread):
    cluster = start_cluster(nodes=1)
    outages = ({"kind": "outage", "client": "test", "path": key} for key in unread)
    cluster.set_store_faults(*outages)
    cluster.env["AWS_ACCESS_KEY_ID"] = "operator"
    cluster.run("token", "--all")
    assert post(cluster.nodes[0], COMMITS, COMMIT) == (401 if len(unread) == 1 else 503)


def test_a_token_that_follows_the_first_at_once_waits_as_well(start_cluster):
    cluster = start_cluster(nodes=1)
    keys = ("guarded", "revoked")
    cluster.set_store_faults(*({"kind": "outage", "client": "test", "path": key} for key in keys))
    cluster.s3("PUT", "guarded", b"Another command has just written this.")
    cluster.env["AWS_ACCESS_KEY_ID"] = "operator"
    cluster.run("token", "--all")
    assert post(cluster.nodes[0], COMMITS, COMMIT) == 503


def test_a_node_remembers_the_first_token_when_an_older_copy_is_put_back(start_cluster, eventually):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    cluster.run("token", "--all")
    eventually(lambda: post(node, SQL, {"requests": []}) == 401)
    node.stop()
    for key in ("guarded", "revoked"):
        cluster.s3("DELETE", key)
    node.start()
    assert post(node, COMMITS, COMMIT) == 401


@pytest.mark.parametrize("variable", ["FENCEPOST_TOKEN_ALL", "FENCEPOST_TOKEN_CA"])
def test_a_switch_that_is_off_issues_no_token_for_everything(start_cluster, binary, variable):
    cluster = start_cluster(nodes=1)
    command = [binary, "token", "--store", cluster.store_url, "--write"]
    done = subprocess.run(command, env={**cluster.env, variable: "false"}, capture_output=True)
    assert (done.returncode, done.stdout) == (2, b"")


def test_a_node_without_the_bucket_serves_no_read_without_a_token(start_cluster):
    cluster = start_cluster(nodes=1)
    [node] = cluster.nodes
    assert post(node, COMMITS, COMMIT) == 200

    def get(path):
        link = HTTPConnection("127.0.0.1", node.port, timeout=30)
        link.request("GET", path)
        return link.getresponse()

    feed = get("/v1/volumes/shop/feed")
    with fencepost.Client(cluster.urls, timeout=1) as client:
        assert client.head("shop").lsn == 1
        keys = ("guarded", "revoked")
        cluster.set_store_faults(*({"kind": "outage", "client": "test", "path": k} for k in keys))
        cluster.env["AWS_ACCESS_KEY_ID"] = "operator"
        cluster.run("token", "--all")
        with pytest.raises(fencepost.Unavailable):
            client.head("shop")
    assert b"cannot read its object store" in feed.read()
    assert post(node, SQL, {"requests": [{"type": "sequence", "sql": "SELECT 1"}]}) == 503
    assert [get(path).status for path in ("/v1/volumes", "/metrics")] == [503, 200]
