"""An id is found however old it is, and one that cannot be looked for is not taken for new."""

import random
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError

import pytest
from hrana import HTTP, SELL, SHOP, TEA, SqlError, Stream, naming
from test_sql_cold import segment_reads, store_count, wait_until
from test_sql_resends import saved_at

import fencepost

UNREADABLE = r"OUTCOME_UNKNOWN.* deleted or damaged"
# More than a node reads in a turn.
LONG_COMMITS = 4800
# Over twice a volume's places for prefetch runs, each of which may take 5 s.
CROWD = 140


def sale(name, base=0):
    return "BEGIN IMMEDIATE", naming(name, base), SELL, "COMMIT"


def restart(node, through=()):
    node.stop()
    node.start(through)


def restart_cold(cluster):
    [node] = cluster.nodes
    node.stop()
    shutil.rmtree(cluster.folder / "node-0")
    node.start()


def cold_reruns(url):
    with HTTP.open(f"{url}/metrics") as answer:
        counts = re.findall(r'reruns\w*{\w+="cold"} (\d+)', answer.read().decode())
    return sum(map(int, counts))


def with_clock(offset):
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return "env", f"LD_PRELOAD={library}", f"FAKETIME={offset}", "DONT_FAKE_MONOTONIC=1"


def test_a_sale_whose_commit_has_expired_does_not_apply_again_by_any_clock(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    [node] = cluster.nodes
    restart(node, with_clock("-12m"))
    till = Stream(node.url, "shop").script(f"{SHOP}; CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
    till.run(*sale("a", base=1))
    till.run("INSERT INTO t VALUES (1, 1)")
    cluster.run("retention", "1s", "--short")
    # Every commit that expires must look old, or a node that went by clocks would have its doubts.
    restart(node, with_clock("-12m"))
    with fencepost.Client(cluster.urls) as client, pytest.raises(fencepost.Expired):
        while True:
            till.run("REPLACE INTO t VALUES (1, randomblob(1000))")
            time.sleep(0.3)
            client.snapshot("shop", 2)
    refusals = []
    for through in (), with_clock("+12m"):
        restart(node, through)
        try:
            till.run(*sale("a", base=1))
        except SqlError as error:
            refusals.append(str(error))
        assert till.one(TEA) == 9
    assert [bool(re.search(UNREADABLE, it)) for it in refusals] == [True, True], refusals
    assert "ahead of the object store's" in node.log.read_text()
    till.run(*sale("b", base=till.lsn))


@pytest.fixture
def long_history(start_cluster):
    """A cold node, and a till whose sale `a` is at LSN 2, long before the head."""
    cluster = start_cluster(nodes=1, latency="0")
    url = cluster.urls[0]
    till = Stream(url, "shop").script(f"{SHOP}; CREATE TABLE t AS SELECT 0 n")
    till.run(*sale("a", base=1))
    with ThreadPoolExecutor(16) as pool:
        # A log of one block also serves as its pages, so reading those would cache it.
        visit = "UPDATE t SET n = randomblob(500)"
        list(pool.map(lambda _: Stream(url, "shop").run(visit), range(LONG_COMMITS)))
    restart_cold(cluster)
    till.run(SELL)
    return cluster, till


def test_a_sale_long_before_the_end_of_an_erased_history_is_found(long_history, binary):
    cluster, till = long_history
    [node], env = cluster.nodes, cluster.env | {"FENCEPOST_STORE": cluster.store_url}
    # A node that starts looks for erasures at its first flush, and needs no command to go on.
    node.stop()
    with subprocess.Popen([binary, "erase", "shop"], env=env, stderr=subprocess.PIPE) as erase:
        assert erase.stderr.readline().startswith(b"Waiting")
        erase.kill()
    node.start()
    with fencepost.Client(cluster.urls) as client, pytest.raises(fencepost.Expired):
        while True:
            till.run("UPDATE t SET n = randomblob(500)")
            time.sleep(0.3)
            client.snapshot("shop", LONG_COMMITS)
    deadline = time.monotonic() + 60
    while True:
        with pytest.raises(SqlError) as refusal:
            Stream(node.url, "shop").run(*sale("a", base=1))
        if refusal.value.code != "UNAVAILABLE" or time.monotonic() > deadline:
            break
        time.sleep(0.3)
    assert (refusal.value.code, refusal.value.body.get("lsn")) == ("ALREADY_SAVED", 2)
    assert till.one(TEA) == 8


def test_a_long_search_keeps_nobody_waiting_and_serves_every_old_id(long_history):
    cluster, till = long_history
    url, head = cluster.urls[0], till.lsn
    till.run(*sale("b", base=head))
    cluster.set_store_faults({"kind": "hang", "path": "/shards/"})
    with ThreadPoolExecutor(4) as pool:
        resend = pool.submit(saved_at, Stream(url, "shop"), *sale("a", base=1))
        late = [pool.submit(Stream(url, "shop").run, *sale(n, base=1)) for n in range(3)]
        wait_until(lambda: store_count(cluster, "faulted"))
        # An open transaction cannot leave its turn and start again, so its client must.
        till.run("BEGIN IMMEDIATE")
        with pytest.raises(SqlError, match=r"UNAVAILABLE.* still looking"):
            till.run(naming("a", base=1))
        till.run(*sale("c", base=head))
        assert not any(sending.done() for sending in [resend, *late])
        cluster.set_store_faults()
    assert resend.result() == 2 and all(sending.result() for sending in late)
    cluster.set_store_faults({"kind": "hang", "path": "/shards/"})
    for base in range(1, head, 1000):
        till.run(*sale("d", base))
        assert saved_at(Stream(url, "shop"), *sale("d", base)) == till.lsn
    assert till.one(TEA) == -2


def test_a_crowd_with_old_ids_keeps_no_cold_writer_waiting(long_history):
    cluster, till = long_history
    url = cluster.urls[0]
    head = till.lsn
    till.run(SELL)
    cluster.set_store_faults({"kind": "hang", "path": "/shards/"})
    before = cold_reruns(url)
    with ThreadPoolExecutor(CROWD) as pool:
        late = [pool.submit(Stream(url, "shop").run, *sale(n, base=1)) for n in range(CROWD)]
        wait_until(lambda: cold_reruns(url) >= before + CROWD)
        # The first sale with a recent id needs a prefetch run too, and nothing from the bucket.
        till.run(*sale("b", base=head))
        assert cold_reruns(url) > before + CROWD
        assert not any(sending.done() for sending in late)
        cluster.set_store_faults()
    assert all(sending.result() for sending in late)


def test_a_long_search_goes_on_between_the_sendings_of_an_open_transaction(long_history):
    _, till = long_history

    def is_answered():
        till.run("BEGIN IMMEDIATE")
        try:
            return till.run(naming("new", base=1))
        except SqlError as error:
            assert "still looking" in str(error)

    assert not is_answered()
    wait_until(is_answered)
    till.run(SELL, "COMMIT")
    assert saved_at(till, *sale("new", base=1)) == LONG_COMMITS + 4


def test_an_id_outlasts_a_restore_a_deletion_and_an_import(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, latency="0")
    till = Stream(cluster.urls[0], "shop").script(SHOP)
    cluster.run("export", "shop", tmp_path / "shop.db")
    till.run(*sale("a", base=1))
    for command, *args in ("restore", "--lsn", "1"), ("delete",), ("import", tmp_path / "shop.db"):
        cluster.run(command, "shop", *args)
        assert saved_at(till, *sale("a", base=1)) == 2
        restart_cold(cluster)
        assert saved_at(till, *sale("a", base=1)) == 2
    till.run(*sale("b", base=1))
    assert (till.lsn, till.one(TEA)) == (6, 9)


def test_a_cold_node_finds_an_id_without_the_pages_of_later_commits(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    [node] = cluster.nodes
    till = Stream(node.url, "shop").script(f"{SHOP}; CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
    till.run(*sale("a"))
    for _ in range(400):
        till.run("REPLACE INTO t VALUES (1, randomblob(200000))")
    restart_cold(cluster)
    till.one(TEA)
    before = segment_reads(cluster)
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        till.run(*sale("a"))
    assert segment_reads(cluster) - before < 10


def damage(cluster, needle):
    """Changes the first copy of some bytes in each segment, and says whether there was one."""
    found = False
    for key in cluster.keys("shards/"):
        if needle in (content := cluster.s3("GET", key)):
            cluster.s3("PUT", key, content.replace(needle, needle[::-1], 1))
            found = True
    return found


def test_a_damaged_commit_hides_no_other_id(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    [node], draws = cluster.nodes, random.Random(1)
    till = Stream(node.url, "shop").script(f"{SHOP}; CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
    till.run(*sale("a"))
    blobs = [draws.randbytes(3000) for _ in range(400)]
    for blob in blobs:
        till.run(f"REPLACE INTO t VALUES (1, x'{blob.hex()}')")
    node.stop()
    assert damage(cluster, blobs[200][1000:1016])
    shutil.rmtree(cluster.folder / "node-0")
    node.start()
    till.run(SELL)
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        till.run(*sale("a"))
    with pytest.raises(SqlError, match=UNREADABLE):
        till.run(*sale("c"))
    # A search for this one would first start before the damage.
    till.run(*sale("d", base=250))
    assert till.one(TEA) == 7


@pytest.mark.long
def test_a_resend_of_an_expired_sale_waits_for_no_turn(start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    cluster.run("retention", "1s", "--short")
    restart(cluster.nodes[0])
    till = Stream(cluster.urls[0], "shop").script(
        f"{SHOP}; CREATE TABLE t(id INTEGER PRIMARY KEY, x)"
    )
    for name in "abc":
        till.run(*sale(name, base=1))

    def has_expired():
        for _ in range(40):
            till.run("REPLACE INTO t VALUES (1, randomblob(50000))")
        try:
            HTTP.open(f"{till.node}/v1/volumes/shop?lsn=5").close()
        except HTTPError as error:
            return error.code == 410

    # A pass of retention may be a minute away.
    while not has_expired():
        time.sleep(0.1)
    with pytest.raises(SqlError, match=f"ALREADY_SAVED|{UNREADABLE}"):
        till.run(*sale("a", base=1))


def test_an_id_that_cannot_be_looked_for_is_told_an_lsn_for_the_next(till):
    with pytest.raises(SqlError, match="cannot be looked for"):
        till.run(*sale("a", base=7))
    assert till.lsn == 1
    till.run(*sale("b", base=till.lsn))
