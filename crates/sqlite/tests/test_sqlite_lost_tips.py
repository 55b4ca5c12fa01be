"""What a connection makes of commits that it has read, and that are then lost."""

import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import django
import pytest
from django.conf import settings
from django.db import OperationalError, transaction
from django.db.utils import ConnectionHandler
from volumes import fails, one, uri

import fencepost

REPEAT = "INSERT INTO orders SELECT id FROM orders WHERE id = 7 AND lose(id)"


class Tip:
    """Order 7, whose commit the bucket refuses."""

    def __init__(self, cluster, writer):
        self._cluster, self._writer, self._is_stuck = cluster, writer, threading.Event()
        self.uri = uri("shop", cluster.urls[0])
        shop = "CREATE TABLE orders(id UNIQUE); INSERT INTO orders VALUES (1), (2)"
        cluster.run("sql", "shop", shop)

    def open(self, name=None, factory=sqlite3.Connection):
        options = {"uri": True, "isolation_level": None, "check_same_thread": False}
        db = sqlite3.connect(name or self.uri, factory=factory, **options)
        db.create_function("lose", 1, lambda _: self.lose() or 1)
        return closing(db)

    def follow(self, db, statement="BEGIN IMMEDIATE"):
        """Runs a statement in the turn after the order's."""
        self._writer.executescript("BEGIN IMMEDIATE; INSERT INTO orders VALUES (7)")
        with ThreadPoolExecutor(1) as pool:
            self._cluster.set_store_faults({"kind": "conflict"})
            waiting = pool.submit(db.execute, statement)
            time.sleep(0.3)
            with fails("SQLITE_IOERR_COMMIT_ATOMIC"):
                self._writer.commit()
            self._is_stuck.set()
            waiting.result()

    def lose(self):
        assert self._is_stuck.wait(60)
        self._cluster.nodes[0].kill()
        self._cluster.set_store_faults()
        self._cluster.nodes[0].start()


@pytest.fixture
def tip(start_cluster, connect):
    cluster = start_cluster(nodes=1, latency="0")
    return Tip(cluster, connect(on=cluster, name="shop", timeout=1))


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
    with tip.open(":memory:") as db:
        db.execute("CREATE TABLE copies(id)")
        db.execute("ATTACH ? AS shop", [tip.uri])
        tip.follow(db)
        assert db.execute("INSERT INTO copies SELECT id FROM orders").rowcount == 3
        tip.lose()
        with fails("SQLITE_BUSY_SNAPSHOT"):
            db.execute("COMMIT")
        assert one(db, "SELECT count(*) FROM copies") == 0


def test_a_lone_statement_gives_no_constraint_error_for_a_lost_row(tip, capfd):
    with tip.open() as db:
        with pytest.raises(MemoryError):
            tip.follow(db, REPEAT)
        assert "do not rely on it" in capfd.readouterr().err
        with fails("SQLITE_BUSY_SNAPSHOT"):
            db.execute("PRAGMA fencepost_confirm")
        assert one(db, "SELECT max(id) FROM orders") == 2


@pytest.mark.parametrize("end", ["alone", "inside", "rollback", "close"])
def test_the_packages_connection_raises_the_loss_itself(tip, end):
    with tip.open(factory=fencepost.Connection) as db, fails("SQLITE_BUSY_SNAPSHOT"):
        tip.follow(db, REPEAT if end == "alone" else "BEGIN IMMEDIATE")
        if end == "inside":
            db.execute(REPEAT)
        one(db, "SELECT lose(max(id)) FROM orders")
        getattr(db, end)()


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


def test_an_exit_gets_out_of_a_block_whose_reads_are_lost(tip):
    with tip.open(factory=fencepost.Connection) as db:
        tip.follow(db)
        with pytest.raises(KeyboardInterrupt), db:
            tip.lose()
            raise KeyboardInterrupt
        with fails("SQLITE_BUSY_SNAPSHOT"):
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


@pytest.mark.parametrize("leave", [KeyError, KeyboardInterrupt])
def test_django_hears_of_the_loss_when_it_rolls_back(tip, leave, monkeypatch):
    if not settings.configured:
        settings.configure()
        django.setup()
    database = {"ENGINE": "django.db.backends.sqlite3", "NAME": tip.uri}
    options = {"factory": fencepost.Connection, "transaction_mode": "DEFERRED"}
    handler = ConnectionHandler({"default": database | {"OPTIONS": options}})
    monkeypatch.setattr(transaction, "connections", handler)
    receipts = []
    with closing(handler["default"]) as wrapper:
        told = OperationalError if leave is KeyError else leave
        with pytest.raises(told) as caught, transaction.atomic():
            tip.follow(wrapper.connection, "INSERT INTO orders VALUES (8)")
            transaction.on_commit(lambda: receipts.append(8))
            tip.lose()
            raise leave
        with transaction.atomic():
            assert one(wrapper.connection, "SELECT max(id) FROM orders") == 2
    assert receipts == []
    # Error pages and trackers follow this chain.
    error = caught.value
    for _ in range(10):
        error = error.__cause__ or error.__context__ or error
    assert type(error) is leave
