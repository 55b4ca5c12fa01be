"""An exception at any step of `fencepost.connect`'s own code leaves the connection sound."""

import functools
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

import pytest
from interrupts import Late, interrupts

import fencepost

MODES = [None, False] if sys.version_info >= (3, 12) else [None]


@pytest.fixture
def connect(extension, start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    with ExitStack() as stack:

        def connect(autocommit=None):
            db = fencepost.connect("shop", cluster.urls, check_same_thread=False)
            if autocommit is not None:
                db.autocommit = autocommit
            return stack.enter_context(closing(db))

        connect().executescript("CREATE TABLE ledger AS SELECT 0 AS debit, 0 AS credit")
        yield connect


def books(db):
    [(debit, credit)] = db.execute("SELECT * FROM ledger")
    db.rollback()
    assert debit == credit
    return debit


def transfer(db):
    db.execute("UPDATE ledger SET debit = debit + 1")
    db.execute("UPDATE ledger SET credit = credit + 1")


def sell(db):
    with db:
        transfer(db)


def refused():
    return pytest.raises(sqlite3.ProgrammingError, match="do not nest")


def came_before_the_end(error):
    """Whether it was raised before the first line of `__exit__`, which no code can catch."""
    code = fencepost.Connection.__exit__.__code__
    return str(error) == f"at {code.co_filename}:{code.co_firstlineno}"


@pytest.mark.parametrize("autocommit", MODES)
@pytest.mark.parametrize("kind", [Late, KeyboardInterrupt])
@pytest.mark.parametrize("sale", [sell, lambda db: db.transact(transfer)], ids=["with", "transact"])
def test_a_block_is_whole_or_absent_and_the_next_is_saved(connect, sale, kind, autocommit):
    db, other, sales = connect(autocommit), connect(), 0
    with ThreadPoolExecutor(1) as pool:
        for interrupt in interrupts(kind):
            has_failed = interrupt(functools.partial(sale, db))
            if came_before_the_end(interrupt.error):
                with pytest.raises(sqlite3.OperationalError, match="left unfinished"):
                    sell(db)
            assert autocommit is False or not db.in_transaction
            before, sales = sales, books(other) + 1
            assert sales - before in ((1, 2) if has_failed else (2,))
            pool.submit(sell, db).result(timeout=20) if sales % 2 else sell(db)
            assert books(other) == sales
            assert db.execute("SELECT 'tea'").fetchall() == [("tea",)]


def test_no_lone_write_joins_a_block_that_a_signal_kept_from_ending(connect):
    db, other, cases = connect(), connect(), 0
    db.isolation_level = None
    for interrupt in interrupts():
        interrupt(functools.partial(sell, db))
        if came_before_the_end(interrupt.error):
            sale, before = "UPDATE ledger SET debit = debit + 1, credit = credit + 1", books(other)
            with pytest.raises(sqlite3.OperationalError, match="left unfinished"):
                db.execute(sale)
            db.execute(sale)
            assert books(other) == before + 1
            cases += 1
    assert cases > 0


def test_an_inner_block_that_is_cut_short_never_leaves_half_a_sale(connect):
    def inner():
        with suppress(sqlite3.ProgrammingError):
            sell(db)

    db, other = connect(), connect()
    for sales, interrupt in enumerate(interrupts(), 1):
        with db:
            db.execute("UPDATE ledger SET debit = debit + 1")
            interrupt(inner)
            db.execute("UPDATE ledger SET credit = credit + 1")
        assert books(other) == sales and not db.in_transaction


@pytest.mark.parametrize("kind", [Late, KeyboardInterrupt])
def test_a_query_that_is_cut_short_spoils_no_other(connect, kind):
    db, other = connect(), connect()
    for sales, interrupt in enumerate(interrupts(kind)):
        earlier = db.execute("SELECT debit FROM ledger, (VALUES (1), (2), (3))")
        sell(other)
        interrupt(lambda: db.execute("SELECT * FROM ledger"))
        sell(other)
        assert books(db) == 2 * sales + 2
        assert earlier.fetchall() == [(2 * sales,)] * 3
        assert db.execute("SELECT 'tea'").fetchall() == [("tea",)]


def test_a_block_may_be_entered_through_a_stack(connect):
    db = connect()
    with ExitStack() as stack:
        stack.enter_context(db)
        transfer(db)
        assert books(connect()) == 0
    assert books(connect()) == 1


def test_a_stack_that_is_dropped_loses_nothing_in_silence(connect):
    db = connect()
    with ExitStack() as stack:
        stack.enter_context(db)
        db.execute("UPDATE ledger SET debit = debit + 1")
        stack.pop_all()
    with refused():
        sell(db)
    db.execute("UPDATE ledger SET credit = credit + 1")
    db.__exit__(None, None, None)
    sell(db)
    assert books(connect()) == 2


def test_a_block_that_never_began_makes_the_guard_forget_no_read(connect):
    def begin():
        with db:
            sys.setprofile(None)
            sys.settrace(None)

    db, other = connect(), connect()
    for interrupt in interrupts():
        db.execute("SELECT * FROM ledger").fetchall()
        if interrupt(begin):
            sell(other)
            with pytest.raises(sqlite3.OperationalError, match="changed since"):
                sell(db)


def test_a_wrapper_that_is_cut_short_loses_no_later_sale(connect):
    @contextmanager
    def transaction():
        with db:
            yield

    db, wrapper = connect(), transaction()
    # As when a handler raises before the first line of its `__exit__`, and a traceback keeps it.
    wrapper.__enter__()
    with refused():
        sell(db)
    del wrapper
    sell(db)
    assert books(connect()) == 1


def test_a_lone_write_is_refused_in_a_block_that_may_never_end(connect):
    db = connect()
    db.isolation_level = None
    db.__enter__()
    with pytest.raises(sqlite3.ProgrammingError, match="outside the `with` block"):
        db.execute("UPDATE ledger SET debit = 1, credit = 1")
    db.__exit__(None, None, None)
    db.execute("UPDATE ledger SET debit = 1, credit = 1")
    assert books(connect()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stack looks like an open one")
def test_nor_does_a_stack_that_is_cut_short_lose_a_lone_write(connect):
    class CutShort(ExitStack):
        def __exit__(self, *_):
            raise Late

    db = connect()
    db.isolation_level = None
    with suppress(Late), CutShort() as stack:
        stack.enter_context(db)
    try:
        db.execute("UPDATE ledger SET debit = 1, credit = 1")
    except sqlite3.Error:
        return
    saved = books(connect())
    db.__exit__(None, None, None)
    assert saved == 1
