"""A generator may wait inside a `with` block, while the loop over it goes on."""

import asyncio
import random
import sqlite3
import sys
from contextlib import closing, contextmanager, suppress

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


@pytest.mark.parametrize("sell", [order, write])
def test_a_break_undoes_nothing_in_silence(db, saved, sell):
    sell(db, next(items := stock(db)))
    with rolled_back():
        items.close()
    with rolled_back():
        order(db, 2)
    order(db, 3)
    assert saved() == [3]


def test_nor_does_the_end_of_an_async_generator(db, saved):
    async def items():
        with db:
            yield 1

    async def main():
        async for _ in items():
            break
        order(db, 1)

    asyncio.run(main())
    with rolled_back():
        db.commit()
    assert saved() == []


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_one_that_is_left_between_its_inner_blocks_saves_neither(db, saved, is_wrapped):
    def steps():
        with contextmanager(stock)(db) if is_wrapped else db:
            order(db, "debit")
            yield
            order(db, "credit")

    next(left := steps())
    with rolled_back():
        left.close()
    with rolled_back():
        db.commit()
    assert saved() == []


def test_blocks_that_only_read_end_in_any_order(db, saved):
    assert list(zip(stock(db), stock(db), strict=False)) == [(1, 1), (2, 2), (3, 3)]
    order(db, 1)
    assert saved() == [1]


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
    next(items := stock(db))
    with suppress(KeyError), db:
        with suppress(KeyError), db:
            end(items)
            write(db, "coupon")
            raise KeyError
        write(db, "debit")
        order(db, "credit")
        if fails:
            raise KeyError
    assert saved() == ["debit", "credit"] * (not fails)


def test_a_block_with_writes_that_ends_before_its_generator_fails_both(db, saved):
    with rolled_back(), db:
        next(steps := transfer(db))
    db.rollback()
    with rolled_back():
        list(steps)
    order(db, 1)
    assert saved() == [1]


def test_a_script_hides_no_write(db, saved):
    next(items := stock(db))
    begin = "" if hasattr(db, "autocommit") and db.autocommit in (True, False) else "BEGIN;"
    db.executescript(f"{begin} INSERT INTO orders VALUES (1)")
    with rolled_back():
        items.close()
    with rolled_back():
        db.commit()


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


def test_but_not_that_it_undoes_a_block_that_a_fixture_began_by_hand(db, saved):
    db.__enter__()
    order(db, 1)
    db.close()
    assert saved() == []


def test_an_error_that_is_thrown_into_it_undoes_inner_blocks(db, saved):
    """As a framework does with a fixture or a dependency."""
    order(db, next(items := stock(db)))
    with pytest.raises(KeyError):
        items.throw(KeyError())
    db.commit()
    assert saved() == []


@pytest.mark.parametrize("then", ["commit", "__enter__"])
def test_the_error_that_says_rolled_back_leaves_no_later_write_pending(db, saved, then):
    write(db, next(items := stock(db)))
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


def test_a_declined_sale_does_not_fail_the_next(db, saved):
    with suppress(KeyError), db:
        for item in stock(db):
            write(db, item)
            raise KeyError
    order(db, "next")
    assert saved() == ["next"]


def test_but_the_error_of_a_later_block_does_not_speak_for_finished_ones(db, saved):
    order(db, next(items := stock(db)))
    with suppress(KeyError), db:
        items.close()
        raise KeyError
    with rolled_back():
        db.commit()
    assert saved() == []


@pytest.mark.parametrize("fails", [False, True])
def test_they_end_in_any_order_in_a_block_that_wrote_before_they_began(db, saved, fails):
    with db:
        write(db, "first")
        with suppress(KeyError), db:
            write(db, "debit")
            assert len(list(zip(stock(db), stock(db), strict=False))) == 3
            write(db, "credit")
            if fails:
                raise KeyError
    assert saved() == ["first"] + ["debit", "credit"] * (not fails)


def play(db, chance, name):
    """Opens blocks, writes in any, and ends them in any order and way.

    Returns the rows of blocks that ended well, those of the others, and whether an error came.
    """

    def block():
        with db:
            yield

    waiting, well, badly, errors = [], [], set(), []

    def end(place):
        steps, rows = waiting.pop(place)
        # An exception that the program sees is tested apart, as it may undo inner blocks.
        can_fail = place < len(waiting) or rows == {it for it in written if it > born[steps]}
        how = chance.choice(["well", "well", "close", "fail" if can_fail else "close"])
        badly.update(rows)
        if how == "well":
            next(steps, None)
            badly.difference_update(rows)
            well.append(rows)
        elif how == "close":
            # Python drops this error if it is the one to close the generator.
            with suppress(sqlite3.OperationalError):
                steps.close()
        else:
            with suppress(KeyError):
                steps.throw(KeyError())

    born, written = {}, set()
    writes, inner = chance.choice([0, 1, 3]), chance.choice([0.3, 0.9])
    for step in range(name, name + 100):
        acts = ["open"] * 3 + (["end"] * 2 + ["write"] * writes) * bool(waiting)
        act = chance.choice(acts) if step < name + 12 else "end"
        if act == "end" and not waiting:
            break
        place = len(waiting) - 1 if chance.random() < inner else chance.randrange(len(waiting) or 1)
        try:
            if act == "open":
                next(steps := block())
                waiting.append((steps, set()))
                born[steps] = step
            elif act == "write":
                written.add(step)
                waiting[place][1].add(step)
                write(db, step)
            else:
                end(place)
        except sqlite3.OperationalError as error:
            errors.append(error)
    try:
        db.commit()
    except sqlite3.OperationalError as error:
        errors.append(error)
    assert all("rolled back" in str(error) for error in errors)
    assert written or not errors
    return well, badly, bool(errors)


def test_in_any_order_a_block_is_whole_or_absent_and_none_is_lost_in_silence(db, saved):
    for seed in range(200):
        well, badly, has_heard = play(db, random.Random(seed), name=100 * seed)
        rows = set(saved())
        assert not rows & badly, seed
        for own in well:
            assert own <= rows or (has_heard and not own & rows), seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a wrapper's savepoint")
def test_a_caught_error_of_a_generator_undoes_no_write_of_the_loop(db, saved):
    with db:
        next(items := stock(db))
        write(db, "debit")
        with suppress(KeyError):
            items.throw(KeyError())
        write(db, "credit")
    assert saved() == ["debit", "credit"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is inside the generator's block")
def test_a_block_is_saved_while_a_generator_waits_in_another(db, saved):
    order(db, next(items := stock(db)))
    meanwhile = saved()
    list(items)
    assert meanwhile == [1]


@pytest.mark.xfail(strict=True, raises=sqlite3.OperationalError, reason="it counts as a write")
def test_a_setting_in_a_generator_that_is_left_fails_nothing(db, saved):
    next(items := stock(db))
    db.execute("PRAGMA cache_size = 100")
    items.close()
    order(db, 1)
    assert saved() == [1]
