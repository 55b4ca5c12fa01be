"""Transactions that are open while their volumes move to other lanes, which ends their turns."""

import json
import sqlite3
import time

from volumes import assert_sound, fails, fill, in_another_thread, one

SHOPS = 24
# Sent whole, uploaded by the node, and streamed by the client.
ROWS = [1, 1500, 5000]


def spread_over_three_lanes(cluster):
    cluster.run("lanes", "--min-lanes", "3")
    while True:
        lanes = json.loads(cluster.run("status", "--json"))["lanes"]
        if sum(lane["shards"] > 0 for lane in lanes) == 3:
            return
        time.sleep(0.1)


def test_only_a_rival_fails_a_transaction_whose_volume_moves(own_cluster, connect):
    def open_shop(number, node):
        return connect(node, f"shop-{number}", own_cluster, turn=120)

    tills = [open_shop(number, 1) for number in range(SHOPS)]
    for number, till in enumerate(tills):
        till.execute("CREATE TABLE receipts(x)")
        till.execute("BEGIN IMMEDIATE")
        fill(till, "receipts", ROWS[number % 3])
    spread_over_three_lanes(own_cluster)

    overtaken = 0
    for number, till in enumerate(tills):
        rival, rows = open_shop(number, 2), ROWS[number % 3]
        if number % 2 and in_another_thread(writes_if_free, rival):
            overtaken, rows = overtaken + 1, 2
            with fails("SQLITE_BUSY_SNAPSHOT"):
                till.commit()
        else:
            till.commit()
            assert one(till, "SELECT fencepost_lsn()") == 2
        for db in till, rival:
            assert one(db, "SELECT count(*) FROM receipts") == rows
            assert one(db, "SELECT fencepost_head()") == 2
            assert_sound(db)
    assert overtaken > 0


def test_a_large_first_commit_outlasts_its_sequencer(start_cluster, connect):
    """It is sent again with every page whole and a note, much as release 0.2 sent an import."""
    cluster = start_cluster(nodes=1, latency="0")
    cluster.add_node("--no-lanes")
    cluster.run("sql", "deleted", "CREATE TABLE old(x)")
    cluster.run("delete", "deleted")
    tills = [connect(1, name, cluster, turn=120) for name in ("new", "deleted")]
    for till in tills:
        till.executescript(
            "BEGIN IMMEDIATE; CREATE TABLE photos AS SELECT zeroblob(34 << 20) AS image;"
            "SELECT fencepost_note('load')"
        )
    cluster.nodes[0].kill()
    cluster.nodes[0].start()
    for till in tills:
        till.commit()
    assert [one(till, "SELECT fencepost_head()") for till in tills] == [1, 3]


def writes_if_free(db):
    db.execute("PRAGMA busy_timeout = 300")
    try:
        fill(db, "receipts", 2)
    except sqlite3.OperationalError as error:
        assert error.sqlite_errorname == "SQLITE_BUSY"
        return False
    return True


def test_a_commit_that_waits_behind_the_next_turn_is_not_in_doubt(start_cluster, connect):
    cluster = start_cluster(nodes=1, latency="0")
    cluster.add_node("--no-lanes")
    till = connect(1, "shop", cluster, turn=120, timeout=3)
    till.executescript("CREATE TABLE sales(x); BEGIN IMMEDIATE; INSERT INTO sales VALUES (1)")
    cluster.nodes[0].kill()
    cluster.nodes[0].start()
    # On the till's own node it would wait for that transaction to end.
    rival = connect(0, "shop", cluster, turn=120)
    in_another_thread(rival.execute, "BEGIN IMMEDIATE")
    with fails("SQLITE_BUSY_SNAPSHOT"):
        till.commit()
    rival.commit()
    assert one(rival, "SELECT count(*) FROM sales") == 0
