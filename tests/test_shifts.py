"""A node's SQL stores shifts. Readers that lack the page before must still get plain writes."""

import json
import random
import re
import shutil
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import chain, islice
from urllib.request import ProxyHandler, build_opener

import fencepost

OPENER = build_opener(ProxyHandler({}))
# A feed that gets a commit of this age counts as late.
OLD_S = 2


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


def test_a_shift_pushes_zeros_along_in_a_page_that_was_cut_off(cluster, volume, tmp_path):
    # Each entry of the index has 16 bytes, so every sixteenth pointer to one ends in a zero.
    rows = ",".join(f"({row}, '{row:011}')" for row in range(2, 100))
    schema = "CREATE TABLE t(key); CREATE INDEX by_key ON t(key)"
    cluster.run("sql", volume, f"{schema}; INSERT INTO t(rowid, key) VALUES {rows}")
    cluster.run("export", volume, tmp_path / "early.db")
    with fencepost.Client(cluster.urls[0]) as client:
        for sql in inserts(2, 3):
            cluster.run("sql", volume, sql)
        # The early state comes back by writes that leave its zeros out.
        early = (tmp_path / "early.db").read_bytes()
        writes = [
            fencepost.Write(page=page, offset=run.start(), data=run.group())
            for page in range(len(early) // 4096)
            for run in re.finditer(b"[^\0]+", early[page * 4096 :][:4096])
        ]
        cut = client.commit(volume, client.head(volume).lsn, [], page_count=0)
        client.commit(volume, cut, writes)
        for sql in inserts(3, 3):
            cluster.run("sql", volume, sql)
        with client.follow({volume: 0}) as feed:
            replayed = replay(bytearray(), islice(feed, client.head(volume).lsn))
    cluster.run("export", volume, tmp_path / "shop.db")
    assert replayed == (tmp_path / "shop.db").read_bytes()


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


def test_a_late_feed_keeps_its_pages_right_from_one_run_of_commits_to_the_next(
    cluster, volume, tmp_path
):
    """Leaves fill past what was kept of them, split, are freed, are cut off and are used again."""
    schema = "CREATE TABLE t(key); CREATE INDEX up ON t(key); CREATE INDEX down ON t(key DESC)"
    cluster.run("sql", volume, schema)
    rounds = [[*inserts(seed, 500), "DELETE FROM t WHERE key % 3 > 0"] for seed in range(4)]
    rounds[1].append("VACUUM")
    cluster.run("sql", volume, "CREATE TABLE rare(key); CREATE INDEX by_key ON rare(key)")
    rare = [sql.replace(" t ", " rare ") for sql in inserts(4, 90)]
    rounds[2][:0], rounds[3][-1:-1] = rare[:10], rare[10:]
    url = f"{cluster.urls[0]}/v1/volumes/{volume}/sql/v3/pipeline"

    def run(sql):
        body = json.dumps({"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]})
        with OPENER.open(url, body.encode()) as answer:
            assert json.load(answer)["results"][0]["type"] == "ok"

    with ThreadPoolExecutor(16) as tills:
        list(tills.map(run, chain(*rounds)))
    time.sleep(OLD_S)
    cluster.run("export", volume, tmp_path / "shop.db")
    with fencepost.Client(cluster.urls[0]) as client, client.follow({volume: 0}) as feed:
        head, file = client.head(volume).lsn, bytearray()
        for event in feed:
            replay(file, [event])
            if event.lsn == head and not event.more:
                break
    assert file == (tmp_path / "shop.db").read_bytes()
