"""Clients that stay open while the bucket goes back to an earlier state."""

import json
import sqlite3
import subprocess
from contextlib import closing
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import pytest

import fencepost
from fencepost import Conflict, Diverged, Write

HTTP = build_opener(ProxyHandler({}))


def set_stock(client, base, stock):
    return client.commit("shop", base, [Write(0, bytes([stock]), 0)], reads=[0])


def put_back(cluster, client):
    """The store forgets all. The same first commit then gives the same state as a copy would."""
    for process in (*cluster.nodes, cluster.store):
        process.kill()
    for process in (cluster.store, *cluster.nodes):
        process.start()
    set_stock(client, 0, 10)
    for base in (1, 2):
        client.commit("shop", base, [Write(base, b"new", 0)])


def first_id(url, last_id=None):
    """The id of a feed's first commit."""
    request = Request(url, headers={"Last-Event-ID": last_id} if last_id else {})
    with HTTP.open(request, timeout=30) as stream:
        lines = (line.decode().strip() for line in stream)
        next(line for line in lines if line == "event: commit")
        return next(line.removeprefix("id: ") for line in lines if line.startswith("id: "))


def refusal(function, *args):
    with pytest.raises(HTTPError) as caught:
        function(*args)
    with caught.value as answer:
        return answer.status, json.load(answer)["error"]


def test_the_library_goes_on_only_from_states_that_were_kept(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    with fencepost.Client(cluster.urls) as client:
        kept = client.snapshot("shop", set_stock(client, 0, 10))
        feed = client.follow("shop")
        lost = client.snapshot("shop", set_stock(client, 1, 3))
        assert next(feed).lsn == 2
        from_now = client.follow("shop")
        put_back(cluster, client)

        for go_on in (
            lambda: next(feed),
            lambda: next(from_now),
            lambda: client.follow(feed.cursors),
            lambda: client.save_cursors("audit", feed.cursors),
            lambda: list(client.log("shop", lost.state.cursor)),
            lambda: client.snapshot("shop", lost.state.cursor),
            lambda: client.diff("shop", lost.state.cursor, 3),
            lambda: lost.read(0),
            lambda: lost.export(tmp_path / "shop"),
        ):
            with pytest.raises(Diverged) as caught:
                go_on()
            assert (caught.value.volume, caught.value.lsn) == ("shop", 2)
        with pytest.raises(Conflict):
            set_stock(client, lost.state.cursor, 2)
        assert client.consumers() == {} and not (tmp_path / "shop").exists()

        assert kept.read(0)[0] == 10
        client.save_cursors("audit", {"shop": kept.state.cursor})
        for cursor in (kept.state.cursor, 2):
            with client.follow({"shop": cursor}) as resumed:
                assert next(resumed).lsn == cursor + 1
        assert set_stock(client, kept.state.cursor, 9) == 4


def test_a_cursor_opens_no_database_of_another_history(start_cluster, extension):
    cluster = start_cluster(nodes=1)
    with fencepost.Client(cluster.urls) as client:
        cluster.run("sql", "shop", "CREATE TABLE t AS SELECT 'lost' a")
        lost = client.head("shop").cursor
        for process in (*cluster.nodes, cluster.store):
            process.kill()
        for process in (cluster.store, *cluster.nodes):
            process.start()
        cluster.run("sql", "shop", "CREATE TABLE t AS SELECT 'new' a")
        new = client.head("shop").cursor
    with pytest.raises(sqlite3.OperationalError):
        fencepost.connect("shop", cluster.urls, lsn=lost)
    with closing(fencepost.connect("shop", cluster.urls, lsn=new)) as db:
        assert db.execute("SELECT a FROM t").fetchall() == [("new",)]


def test_so_do_http_and_the_command(start_cluster, binary):
    cluster = start_cluster(nodes=1)
    node = cluster.urls[0]
    one, many = f"{node}/v1/volumes/shop/feed?after=1", f"{node}/v1/feed?consumer=audit&prefix=s"

    def post(path, body):
        HTTP.open(f"{node}/v1/{path}", json.dumps(body).encode()).close()

    with fencepost.Client(node) as client:
        set_stock(client, set_stock(client, 0, 10), 3)
        kept, lost = first_id(many), first_id(one)
        put_back(cluster, client)

    assert refusal(first_id, one, lost) == (409, "diverged")
    assert refusal(first_id, many, f"shop:{lost}") == (409, "diverged")
    assert refusal(post, "consumers/audit", {"cursors": {"shop": lost}}) == (409, "diverged")
    sale = {"id": "sale", "base": 2, "base_checksum": lost.removeprefix("2-"), "reads": [0]}
    assert refusal(post, "volumes/shop/commits", sale) == (409, "conflict")
    follow = [binary, "follow", "shop", "--after", lost, "--limit", "1", "--node", node]
    done = subprocess.run(follow, env=cluster.env, capture_output=True, text=True, timeout=60)
    assert (done.returncode, done.stdout) == (1, "") and "put back" in done.stderr

    assert first_id(many, kept) == kept
    assert first_id(one, kept.removeprefix("shop:")).startswith("2-")
    assert first_id(one, "2").startswith("3-")


@pytest.mark.parametrize("base", [None, 3])
def test_a_restore_undoes_no_commit_of_another_history(start_cluster, monkeypatch, base):
    cluster = start_cluster(nodes=1)
    with fencepost.Client(cluster.urls) as client:
        for lsn, stock in enumerate([10, 3, 2]):
            set_stock(client, lsn, stock)
        send = fencepost._commit.Outgoing.send

        def send_late(outgoing, nodes):
            monkeypatch.undo()
            put_back(cluster, client)
            return send(outgoing, nodes)

        monkeypatch.setattr(fencepost._commit.Outgoing, "send", send_late)
        with pytest.raises(Conflict):
            client.restore("shop", 1, base=base)
        assert client.head("shop").lsn == 3
