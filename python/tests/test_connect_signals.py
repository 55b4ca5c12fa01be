"""An exception at any step of `fencepost.connect`'s own code leaves the connection sound."""

import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress

import pytest
from interrupts import Late, interrupts

import fencepost

MODES = [None, False] if sys.version_info >= (3, 12) else [None]


@pytest.fixture
def connect(request, extension, start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    # `close` tells of the loss that an expected failure shows.
    told = [sqlite3.OperationalError] if request.node.get_closest_marker("xfail") else []
    with suppress(*told), ExitStack() as stack:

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


def sell(db):
    with db:
        db.execute("UPDATE ledger SET debit = debit + 1")
        with db:
            db.execute("UPDATE ledger SET credit = credit + 1")


@pytest.mark.parametrize("autocommit", MODES)
@pytest.mark.parametrize("kind", [Late, KeyboardInterrupt])
def test_a_block_is_whole_or_absent_and_the_next_is_saved(connect, kind, autocommit):
    db, other, sales = connect(autocommit), connect(), 0
    with ThreadPoolExecutor(1) as pool:
        for interrupt in interrupts(kind):
            has_failed = interrupt(lambda: sell(db))
            assert autocommit is False or not db.in_transaction
            before, sales = sales, books(other) + 1
            assert sales - before in ((1, 2) if has_failed else (2,))
            pool.submit(sell, db).result(timeout=20) if sales % 2 else sell(db)
            assert books(other) == sales
            assert db.execute("SELECT 'tea'").fetchall() == [("tea",)]


def test_an_inner_block_that_is_cut_short_never_leaves_half_a_sale(connect):
    def inner():
        with db:
            db.execute("UPDATE ledger SET debit = debit + 10")
            db.execute("UPDATE ledger SET credit = credit + 10")

    db, other = connect(), connect()
    for interrupt in interrupts():
        before, gains = books(other), (0,)
        with suppress(sqlite3.OperationalError):
            with db:
                db.execute("UPDATE ledger SET debit = debit + 1")
                has_failed = interrupt(inner)
                db.execute("UPDATE ledger SET credit = credit + 1")
            gains = (1, 11) if has_failed else (11,)
        assert books(other) - before in gains and not db.in_transaction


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
        sell(db)
        assert books(connect()) == 0
    assert books(connect()) == 1


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_stack_that_is_dropped_loses_nothing_in_silence(connect, is_nested):
    """It was either cut short, or has handed the block on. A later block cannot tell which."""
    db = connect()
    with ExitStack() as stack:
        stack.enter_context(db)
        db.execute("UPDATE ledger SET debit = debit + 1")
        stack.pop_all()
    if is_nested:
        with pytest.raises(sqlite3.OperationalError, match="was dropped"):
            sell(db)
    db.execute("UPDATE ledger SET credit = credit + 1")
    with pytest.raises(sqlite3.OperationalError) if is_nested else nullcontext():
        db.__exit__(None, None, None)
    sell(db)
    assert books(connect()) == (1 if is_nested else 2)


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


def test_a_wrapper_that_is_cut_short_loses_no_later_sale_in_silence(connect):
    @contextmanager
    def transaction():
        with db:
            yield

    db, wrapper = connect(), transaction()
    # As when a handler raises before the first line of its `__exit__`, and a traceback keeps it.
    wrapper.__enter__()
    sell(db)
    with pytest.raises(sqlite3.OperationalError, match="rolled back"):
        wrapper.gen.close()
    with pytest.raises(sqlite3.OperationalError, match="rolled back"):
        sell(db)
    sell(db)
    assert books(connect()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its generator is still in the block")
def test_a_wrapper_that_is_cut_short_loses_no_later_sale(connect):
    @contextmanager
    def transaction():
        with db:
            yield

    db, wrapper = connect(), transaction()
    # As when a handler raises before the first line of its `__exit__`, and a traceback keeps it.
    wrapper.__enter__()
    sell(db)
    del wrapper
    assert books(connect()) == 1
