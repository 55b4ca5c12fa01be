"""Connections that keep their pages while the volume changes under them."""

import hashlib
import re
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace
from urllib.request import ProxyHandler, build_opener

import pytest
from volumes import assert_sound, fails, one

HTTP = build_opener(ProxyHandler({}))
# Four rows fill a page.
ROWS = 2000
ITEMS = f"""
BEGIN;
CREATE TABLE items(id INTEGER PRIMARY KEY, price, label);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROWS})
    INSERT INTO items SELECT i, 100, randomblob(900) FROM n;
COMMIT;
"""


def reads(cluster):
    """How many requests for pages the nodes have had. A read transaction starts with one."""
    metrics = "".join(HTTP.open(f"{url}/metrics").read().decode() for url in cluster.urls)
    return sum(map(int, re.findall(r"^fencepost_read_seconds_count (\d+)", metrics, re.M)))


def contents(db):
    rows = db.execute("SELECT * FROM items").fetchall()
    return hashlib.sha256(repr(rows).encode()).hexdigest()


def warm(db):
    """SQLite's own cache is made too small to answer for the extension's."""
    db.execute("PRAGMA cache_size = 10")
    contents(db)
    return db


def reprice(db, price, where):
    db.execute(f"UPDATE items SET price = ? WHERE {where}", [price])


def exported(cluster, volume, folder):
    """The contents by way of no client's cache."""
    path = folder / "export.db"
    path.unlink(missing_ok=True)
    cluster.run("export", volume, path)
    with closing(sqlite3.connect(path)) as file:
        assert_sound(file)
        return contents(file)


def test_a_warm_till_fetches_no_pages(start_cluster, connect):
    cluster = start_cluster(nodes=2)
    office = connect(0, on=cluster)
    office.executescript(ITEMS)
    before = reads(cluster)
    till = warm(connect(1, on=cluster))
    assert reads(cluster) - before > 3
    for price in range(101, 111):
        reprice(office, price, "id % 97 = 0")
        before = reads(cluster)
        till.execute("BEGIN IMMEDIATE")
        assert one(till, "SELECT count(*) FROM items WHERE price = ?", price) == ROWS // 97
        reprice(till, -price, "id % 89 = 0")
        till.execute("COMMIT")
        assert reads(cluster) == before
        assert one(office, "SELECT count(*) FROM items WHERE price = ?", -price) == ROWS // 89


# Commits of 0.9 MiB travel in the log and overfill an update. Those over 1 MiB are uploaded.
CHANGES = {
    "too large for an update": ["UPDATE items SET label = randomblob(900) WHERE id % 2"],
    "uploaded": ["UPDATE items SET label = randomblob(900)"],
    "uploaded and then patched": [
        "UPDATE items SET label = randomblob(900)",
        "UPDATE items SET price = 5 WHERE id % 7 = 0",
    ],
    "shrunk and grown again": [
        "DELETE FROM items WHERE id > 100",
        "VACUUM",
        f"INSERT INTO items SELECT id + {ROWS}, 6, zeroblob(9000) FROM items",
    ],
    "restored": ["UPDATE items SET price = 7", "restore"],
    "restored and then patched": ["restore", "UPDATE items SET price = 8 WHERE id % 5 = 0"],
    "deleted and made again": ["delete", *ITEMS.split(";")[:-1]],
}


@pytest.mark.parametrize("change", CHANGES)
def test_what_happens_between_two_transactions_reaches_the_cache(
    cluster, connect, volume, tmp_path, change
):
    office = connect(0)
    office.executescript(ITEMS)
    reprice(office, 101, "id % 3 = 0")
    reader, writer = warm(connect(1)), warm(connect(2))
    commands = {"restore": ["restore", volume, "--lsn", "1"], "delete": ["delete", volume]}
    for step in CHANGES[change]:
        cluster.run(*commands[step]) if step in commands else office.execute(step)

    truth = exported(cluster, volume, tmp_path)
    assert contents(reader) == contents(office) == truth
    writer.execute("BEGIN IMMEDIATE")
    assert contents(writer) == truth
    writer.execute("UPDATE items SET price = price + id")
    written = contents(writer)
    writer.execute("COMMIT")
    assert contents(writer) == contents(reader) == exported(cluster, volume, tmp_path) == written


