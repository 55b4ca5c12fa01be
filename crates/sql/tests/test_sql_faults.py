"""The promises, while nodes and the store fail."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from concurrent.futures import TimeoutError as FutureTimeout
from contextlib import nullcontext, suppress
from http.client import HTTPException
from itertools import count

import libsql
import pytest
from hrana import ITEMS, LANES, RICE, SELL, SHOP, SLOTS, TEA, SqlError, sequencer


def test_without_the_store_nothing_is_saved_or_shown(own_cluster, stream):
    stream(on=own_cluster).script(SHOP)
    own_cluster.set_store_faults({"kind": "hang"})
    puts = own_cluster.store_puts()
    # Two requests run on top of the first sale: one fails on it, and one only reads it.
    reader = ["BEGIN IMMEDIATE", "SELECT count(*) FROM stock", "COMMIT"]
    with ThreadPoolExecutor(3) as pool:
        sent = [pool.submit(stream(on=own_cluster).run, RICE) for _ in range(2)]
        # A reader that came before the sale would rightly be shown the saved state.
        while own_cluster.store_puts() == puts and not sent[0].done():
            time.sleep(0.002)
        sent.append(pool.submit(stream(on=own_cluster).run, *reader))
    failures = [done.exception().code for done in sent]
    assert set(failures) <= {"UNAVAILABLE", "OUTCOME_UNKNOWN"}, failures
    assert failures[2] == "UNAVAILABLE"


def test_a_lost_node_takes_only_open_transactions_with_it(own_cluster, stream):
    idle, busy = stream(on=own_cluster).script(SHOP), stream(on=own_cluster)
    busy.run("BEGIN IMMEDIATE", SELL)
    own_cluster.nodes[0].kill()
    idle.node = busy.node = own_cluster.urls[1]
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        busy.run("COMMIT")
    assert idle.one(f"{SELL} RETURNING count") == 9


@pytest.mark.parametrize("fault", ["kill", "pause", "stop"])
def test_every_answer_holds_when_a_busy_volume_loses_its_sequencer(start_cluster, stream, fault):
    cluster = start_cluster(latency="20-40")
    stream(on=cluster).script("CREATE TABLE sales(id INTEGER PRIMARY KEY, receipt UNIQUE)")
    saved, seen, refused, receipts, stop = {}, {}, set(), count(), threading.Event()

    def sell(node):
        while not stop.is_set():
            receipt = next(receipts)
            last = "SELECT * FROM sales ORDER BY id DESC LIMIT 1"
            sale = f"INSERT INTO sales(receipt) VALUES ({receipt}) RETURNING id"
            ending = "ROLLBACK" if receipt % 4 == 0 else "COMMIT"
            try:
                _, rows, [(row,)], _ = stream(node, cluster).run("BEGIN", last, sale, ending)
            except SqlError as error:
                assert error.code in ("OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN"), error
                refused.update([receipt] * (error.code != "OUTCOME_UNKNOWN"))
            except (OSError, HTTPException):
                node = (node + 1) % 3
            else:
                seen.update((receipt, row) for row, receipt in rows)
                saved.update({receipt: row} if ending == "COMMIT" else {})
                refused.update([receipt] * (ending == "ROLLBACK"))

    def await_sales(more):
        goal = len(saved) + more
        while len(saved) < goal and not any(till.done() for till in tills):
            time.sleep(0.05)

    with ThreadPoolExecutor(18) as pool:
        tills = [pool.submit(sell, number % 3) for number in range(18)]
        try:
            await_sales(300)
            victim = sequencer(cluster)
            getattr(victim, fault)()
            await_sales(200)
            if fault == "pause":
                victim.resume()
                await_sales(100)
        finally:
            stop.set()
    assert [till.result() for till in tills] == [None] * 18
    survivor = stream((cluster.nodes.index(victim) + 1) % 3, cluster)
    [rows, verdict] = survivor.run("SELECT receipt, id FROM sales", "PRAGMA integrity_check")
    assert verdict == [("ok",)] and survivor.lsn == 1 + len(rows)
    assert saved.items() <= dict(rows).items() and seen.items() <= dict(rows).items()
    assert not refused & dict(rows).keys()


@pytest.mark.parametrize("is_saved", [True, False])
def test_an_expired_rollback_succeeds_only_if_all_that_was_seen_is_saved(
    unsaved_rice, stream, is_saved
):
    cluster, home = unsaved_rice
    till = stream(home, cluster, unsaved=True)
    with pytest.raises(SqlError, match="SQLITE_CONSTRAINT"):
        till.run("BEGIN", RICE)
    cluster.set_store_faults({"kind": "slow_down", "path": LANES})
    if is_saved:
        cluster.set_store_faults()
        while stream(home, cluster).one("SELECT count(*) FROM stock") < 2:
            time.sleep(0.05)
    cluster.nodes[home].kill()
    cluster.set_store_faults()
    till.node = cluster.urls[1 - home]
    with nullcontext() if is_saved else pytest.raises(SqlError, match="disregard its results"):
        till.run("ROLLBACK")
    assert till.baton and (("rice",) in till.run(ITEMS)[0]) == is_saved


def test_the_python_client_goes_on_after_a_rollback_that_fails(unsaved_rice, volume):
    cluster, home = unsaved_rice
    db = libsql.connect(f"{cluster.urls[home]}/v1/volumes/{volume}/sql/unsaved/")
    with pytest.raises(ValueError, match="SQLITE_CONSTRAINT"):
        db.execute(RICE)
    cluster.set_store_faults({"kind": "slow_down", "path": LANES})
    cluster.nodes[home].kill()
    cluster.set_store_faults()
    cluster.nodes[home].start()
    with pytest.raises(ValueError, match="disregard its results"):
        db.rollback()
    db.execute(RICE)
    db.commit()
    assert db.execute(ITEMS).fetchall() == [("tea",), ("rice",)]


@pytest.mark.parametrize(
    "statements",
    [
        ["BEGIN IMMEDIATE", ITEMS, "COMMIT", "BEGIN IMMEDIATE"],
        [ITEMS, "BEGIN IMMEDIATE"],
        ["BEGIN", ITEMS, "DELETE FROM shelves"],
    ],
)
def test_only_an_open_writer_is_shown_an_unsaved_commit(
    unsaved_rice, stream, lane_fault, statements
):
    cluster, home = unsaved_rice
    cluster.set_store_faults(lane_fault)
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(stream(home, cluster, unsaved=True).run, *statements)
        # Whatever comes in this time must be a refusal of the whole request.
        with suppress(FutureTimeout):
            assert "error" in answer.exception(timeout=1).body
        cluster.nodes[home].kill()


@pytest.mark.parametrize(("nodes", "path"), [(1, SLOTS), (2, LANES)])
def test_a_reader_sees_no_unsaved_commit_whatever_its_words(start_cluster, stream, nodes, path):
    """A lease counts only if the manifest or another node's clock confirms it."""
    cluster = start_cluster(nodes=nodes)
    till = stream(on=cluster).script(SHOP)

    def newest():
        look = stream(on=cluster, unsaved=True)
        [(count,)] = look.run("BEGIN IMMEDIATE", TEA)[1]
        with pytest.raises(SqlError, match="infinite"):
            look.run("SELECT 9e999")
        return count

    # A reader that misses the sequencer's lease waits for the bucket, and so shows nothing.
    with ThreadPoolExecutor(2) as pool:
        for _ in range(30):
            saved = till.one(TEA)
            cluster.set_store_faults({"kind": "hang", "path": SLOTS})
            sale = pool.submit(till.run, SELL)
            while newest() == saved:
                assert not sale.done()
            cluster.set_store_faults(*({"kind": "hang", "path": it} for it in (SLOTS, path)))
            answer = pool.submit(stream(on=cluster).run, "BEGIN READONLY", TEA)
            is_early = wait([answer], timeout=0.5).done
            cluster.set_store_faults()
            sale.result()
            if is_early:
                assert answer.result()[1] == [(saved,)]
                return
    pytest.fail("a reader waits for an unsaved commit")


@pytest.mark.parametrize("has_rival", [False, True])
@pytest.mark.parametrize("work", [f"{SELL} RETURNING count", TEA], ids=["sale", "read"])
def test_only_a_rival_fails_an_open_transaction_when_its_sequencer_changes(
    own_cluster, stream, work, has_rival
):
    stream(on=own_cluster).script(SHOP)
    leaving = sequencer(own_cluster)
    staying = [index for index, node in enumerate(own_cluster.nodes) if node is not leaving]
    till, rival = (stream(index, own_cluster) for index in staying)
    till.run("BEGIN IMMEDIATE", work)
    leaving.kill()
    if has_rival:
        rival.run("UPDATE stock SET count = 50")
        with pytest.raises(SqlError, match="SQLITE_BUSY"):
            till.run("COMMIT")
        assert till.one(TEA) == 50
    else:
        till.run("COMMIT")
        assert (till.lsn, rival.one(TEA)) == ((2, 9) if work != TEA else (1, 10))
