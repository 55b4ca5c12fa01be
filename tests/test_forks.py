"""Forks, through each interface, in feeds, and beside retention, erasure and backups."""

import json
import secrets
import sqlite3
import time
from contextlib import closing
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import pytest
from test_erasing import BACKUP, holders

import fencepost

HTTP = build_opener(ProxyHandler({}))


def values(cluster, volume, sql, *options):
    lines = cluster.run("sql", volume, sql, "--json", *options).splitlines()
    return [value for line in lines for value in json.loads(line).values()]


def exported(cluster, volume, *options):
    cluster.run("export", volume, file := cluster.folder / f"{volume}.db", *options)
    return file.read_bytes()


def test_a_fork_has_its_parents_state_and_then_a_history_of_its_own(cluster, volume, tmp_path):
    with closing(sqlite3.connect(tmp_path / "shop.db")) as db, db:
        db.execute("CREATE TABLE items(price, picture)")
        db.executemany("INSERT INTO items VALUES (1, randomblob(1000))", [()] * 2000)
    cluster.run("import", volume, tmp_path / "shop.db")
    cluster.run("sql", volume, "UPDATE items SET price = 2 WHERE rowid = 1")
    names = old, new, twin = [f"{volume}-{name}" for name in ("old", "new", "twin")]
    cluster.run("fork", volume, old, "--lsn", "1")
    cluster.run("fork", volume, new, twin)
    assert exported(cluster, old) == exported(cluster, volume, "--lsn", "1")
    cluster.run("sql", new, "UPDATE items SET price = 11 WHERE rowid = 2")
    cluster.run("delete", volume)
    sums = [values(cluster, name, "SELECT sum(price) FROM items") for name in names]
    assert sums == [[2000], [2011], [2001]]

    lines = cluster.run("follow", new, "--rows", "--after=0", "--limit=2", "--json").splitlines()
    *parts, sale = map(json.loads, lines)
    assert {(it["origin"], it["note"]) for it in parts} == {
        ("import", f"fork of {volume} at LSN 2")
    }
    assert sum(row["after"]["price"] for it in parts for row in it["rows"]) == 2001
    assert [row["after"]["price"] for row in sale["rows"]] == [11]

    with pytest.raises(AssertionError, match=f"{old} exists"):
        cluster.run("fork", new, old, volume)
    assert exported(cluster, volume) == exported(cluster, new)
    cluster.run("restore", new, "--lsn", "1")
    assert exported(cluster, new) == exported(cluster, twin)


def test_a_fork_over_http_applies_once_and_its_feed_has_whole_pages(cluster, volume):
    def fork(**body):
        request = Request(f"{cluster.urls[1]}/v1/volumes/{volume}/fork", json.dumps(body).encode())
        try:
            return json.load(HTTP.open(request))["lsn"]
        except HTTPError as refusal:
            return json.load(refusal)["error"]

    child, page = f"{volume}-a", b"\7" * 4096
    assert fork(to=child) == "no_such_volume"
    with fencepost.Client(cluster.urls) as client:
        client.commit(volume, 0, [fencepost.Write(1, page)])
        assert fork(to=child, id="a") == 1
        client.commit(volume, 1, [fencepost.Write(0, page)])
        assert fork(to=child, id="a") == 1
        assert fork(to=child, id="b") == fork(to=child) == fork(to=volume) == "conflict"
        assert fork(to=child, base=1) == "conflict"
        assert fork(to=child, id="a", lsn=2) == "invalid"
        assert fork(to=f"{volume}-b", lsn=3) == "no_such_lsn"
        assert fork(to=f"{volume}-b", lsn=0) == fork(to="a/b") == "invalid"
        assert fork(to=f"{volume}-b", checksum="0" * 32) == "diverged"
        for depth in range(12):
            assert client.fork(child, f"{volume}-{depth}") == 1
            child = f"{volume}-{depth}"
        assert client.snapshot(child).read(1) == page
    for detail in ("changes", "pages"):
        line = cluster.run("follow", child, "--after=0", "--limit=1", "--json", "--detail", detail)
        assert [it["data"][:4] for it in json.loads(line)["pages"]] == ["AAAA", "BwcH"]