@pytest.mark.parametrize("witness_was", ["warm", "cold", "sharing"])
def test_commits_that_a_takeover_loses_stay_out_of_the_cache(
    start_cluster, connect, volume, tmp_path, witness_was
):
    cluster = start_cluster(nodes=1, latency="0")
    loser = connect(on=cluster, timeout=2)
    loser.executescript(ITEMS)
    # Under another name for its node, the witness has pages of its own.
    nodes = cluster.urls[0].replace("127.0.0.1", "localhost")
    apart = SimpleNamespace(urls=[nodes])
    witness = connect(on=cluster if witness_was == "sharing" else apart, timeout=2, unsaved=1)
    witness.execute("PRAGMA cache_size = 10")
    if witness_was == "warm":
        warm(witness)
    loser.execute("BEGIN IMMEDIATE")
    reprice(loser, 111, "id % 10 = 0")
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(witness.execute, "BEGIN IMMEDIATE")
        cluster.set_store_faults({"kind": "conflict"})
        with fails("SQLITE_IOERR_COMMIT_ATOMIC"):
            loser.commit()
        waiting.result()
    assert one(witness, "SELECT count(*) FROM items WHERE price = 111") == ROWS // 10
    cluster.nodes[0].kill()
    cluster.set_store_faults()
    cluster.nodes[0].start()
    # Another commit gets the lost one's LSN, and leaves most of its pages alone.
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: reprice(connect(on=cluster), 222, "id % 100 = 1")).result()
    with fails("SQLITE_BUSY_SNAPSHOT"):
        witness.execute("COMMIT")

    prices = "SELECT price, count(*) FROM items GROUP BY 1"
    for till in witness, loser:
        before = reads(cluster)
        assert till.execute(prices).fetchall() == [(100, ROWS - 20), (222, 20)]
        assert one(till, "SELECT fencepost_lsn()") == 2
        if till is loser or witness_was != "cold":
            assert reads(cluster) - before == 1, "it has kept its pages"
    for till in witness, loser:
        till.executescript("BEGIN; UPDATE items SET price = price + 1; COMMIT")
    assert contents(witness) == contents(loser) == exported(cluster, volume, tmp_path)
    assert witness.execute(prices).fetchall() == [(102, ROWS - 20), (224, 20)]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
def test_a_scan_of_a_scattered_index_takes_few_requests(start_cluster, connect, begin):
    cluster = start_cluster(nodes=1)
    with closing(connect(on=cluster)) as maker:
        maker.executescript(ITEMS.replace("label)", "label UNIQUE)"))
    analyst, office = connect(on=cluster), connect(on=cluster)
    analyst.execute(begin)
    before = reads(cluster)
    labels = analyst.execute("SELECT label FROM items ORDER BY label").fetchall()
    assert reads(cluster) - before < 60, "the index has over 500 pages"
    assert labels == sorted(office.execute("SELECT label FROM items NOT INDEXED"))


@pytest.mark.parametrize("page_cache", ["2MiB", "256MiB"])
def test_a_scan_keeps_its_state_while_rows_change_and_its_node_dies(
    own_cluster, connect, page_cache
):
    office = connect(1, on=own_cluster, page_cache=page_cache)
    office.executescript(ITEMS.replace(f"LIMIT {ROWS}", f"LIMIT {ROWS * 10}"))
    truth = office.execute("SELECT * FROM items").fetchall()
    analyst = connect(None, on=own_cluster, page_cache=page_cache)
    scan, seen = analyst.execute("SELECT * FROM items"), []
    for step in range(10):
        seen += scan.fetchmany(ROWS)
        reprice(office, step, "id % 50 = 0")
        if step == 1:
            own_cluster.nodes[0].kill()
    assert seen + scan.fetchall() == truth
    assert one(analyst, "SELECT count(*) FROM items WHERE price = 9") == ROWS // 5
