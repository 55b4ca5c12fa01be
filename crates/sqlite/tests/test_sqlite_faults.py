"""Writers while nodes, the store and other writers fail."""

import signal
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest
from volumes import assert_sound, fails, fill, one, sell, tea, uri

TILLS = 40
SCHEMA = """
BEGIN;
CREATE TABLE stock(item PRIMARY KEY, count);
INSERT INTO stock VALUES('tea', 0), ('jam', 0);
CREATE TABLE sales(sale, left_after, receipt);
CREATE INDEX sales_by_name ON sales(sale);
CREATE VIEW orders AS SELECT sale FROM sales;
CREATE TRIGGER sell INSTEAD OF INSERT ON orders BEGIN
    UPDATE stock SET count = count - 1;
    INSERT INTO sales SELECT NEW.sale, min(count), randomblob(300) FROM stock;
END;
COMMIT;
"""


def kill_each_node(cluster, tills):
    for node in cluster.nodes:
        node.kill()
        yield
        node.start()


def kill_all_nodes(cluster, tills):
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    yield


def freeze_each_node(cluster, tills):
    for node in cluster.nodes:
        node.pause()
        yield
        node.resume()


def fail_the_store(cluster, tills):
    for kind in ["outage", "hang", "lose_reply"]:
        cluster.set_store_faults({"kind": kind})
        time.sleep(3)
        cluster.set_store_faults()
        yield


def kill_and_freeze_tills(cluster, tills):
    for index in range(0, 20, 4):
        tills[index].kill()
        for till in tills[index + 1 : index + 4]:
            till.send_signal(signal.SIGSTOP)
        yield
    for till in tills:
        till.send_signal(signal.SIGCONT)


def wait_for_commits(db, count):
    target, deadline = one(db, "SELECT fencepost_head()") + count, time.monotonic() + 60
    while one(db, "SELECT fencepost_head()") < target:
        assert time.monotonic() < deadline, "the tills have stopped selling"
        time.sleep(0.05)


@pytest.mark.parametrize("opts_in", [True, False], ids=["unsaved", "default"])
@pytest.mark.parametrize(
    "faults",
    [kill_each_node, kill_all_nodes, freeze_each_node, fail_the_store, kill_and_freeze_tills],
)
def test_forty_writers_keep_exact_totals(
    start_cluster, connect, extension, volume, tmp_path, faults, opts_in
):
    # By default each sale takes a put, so there is time for only about one of each till's.
    commits = 200 if opts_in else TILLS
    cluster = start_cluster(latency="20-80")
    db = connect(None, on=cluster)
    db.executescript(SCHEMA)
    with ExitStack() as stack:
        tills = []
        for index in range(TILLS):
            nodes = ",".join(cluster.urls[index % 3 :] + cluster.urls[: index % 3])
            place = uri(volume, nodes, unsaved=int(opts_in and index > 0))
            arguments = [extension, place, f"till{index}", tmp_path / f"{index}.log"]
            command = [sys.executable, Path(__file__).with_name("till.py"), *arguments]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            tills.append(stack.enter_context(subprocess.Popen(command, **pipes)))
            stack.callback(tills[-1].kill)
        assert [till.stdout.readline() for till in tills] == [b"ready\n"] * TILLS
        wait_for_commits(db, commits)
        for _ in faults(cluster, tills):
            wait_for_commits(db, commits)
        wait_for_commits(db, commits)
        for till in tills:
            till.stdin.close()
        killed = 5 if faults is kill_and_freeze_tills else 0
        assert sorted(till.wait() for till in tills) == [-9] * killed + [0] * (TILLS - killed)

    lines = [line for log in tmp_path.glob("*.log") for line in log.read_text().splitlines()]
    told = dict(line.split() for line in lines)
    db.execute("BEGIN")
    sales = db.execute("SELECT sale, left_after FROM sales ORDER BY rowid").fetchall()
    assert [left for _, left in sales] == [-n for n in range(1, len(sales) + 1)]
    assert db.execute("SELECT count FROM stock").fetchall() == [(-len(sales),)] * 2
    saved = {sale: str(1 - left) for sale, left in sales}
    assert len(saved) == len(sales) == one(db, "SELECT fencepost_lsn()") - 1
    wrong = {
        sale: (outcome, saved.get(sale))
        for sale, outcome in told.items()
        if outcome not in ("unknown", saved.get(sale, "failed"))
    }
    assert not wrong and saved.keys() <= told.keys()
    assert_sound(db)


@pytest.fixture
def own_shop(own_cluster, connect):
    db = connect(None, on=own_cluster)
    db.executescript("BEGIN; CREATE TABLE stock(item PRIMARY KEY, count);")
    db.execute("INSERT INTO stock VALUES('tea', 10)")
    db.commit()
    return db


