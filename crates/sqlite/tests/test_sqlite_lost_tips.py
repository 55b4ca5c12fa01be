"""Commits that are on their way to the bucket as a connection begins, and are then lost."""

import asyncio
import sqlite3
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import django
import pytest
from django.conf import settings
from django.db import transaction
from django.db.utils import ConnectionHandler
from volumes import fails, one, uri

import fencepost

REPEAT = "INSERT INTO orders SELECT id FROM orders WHERE id = 7 AND lose(id)"


class Tip:
    """Order 7, whose commit the bucket refuses."""

    def __init__(self, cluster, writer):
        self._cluster, self._writer, self._is_stuck = cluster, writer, threading.Event()
        self.node = cluster.urls[0]
        # A connection takes `timeout` to give up on a lost commit.
        self.uri = uri("shop", self.node, unsaved=1, timeout=2)
        shop = "CREATE TABLE orders(id UNIQUE); INSERT INTO orders VALUES (1), (2)"
        cluster.run("sql", "shop", shop)

    def open(self, name=None, factory=sqlite3.Connection):
        options = {"uri": True, "isolation_level": None, "check_same_thread": False}
        db = sqlite3.connect(name or self.uri, factory=factory, **options)
        db.create_function("lose", 1, lambda _: self.lose() or 1)
        return closing(db)

    def follow(self, db, statement="BEGIN IMMEDIATE"):
        """Runs a statement in the turn after the order's."""
        self.before(lambda: db.execute(statement), is_lost=False)

    def before(self, work, is_lost=True):
        """Gives the result of work that takes the turn after the order's."""
        self._writer.executescript("BEGIN IMMEDIATE; INSERT INTO orders VALUES (7)")
        with ThreadPoolExecutor(1) as pool:
            self._cluster.set_store_faults({"kind": "conflict"})
            waiting = pool.submit(work)
            time.sleep(0.3)
            with fails("SQLITE_IOERR_COMMIT_ATOMIC"):
                self._writer.commit()
            self._is_stuck.set()
            if is_lost:
                self.lose()
            return waiting.result()

    def lose(self):
        assert self._is_stuck.wait(60)
        self._cluster.nodes[0].kill()
        self._cluster.set_store_faults()
        self._cluster.nodes[0].start()


@pytest.fixture
def tip(start_cluster, connect):
    cluster = start_cluster(nodes=1, latency="0")
    return Tip(cluster, connect(on=cluster, name="shop", timeout=1))


@pytest.mark.parametrize("begin", ["BEGIN IMMEDIATE", "BEGIN", ""])
def test_by_default_no_error_rests_on_a_lost_commit(tip, begin):
    def record():
        with tip.open(uri("shop", tip.node)) as db:
            db.execute(begin)
            db.execute("INSERT INTO orders VALUES (7)")
            db.commit()
            return one(db, "SELECT max(id) FROM orders")

    assert tip.before(record) == 7


def test_the_wait_for_a_commit_that_is_stuck_ends(tip):
    with tip.open(uri("shop", tip.node, timeout=1.5)) as db:
        with fails("SQLITE_IOERR"):
            tip.follow(db)
        assert not db.in_transaction


def test_so_it_does_at_a_busy_timeout(tip):
    with tip.open(uri("shop", tip.node)) as db:
        db.execute("PRAGMA busy_timeout = 1000")
        with fails("SQLITE_BUSY"):
            tip.follow(db)


def test_a_commit_that_is_only_slow_fails_no_writer(start_cluster, connect):
    cluster = start_cluster(nodes=1, latency="0")
    first, second = connect(on=cluster), connect(on=cluster)
    first.executescript("CREATE TABLE t(x); BEGIN IMMEDIATE; INSERT INTO t VALUES (1)")
    # This put lands in the end. A node gives a refused one up, and its commit is then lost.
    cluster.set_store_faults({"kind": "hang"})
    with ThreadPoolExecutor(2) as pool:
        waiting = [pool.submit(second.execute, "BEGIN IMMEDIATE"), pool.submit(first.commit)]
        time.sleep(1.3)
        assert not waiting[0].done()
        cluster.set_store_faults()
        assert [work.exception() for work in waiting] == [None, None]
    assert one(second, "SELECT count(*) FROM t") == 1


