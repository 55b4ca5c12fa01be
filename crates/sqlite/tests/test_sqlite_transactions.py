"""Turns, freshness, past states, notes and caches."""

import json
import os
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from urllib.request import ProxyHandler, build_opener

import pytest
from volumes import assert_sound, fails, fill, in_another_thread, one, sell, tea, uri


def event(cluster, volume, lsn):
    url = f"{cluster.urls[0]}/v1/volumes/{volume}/feed?after={lsn - 1}"
    with build_opener(ProxyHandler({})).open(url) as feed:
        return next(json.loads(line[5:]) for line in feed if line.startswith(b"data:"))


def test_shells_without_a_busy_timeout_wait_their_turn(shell, shop):
    sale = "UPDATE stock SET count = count - 1;\n"
    script = (sale + f"BEGIN IMMEDIATE; {sale} COMMIT;\n") * 10
    with ThreadPoolExecutor(9) as pool:
        runs = list(pool.map(lambda index: shell(script, node=index % 3), range(9)))
    assert [(run.returncode, run.stderr) for run in runs] == [(0, "")] * 9
    assert tea(shop) == 10 - 9 * 20


def test_a_writer_without_a_busy_timeout_waits_for_a_slow_one(connect, shop):
    # The timeout is for nodes that fail, and none does.
    waiting = connect(1, timeout=2)
    waiting.execute("PRAGMA busy_timeout = 0")
    shop.execute("BEGIN IMMEDIATE")
    with ThreadPoolExecutor(1) as pool:
        doubled = pool.submit(waiting.execute, "UPDATE stock SET count = count * 2")
        # Longer than a node takes to answer any one request.
        time.sleep(11)
        assert tea(connect(2)) == 10
        sell(shop)
        shop.execute("COMMIT")
        doubled.result()
    assert tea(shop) == 18


def test_a_thread_does_not_wait_for_itself(connect, shop):
    second = connect(1)
    second.execute("PRAGMA busy_timeout = 0")
    shop.execute("BEGIN IMMEDIATE")
    with fails("SQLITE_BUSY"):
        sell(second)
    shop.execute("ROLLBACK")
    sell(second)
    assert tea(shop) == 9


def test_a_statement_that_outlasts_its_turn_runs_again_and_applies_once(connect, shop):
    slow, seen = connect(1, turn=0.2), []

    def overtaken(count):
        seen.append(count)
        if len(seen) == 1:
            in_another_thread(sell, shop)
        return count * 2

    slow.create_function("overtaken", 1, overtaken)
    assert slow.execute("UPDATE stock SET count = overtaken(count)").rowcount == 1
    assert (seen, tea(shop)) == ([10, 9], 18)

    seen.clear()
    slow.execute("BEGIN")
    slow.execute("UPDATE stock SET count = overtaken(count) RETURNING count").fetchall()
    with fails("SQLITE_BUSY_SNAPSHOT"):
        slow.execute("COMMIT")
    assert (seen, tea(slow)) == ([18], 17)


@contextmanager
def busy_tills(connect, nodes=3, autocommit=False):
    """Six tills sell meanwhile, and none may fail. Gives a list that ends up with their counts."""
    stop, counts = threading.Event(), []

    def keep_selling(db):
        sold = 0
        while not stop.is_set():
            if not autocommit:
                db.execute("BEGIN IMMEDIATE")
            sell(db)
            db.commit()
            sold += 1
        return sold

    with ThreadPoolExecutor(6) as pool:
        tills = [pool.submit(keep_selling, connect(index % nodes)) for index in range(6)]
        try:
            yield counts
        finally:
            stop.set()
    counts += [till.result() for till in tills]


@pytest.mark.parametrize("autocommit", [False, True])
def test_a_deferred_transaction_that_keeps_trying_gets_through(connect, shop, autocommit):
    restocked = 0
    with busy_tills(connect, autocommit=autocommit) as sold:
        for _ in range(20):
            shop.execute("BEGIN")
            try:
                shop.execute("UPDATE stock SET count = ?", [tea(shop) + 100])
                shop.execute("COMMIT")
                restocked += 1
            except sqlite3.OperationalError as error:
                assert error.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"
                shop.rollback()
    assert restocked >= 5
    assert tea(shop) == 10 + 100 * restocked - sum(sold)


