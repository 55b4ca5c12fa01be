"""A `with` block on `fencepost.connect` saves all or nothing, whatever ends its transaction."""

import signal
import sqlite3
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import pytest

import fencepost

MODES = [{}, {"isolation_level": None}]
if sys.version_info >= (3, 12):
    MODES += [{"autocommit": False}, {"autocommit": True}]
CLASH = "INSERT OR ROLLBACK INTO ledger VALUES ('first')"


@pytest.fixture
def connect(extension, cluster, volume):
    with ExitStack() as stack:

        def connect(autocommit=None, **more):
            db = fencepost.connect(volume, cluster.urls, check_same_thread=False, **more)
            if autocommit is not None:
                db.autocommit = autocommit
            return stack.enter_context(closing(db))

        connect().executescript("CREATE TABLE ledger(side UNIQUE); CREATE TABLE visits(x)")
        connect().executescript("INSERT INTO ledger VALUES ('first')")
        yield connect


def book(db, side):
    db.execute("INSERT INTO ledger VALUES (?)", [side])


def sides(db):
    return [side for (side,) in db.execute("SELECT side FROM ledger WHERE rowid > 1")]


def undone():
    return pytest.raises(sqlite3.OperationalError, match="block was rolled back")


def fill_up(db):
    db.execute("PRAGMA max_page_count = 10")
    db.execute("INSERT INTO visits VALUES (zeroblob(99999))")


def fail_in_a_fetch(db):
    db.execute("SELECT scarce(rowid) FROM ledger ORDER BY rowid").fetchall()


def scarce(row):
    if row > 1:
        raise MemoryError


FAILURES = {"clash": lambda db: db.execute(CLASH), "full": fill_up, "fetch": fail_in_a_fetch}


@pytest.mark.parametrize("mode", MODES, ids=str)
@pytest.mark.parametrize("failure", FAILURES)
def test_a_block_saves_nothing_after_its_transaction_is_rolled_back(connect, mode, failure):
    db = connect(**mode)
    db.create_function("scarce", 1, scarce)
    with undone(), db:
        book(db, "debit")
        with pytest.raises((sqlite3.Error, MemoryError)):
            FAILURES[failure](db)
        for go_on in (
            lambda: book(db, "credit"),
            lambda: db.executemany("INSERT INTO ledger VALUES (?)", [["credit"]]),
            lambda: db.executescript("INSERT INTO ledger VALUES ('credit')"),
            lambda: db.execute("DROP TABLE ledger"),
            lambda: db.blobopen("ledger", "side", 1),
            db.commit,
        ):
            with undone():
                go_on()
        assert sides(db) == []
        db.execute("PRAGMA fencepost_error").fetchall()
    with db:
        book(db, "next")
    assert sides(connect()) == ["next"]


def test_nor_after_a_lost_turn(connect):
    db, other = connect(turn=0.01), connect()
    with undone(), db:
        book(db, "debit")
        with ThreadPoolExecutor(1) as pool:
            pool.submit(other.executescript, "INSERT INTO visits VALUES (1)").result()
        with pytest.raises(sqlite3.OperationalError, match="database is locked"):
            db.commit()
        book(db, "credit")
    assert sides(other) == []


def test_nor_after_a_write_is_refused_for_a_stale_read(connect):
    db, other = connect(), connect()
    sides(db)
    other.executescript("INSERT INTO visits VALUES (1)")
    with undone(), db:
        db.execute("CREATE TEMP TABLE notes(x)")
        with pytest.raises(sqlite3.OperationalError, match="database is locked"):
            book(db, "debit")
        book(db, "credit")
    assert sides(other) == []


@pytest.mark.parametrize("mode", MODES, ids=str)
@pytest.mark.parametrize("first", ["SELECT 1", "COMMIT", "ROLLBACK", CLASH])
def test_an_inner_block_is_refused_whatever_became_of_the_outer_one(connect, mode, first):
    db = connect(**mode)
    with pytest.raises(sqlite3.ProgrammingError, match="do not nest"), db:
        with suppress(sqlite3.IntegrityError):
            db.execute(first)
        with db:
            book(db, "inner")
    with db:
        book(db, "next")
    assert sides(connect()) == ["next"]


def test_nor_by_a_pragma_whose_value_is_in_parentheses(connect):
    with undone(), connect() as db:
        with suppress(sqlite3.IntegrityError):
            db.execute(CLASH)
        db.execute("PRAGMA user_version(7)")
    assert connect().execute("PRAGMA user_version").fetchone() == (0,)


@pytest.mark.parametrize("mode", MODES, ids=str)
def test_a_block_may_roll_back_and_start_afresh(connect, mode):
    db = connect(**mode)
    with db:
        book(db, "debit")
        with pytest.raises(sqlite3.IntegrityError):
            db.execute(CLASH)
        db.rollback()
        book(db, "again")
    assert sides(connect()) == ["again"]