def test_an_open_cursor_keeps_no_lost_row_readable(tip):
    with tip.open() as db:
        tip.follow(db)
        newest = db.execute("SELECT id FROM orders ORDER BY id DESC")
        assert newest.fetchone() == (7,)
        tip.lose()
        db.execute("ROLLBACK")
        with fails("SQLITE_INTERRUPT"):
            one(db, "SELECT max(id) FROM orders")
        newest.close()
        with fails("SQLITE_IOERR_UNLOCK"):
            one(db, "SELECT id FROM no_such_table")
        assert one(db, "SELECT max(id) FROM orders") == 2


def test_a_commit_that_fails_keeps_nothing_in_an_earlier_database(tip):
    # With its main database read-only, the transaction locks only the other two.
    with tip.open(uri("office", tip.node, lsn=0)) as db:
        db.executescript("ATTACH ':memory:' AS earlier; CREATE TABLE earlier.copies(id)")
        db.execute("ATTACH ? AS shop", [tip.uri])
        tip.follow(db)
        assert db.execute("INSERT INTO copies SELECT id FROM orders").rowcount == 3
        tip.lose()
        with fails("SQLITE_BUSY_SNAPSHOT"):
            db.execute("COMMIT")
        assert one(db, "SELECT count(*) FROM copies") == 0


def test_a_driver_that_opts_in_hears_of_the_loss_when_it_asks(tip, capfd):
    with tip.open() as db:
        with pytest.raises(sqlite3.IntegrityError):
            tip.follow(db, REPEAT)
        assert "do not rely on it" in capfd.readouterr().err
        with fails("SQLITE_BUSY_SNAPSHOT"):
            db.execute("PRAGMA fencepost_confirm")
        assert one(db, "SELECT max(id) FROM orders") == 2


@pytest.mark.parametrize("end", ["alone", "inside", "rollback", "close", "ROLLBACK"])
def test_the_packages_connection_raises_the_loss_itself(tip, end):
    with tip.open(factory=fencepost.Connection) as db, fails("SQLITE_BUSY_SNAPSHOT"):
        tip.follow(db, REPEAT if end == "alone" else "BEGIN IMMEDIATE")
        if end == "inside":
            db.execute(REPEAT)
        one(db, "SELECT lose(max(id)) FROM orders")
        db.execute(end) if end.isupper() else getattr(db, end)()


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="SQLite ignores what a rollback and a close return",
)
def test_another_driver_hears_of_the_loss_before_it_closes(tip):
    with fails("SQLITE_BUSY_SNAPSHOT", "SQLITE_IOERR_UNLOCK"), tip.open() as db:
        tip.follow(db)
        with suppress(sqlite3.IntegrityError):
            db.execute(REPEAT)
        db.rollback()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite rolls back by itself")
def test_a_lost_commit_leaves_its_transaction_for_the_driver_to_end(tip):
    """With `autocommit=False`, Python begins the next transaction only as it ends one."""
    with tip.open() as db:
        tip.follow(db)
        tip.lose()
        with fails("SQLITE_BUSY_SNAPSHOT"):
            db.commit()
        assert db.in_transaction


def leave_a_block(tip, leave):
    """Gives what gets out of a block that has seen the lost order."""
    db = fencepost.connect("shop", tip.node, timeout=2, check_same_thread=False)
    db.set_authorizer(lambda _, name, *rest: int(name == "fencepost_confirm"))

    def work():
        with pytest.raises(BaseException) as raised, db:
            assert one(db, "SELECT max(id) FROM orders") == 7
            tip.lose()
            leave(db)
        return raised.value

    with closing(db):
        return tip.before(work, is_lost=False)


class Done(BaseException):
    pass


def raises(error):
    def leave(_):
        raise error

    return leave


@pytest.mark.parametrize(
    "leave",
    [lambda _: None, lambda _: sys.exit(0), raises(KeyError), raises(GeneratorExit), raises(Done)],
    ids=["return", "exit", "error", "generator", "own"],
)
def test_every_way_out_of_a_block_raises_the_loss(tip, leave):
    assert leave_a_block(tip, leave).sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"


@pytest.mark.parametrize("interrupt", [KeyboardInterrupt, asyncio.CancelledError])
def test_an_interrupt_gets_out_of_a_block_with_the_loss_as_its_cause(tip, interrupt):
    error = leave_a_block(tip, raises(interrupt))
    assert type(error) is interrupt and error.__cause__.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"


