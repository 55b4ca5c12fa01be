"""Volumes past 2 GiB. They are sparse: a database is told that it has pages which nothing uses."""

import json
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import pytest

import fencepost

LIMIT, OLD_LIMIT = 1 << 23, 1 << 19
RELEASE = Path(__file__).parents[4] / ".tools/release-0.6"
HTTP = build_opener(ProxyHandler({}))
SALE = "INSERT INTO sales(receipt) VALUES (printf('%.3000c', '{}'))"
RECEIPTS = "SELECT group_concat(substr(receipt, 3000), '') FROM sales"


def open_shop(cluster, pages):
    """Each further sale takes one new page, at the end."""
    cluster.run("sql", "shop", f"CREATE TABLE sales(receipt); {SALE.format('a')}")
    cluster.run("sql", "shop", SALE.format("b"))

    def grow(tx):
        tx.write(0, pages.to_bytes(4), 28)
        tx.resize(pages)

    with fencepost.Client(cluster.urls) as client:
        client.transact("shop", grow)


def get(url):
    with HTTP.open(url) as answer:
        return answer.read()


def test_the_last_pages_serve_every_interface_and_the_next_is_refused(
    start_cluster, extension, eventually
):
    cluster = start_cluster(nodes=2)
    open_shop(cluster, LIMIT - 2)
    cluster.run("sql", "shop", SALE.format("c"))
    with closing(fencepost.connect("shop", cluster.urls[1:])) as db:
        with db:
            db.execute(SALE.format("d"))
        with pytest.raises(sqlite3.OperationalError, match=r"full|32 GiB"), db:
            db.execute(SALE.format("e"))
        assert db.execute(RECEIPTS).fetchall() == [("abcd",)]
    with pytest.raises(AssertionError, match=r"at most 8388608 pages \(32 GiB\)"):
        cluster.run("sql", "shop", SALE.format("e"))
    last = get(f"{cluster.urls[0]}/v1/volumes/shop/pages/{LIMIT - 1}")
    assert last.endswith(b"d" * 3000)
    with fencepost.Client(cluster.urls) as client:
        assert client.transact("shop", lambda tx: tx.read(LIMIT - 1)).value == last
        with pytest.raises(fencepost.TooLarge):
            client.transact("shop", lambda tx: tx.write(LIMIT, b"x"))

    head = json.loads(get(f"{cluster.urls[0]}/v1/volumes/shop"))["head"]
    feed = cluster.run("follow", "shop", "--rows", "--after", f"{head - 2}", "--limit", "2")
    assert "ccc" in feed and "ddd" in feed
    cluster.run("fork", "shop", "copy")
    cluster.run("restore", "shop", "--lsn", f"{head - 1}")
    cluster.run("backup", "--to", "s3://test/vault")

    def names_the_fullest():
        reports = [json.loads(get(f"{url}/v1/status")) for url in cluster.urls]
        fullest = [[it["volume"] for it in report["fullest_volumes"]] for report in reports]
        return fullest == [["copy", "shop"]] * 2

    eventually(names_the_fullest)
    assert "32.0 GiB" in cluster.run("status")
    metrics = b"".join(get(f"{url}/metrics") for url in cluster.urls).decode()
    assert metrics.count('fencepost_volume_fill_ratio{volume="copy"} 1.0') == 1
    warning = "volume copy is at 100% of its limit of 32 GiB"
    eventually(lambda: any(warning in node.log.read_text() for node in cluster.nodes))

    for node in cluster.nodes:
        node.stop()
    cluster.nodes, cluster.store_url = [], "s3://test/second"
    cluster.run("recover", "--from", "s3://test/vault")
    cluster.folder /= "second"
    cluster.folder.mkdir()
    cluster.add_node()
    assert cluster.run("sql", "copy", RECEIPTS).split()[-1] == "abcd"
    assert cluster.run("sql", "shop", RECEIPTS).split()[-1] == "abc"


def test_a_read_past_2_gib_conflicts_with_a_later_write(start_cluster):
    cluster, runs = start_cluster(nodes=1), []
    with fencepost.Client(cluster.urls) as client, fencepost.Client(cluster.urls) as rival:
        client.transact("v", lambda tx: tx.write(LIMIT - 9, b"a"))

        def copy(tx):
            tx.write(0, tx.read(LIMIT - 9)[:1])
            if not runs:
                rival.transact("v", lambda tx: tx.write(LIMIT - 9, b"b"))
            runs.append(tx)

        client.transact("v", copy)
    assert get(f"{cluster.urls[0]}/v1/volumes/v/pages/0")[:1] == b"b"


def test_a_python_feed_refuses_a_commit_that_is_too_large_to_gather(start_cluster, monkeypatch):
    monkeypatch.setattr("fencepost._feed._EVENT_BYTES_MAX", 8 << 20)
    cluster = start_cluster(nodes=1)
    open_shop(cluster, 4096)
    cluster.run("fork", "shop", "copy")
    with fencepost.Client(cluster.urls) as client:
        with client.follow({"copy": 0}) as feed:
            for _ in range(2):
                with pytest.raises(fencepost.TooLarge, match=r"LSN 1 .* detail='numbers'"):
                    next(feed)
        with client.follow({"copy": 0}, detail="numbers") as feed:
            assert next(feed).lsn == 1


def run_old(cluster, *command):
    env = {"FENCEPOST_NODE": cluster.urls[0], "PYTHONPATH": f"{RELEASE}/python"}
    env["FENCEPOST_EXTENSION"] = f"{RELEASE}/libfencepost_sqlite.so"
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=60)
    return done.stdout + done.stderr


@pytest.mark.skipif(not RELEASE.exists(), reason="needs scripts/build-last-release")
def test_the_limit_rises_with_the_format_and_old_clients_are_then_refused(
    start_cluster, binary, eventually
):
    cluster = start_cluster(nodes=1, release=RELEASE / "fencepost")
    [node] = cluster.nodes
    open_shop(cluster, OLD_LIMIT)

    def old_python(statement):
        opening = "import fencepost as f, os; url = os.environ['FENCEPOST_NODE']; "
        return run_old(cluster, sys.executable, "-c", opening + statement)

    size = "print(f.Client(url).transact('shop', lambda tx: tx.page_count).value)"
    for release, why in [(node.binary, "524288 pages"), (binary, "upgrade --finish")]:
        node.stop()
        node.binary = release
        node.start()
        with pytest.raises(AssertionError, match=why):
            cluster.run("sql", "shop", SALE.format("c"))
        with fencepost.Client(node.url) as client, pytest.raises(fencepost.TooLarge, match=why):
            client.transact("shop", lambda tx: tx.write(OLD_LIMIT, b"x"))
        assert old_python(size) == f"{OLD_LIMIT}\n"
    eventually(lambda: "at 100% of its limit of 2 GiB" in node.log.read_text())

    cluster.run("upgrade", "--finish")
    eventually(lambda: json.loads(get(f"{node.url}/v1/status"))["volume_bytes_max"] == 32 << 30)
    cluster.run("sql", "shop", SALE.format("c"))
    assert "upgrade it to release 0.7" in old_python(size)
    sale = f"db = f.connect('shop', url); db.execute({SALE.format('d')!r}); db.commit()"
    assert "Error" in old_python(sale)
    old_command = RELEASE / "fencepost"
    assert run_old(cluster, old_command, "sql", "shop", RECEIPTS).split()[-1] == "abc"
    follow = ["follow", "shop", "--after", "3", "--limit", "1", "--detail", "changes", "--json"]
    assert json.loads(run_old(cluster, old_command, *follow)) == json.loads(cluster.run(*follow))
