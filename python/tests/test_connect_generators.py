"""A generator may wait inside a `with` block, while the loop over it goes on."""

import asyncio
import sqlite3
import sys
from contextlib import closing, nullcontext, suppress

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


def stock(db):
    with db:
        for (item,) in db.execute("SELECT * FROM stock").fetchall():
            yield item


def transfer(db):
    with db:
        write(db, "debit")
        yield 1
        write(db, "credit")


def rolled_back():
    return pytest.raises(sqlite3.OperationalError, match="rolled back")


@pytest.mark.parametrize("is_inner", [False, True])
def test_a_break_saves_the_blocks_that_have_ended(db, saved, is_inner):
    with db if is_inner else nullcontext():
        for item in stock(db):
            with suppress(KeyError), db:
                write(db, "declined")
                raise KeyError
            order(db, item)
            if item == 2:
                break
    assert saved() == [1, 2]
    db.commit()


def test_so_does_the_end_of_an_async_generator(db, saved):
    async def items():
        with db:
            yield 1

    async def main():
        async for _ in items():
            break
        order(db, 1)

    asyncio.run(main())
    assert saved() == [1]


def test_and_that_of_one_that_was_zipped_with_a_writer(db, saved):
    assert len(list(zip(transfer(db), stock(db), strict=False))) == 1
    assert saved() == ["debit", "credit"]


@pytest.mark.parametrize("then", ["commit", "close", "__enter__"])
def test_with_writes_of_its_own_it_saves_nothing_and_says_so(db, saved, then):
    order(db, next(steps := transfer(db)))
    with rolled_back():
        steps.close()
    with rolled_back():
        getattr(db, then)()
    assert saved() == []


@pytest.mark.parametrize("sell", [order, write])
def test_the_block_around_it_then_fails(db, saved, sell):
    with rolled_back(), db:
        write(db, "first")
        for item in transfer(db):
            sell(db, item)
            break
    assert saved() == []


@pytest.mark.parametrize("end", [list, lambda items: items.close()], ids=["spent", "closed"])
@pytest.mark.parametrize("fails", [False, True])
def test_its_end_splits_no_later_block(db, saved, end, fails):
    order(db, next(items := stock(db)))
    with suppress(KeyError), db:
        write(db, "debit")
        with suppress(KeyError), db:
            write(db, "coupon")
            end(items)
            raise KeyError
        write(db, "credit")
        if fails:
            raise KeyError
    assert saved() == [1] + ["debit", "credit"] * (not fails)


def test_a_block_that_ends_before_its_generator_is_saved_with_that(db, saved):
    with db:
        write(db, 1)
        next(items := stock(db))
    items.close()
    assert saved() == [1]


def test_a_block_that_fails_before_its_generator_ends_saves_nothing(db, saved):
    with suppress(KeyError), db:
        write(db, "debit")
        next(items := stock(db))
        raise KeyError
    with rolled_back():
        list(items)
    assert saved() == []


def test_close_says_that_a_waiting_generator_has_kept_blocks_unsaved(db):
    order(db, next(items := stock(db)))
    with rolled_back():
        db.close()
    with suppress(sqlite3.ProgrammingError):
        items.close()


def test_an_error_that_is_thrown_into_it_undoes_inner_blocks(db, saved):
    """As a framework does with a fixture or a dependency."""
    order(db, next(items := stock(db)))
    with pytest.raises(KeyError):
        items.throw(KeyError())
    db.commit()
    assert saved() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is inside the generator's block")
@pytest.mark.parametrize("db", [{"isolation_level": None}], ids=str, indirect=True)
def test_a_break_undoes_no_lone_write_of_the_loop(db, saved):
    for item in stock(db):
        write(db, item)
        break
    assert saved() == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is inside the generator's block")
def test_a_block_is_saved_while_a_generator_waits_in_another(db, saved):
    with closing(stock(db)) as items:
        order(db, next(items))
        assert saved() == [1]