def test_a_token_must_read_the_parent_and_replace_the_child(guarded):
    for volume in ("shop-1", "office"):
        guarded.run("sql", volume, "CREATE TABLE t(n)")
    for right, parent, child in [
        ("--write", "office", "shop-2"),
        ("--write", "shop-1", "office-2"),
        ("--till", "shop-1", "shop-2"),
    ]:
        token = guarded.run("token", "--prefix", "shop-", right).strip()
        with pytest.raises(AssertionError, match="forbidden"):
            guarded.run("fork", parent, child, "--json", "--token", token)
    token = guarded.run("token", "--prefix", "shop-", "--write", "--subject", "ann").strip()
    guarded.run("fork", "shop-1", "shop-2", "--token", token)
    assert json.loads(guarded.run("log", "shop-2", "--json"))["author"] == "ann"


def test_a_fork_outlives_its_parent_in_the_bucket_and_the_backup_and_keeps_nothing_else(
    start_cluster,
):
    cluster, (kept, erased) = start_cluster(nodes=1), (secrets.token_urlsafe() for _ in range(2))
    # The search for a text misses the last bytes of a compressed block.
    padding = "hex(zeroblob(99))"
    cluster.run("sql", "shop", f"CREATE TABLE customers AS SELECT '{kept}' email, {padding}")
    cluster.run("fork", "shop", "copy")
    cluster.run("sql", "shop", f"INSERT INTO customers VALUES ('{erased}', {padding})")
    cluster.run("delete", "shop")
    cluster.run("verify")
    # A node that starts looks at the setting at once.
    cluster.nodes[0].stop()
    assert holders(cluster, cluster.store_url, erased)
    cluster.run("retention", "1s", "--short")
    cluster.nodes[0].start()
    while holders(cluster, cluster.store_url, erased):
        cluster.run("sql", "shop", f"PRAGMA user_version = {secrets.randbits(30)}")
        time.sleep(0.5)
    assert holders(cluster, cluster.store_url, kept)
    cluster.run("backup", "--to", BACKUP)
    cluster.store_url = "s3://test/second"
    cluster.run("recover", "--from", BACKUP)
    cluster.run("verify", "--records")
    cluster.add_node()
    for url in cluster.urls:
        assert values(cluster, "copy", "SELECT email FROM customers", "--node", url) == [kept]


def test_a_backup_holds_a_fork_back_while_its_parents_shard_is_damaged(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.run("sql", "other", "CREATE TABLE t(n)")
    cluster.run("backup", "--to", BACKUP)
    cluster.run("sql", "shop", "CREATE TABLE t(n)")
    cluster.run("sql", "other", "INSERT INTO t VALUES (1)")
    cluster.run("fork", "shop", "copy")
    folder = cluster.keys("pins/")[0].replace("pins", "shards")[: len("shards/00/")]
    while len(cluster.keys("shards/")) < 3 or not cluster.keys(folder):
        time.sleep(0.2)
    cluster.nodes[0].stop()
    [segment] = cluster.keys(folder)
    content = cluster.s3("GET", segment)
    cluster.s3("PUT", segment, bytes(len(content)))

    def recovered(store):
        cluster.run("recover", "--from", BACKUP, "--store", store)
        report = json.loads(cluster.run("verify", "--json", "--store", store))
        return {volume["name"]: volume["head"] for volume in report["volumes"]}

    with pytest.raises(AssertionError, match="the fork copy waits"):
        cluster.run("backup", "--to", BACKUP)
    assert recovered("s3://test/second") == {"other": 2}
    cluster.s3("PUT", segment, content)
    cluster.run("backup", "--to", BACKUP)
    assert recovered("s3://test/third") == {"other": 2, "shop": 1, "copy": 1}
