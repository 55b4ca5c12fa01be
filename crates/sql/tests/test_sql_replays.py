"""Transactions that span requests, beside other writers."""

import random
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import libsql
import pytest
from hrana import COUNT_TO, RICE, SELL, SHOP, TEA, SqlError, naming

TAKE = f"{SELL} RETURNING count"
LONG = f"SELECT count, '{'x' * 300_000}' > '' FROM stock WHERE item = 'tea'"
SLOW = f"{COUNT_TO.format(1_000_000)} SELECT max(i), ({TEA}) FROM n"


@contextmanager
def busy(stream, sql):
    """Runs `sql` over and over through two nodes. Gives a list with an item for each time."""
    stop, done = threading.Event(), []

    def work(node):
        while not stop.is_set():
            done.append(stream(node).run(sql))

    with ThreadPoolExecutor(2) as pool:
        writers = [pool.submit(work, node) for node in range(2)]
        try:
            yield done
        finally:
            stop.set()
    assert [writer.result() for writer in writers] == [None, None]


@pytest.mark.parametrize(
    ("read", "rival", "goes_on"),
    [
        (TEA, RICE, True),
        (TEA, "CREATE INDEX by_count ON stock(count)", True),
        (TEA, "VACUUM", True),
        ("SELECT count > 0 FROM stock", SELL, True),
        ("SELECT last_insert_rowid() FROM stock WHERE item = 'tea'", RICE, True),
        (TEA, SELL, False),
        (TEA, "UPDATE stock SET count = 10.0", False),
        (TEA, "ALTER TABLE stock RENAME count TO held", False),
        ("SELECT * FROM stock", "ALTER TABLE stock ADD price", False),
        ("SELECT * FROM stock WHERE item = 'rice'", RICE, False),
        ("SELECT count(*) FROM stock", RICE, False),
        ("SELECT random() FROM stock WHERE item = 'tea'", RICE, False),
        pytest.param(LONG, RICE, False, id="too long to keep"),
        pytest.param(SLOW, RICE, False, id="too slow to run again"),
    ],
)
def test_a_late_write_fails_only_if_a_result_has_changed(till, stream, mode, read, rival, goes_on):
    # A concurrent transaction gets its random numbers again.
    goes_on |= mode == "concurrent" and "random()" in read
    till.run("BEGIN", read)
    stream(1).run(rival)
    jam = "INSERT INTO stock VALUES ('jam', 1)"
    if goes_on:
        till.run(jam)
        till.run("COMMIT")
    else:
        with pytest.raises(SqlError, match="SQLITE_BUSY"):
            till.run(jam)
    assert stream(2).one("SELECT count(*) FROM stock WHERE item = 'jam'") == goes_on


def test_an_error_is_a_result(till, stream):
    with pytest.raises(SqlError, match="no such table"):
        till.run("BEGIN", TEA, "SELECT * FROM locks")
    stream(1).run("CREATE TABLE locks(x)")
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run(SELL)


def test_a_replay_keeps_arguments_scripts_savepoints_notes_and_ids(till, stream, mode):
    sql = {"type": "store_sql", "sql_id": 1, "sql": "SELECT count FROM stock WHERE item = :item"}
    stmt = {
        "sql_id": 1,
        "named_args": [{"name": "item", "value": {"type": "text", "value": "tea"}}],
    }
    till.script("BEGIN; PRAGMA defer_foreign_keys = ON; SAVEPOINT s; -- The end.")
    till.send(sql, {"type": "execute", "stmt": stmt}, {"type": "close_sql", "sql_id": 1})
    stream(1).run(RICE)
    till.run(naming("a"), SELL, "ROLLBACK TO s", SELL)
    assert till.one("PRAGMA defer_foreign_keys") == 1
    if mode == "concurrent":
        stream(1).run("DELETE FROM stock WHERE item = 'rice'")
    till.run("COMMIT")
    assert till.one(TEA) == 9
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        till.run("BEGIN", naming("a"))


def test_a_request_that_ends_a_reader_and_then_writes_reads_its_snapshot(till, stream, mode):
    till.run("BEGIN", TEA)
    stream(1).run(SELL)
    assert till.run(TEA, "COMMIT", TAKE) == [[(10,)], [], [(8,)]]


def test_a_transaction_that_has_only_begun_keeps_nobody_waiting(till, stream):
    tills = [stream(node % 3) for node in range(6)]
    for each in tills:
        each.run("BEGIN IMMEDIATE")
    till.run(SELL)
    # Had the sale waited for them, they would have expired.
    assert [each.run(TAKE, "COMMIT")[0] for each in tills] == [[(n,)] for n in range(8, 2, -1)]


@pytest.mark.parametrize(
    ("begin", "work", "ending"),
    [
        ("BEGIN", SELL, "COMMIT"),
        ("BEGIN", TAKE, "COMMIT"),
        ("BEGIN IMMEDIATE", TAKE, "COMMIT"),
        ("BEGIN IMMEDIATE", TAKE, "ROLLBACK"),
    ],
)
def test_a_silent_writer_keeps_its_locks_for_five_seconds_and_no_longer(
    till, stream, mode, begin, work, ending
):
    began = time.monotonic()
    till.run(begin, work)
    answered = time.monotonic()
    assert stream(1).one(TAKE) == 9
    assert began + 4.9 <= time.monotonic() < answered + 7
    # Its replay gives the same results, and it has counted on no lock.
    is_saved = (mode, begin, work) == ("concurrent", "BEGIN", SELL)
    if is_saved or ending == "ROLLBACK":
        till.run(ending)
    else:
        with pytest.raises(SqlError, match="STREAM_EXPIRED" if mode == "serial" else "SQLITE_BUSY"):
            till.run(ending)
    assert stream(2).one(TEA) == 9 - is_saved


