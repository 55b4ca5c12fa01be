"""What a till is told of a transaction is what became of it."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from hrana import LANES, RICE, SELL, SHOP, SLOTS, TEA, SqlError, Stream, naming, sequencer

NAME = naming("a")


def fork(till, node=None):
    """Another client with the same baton, as after an answer that was lost."""
    twin = Stream(node or till.node, till.volume)
    twin.baton = till.baton
    return twin


def send_until_saved(till):
    for _ in range(20):
        try:
            return till.run("BEGIN IMMEDIATE", NAME, SELL, "COMMIT")
        except SqlError as error:
            if error.code == "ALREADY_SAVED":
                return None
            time.sleep(0.2)
    pytest.fail("the sale is not saved")


@pytest.mark.parametrize("state", ["in its turn", "has given way", "in flight"])
def test_an_id_counts_in_a_commit_with_the_bytes_of_a_lost_one(own_cluster, stream, state):
    is_in_flight = state == "in flight"
    stream(on=own_cluster).script(SHOP)
    first = own_cluster.nodes.index(sequencer(own_cluster))
    holder, late, again = (
        own_cluster.nodes[first - 1],
        *(stream(first - n, own_cluster, unsaved=True) for n in (1, 2)),
    )
    assert late.one(TEA) == again.one(TEA) == 10
    own_cluster.set_store_faults({"kind": "slow_down", "path": SLOTS})
    with ThreadPoolExecutor(2) as pool:
        pool.submit(stream(first, own_cluster).run, SELL)
        # A failed request drops its turn at once, where ROLLBACK would wait for the lost sale.
        for _ in range(100):
            if late.run("BEGIN IMMEDIATE", NAME, SELL, TEA)[3] == [(8,)]:
                break
            with pytest.raises(SqlError, match="infinite"):
                late.run("SELECT 9e999")
        assert late.baton
        own_cluster.set_store_faults({"kind": "slow_down", "path": LANES})
        if state == "has given way":
            time.sleep(0.7)
        if is_in_flight:
            commit = pool.submit(late.run, "COMMIT")
            time.sleep(0.1)
            holder.pause()
        own_cluster.nodes[first].kill()
        own_cluster.set_store_faults()
        send_until_saved(again)
        left = again.one(TEA)
        holder.resume()
        with suppress(SqlError):
            commit.result() if is_in_flight else late.run("COMMIT")
    assert again.one(TEA) == left


@pytest.mark.parametrize("begin", [[], ["BEGIN"]])
def test_a_rollback_to_an_earlier_savepoint_leaves_the_id_unused(till, begin):
    undone = "SAVEPOINT Sale", "SAVEPOINT part", NAME, SELL, "RELEASE part", "ROLLBACK TO sale"
    for statement in *begin, *undone, "COMMIT":
        till.run(statement)
    till.run("BEGIN", NAME, SELL, "COMMIT")
    assert till.one(TEA) == 9


def test_an_undone_id_comes_back_with_a_write_only_under_its_savepoint(till):
    first_try = "SAVEPOINT sale", NAME, SELL, "ROLLBACK TO sale"
    till.run("BEGIN", *first_try, "RELEASE sale", RICE, "COMMIT")
    till.run(*first_try, "SAVEPOINT t", SELL, "ROLLBACK TO t", "RELEASE t", SELL, "RELEASE sale")
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        till.run("BEGIN", NAME)
    assert till.one(TEA) == 9


def test_a_rollback_to_a_savepoint_brings_back_the_note_before_it(cluster, volume, till):
    before, after = (f"SELECT fencepost_note('{text}')" for text in ("tea", "rice"))
    till.run("BEGIN", before, SELL, "SAVEPOINT s", after, RICE, "ROLLBACK TO s", "COMMIT")
    log = cluster.run("log", volume)
    assert "tea" in log and "rice" not in log


def test_a_note_from_before_begin_outlasts_a_rollback_to_a_savepoint(cluster, volume, till):
    till.run("SELECT fencepost_note('tea')", "BEGIN", "SAVEPOINT s", RICE)
    till.run("ROLLBACK TO s", SELL, "COMMIT")
    assert "tea" in cluster.run("log", volume)


@pytest.mark.parametrize("node", [0, 1])
def test_a_commit_that_is_sent_twice_is_not_called_unsaved(cluster, till, node):
    till.run("BEGIN", SELL)
    twin = fork(till, cluster.urls[node])
    till.run("COMMIT")
    till.run(RICE)
    with pytest.raises(SqlError, match=r"OUTCOME_UNKNOWN.* at LSN 2;"):
        twin.run("COMMIT")


def test_a_second_commit_waits_for_a_first_that_waits_for_its_turn(till, stream):
    till.run("BEGIN", TEA)
    # With a statement before its BEGIN it cannot be replayed, and so keeps its turn.
    (rival := stream()).run(TEA, "BEGIN IMMEDIATE", RICE)

    def commit(twin):
        try:
            twin.run(SELL, "COMMIT")
        except SqlError as error:
            return error.code
        return "ok"

    with ThreadPoolExecutor(2) as pool:
        codes = pool.map(commit, [fork(till), fork(till)])
        time.sleep(1.5)
        rival.run("ROLLBACK")
    assert sorted(codes) == ["OUTCOME_UNKNOWN", "ok"] and stream().one(TEA) == 9


def test_a_commit_is_looked_for_when_its_holder_is_dead(own_cluster, stream):
    saved, unsaved = stream(0, own_cluster).script(SHOP), stream(0, own_cluster)
    saved.run("BEGIN", SELL)
    twin = fork(saved, own_cluster.urls[1])
    saved.run("COMMIT")
    unsaved.run("BEGIN", SELL)
    own_cluster.nodes[0].kill()
    with pytest.raises(SqlError, match=r"OUTCOME_UNKNOWN.* at LSN 2;"):
        twin.run("COMMIT")
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        fork(unsaved, own_cluster.urls[1]).run("COMMIT")
    assert stream(1, own_cluster).one(TEA) == 9


def test_a_sale_on_a_stream_with_stored_sql_is_settled_if_its_holder_freezes(own_cluster, stream):
    stream(on=own_cluster).script(SHOP)
    first = own_cluster.nodes.index(sequencer(own_cluster))
    till, near = stream(first - 1, own_cluster), own_cluster.urls[first]
    sale = {"type": "execute", "stmt": {"sql_id": 1}}
    till.send({"type": "store_sql", "sql_id": 1, "sql": SELL})
    till = fork(till, near)
    till.send(sale)
    own_cluster.nodes[first - 1].pause()
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        till.send(sale)
    own_cluster.nodes[first - 1].resume()
    assert stream(first - 1, own_cluster).run("BEGIN IMMEDIATE", TEA, "COMMIT")[1] == [(9,)]


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize("text_bytes", [0, 17 << 20])
def test_a_request_that_is_refused_unread_ends_its_transaction(cluster, till, node, text_bytes):
    till.run("BEGIN", SELL)
    statement = {"sql": "SELECT ?" + " " * text_bytes, "args": [{"type": "float", "value": None}]}
    body = {"requests": [{"type": "execute", "stmt": statement}], "baton": till.baton}
    with pytest.raises(SqlError, match="TOO_LARGE" if text_bytes else "INVALID"):
        fork(till, cluster.urls[node]).post("v3/pipeline", json.dumps(body).encode())
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        till.run("COMMIT")
    assert till.one(TEA) == 10


def test_a_saved_commit_is_not_called_expired_by_a_node_without_the_bucket(start_cluster, stream):
    cluster = start_cluster(nodes=1)
    till = stream(on=cluster).script(SHOP)
    till.run("BEGIN", SELL)
    twin = fork(till)
    till.run("COMMIT")
    cluster.set_store_faults({"kind": "hang"})
    # After 8 s of that, a node without tokens takes no requests.
    for _ in range(10):
        time.sleep(1)
        with pytest.raises(SqlError, match="UNAVAILABLE") as refusal:
            stream(on=cluster).run(TEA)
        if "cannot read its object store" in str(refusal.value):
            break
    else:
        pytest.fail("the node takes requests")
    with pytest.raises(SqlError, match="OUTCOME_UNKNOWN"):
        twin.run("COMMIT")
