"""A generator may wait inside a `with` block, while the loop over it goes on."""

import asyncio
import random
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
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


# In these modes a write waits for `commit`, and in the others it is saved at once.
waits = pytest.mark.parametrize("db", MODES[0::2], ids=str, indirect=True)
at_once = pytest.mark.parametrize("db", MODES[1::2], ids=str, indirect=True)


@pytest.fixture(params=MODES, ids=str)
def db(request, saved, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls, check_same_thread=False)) as db:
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


def refused():
    return pytest.raises(sqlite3.ProgrammingError, match="do not nest")


def throw(items):
    with pytest.raises(KeyError):
        items.throw(KeyError())


ENDS = {"spent": list, "closed": lambda items: items.close(), "thrown into": throw}


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("sell", [order, lambda db, it: db.transact(lambda db: write(db, it))])
def test_a_block_is_refused_while_a_generator_waits_in_another(db, saved, sell, end):
    next(items := stock(db))
    with refused():
        sell(db, 1)
    ENDS[end](items)
    sell(db, 2)
    assert saved() == [2]


def test_so_is_a_generators_block_inside_another(db, saved):
    with db:
        write(db, "debit")
        with refused():
            next(transfer(db))
        write(db, "credit")
    assert saved() == ["debit", "credit"]


def test_and_a_second_generators(db, saved):
    first = stock(db)
    with refused():
        list(zip(first, stock(db), strict=False))
    assert list(first) == [2, 3]
    order(db, 1)
    assert saved() == [1]


def test_and_a_block_inside_a_wrappers(db, saved):
    with refused(), contextmanager(transfer)(db):
        order(db, "inner")
    db.commit()
    assert saved() == []


@waits
def test_a_break_undoes_nothing_in_silence(db, saved):
    write(db, next(items := stock(db)))
    with rolled_back():
        items.close()
    with rolled_back():
        order(db, 2)
    order(db, 3)
    assert saved() == [3]


@waits
def test_nor_does_the_end_of_an_async_generator(db, saved):
    async def items():
        with db:
            yield 1

    async def main():
        async for _ in items():
            break
        write(db, 1)

    asyncio.run(main())
    with rolled_back():
        db.commit()
    assert saved() == []


@pytest.mark.parametrize("then", ["commit", "close", "__enter__"])
def test_with_writes_of_its_own_it_saves_nothing_and_says_so(db, saved, then):
    next(steps := transfer(db))
    with rolled_back():
        steps.close()
    with rolled_back():
        getattr(db, then)()
    assert saved() == []


@waits
def test_a_script_hides_no_write(db, saved):
    next(items := stock(db))
    begin = "" if hasattr(db, "autocommit") and db.autocommit in (True, False) else "BEGIN;"
    db.executescript(f"{begin} INSERT INTO orders VALUES (1)")
    with rolled_back():
        items.close()
    with rolled_back():
        db.commit()


def outside():
    return pytest.raises(sqlite3.ProgrammingError, match="outside the `with` block")


@at_once
@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("way", ["execute", "executescript"])
def test_a_lone_write_is_refused_while_a_generator_waits(db, saved, way, end):
    next(items := stock(db))
    with outside():
        getattr(db, way)("INSERT INTO orders VALUES (1)")
    assert db.execute("SELECT count(*) FROM stock").fetchall() == [(3,)]
    ENDS[end](items)
    write(db, 2)
    assert saved() == [2]


@at_once
def test_so_is_that_of_another_thread(db, saved):
    with db, ThreadPoolExecutor(1) as pool, outside():
        pool.submit(write, db, 1).result()
    assert saved() == []


@at_once
def test_and_one_beside_an_async_generator(db, saved):
    async def items():
        with db:
            yield 1

    async def main():
        async for item in items():
            with outside():
                write(db, item)
        async for _ in items():
            break
        with outside():
            write(db, 2)

    asyncio.run(main())
    assert saved() == []


@at_once
def test_a_wrapper_is_part_of_the_statement_that_uses_it(db, saved):
    @asynccontextmanager
    async def wrapper():
        with contextmanager(transfer)(db):
            yield

    async def main():
        async with wrapper():
            await asyncio.sleep(0)
            write(db, "fee")

    asyncio.run(main())
    with ExitStack() as stack:
        stack.enter_context(db)
        write(db, "tip")
    assert saved() == ["debit", "fee", "credit", "tip"]


@at_once
def test_close_says_that_a_waiting_generator_has_kept_its_writes_unsaved(db):
    next(steps := transfer(db))
    with rolled_back():
        db.close()
    with suppress(sqlite3.ProgrammingError):
        steps.close()


@waits
def test_close_is_silent_about_a_write_that_was_never_committed(db, saved):
    write(db, next(items := stock(db)))
    db.close()
    with suppress(sqlite3.ProgrammingError):
        items.close()
    assert saved() == []


@waits
def test_an_error_that_is_thrown_into_it_undoes_its_block(db, saved):
    """As a framework does with a fixture or a dependency."""
    write(db, next(items := stock(db)))
    throw(items)
    db.commit()
    assert saved() == []


@pytest.mark.parametrize("then", ["commit", "__enter__"])
def test_the_error_that_says_rolled_back_leaves_no_later_write_pending(db, saved, then):
    next(items := transfer(db))
    with rolled_back():
        items.close()
    if not db.in_transaction:
        db.execute("BEGIN")
    write(db, "credit")
    with rolled_back():
        getattr(db, then)()
    with rolled_back():
        db.commit()
    order(db, "again")
    assert saved() == ["again"]


def test_a_setting_in_a_generator_that_is_left_fails_nothing(db, saved):
    next(items := stock(db))
    db.execute("PRAGMA cache_size = 100")
    items.close()
    order(db, 1)
    assert saved() == [1]


def play(db, chance, name):
    """Opens blocks, writes in any, and ends them in any order and way.

    Returns the rows of the blocks that ended well.
    """

    def block():
        with db:
            while True:
                if (row := (yield)) is None:
                    return
                write(db, row)

    waiting, well = [], set()
    for step in range(name, name + 12):
        act = chance.choice(["open"] + ["write", *ENDS] * bool(waiting))
        place = chance.randrange(len(waiting) or 1)
        with suppress(sqlite3.Error):
            if act == "open":
                next(steps := block())
                waiting.append((steps, set()))
            elif act == "write":
                # Where a write waits for `commit`, the loop's own is part of the block.
                is_lone = db.isolation_level is None or getattr(db, "autocommit", None) is True
                if is_lone and step % 2:
                    waiting[place][0].send(step)
                else:
                    write(db, step)
                waiting[place][1].add(step)
            else:
                steps, rows = waiting.pop(place)
                ENDS[act](steps)
                well |= rows if act == "spent" else set()
    for steps, _ in waiting:
        throw(steps)
    return well


def test_in_any_order_exactly_the_blocks_that_end_well_are_saved(db, saved):
    well = set()
    for seed in range(100):
        well |= play(db, random.Random(seed), name=100 * seed)
        assert set(saved()) == well, seed
    assert well
