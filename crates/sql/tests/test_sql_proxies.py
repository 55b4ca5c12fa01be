"""A proxy in front of a home cannot make a sale apply twice."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, suppress

import pytest
from hrana import COUNT_TO, SELL, SHOP, TEA, SqlError, Stream, naming, sequencer
from sidecar import Sidecar


@pytest.mark.parametrize("status", [502, 408])
def test_a_proxys_error_does_not_make_a_passed_sale_run_again(start_cluster, stream, status):
    cluster = start_cluster(nodes=1)
    Stream(cluster.urls[0], "elsewhere").script(SHOP)
    with Sidecar(cluster) as sidecar:
        cluster.add_node("--advertise", sidecar.address)
        stream(1, cluster).script(f"{SHOP}; CREATE TABLE ballast AS SELECT zeroblob(4000000)")
        till = stream(0, cluster)
        assert (till.one(TEA), till.home) == (10, sidecar.address)
        sidecar.status = status
        assert till.one(f"{SELL} RETURNING count") == 9
        assert sidecar.replaced
        sidecar.status = None
        assert till.one(TEA) == 9


@pytest.fixture
def cut_off(start_cluster, stream):
    """Runs statements on the last node, which the others then cannot dial. Gives the cluster,
    that stream, and one with its baton on the node that is neither holder nor sequencer."""

    def start(*statements):
        cluster = start_cluster(nodes=2)
        Stream(cluster.urls[0], "elsewhere").script(SHOP)
        other = 1 - cluster.nodes.index(sequencer(cluster))
        with Sidecar(cluster) as sidecar:
            cluster.add_node("--advertise", sidecar.address)
            till, twin = stream(2, cluster).script(SHOP), stream(other, cluster)
            till.run(*statements)
        twin.baton = till.baton
        return cluster, till, twin

    return start


def test_a_commit_is_not_called_unsaved_while_it_runs_out_of_reach(cut_off):
    _, till, twin = cut_off(TEA, "BEGIN", SELL)
    last = f"{COUNT_TO.format(10**15)} SELECT count(*) FROM n", "COMMIT"
    with ThreadPoolExecutor(2) as pool:
        pool.submit(till.run, *last)
        second = pool.submit(twin.run, *last)
        # The first keeps its turn for 5 s, and a refusal would hold only until the next sequencer.
        assert not wait([second], timeout=1).done
    assert second.exception().code == "STREAM_EXPIRED"


def test_a_commit_that_was_called_unsaved_is_not_saved_under_the_next_sequencer(cut_off):
    cluster, late, twin = cut_off("BEGIN", TEA)
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        twin.run(SELL, "COMMIT")
    sequencer(cluster).stop()
    twin.one(TEA)
    with suppress(SqlError):
        late.run(SELL, "COMMIT")
    assert twin.one(TEA) == 10
    assert len(cluster.keys("bans/")) == 1
    cluster.run("verify")


@pytest.mark.parametrize("refused", ["SELECT 1", float("nan")])
@pytest.mark.parametrize("changes_sequencer", [False, True])
def test_a_transaction_that_a_refusal_has_ended_out_of_reach_is_never_saved(
    cut_off, refused, changes_sequencer
):
    cluster, late, twin = cut_off("BEGIN", SELL)
    with pytest.raises(SqlError, match=r"STREAM_EXPIRED|INVALID"):
        twin.run(refused)
    if changes_sequencer:
        sequencer(cluster).stop()
        twin.one(TEA)
    with pytest.raises(SqlError, match=r"STREAM_EXPIRED|SQLITE_BUSY"):
        late.run(TEA)
        late.run("COMMIT")
    assert twin.one(TEA) == 10


def test_a_saved_sale_whose_replay_lacks_its_pages_is_not_called_a_resend(
    start_cluster, stream, volume, tmp_path
):
    with closing(sqlite3.connect(tmp_path / "shop.db")) as file:
        file.executescript(f"{SHOP}; CREATE TABLE ballast AS SELECT randomblob(20000000)")
    cluster = start_cluster(nodes=1)
    cluster.run("import", volume, tmp_path / "shop.db")
    with Sidecar(cluster) as sidecar:
        cluster.add_node("--advertise", sidecar.address)
        stream(1, cluster).run("BEGIN", SELL, "ROLLBACK")
        cluster.set_store_faults({"kind": "hang", "path": ".upload"})
        sidecar.status = 502
        with pytest.raises(SqlError, match=r"OUTCOME_UNKNOWN.* saved at LSN 2"):
            stream(0, cluster).run("BEGIN", naming("a"), SELL, "COMMIT")