def test_commit_waits_for_the_bucket_and_settles_an_unknown_outcome(own_cluster, own_shop):
    own_shop.execute("BEGIN IMMEDIATE")
    sell(own_shop)
    own_cluster.set_store_faults({"kind": "hang"})
    with ThreadPoolExecutor(1) as pool:
        commit = pool.submit(own_shop.commit)
        # Longer than a node waits before it answers that it does not know.
        time.sleep(11)
        assert not commit.done()
        own_cluster.set_store_faults()
        refused = commit.exception()
    assert refused is None or refused.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"
    assert tea(own_shop) == (10 if refused else 9)


def test_an_outcome_that_stays_unknown_is_reported_as_such(own_cluster, own_shop, connect, volume):
    db = connect(None, on=own_cluster, timeout=2)
    db.execute("BEGIN IMMEDIATE")
    sell(db)
    own_cluster.set_store_faults({"kind": "hang"})
    with fails("SQLITE_IOERR_COMMIT_ATOMIC"):
        db.commit()
    commit_id = one(db, "SELECT fencepost_error()").split("its id, ")[1].split(",")[0]
    own_cluster.set_store_faults()
    sell(own_shop)
    assert tea(db) == (8 if commit_id in own_cluster.run("log", volume, "--json") else 9)


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_a_tip_that_is_lost_is_reported_and_leaves_no_trace(start_cluster, connect, end):
    cluster = start_cluster(nodes=1, latency="0")
    first, second = (connect(on=cluster, timeout=2, unsaved=1) for _ in range(2))
    first.executescript("CREATE TABLE kept(x)")
    first.executescript("BEGIN; CREATE TABLE lost(x); INSERT INTO lost VALUES('lost')")
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(second.execute, "BEGIN IMMEDIATE")
        cluster.set_store_faults({"kind": "conflict"})
        with fails("SQLITE_IOERR_COMMIT_ATOMIC"):
            first.commit()
        waiting.result()
    assert one(second, "SELECT x FROM lost") == "lost"
    assert one(second, "SELECT fencepost_lsn()") <= 1
    cluster.nodes[0].kill()
    cluster.set_store_faults()
    cluster.nodes[0].start()
    # The same LSN, change counter and schema cookie, with another table.
    script = "BEGIN IMMEDIATE; CREATE TABLE real(x); INSERT INTO real VALUES('real'); COMMIT"
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: connect(on=cluster).executescript(script)).result()

    with fails("SQLITE_BUSY_SNAPSHOT" if end == "COMMIT" else "SQLITE_IOERR_UNLOCK"):
        second.execute(end)
        one(second, "SELECT count(*) FROM kept")
    with pytest.raises(sqlite3.Error, match="no such table"):
        one(second, "SELECT x FROM lost")
    assert one(second, "SELECT x FROM real") == "real"


def test_a_reader_with_a_spare_turn_goes_on_through_another_node(own_cluster, own_shop, connect):
    own_shop.execute("CREATE TABLE receipts(x)")
    fill(own_shop, "receipts", 3000)
    # With other nodes it does not share the writer's pages.
    reader = connect(None, on=SimpleNamespace(urls=own_cluster.urls[:2]))
    reader.execute("BEGIN")
    tea(reader)
    sell(own_shop)
    with fails("SQLITE_BUSY_SNAPSHOT"):
        sell(reader)
    reader.rollback()
    reader.execute("BEGIN")
    assert tea(reader) == 9
    own_cluster.nodes[0].kill()
    assert_sound(reader)
    sell(own_shop)
    assert (tea(reader), one(reader, "SELECT count(*) FROM receipts")) == (9, 3000)
    with fails("SQLITE_BUSY_SNAPSHOT"):
        sell(reader)


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
@pytest.mark.parametrize("check", ["PRAGMA quick_check", "SELECT * FROM pragma_integrity_check"])
def test_a_check_that_cannot_fetch_a_page_gives_no_verdict(start_cluster, connect, begin, check):
    cluster = start_cluster(nodes=1, latency="0")
    writer = connect(on=cluster)
    writer.execute("CREATE TABLE receipts(x)")
    fill(writer, "receipts", 3000)
    # Its pages go with it.
    writer.close()
    db = connect(on=cluster, timeout=1)
    db.execute(begin)
    one(db, "SELECT count(*) FROM sqlite_schema")
    cluster.nodes[0].kill()
    with fails("SQLITE_INTERRUPT"):
        db.execute(check).fetchone()
    db.rollback()
    assert one(db, "SELECT fencepost_error()")
    cluster.nodes[0].start()
    assert_sound(db)


def test_a_frozen_writer_loses_its_turn(own_cluster, own_shop, extension, volume):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(["sqlite3"], text=True, **pipes) as shell:
        try:
            shell.stdin.write(
                f".load {extension}\n.open {uri(volume, own_cluster.urls[1], turn=3600)}\n"
                "BEGIN IMMEDIATE; UPDATE stock SET count = 0 RETURNING 'held';\n"
            )
            shell.stdin.flush()
            assert shell.stdout.readline() == "held\n"
            shell.send_signal(signal.SIGSTOP)
            sell(own_shop)
        finally:
            shell.send_signal(signal.SIGCONT)
        output, errors = shell.communicate("COMMIT;\nSELECT count FROM stock;\n")
    assert output == "9\n" and "database is locked" in errors