@pytest.mark.parametrize("mode", ["serial"])
def test_silence_alone_changes_nothing_and_gains_no_time(till, mode):
    [_, [(drawn,)]] = till.run(
        "BEGIN IMMEDIATE", "UPDATE stock SET count = random() RETURNING count"
    )
    time.sleep(1)
    till.run("COMMIT")
    assert till.one(TEA) == drawn
    till.run("BEGIN IMMEDIATE", SELL)
    with pytest.raises(SqlError, match=r"STREAM_EXPIRED|SQLITE_INTERRUPT"):
        for _ in range(3):
            time.sleep(2)
            till.run(SELL)


@pytest.mark.parametrize("mode", ["concurrent"])
def test_a_concurrent_transaction_for_which_nobody_waits_may_outlast_its_time(till, mode):
    [_, [(drawn,)]] = till.run(
        "BEGIN IMMEDIATE", "UPDATE stock SET count = random() RETURNING count"
    )
    time.sleep(5.1)
    assert till.run("COMMIT", TEA)[1] == [(drawn,)]


def test_a_slow_client_finishes_on_a_busy_row(till, stream):
    def sell():
        [_, [(count,)]] = till.run("BEGIN IMMEDIATE", TEA)
        time.sleep(1)
        till.run(f"UPDATE stock SET count = {count - 1}", "COMMIT")

    with busy(stream, SELL) as others:
        sell()
        sell()
    assert till.one(TEA) == 10 - 2 - len(others)


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
def test_the_python_client_reads_and_writes_on_a_busy_volume(till, stream, cluster, volume, begin):
    till.run("CREATE TABLE visits(x)")
    db = libsql.connect(f"{cluster.urls[2]}/v1/volumes/{volume}/sql/")
    with busy(stream, "INSERT INTO visits VALUES (1)"):
        for _ in range(10):
            db.execute(begin)
            [(count,)] = db.execute(TEA).fetchall()
            db.execute("UPDATE stock SET count = ?", (count - 1,))
            db.commit()
    assert till.one(TEA) == 0


@pytest.mark.parametrize("seed", range(2))
def test_transactions_on_a_busy_volume_match_a_serial_run(stream, seed):
    """Each writes what it computed from its reads, which invites lost updates and write skew."""
    schema = f"""CREATE TABLE cells(key INTEGER PRIMARY KEY, value); CREATE TABLE visits(x);
        INSERT INTO cells {COUNT_TO.format(12)} SELECT i, i FROM n"""
    first = stream().script(schema)

    def client(number):
        draws, saved, refused = random.Random(seed * 100 + number), [], 0
        while len(saved) < 15:
            till, told = stream(number % 3), []

            def run(*statements, till=till, told=told, draws=draws):
                told.extend(zip(statements, till.run(*statements), strict=True))
                time.sleep(draws.choice([0] * 40 + [0.02] * 20 + [0.6]))
                return told[-1][1]

            low, key = draws.randint(1, 12), draws.randint(1, 12)
            pair = f"SELECT total(value) FROM cells WHERE key IN ({low}, {low + 1})"
            try:
                [(total,)] = run(draws.choice(["BEGIN"] * 3 + ["BEGIN IMMEDIATE"]), pair)
                old = run(f"SELECT value FROM cells WHERE key = {key}")
                value = (int(total) * 31 + sum(value for (value,) in old) + number) % 1009
                delete = f"DELETE FROM cells WHERE key = {key}"
                run(f"REPLACE INTO cells VALUES ({key}, {value})" if value % 5 else delete)
                run(f"INSERT INTO visits VALUES ({number}) RETURNING x", "COMMIT")
            except SqlError as error:
                assert error.code in ("SQLITE_BUSY", "STREAM_EXPIRED", "UNAVAILABLE"), error
                refused += 1
            else:
                saved.append((till.lsn, told))
        return saved, refused

    with busy(stream, "INSERT INTO visits VALUES (NULL)"), ThreadPoolExecutor(6) as pool:
        saved, refused = zip(*pool.map(client, range(6)), strict=True)
    assert sum(refused) > 0, "no transaction met a conflict"
    with closing(sqlite3.connect(":memory:", isolation_level=None)) as model:
        model.executescript(schema)
        for _, told in sorted(each for one in saved for each in one):
            assert [(sql, model.execute(sql).fetchall()) for sql, _ in told] == told
        end = ["SELECT * FROM cells", "SELECT x FROM visits WHERE x NOT NULL ORDER BY rowid"]
        assert first.run(*end) == [model.execute(sql).fetchall() for sql in end]


@pytest.mark.parametrize("mode", ["concurrent"])
def test_the_count_of_changes_is_that_of_the_run_that_commits(till, stream, mode):
    till.script(f"BEGIN; {SELL} AND count = 10")
    # This waits until the first has lost its locks.
    stream(1).run(SELL)
    till.run("COMMIT")
    assert till.one("SELECT changes()") == 0


@pytest.mark.parametrize(
    ("mode", "first", "last"), [("serial", [], [SELL]), ("concurrent", [SELL], [])]
)
def test_no_replay_crosses_a_deletion(cluster, volume, till, stream, mode, first, last):
    """A serial writer would expire before the deletion got its turn, so it writes later."""
    till.run("BEGIN IMMEDIATE" if first else "BEGIN", TEA, *first)
    cluster.run("delete", volume)
    successor = stream().script(SHOP)
    with pytest.raises(SqlError, match="another commit changed"):
        till.run(*last, "COMMIT")
    assert successor.one(TEA) == 10
