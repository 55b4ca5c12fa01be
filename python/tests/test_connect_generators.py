"""A generator may wait inside a `with` block, while the loop over it goes on."""

import asyncio
import sqlite3
import sys
from contextlib import ExitStack, asynccontextmanager, closing, contextmanager, suppress

import pytest

import fencepost

MODES = [{}, {"isolation_level": None}]
if sys.version_info >= (3, 12):
    MODES += [{"autocommit": False}, {"autocommit": True}]


@pytest.fixture
def saved(extension, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls)) as db:
        db.executescript("CREATE TABLE orders(item); CREATE TABLE stock AS VALUES (1), (2), (3)")
        yield lambda: [item for (item,) in db.execute("SELECT item FROM orders")]


@pytest.fixture(params=MODES, ids=str)
def db(request, saved, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls)) as db:
        for setting in request.param.items():
            setattr(db, *setting)
        yield db


def write(db, item):
    db.execute("INSERT INTO orders VALUES (?)", [item])


def order(db, item):
    with db:
        write(db, item)


@contextmanager
def transaction(db):
    with db:
        yield


@contextmanager
def stacked(db):
    with ExitStack() as stack:
        yield stack.enter_context(db)


def stock(db, block=lambda db: db):
    with block(db):
        for (item,) in db.execute("SELECT * FROM stock"):
            yield item


@pytest.mark.parametrize("block", [lambda db: db, transaction, stacked])
def test_a_block_of_the_loop_is_saved_as_it_ends(db, saved, block):
    items = stock(db, block)
    order(db, next(items))
    assert saved() == [1]
    with suppress(KeyError), db:
        write(db, next(items))
        raise KeyError
    order(db, next(items))
    items.close()
    assert saved() == [1, 3]


def test_so_is_one_after_a_loop_over_an_async_generator(db, saved):
    async def items():
        with db:
            yield 1

    async def main():
        async for _ in items():
            break
        order(db, 1)
        assert saved() == [1]

    asyncio.run(main())


@pytest.mark.parametrize("has_ordered", [False, True])
@pytest.mark.parametrize("end", [list, lambda items: items.close()], ids=["spent", "closed"])
@pytest.mark.parametrize("fails", [False, True])
def test_its_end_splits_no_later_block(db, saved, has_ordered, end, fails):
    items = stock(db)
    next(items)
    if has_ordered:
        order(db, 0)
    with suppress(KeyError), db:
        write(db, 1)
        end(items)
        write(db, 2)
        if fails:
            raise KeyError
    assert saved() == [0] * has_ordered + [1, 2] * (not fails)


def test_nor_one_inside_that(db, saved):
    items = stock(db)
    next(items)
    with db:
        write(db, 1)
        with suppress(KeyError), db:
            write(db, 2)
            list(items)
            raise KeyError
    assert saved() == [1]


@pytest.mark.parametrize("fails", [False, True])
def test_a_block_ends_although_a_generator_that_it_began_waits(db, saved, fails):
    with suppress(KeyError), db:
        write(db, 1)
        next(items := stock(db))
        if fails:
            raise KeyError
    assert saved() == [1] * (not fails)
    with db:
        write(db, 2)
        items.close()
    assert saved() == [1] * (not fails) + [2]


def test_an_error_of_the_generator_fails_the_block_that_has_its_writes(db, saved):
    def transfer():
        with db:
            write(db, "debit")
            yield 1
            raise KeyError

    with pytest.raises(sqlite3.OperationalError, match="rolled back"), db, suppress(KeyError):
        for item in transfer():
            order(db, item)
    assert saved() == []


def test_a_generator_that_calls_both_methods_itself_ends_no_other_block(db, saved):
    def items():
        db.__enter__()
        yield 1
        db.__exit__(None, None, None)

    with db:
        for item in items():
            order(db, item)
        assert saved() == []
    assert saved() == [1]


@pytest.mark.parametrize("sell", [write, order])
def test_a_break_inside_a_block_undoes_nothing_of_the_loop(db, saved, sell):
    with db:
        for item in stock(db):
            sell(db, item)
            break
        assert saved() == []
    assert saved() == [1]


@pytest.mark.parametrize("db", MODES[1::2], ids=str, indirect=True)
@pytest.mark.parametrize("is_kept", [False, True])
def test_nor_a_write_that_would_commit_by_itself(db, saved, is_kept):
    items = stock(db)
    write(db, next(items))
    if is_kept:
        db.close()
    with suppress(sqlite3.ProgrammingError):
        items.close()
    assert saved() == [1]


def test_close_saves_no_half_of_a_block_of_the_loop(db, saved):
    with pytest.raises(sqlite3.ProgrammingError), closing(items := stock(db)):
        next(items)
        with db:
            write(db, "debit")
            db.close()
    assert saved() == []


def test_a_break_saves_no_half_of_the_generators_own_block(db, saved):
    def transfer():
        with db:
            order(db, "debit")
            yield
            order(db, "credit")

    next(transfer())
    with db:
        next(transfer())
    assert saved() == []


@pytest.mark.parametrize("wrapper", [transaction, stacked])
def test_a_block_inside_a_wrapper_is_still_an_inner_one(db, saved, wrapper):
    with suppress(KeyError), wrapper(db):
        order(db, "debit")
        raise KeyError
    assert saved() == []


def test_so_it_is_inside_an_async_one(db, saved):
    @asynccontextmanager
    async def wrapper():
        with db:
            yield

    async def main():
        async with wrapper():
            order(db, "debit")
            raise KeyError

    with pytest.raises(KeyError):
        asyncio.run(main())
    assert saved() == []