@pytest.mark.parametrize("mode", MODES, ids=str)
@pytest.mark.parametrize("setting", [{"isolation_level": None}, *MODES[3:]], ids=str)
def test_a_setting_that_commits_does_not_pass_for_a_rollback(connect, mode, setting):
    with connect(**mode) as db:
        book(db, "debit")
        setattr(db, *next(iter(setting.items())))
        book(db, "credit")
    assert sides(connect()) == ["debit", "credit"]


def test_nor_does_the_commit_of_a_script_beside_a_thread_that_reads(connect):
    db, is_over = connect(), threading.Event()

    def read():
        while not is_over.wait(0.001):
            sides(db)

    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        stack.callback(pool.submit(read).result)
        stack.callback(is_over.set)
        for sale in range(50):
            with db:
                db.executescript(f"BEGIN IMMEDIATE; INSERT INTO ledger VALUES ({sale}); COMMIT")
    assert sides(db) == list(range(50))


def test_what_a_block_has_committed_outlives_its_later_failure(connect):
    with pytest.raises(sqlite3.IntegrityError), connect() as db:
        book(db, "debit")
        db.commit()
        book(db, "lost")
        db.execute(CLASH)
    assert sides(connect()) == ["debit"]


ENDS = {
    "commit": lambda db: db.commit(),
    "rollback": lambda db: db.rollback(),
    "END": lambda db: db.execute("/**/ end"),
    "ROLLBACK": lambda db: db.execute("ROLLBACK TRANSACTION"),
    "script": lambda db: db.executescript("COMMIT"),
    "setting": lambda db: setattr(db, "isolation_level", None),
}


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("fails", [False, True])
def test_the_commit_of_another_thread_saves_no_half_of_a_block(connect, end, fails):
    db = connect()
    with ThreadPoolExecutor(1) as pool, suppress(KeyError), db:
        book(db, "debit")
        with pytest.raises(sqlite3.ProgrammingError, match="another thread"):
            pool.submit(ENDS[end], db).result()
        book(db, "credit")
        if fails:
            raise KeyError
    assert sides(connect()) == ["debit", "credit"] * (not fails)


@pytest.fixture
def overtake(connect):
    """Ends the turn of a connection with a short one."""
    other = connect()

    def overtake():
        with ThreadPoolExecutor(1) as pool:
            pool.submit(other.executescript, "INSERT INTO visits VALUES (1)").result()

    return overtake


@pytest.mark.parametrize("mode", MODES, ids=str)
def test_transact_runs_again_after_a_lost_turn(connect, overtake, mode):
    def sell(db):
        [(visits,)] = db.execute("SELECT count(*) FROM visits")
        book(db, visits)
        if visits < 2:
            overtake()
        return visits

    assert connect(turn=0.01, **mode).transact(sell) == 2
    assert sides(connect()) == [2]


def test_transact_gives_up_after_ten_tries(connect, overtake):
    db = connect(turn=0.01)
    with pytest.raises(sqlite3.OperationalError, match="database is locked"):
        db.transact(lambda db: (book(db, "debit"), overtake()))
    assert (sides(db), db.execute("SELECT count(*) FROM visits").fetchall()) == ([], [(10,)])


@pytest.mark.parametrize("is_stale_at_first", [False, True])
def test_transact_repeats_no_write_from_a_stale_read(connect, overtake, is_stale_at_first):
    def sell(db):
        book(db, visits)
        overtake()

    db = connect(turn=0.01)
    [(visits,)] = db.execute("SELECT count(*) FROM visits")
    if is_stale_at_first:
        overtake()
    with pytest.raises(sqlite3.OperationalError, match="changed since"):
        db.transact(sell)
    assert (sides(db), db.execute("SELECT count(*) FROM visits").fetchall()) == ([], [(1,)])


@pytest.mark.parametrize("end", [*ENDS.values(), lambda db: db.transact(sides)], ids=[*ENDS, "in"])
def test_the_function_of_transact_cannot_end_its_transaction(connect, end):
    def sell(db):
        for sql in "SAVEPOINT a", "ROLLBACK TRANSACTION TO a", "RELEASE a":
            db.execute(sql)
        book(db, "debit")
        end(db)

    with pytest.raises(sqlite3.ProgrammingError, match="`transact`"):
        connect().transact(sell)
    assert sides(connect()) == []