def test_transactions_that_save_nothing_among_busy_writers(connect, shop):
    slow = connect(1, turn=0.001)
    with busy_tills(connect) as sold:
        for db, end in [(db, end) for db in (shop, slow) for end in ("COMMIT", "ROLLBACK")] * 10:
            db.execute("BEGIN IMMEDIATE")
            seen = tea(db)
            time.sleep(0.005)
            db.execute(end)
            assert tea(connect(2, lsn=one(db, "SELECT fencepost_lsn()"))) == seen
            with fails("SQLITE_CONSTRAINT_PRIMARYKEY"):
                db.execute("INSERT INTO stock VALUES('tea', 0)")
    assert tea(shop) == 10 - sum(sold)


@pytest.mark.parametrize("megabytes", [3, 40])
@pytest.mark.parametrize("nodes", [1, 3])
def test_large_transactions_and_schema_changes_among_busy_writers(connect, shop, megabytes, nodes):
    # On one node the tills follow the large transaction in the same turn.
    with busy_tills(connect, nodes=nodes) as sold:
        for step in range(3):
            shop.executescript(f"BEGIN IMMEDIATE; CREATE TABLE t{step}(x)")
            fill(shop, f"t{step}", 10 * megabytes, size=100_000)
            shop.execute("COMMIT")
        for _ in range(5):
            shop.executescript("CREATE TABLE IF NOT EXISTS u(x); DROP TABLE IF EXISTS u")
        shop.executescript("DROP TABLE t0; DROP TABLE t1; VACUUM")
    assert (tea(shop), one(shop, "SELECT count(*) FROM t2")) == (10 - sum(sold), 10 * megabytes)
    assert_sound(shop)


def test_a_read_sees_every_commit_acknowledged_before_it(connect, shop):
    connections = [shop, connect(1), connect(2)]
    for sold in range(1, 61):
        sell(connections[sold % 3])
        assert [tea(db) for db in connections] == [10 - sold] * 3


@pytest.mark.parametrize("commits", [1200, 8400])
def test_a_cache_that_is_far_behind(start_cluster, connect, commits):
    cluster = start_cluster(nodes=1, latency="0")
    reader = connect(on=cluster)
    reader.execute("CREATE TABLE t(x)")
    fill(reader, "t", commits, size=100)

    def overwrite(part):
        db = connect(on=cluster, unsaved=1)
        for row in range(part * commits // 24, (part + 1) * commits // 24):
            db.execute("UPDATE t SET x = zeroblob(100) WHERE rowid = ?", [row + 1])

    unchanged = "SELECT count(*) FROM t WHERE x != zeroblob(100)"
    assert one(reader, unchanged) == commits
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(overwrite, range(24)))
    assert one(reader, unchanged) == 0


def test_writing_while_a_query_is_running(connect, shop):
    shop.execute("CREATE TABLE t(x)")
    fill(shop, "t", 20)
    for _ in shop.execute("SELECT x FROM t"):
        sell(shop)
    assert tea(connect(1)) == -10


def test_a_past_state_opens_read_only(connect, cluster, volume, shop):
    before = one(shop, "SELECT fencepost_lsn()")
    sell(shop)
    time_of_before = event(cluster, volume, before)["time"]
    for past in connect(1, lsn=before), connect(2, time=time_of_before):
        assert (tea(past), one(past, "SELECT fencepost_lsn()")) == (10, before)
        assert one(past, "SELECT fencepost_head()") == before + 1
        with fails("SQLITE_READONLY"):
            sell(past)
    assert one(connect(lsn=0), "SELECT count(*) FROM sqlite_schema") == 0
    with fails("SQLITE_CANTOPEN"):
        connect(lsn=before + 2)


def test_a_note_goes_with_one_commit(cluster, volume, shop):
    def note_of_a_sale():
        sell(shop)
        shop.commit()
        return event(cluster, volume, one(shop, "SELECT fencepost_lsn()")).get("note") or None

    one(shop, "SELECT fencepost_note(?)", "100% té\n%s")
    assert [note_of_a_sale(), note_of_a_sale()] == ["100% té\n%s", None]
    shop.executescript("BEGIN IMMEDIATE; SELECT fencepost_note('undone'); ROLLBACK")
    assert note_of_a_sale() is None
    shop.executescript("BEGIN; SELECT fencepost_note('kept')")
    assert note_of_a_sale() == "kept"
    with pytest.raises(sqlite3.Error, match="at most 1024 bytes"):
        one(shop, "SELECT fencepost_note(?)", "x" * 1025)


