"""A token's subject is the author of its commits, and a till's token can only sell."""

import json
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.error import HTTPError
from urllib.request import Request

import pytest
from selling import Access

import fencepost

TILL = 'till "7" <zoë>'


def test_each_interface_names_the_author_and_lets_a_till_only_sell(start_cluster, extension):
    cluster = start_cluster(nodes=2)
    boss = cluster.run("token", "--all", "--write", "--subject", "boss").strip()
    token = cluster.run("token", "--prefix", "shop", "--till", "--subject", TILL).strip()
    till, shop, file = Access(token), f"{cluster.urls[0]}/v1/volumes/shop", cluster.folder / "db"
    with closing(sqlite3.connect(file)) as db:
        db.execute("CREATE TABLE sales(id)")
    cluster.env["FENCEPOST_TOKEN"] = boss
    cluster.run("import", "shop", file)
    cluster.env["FENCEPOST_TOKEN"] = token

    # One of the two nodes passes its SQL on to the other.
    for url in cluster.urls:
        till.sql(url, "shop", "INSERT INTO sales VALUES (1)")
    with closing(fencepost.connect("shop", nodes=cluster.urls, token=token)) as db, db:
        db.execute("INSERT INTO sales VALUES (zeroblob(9000))")
    till.send("POST", f"{shop}/commits", {"base": 4, "note": "\xffaboss"})
    with fencepost.Client(cluster.urls, token=token) as client:
        client.commit("shop", 5, [], note="plain")
        client.transact("shop", lambda tx: tx.write(2, b"x", offset=2000))

        for forbidden in (
            lambda: client.delete("shop"),
            lambda: client.restore("shop", lsn=1),
            lambda: client.import_file("shop", file, replace=True),
            lambda: client.transact("shop", lambda tx: tx.resize(0)),
        ):
            with pytest.raises(fencepost.Forbidden, match="a till's token"):
                forbidden()
        for command in (
            ["delete", "shop"],
            ["restore", "shop", "--lsn", "1"],
            ["import", "shop", file],
        ):
            with pytest.raises(AssertionError, match="a till's token"):
                cluster.run(*command)
        for method, url, body in (
            ("DELETE", f"{shop}?base=7", None),
            ("POST", f"{shop}/restore", {"lsn": 1, "base": 7}),
            ("POST", f"{shop}/commits", {"base": 7, "page_count": 0}),
        ):
            with pytest.raises(HTTPError, match="403"):
                till.send(method, url, body)
        with pytest.raises(HTTPError, match="400"):
            till.send("POST", f"{shop}/commits", {"base": 7, "author": "boss"})

        cluster.env["FENCEPOST_TOKEN"] = boss
        cluster.run("restore", "shop", "--lsn", "1")
        cluster.run("delete", "shop")
        cluster.env["FENCEPOST_TOKEN"] = cluster.run("token", "--all", "--write").strip()
        cluster.run("restore", "shop", "--lsn", "1")
        authors = ["boss", *[TILL] * 6, "boss", "boss", None]
        for node in cluster.nodes:
            node.stop()
        cluster.nodes[0].start()
        with client.follow({"shop": 0}) as feed:
            assert [event.author for _, event in zip(authors, feed, strict=False)] == authors
    assert [it.get("author") for it in till.send("GET", f"{shop}/commits")["commits"]] == authors
    with till.http.open(Request(f"{shop}/feed?after=1&rows=true", headers=till.headers)) as feed:
        data = next(line for line in feed if line.startswith(b"data:"))
    assert json.loads(data[5:])["author"] == TILL
    lines = cluster.run("log", "shop", "--json").splitlines()
    assert [json.loads(line).get("author") for line in lines] == authors
    assert cluster.run("log", "shop").count(f"by {TILL}") == 6


def test_a_till_may_commit_more_than_fits_in_one_message(start_cluster, extension):
    cluster = start_cluster(nodes=1, latency="0")
    token = cluster.run("token", "--volume", "shop", "--till").strip()
    with closing(fencepost.connect("shop", nodes=cluster.urls, token=token)) as db, db:
        db.execute("CREATE TABLE photos AS SELECT randomblob(34 << 20) AS photo")
    assert str(34 << 20) in cluster.run(
        "sql", "shop", "SELECT length(photo) FROM photos", "--token", token
    )


def test_a_revoked_subject_stays_out_after_a_recovery_but_can_get_a_new_token(
    start_cluster, eventually, end_tokens
):
    cluster = start_cluster(nodes=1)

    def issue(subject, *options):
        return cluster.run("token", "--all", "--subject", subject, *options).strip()

    def works(token):
        try:
            return bool(Access(token).send("GET", f"{cluster.urls[-1]}/v1/volumes"))
        except HTTPError as refusal:
            assert b"revoked" in refusal.read()
            return False

    stolen, other = [issue("maria"), issue("Maria", "--till"), issue("ann", "--till")], issue("ann")
    before = json.loads(cluster.run("backup", "--to", "s3://test/vault", "--json"))["as_of"]
    end_tokens(cluster, "--revoke", stolen[2], notice_s=0)
    end_tokens(cluster, "--revoke-subject", "MARIA\r\n", notice_s=0)
    tokens, expected = [*stolen, other, issue("maria")], [False, False, False, True, True]
    eventually(lambda: not works(stolen[0]))
    assert list(map(works, tokens)) == expected

    cluster.run("backup", "--to", "s3://test/vault")
    cluster.store_url = "s3://test/second"
    cluster.run("recover", "--from", "s3://test/vault", "--time", before)
    cluster.add_node()
    assert list(map(works, tokens)) == expected


def test_a_misspelt_subject_is_not_called_revoked(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.run("token", "--all", "--subject", TILL)
    with ThreadPoolExecutor() as pool:
        right, wrong = (
            pool.submit(cluster.run, "token", "--revoke-subject", it)
            for it in (TILL.upper(), TILL.replace(" ", ""))
        )
    assert right.result() == ""
    assert "check its spelling" in str(wrong.exception())