ANSWERS = {
    "count": (lambda db: db.execute("UPDATE orders SET id = -id WHERE id").rowcount, 2),
    "none": (lambda db: db.executemany("INSERT OR IGNORE INTO orders SELECT ?", [[7]]).rowcount, 1),
    "id": (lambda db: db.execute("INSERT INTO orders VALUES (8)").lastrowid, 3),
    "row": (lambda db: one(db, "SELECT max(id) FROM orders"), 2),
    "returned": (lambda db: len(db.execute("DELETE FROM orders RETURNING id").fetchall()), 2),
    "script": (lambda db: db.executescript("BEGIN; DELETE FROM orders") and db.total_changes, 2),
}


@pytest.mark.parametrize("answer", ANSWERS)
def test_outside_a_block_no_answer_rests_on_a_lost_commit(tip, answer):
    """The program may exit, and never end that transaction."""
    ask, saved = ANSWERS[answer]

    def work():
        if answer == "row":
            db.execute("BEGIN IMMEDIATE")
        return ask(db)

    with closing(fencepost.connect("shop", tip.node, check_same_thread=False)) as db:
        with db:
            pass
        assert tip.before(work) == saved


@pytest.mark.parametrize("answer", ["count", "none", "row", "returned"])
def test_nor_does_one_during_the_block_of_another_thread(tip, answer):
    with closing(fencepost.connect("shop", tip.node, timeout=2, check_same_thread=False)) as db:
        tip.before(db.__enter__)
        with fails("SQLITE_BUSY_SNAPSHOT"):
            ANSWERS[answer][0](db)
        with pytest.raises(sqlite3.OperationalError):
            db.__exit__(None, None, None)


def test_nor_does_a_write_that_changes_nothing_but_what_its_trigger_does(tip):
    """A count of 0 would say that the order is there."""
    with closing(fencepost.connect("shop", tip.node, check_same_thread=False)) as db:
        db.executescript("""CREATE TEMP TABLE tries(n);
            CREATE TEMP TRIGGER log BEFORE INSERT ON orders BEGIN INSERT INTO tries VALUES (1); END
        """)
        assert (
            tip.before(lambda: db.execute("INSERT OR IGNORE INTO orders VALUES (7)").rowcount) == 1
        )


@pytest.mark.parametrize("factory", [fencepost.Connection, sqlite3.Connection])
def test_a_lost_state_is_not_serialized(tip, factory):
    # Python gives its own error of `serialize` no code.
    plain = pytest.raises(sqlite3.OperationalError, match="unable to serialize")
    with tip.open(factory=factory) as db:
        tip.follow(db)
        tip.lose()
        with plain if factory is sqlite3.Connection else fails("SQLITE_BUSY_SNAPSHOT"):
            db.serialize()
        with fails("SQLITE_BUSY_SNAPSHOT"):
            db.commit()


@pytest.mark.parametrize("end", ["rollback", "close", "block"])
@pytest.mark.parametrize("is_attached", [False, True])
def test_an_open_cursor_hides_no_loss(tip, end, is_attached):
    main = tip.uri.replace("shop", "office", 1) if is_attached else None
    with tip.open(main, fencepost.Connection) as db:
        if is_attached:
            db.execute("ATTACH ? AS shop", [tip.uri])
        # An interrupt of the program's own is no loss.
        with closing(db.execute("SELECT id FROM orders")):
            db.interrupt()
            db.rollback()
        db.execute("BEGIN")
        tip.follow(db, "INSERT INTO orders VALUES (0)")
        newest = db.execute("SELECT id FROM orders ORDER BY id DESC")
        assert newest.fetchone() == (7,)
        tip.lose()
        with fails("SQLITE_BUSY_SNAPSHOT"):
            if end == "block":
                with db:
                    raise KeyError
            getattr(db, end)()


def test_django_sees_no_lost_commit(tip, monkeypatch):
    if not settings.configured:
        settings.configure()
        django.setup()
    database = {
        "ENGINE": "django.db.backends.sqlite3",
        "OPTIONS": {"transaction_mode": "IMMEDIATE"},
    }
    handler = ConnectionHandler(
        {"default": database | {"NAME": fencepost.sqlite_uri("shop", tip.node)}}
    )
    monkeypatch.setattr(transaction, "connections", handler)

    def newest_at_exit():
        with closing(handler["default"]), pytest.raises(SystemExit) as left, transaction.atomic():
            sys.exit(one(handler["default"].connection, "SELECT max(id) FROM orders"))
        return left.value.code

    assert tip.before(newest_at_exit) == 2