def test_a_transaction_that_changes_nothing_makes_no_commit(shop):
    shop.executescript("BEGIN IMMEDIATE; COMMIT; UPDATE stock SET count = 0 WHERE item = 'none'")
    shop.executescript("PRAGMA cache_size = 5; BEGIN; CREATE TABLE t(x)")
    fill(shop, "t", 500)
    shop.execute("ROLLBACK")
    assert one(shop, "SELECT fencepost_head()") == 1
    assert_sound(shop)


def test_only_the_changed_bytes_are_sent(cluster, volume, shop):
    sell(shop)
    lines = cluster.run("follow", volume, "--after", "1", "--json", "--detail=changes", "--limit=1")
    assert 0 < len(lines) < 1000


def test_data_version_tells_of_others_commits_alone(connect, shop):
    tea(shop)
    version = one(shop, "PRAGMA data_version")
    sell(shop)
    assert one(shop, "PRAGMA data_version") == version
    sell(connect(1))
    assert one(shop, "PRAGMA data_version") != version


def test_a_restore_brings_the_same_counters_back_with_other_content(connect, cluster, volume, shop):
    # The schema then spans several pages, and its root is the same in both versions.
    shop.executescript("".join(f"CREATE TABLE t{n}({'c' * 500});" for n in range(20)))
    base = one(shop, "SELECT fencepost_lsn()")
    shop.executescript("CREATE TABLE a(x); INSERT INTO a VALUES('old')")
    assert one(shop, "SELECT x FROM a") == "old"
    cluster.run("restore", volume, "--lsn", str(base))
    connect(1).executescript("CREATE TABLE b(x); INSERT INTO b VALUES('new')")
    with pytest.raises(sqlite3.Error, match="no such table: a"):
        shop.execute("INSERT INTO a VALUES('astray')")
    shop.executescript("CREATE INDEX bx ON b(x); INSERT INTO b VALUES('newer')")
    assert one(connect(2), "SELECT group_concat(x) FROM b INDEXED BY bx") == "new,newer"
    assert_sound(shop)


def test_a_deleted_volume_starts_again_empty(connect, cluster, volume, shop):
    cluster.run("delete", volume)
    assert one(shop, "SELECT count(*) FROM sqlite_schema") == 0
    shop.executescript("CREATE TABLE t(x); INSERT INTO t VALUES(1)")
    assert one(connect(1), "SELECT x FROM t") == 1


def test_an_export_is_an_ordinary_file_and_imports_again(connect, cluster, volume, shop, tmp_path):
    path = tmp_path / "export.db"
    shop.execute("CREATE TABLE t(x)")
    fill(shop, "t", 3000)
    cluster.run("export", volume, path)
    with closing(sqlite3.connect(path, isolation_level=None)) as local:
        assert list(local.iterdump()) == list(shop.iterdump())
        assert_sound(local)
        sell(local)
    cluster.run("import", f"{volume}-copy", path)
    assert tea(connect(name=f"{volume}-copy")) == 9


def test_a_transaction_larger_than_every_cache_and_any_request(connect):
    db = connect(page_cache="1MiB")
    db.executescript("CREATE TABLE t(x); BEGIN")
    fill(db, "t", 800, size=100_000)
    db.execute("COMMIT")
    db.executescript("BEGIN; SAVEPOINT s; UPDATE t SET x = zeroblob(100000); ROLLBACK TO s; COMMIT")
    assert one(connect(1), "SELECT count(DISTINCT substr(x, -16)) FROM t") == 800
    assert_sound(db)


@pytest.mark.parametrize("inherited", [False, True])
def test_forked_children_each_count(cluster, volume, shop, inherited):
    def child():
        db = shop if inherited else sqlite3.connect(uri(volume, cluster.urls[1]), uri=True)
        sell(db)
        db.commit()
        db.close()

    assert [wait(pid) for pid in [fork(child) for _ in range(4)]] == [0] * 4
    sell(shop)
    assert tea(shop) == 5


def test_a_forked_child_cannot_commit_its_parents_transaction(shop):
    def child():
        with fails("SQLITE_IOERR"):
            shop.execute("COMMIT")
        shop.close()

    shop.execute("BEGIN IMMEDIATE")
    sell(shop)
    assert wait(fork(child)) == 0
    sell(shop)
    shop.execute("COMMIT")
    assert (tea(shop), one(shop, "SELECT fencepost_head()")) == (8, 2)


def fork(work):
    pid = os.fork()
    if pid == 0:
        try:
            work()
            os._exit(0)
        finally:
            os._exit(1)
    return pid


def wait(pid):
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
