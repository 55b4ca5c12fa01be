"""A node's SQL stores shifts. Readers that lack the page before must still get plain writes."""

import random
import shutil
import sqlite3
from contextlib import closing
from itertools import islice

import fencepost


def inserts(seed, count):
    dice = random.Random(seed)
    rows = (",".join(f"({dice.randrange(10**6)})" for _ in range(3)) for _ in range(count))
    return [f"INSERT INTO t VALUES {values}" for values in rows]


def replay(file, events):
    for event in events:
        size = event.page_count * 4096
        file[:] = file[:size].ljust(size, b"\0")
        for write in event.writes:
            start = write.page * 4096 + (write.offset or 0)
            file[start : start + len(write.data)] = write.data
    return file


def test_live_and_late_feeds_of_changes_rebuild_the_file(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    cluster.run("sql", "shop", "CREATE TABLE t(key); CREATE INDEX by_key ON t(key)")
    upload = "CREATE TABLE large AS SELECT randomblob(2000000)"
    with fencepost.Client(cluster.urls[1]) as client, client.follow({"shop": 0}) as feed:
        for sql in (
            *inserts(1, 140),
            upload,
            *inserts(2, 5),
            "DROP TABLE large",
            "VACUUM",
            *inserts(3, 5),
        ):
            cluster.run("sql", "shop", sql)
        live = list(islice(feed, client.head("shop").lsn))
    cluster.run("export", "shop", tmp_path / "shop.db")
    assert replay(bytearray(), live) == (tmp_path / "shop.db").read_bytes()

    for node in cluster.nodes:
        node.stop()
    shutil.rmtree(cluster.folder / "node-0")
    cluster.nodes[0].start()
    with fencepost.Client(cluster.urls[0]) as client:
        for after in (0, 77):
            with client.follow({"shop": after}) as feed:
                late = [event.writes for event in islice(feed, len(live) - after)]
            assert late == [event.writes for event in live[after:]]
    cluster.run("verify")


def test_a_till_with_cached_pages_sees_what_a_node_inserts(cluster, extension, volume):
    cluster.run("sql", volume, "CREATE TABLE t(key); CREATE INDEX by_key ON t(key)")
    uri = f"file:{volume}?vfs=fencepost&node={cluster.urls[0]}"
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as till:
        for turn in range(1, 6):
            for sql in inserts(turn, 10):
                cluster.run("sql", volume, sql)
            till.execute("INSERT INTO t VALUES (?)", (turn,))
            assert till.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            assert till.execute("SELECT count(*) FROM t WHERE key >= 0").fetchone() == (31 * turn,)