@pytest.mark.parametrize("level", ["IMMEDIATE", None])
@pytest.mark.parametrize("begin", ["SAVEPOINT outer", "BEGIN"])
def test_transact_takes_over_no_transaction(connect, level, begin):
    """Its `RELEASE` would save half a sale, and a second run would forget the earlier reads."""

    def sell(db):
        book(db, "debit")
        db.execute("RELEASE outer")
        raise KeyError

    db = connect()
    db.isolation_level = level
    db.execute(begin)
    with pytest.raises(sqlite3.ProgrammingError, match="commit or roll back first"):
        db.transact(sell)
    db.rollback()
    with pytest.raises(sqlite3.OperationalError, match="no such savepoint"):
        db.transact(sell)
    assert sides(connect()) == []


def test_transact_refuses_a_generator_and_writes_from_before_it(connect):
    db = connect()
    with pytest.raises(TypeError, match="plain function"):
        db.transact(lambda db: (yield book(db, "debit")))
    book(db, "earlier")
    with pytest.raises(sqlite3.ProgrammingError, match="commit or roll back first"):
        db.transact(sides)
    db.commit()
    assert db.transact(sides) == ["earlier"]


@pytest.mark.parametrize("begin", [lambda db: db.__enter__(), lambda db: book(db, "debit")])
def test_a_signal_during_the_wait_for_a_turn_leaves_no_transaction(connect, begin):
    def too_late(*_):
        raise TimeoutError

    def interrupt():
        """Once the main thread waits in SQLite."""
        while "BEGIN IMMEDIATE" not in sys._current_frames()[main].f_locals.get("sql", ""):
            time.sleep(0.01)
        time.sleep(0.1)
        signal.pthread_kill(main, signal.SIGUSR1)
        other.commit()

    db, other, main = connect(), connect(), threading.get_ident()
    before = signal.signal(signal.SIGUSR1, too_late)
    try:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(book, other, "other").result()
            pool.submit(interrupt)
            with pytest.raises(TimeoutError):
                begin(db)
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert not db.in_transaction
    with db:
        book(db, "next")
    assert sides(other) == ["other", "next"]


CLOSES = """
import sqlite3, sys, threading, fencepost
def write(db, has_written):
    try:
        while True:
            getattr(db, sys.argv[3])("INSERT INTO t VALUES (?)", ["a"])
            has_written.set()
    except sqlite3.ProgrammingError:
        pass
for _ in range(100):
    db = fencepost.connect(*sys.argv[1:3], check_same_thread=False, isolation_level=None)
    db.execute("CREATE TABLE IF NOT EXISTS t(x)")
    writer = threading.Thread(target=write, args=(db, has_written := threading.Event()))
    writer.start()
    has_written.wait()
    db.close()
    writer.join()
"""


@pytest.mark.parametrize("method", ["execute", "executemany"])
def test_a_close_beside_another_threads_write_crashes_nothing(extension, start_cluster, method):
    node = start_cluster(nodes=1, latency="0").urls[0]
    command = [sys.executable, "-c", CLOSES, "shop", node, method]
    done = subprocess.run(command, capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.parametrize("mode", MODES[:3], ids=str)
@pytest.mark.parametrize("end", ["commit", "rollback"])
@pytest.mark.parametrize("write", ["INSERT INTO ledger VALUES ('debit')", "DROP TABLE ledger"])
def test_the_rest_of_a_block_is_one_transaction_too(connect, mode, end, write):
    db = connect(**mode)
    with suppress(KeyError), db:
        getattr(db, end)()
        db.execute(write)
        raise KeyError
    assert sides(connect()) == []


@pytest.mark.parametrize("how", ["savepoint", "number", "blob"])
def test_so_it_is_with_other_kinds_of_write(connect, how):
    db = connect()
    if how == "blob" and not hasattr(sqlite3.Connection, "blobopen"):
        pytest.skip("this Python has no blobs")
    with suppress(KeyError), db:
        db.commit()
        if how == "savepoint":
            for sql in "SAVEPOINT a", "UPDATE ledger SET side = 'other'", "RELEASE a":
                db.execute(sql)
        elif how == "number":
            db.execute("PRAGMA user_version = 7")
        else:
            db.execute("CREATE TABLE notes AS SELECT 'first' AS text")
            db.commit()
            with db.blobopen("notes", "text", 1) as blob:
                blob.write(b"other")
        raise KeyError
    saved = "\n".join(connect().iterdump())
    assert "other" not in saved and db.execute("PRAGMA user_version").fetchall() == [(0,)]


def test_no_other_thread_writes_into_a_transaction_that_may_run_again(connect):
    def sell(db):
        book(db, "debit")
        with pytest.raises(sqlite3.ProgrammingError, match="may run its transaction again"):
            pool.submit(book, db, "other").result()

    with ThreadPoolExecutor(1) as pool:
        connect().transact(sell)
    assert sides(connect()) == ["debit"]
