"""Transactions that run side by side."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hrana import COUNT_TO, HTTP, SELL, SLOTS, TEA, SqlError, Stream, metrics, naming, sequencer

SCHEMA = """
CREATE TABLE stock(item PRIMARY KEY, count); INSERT INTO stock VALUES ('tea', 1000), ('rice', 9);
CREATE TABLE sales(id INTEGER PRIMARY KEY, at DEFAULT (unixepoch('subsec')), n DEFAULT (random()))
"""
SALE = "INSERT INTO sales DEFAULT VALUES RETURNING *"
SALES = "SELECT * FROM sales"
RICE_LEFT = "SELECT count FROM stock WHERE item = 'rice'"


@pytest.fixture
def volume(volume):
    return f"concurrent-{volume}"


@pytest.fixture
def tills(stream, cluster, volume):
    """Opens a busy shop, and gives a maker of its streams."""

    def open_shop(on=cluster, node=0):
        stream(node, on).script(SCHEMA)
        on.make_busy(volume)
        return lambda: stream(node, on)

    return open_shop


def transact(till, *statements):
    """Each goes as a request of its own. Gives the rows of the first."""
    return [till.run(sql)[0] for sql in ["BEGIN IMMEDIATE", *statements, "COMMIT"]][1]


def make_known(till, *statements):
    """A shop runs transactions one at a time until it has learnt what they do."""
    for _ in range(50):
        transact(till, *statements)


def commits(stream):
    with HTTP.open(f"{stream.node}/v1/volumes/{stream.volume}/commits?after=1") as answer:
        return json.load(answer)["commits"]


def test_sales_are_open_at_once_and_save_the_ids_times_and_numbers_that_they_were_told(tills):
    till = tills()
    make_known(till(), SALE, SELL)
    opened = [till() for _ in range(3)]
    told = [it.run("BEGIN IMMEDIATE", SALE, SELL)[1][0] for it in opened]
    assert [row[0] for row in told] == [51, 52, 53]

    def commit(it):
        it.run("COMMIT")
        return it.lsn

    with ThreadPoolExecutor(3) as pool:
        lsns = list(pool.map(commit, reversed(opened)))
    assert lsns == sorted(lsns, reverse=True), "they commit in the order of their ids"
    assert till().run(f"{SALES} WHERE id > 50", TEA) == [told, [(947,)]]


def test_begin_immediate_is_a_lock_at_the_first_race_on_a_quiet_column(tills):
    till = tills()
    first = till()
    assert first.run("BEGIN IMMEDIATE", RICE_LEFT)[1] == [(9,)]
    with ThreadPoolExecutor(1) as pool:
        # It begins with another statement, so only the lock on the row can keep it out.
        second = pool.submit(
            lambda: till().run("BEGIN IMMEDIATE", f"{RICE_LEFT} AND 1", "SELECT 1")
        )
        for _ in range(10):
            first.run("SELECT 1")
        first.run("UPDATE stock SET count = 0 WHERE item = 'rice'")
        first.run("COMMIT")
    assert second.result()[1] == [(0,)]


def test_a_serial_writer_fails_a_transaction_whose_answer_it_has_changed(tills, stream):
    till = tills()()
    till.run("BEGIN IMMEDIATE", TEA, "UPDATE stock SET count = 0 WHERE item = 'rice'")
    rival = stream(unsaved=True)
    rival.run("BEGIN IMMEDIATE", SELL)
    rival.run("COMMIT")
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run("COMMIT")
    assert stream().one(RICE_LEFT) == 9


def test_an_id_is_never_saved_below_one_that_a_serial_writer_has_saved(tills, stream):
    till = tills()()
    till.run("BEGIN IMMEDIATE", SALE)
    rival = stream(unsaved=True)
    rival.run("BEGIN IMMEDIATE", "INSERT INTO sales(id) VALUES (7)")
    rival.run("COMMIT")
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run("COMMIT")
    assert stream().run("SELECT id FROM sales") == [[(7,)]]


@pytest.mark.parametrize("is_told", [True, False])
def test_a_time_is_never_saved_after_a_later_one_of_a_serial_writer(tills, stream, is_told):
    till, stamp = tills()(), "UPDATE stock SET count = unixepoch('subsec') WHERE item = '{}'"
    till.run("BEGIN IMMEDIATE", stamp.format("tea") + " RETURNING count" * is_told)
    rival = stream(unsaved=True)
    rival.run("BEGIN IMMEDIATE", stamp.format("rice"))
    rival.run("COMMIT")
    if is_told:
        with pytest.raises(SqlError, match="SQLITE_BUSY"):
            till.run("COMMIT")
        assert stream().one(TEA) == 1000
    else:
        till.run("COMMIT")
        assert stream().one(TEA) >= stream().one(RICE_LEFT) > 1000


def test_a_batch_waits_its_place_and_a_client_loses_its_own_after_five_seconds(tills, stream):
    silent, began = tills()(), time.monotonic()
    silent.run("BEGIN IMMEDIATE", SALE)
    answered = time.monotonic()
    [[row]] = stream().run(SALE)
    assert began + 5 <= time.monotonic() < answered + 7
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        silent.run("COMMIT")
    assert stream().run(SALES) == [[row]]


def test_a_reader_keeps_nobody_waiting_and_keeps_its_snapshot_just_until_it_ends(tills):
    till = tills()
    reader = till()
    reader.run("BEGIN", TEA)
    transact(till(), SELL)
    # After these quick ones the long one starts on the thread that read it, and again on another.
    assert [reader.one(TEA) for _ in range(10)] == [1000] * 10
    long = f"{COUNT_TO.format(1_000_000)} SELECT max(i), ({TEA}) FROM n"
    assert reader.run(long, "COMMIT", TEA) == [[(1_000_000, 1000)], [], [(999,)]]


def test_a_resend_is_refused_whether_or_not_its_snapshot_shows_the_first(tills, stream):
    till = tills()
    early = till()
    early.run("BEGIN IMMEDIATE", naming("a"), RICE_LEFT, SELL)
    stream().run("BEGIN IMMEDIATE", naming("a"), SELL, "COMMIT")
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        early.run("COMMIT")
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        till().run("BEGIN IMMEDIATE", naming("a"))
    assert stream().one(TEA) == 999


def test_an_id_a_note_and_savepoints_go_with_the_commit(tills):
    till = tills()()
    undone = ["SAVEPOINT s", "SELECT fencepost_note('undone')", SALE, "ROLLBACK TO s"]
    transact(till, naming("b"), "SELECT fencepost_note('kept')", SELL, *undone)
    assert [commit["note"] for commit in commits(till)] == ["kept"]
    assert till.run(TEA, SALES) == [[(999,)], []]
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        transact(till, naming("b"))


def test_a_sale_cannot_share_its_commit_with_a_migration(tills):
    till = tills()()
    till.run("BEGIN IMMEDIATE", SELL)
    with pytest.raises(SqlError, match="part of the migration"):
        till.run("COMMIT", "ALTER TABLE sales ADD note")
    assert till.one(TEA) == 1000


@pytest.mark.parametrize(
    "step",
    [
        "ALTER TABLE stock ADD price",
        f"UPDATE stock SET count = count WHERE item = '{'x' * 300_000}'",
        f"{COUNT_TO.format(40_000)} INSERT INTO stock SELECT i, random() FROM n",
    ],
    ids=["schema", "text", "pins"],
)
def test_what_cannot_be_replayed_moves_to_the_turn(tills, step):
    till = tills()()
    told = transact(till, SALE, step, SELL)
    assert till.run(SALES, TEA) == [told, [(999,)]]
    assert len(commits(till)) == 1


def test_a_commit_that_a_deferred_key_refuses_can_be_mended(tills):
    till = tills()().script(
        "CREATE TABLE lines(sale REFERENCES sales DEFERRABLE INITIALLY DEFERRED)"
    )
    till.run("BEGIN IMMEDIATE", "INSERT INTO lines VALUES (1)")
    with pytest.raises(SqlError, match="FOREIGN KEY"):
        till.run("COMMIT")
    till.run(SALE, "COMMIT")
    assert till.one("SELECT count(*) FROM lines JOIN sales ON id = sale") == 1


def test_no_answer_rests_on_an_unsaved_commit_and_a_lost_tip_fails_no_sale(start_cluster, tills):
    cluster = start_cluster()
    cluster.set_transactions("concurrent")
    # Until the first commit, another node than the one that is named may yet take the lane.
    Stream(cluster.urls[0], "first").script(SCHEMA)
    doomed = sequencer(cluster)
    till = tills(cluster, cluster.nodes.index(doomed) - 1)
    make_known(till(), SALE, SELL)
    opened = [till() for _ in range(4)]
    told = [it.run("BEGIN IMMEDIATE", SALE, SELL)[1][0] for it in opened]
    home = next(it for it in cluster.nodes if it.url.endswith(opened[0].home))
    assert home is not doomed

    def replays():
        return metrics(home.url)['replays_total{outcome="same"}']

    before = replays()
    cluster.set_store_faults({"kind": "slow_down", "path": SLOTS})
    with ThreadPoolExecutor(4) as pool:
        sent = [pool.submit(it.run, "COMMIT") for it in opened]
        while replays() < before + 4:
            time.sleep(0.005)
        assert till().run("BEGIN", TEA)[1] == [(950,)]
        assert not any(it.done() for it in sent)
        doomed.kill()
        cluster.set_store_faults()
    for it in sent:
        it.result()
    assert replays() >= before + 8, "the tip was not lost"
    assert till().run(f"{SALES} WHERE id > 50", TEA) == [told, [(946,)]]
