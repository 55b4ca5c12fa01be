"""One table of rules for blocks and `transact`, which both drivers must pass."""

import asyncio
import functools
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import pytest
from interrupts import end_what_is_open, interrupts

import fencepost
from fencepost import dbapi

MISUSE = (sqlite3.ProgrammingError, dbapi.ProgrammingError)
FAILURE = (sqlite3.OperationalError, dbapi.OperationalError)
ENDS = {
    "commit": lambda db: db.commit(),
    "rollback": lambda db: db.rollback(),
    "COMMIT": lambda db: db.execute("COMMIT"),
    "ROLLBACK": lambda db: db.execute("ROLLBACK"),
}

# With autocommit a write is saved at once, and without it waits for `commit`.
at_once = pytest.mark.parametrize("autocommit", [True])
waits = pytest.mark.parametrize("autocommit", [False])


@pytest.fixture(params=[False, True], ids=["waits", "at once"])
def autocommit(request):
    return request.param


@pytest.fixture(params=["extension", "http"])
def connect(request, extension, volume):
    def connect(cluster, autocommit):
        if request.param == "http":
            db = dbapi.connect(volume, cluster.urls, autocommit=autocommit)
        else:
            db = fencepost.connect(volume, cluster.urls, check_same_thread=False)
            db.isolation_level = None if autocommit else ""
        stack.enter_context(closing(db))
        db.execute("CREATE TABLE IF NOT EXISTS orders(item)")
        db.commit()
        return db

    with ExitStack() as stack:
        yield connect


@pytest.fixture
def db(connect, cluster, autocommit):
    return connect(cluster, autocommit)


@pytest.fixture
def saved(connect, cluster):
    return functools.partial(items, connect(cluster, True))


def items(db):
    return [item for (item,) in db.execute("SELECT item FROM orders").fetchall()]


def write(db, item):
    db.execute("INSERT INTO orders VALUES (?)", [item])


def in_a_block(db, work):
    with db:
        work(db)


def in_transact(db, work):
    db.transact(work)


def order(db, item):
    in_a_block(db, lambda db: write(db, item))


def stock(db):
    with db:
        yield from db.execute("VALUES (1), (2), (3)").fetchall()


ways = pytest.mark.parametrize("way", [in_a_block, in_transact])


@pytest.mark.parametrize("end", ENDS)
def test_a_block_goes_on_in_a_new_transaction(db, saved, end):
    with pytest.raises(KeyError), db:
        write(db, "tea")
        ENDS[end](db)
        write(db, "rice")
        raise KeyError
    order(db, "salt")
    assert saved() == (["tea", "salt"] if end.lower() == "commit" else ["salt"])


@pytest.mark.parametrize("end", ENDS)
def test_the_function_of_transact_cannot_end_its_transaction(db, saved, end):
    with pytest.raises(MISUSE, match="transact"):
        db.transact(lambda db: (write(db, "tea"), ENDS[end](db), write(db, "rice")))
    assert saved() == []


async def _coroutine(db):
    write(db, "tea")


def _generator(db):
    yield write(db, "tea")


async def _async_generator(db):
    yield write(db, "tea")


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("function", [_coroutine, _generator, _async_generator])
def test_transact_refuses_a_function_whose_body_would_run_after_the_commit(db, saved, function):
    with pytest.raises(TypeError, match="plain function"):
        db.transact(lambda db: write(db, "rice") or function(db))
    assert (db.in_transaction, saved()) == (False, [])


@ways
@pytest.mark.parametrize("inner", [in_a_block, in_transact])
def test_blocks_do_not_nest(db, saved, way, inner):
    def sell(db):
        write(db, "debit")
        with pytest.raises(MISUSE, match="do not nest"):
            inner(db, lambda db: write(db, "inner"))
        write(db, "credit")

    way(db, sell)
    assert saved() == ["debit", "credit"]


@ways
@pytest.mark.parametrize("end", ENDS)
def test_no_other_thread_ends_a_blocks_transaction(db, saved, way, end):
    def sell(db):
        write(db, "debit")
        with ThreadPoolExecutor() as pool, pytest.raises(MISUSE, match="another thread or task"):
            pool.submit(ENDS[end], db).result()
        write(db, "credit")

    way(db, sell)
    assert saved() == ["debit", "credit"]


@at_once
def test_a_lone_write_is_refused_while_a_generator_waits_in_a_block(db, saved):
    for (item,) in stock(db):
        with pytest.raises(MISUSE, match="outside the `with` block"):
            write(db, item)
        break
    write(db, "later")
    assert saved() == ["later"]


@waits
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("then", [ENDS["commit"], lambda db: order(db, 3), lambda db: db.close()])
def test_a_loop_that_leaves_a_generator_undoes_nothing_in_silence(db, saved, then):
    for (item,) in stock(db):
        write(db, item)
        break
    write(db, 2)
    with pytest.raises(FAILURE, match="left unfinished"):
        then(db)
    assert saved() == []


@waits
def test_nor_does_the_end_of_an_async_generator(db, saved):
    async def stock():
        with db:
            yield 1

    async def sell():
        kept.append(stock())
        write(db, await anext(kept[0]))

    kept = []
    asyncio.run(sell())
    with pytest.raises(FAILURE, match="left unfinished"):
        db.commit()
    assert saved() == []


def test_a_wrapper_is_part_of_the_statement_that_uses_it(db, saved):
    @contextmanager
    def transaction():
        with db:
            yield

    with transaction():
        write(db, "tea")
    with ExitStack() as stack:
        stack.enter_context(db)
        write(db, "rice")
        assert saved() == ["tea"]
    assert saved() == ["tea", "rice"]


def begin(stack, db):
    stack.enter_context(db)


@contextmanager
def wrapped(db):
    with ExitStack() as stack:
        begin(stack, db)
        yield


@at_once
@pytest.mark.parametrize("manager", [lambda db: db, wrapped])
def test_a_helper_may_put_a_block_on_its_callers_stack(db, saved, manager):
    with ExitStack() as stack:
        begin(stack, manager(db))
        write(db, "tea")
        with ThreadPoolExecutor() as pool, pytest.raises(MISUSE, match="thread or task"):
            pool.submit(write, db, "salt").result()
        with stack.pop_all():
            write(db, "rice")
            assert saved() == []
    assert saved() == ["tea", "rice"]


@at_once
def test_no_lone_write_joins_a_stack_that_waits_in_a_generator(db, saved):
    def items():
        with ExitStack() as stack:
            begin(stack, db)
            write(db, "tea")
            yield "rice"

    for item in items():
        with pytest.raises(MISUSE, match="outside the `with` block"):
            write(db, item)
    assert saved() == ["tea"]


@at_once
def test_nor_one_that_was_dropped(db):
    begin(ExitStack(), db)
    with pytest.raises(MISUSE + FAILURE, match=r"outside the `with` block|left unfinished"):
        write(db, "tea")


@at_once
def test_close_says_that_an_open_block_has_kept_its_writes_unsaved(db, saved):
    with pytest.raises(MISUSE, match="closed"), db:
        write(db, "tea")
        with pytest.raises(FAILURE, match="left unfinished"):
            db.close()
        is_told = True
    assert is_told and saved() == []


@ways
def test_foreign_keys_can_be_turned_off_as_a_block_begins(db, saved, way):
    def reload(db):
        db.execute("PRAGMA foreign_keys = OFF")
        db.execute("DELETE FROM prices")
        db.execute("INSERT INTO prices VALUES (1)")
        db.execute("PRAGMA foreign_keys = ON")

    db.execute("PRAGMA foreign_keys = ON")
    with db:
        db.execute("CREATE TABLE prices(id INTEGER PRIMARY KEY)")
        db.execute("ALTER TABLE orders ADD price REFERENCES prices ON DELETE CASCADE")
        db.execute("INSERT INTO prices VALUES (1)")
        db.execute("INSERT INTO orders VALUES ('tea', 1)")
    way(db, reload)
    assert saved() == ["tea"]
    if isinstance(db, sqlite3.Connection) and db.isolation_level is not None:
        # There a change of rows begins a transaction on a file too, so SQLite ignores that pragma.
        assert db.execute("PRAGMA foreign_keys").fetchall() == [(0,)]
        db.execute("PRAGMA foreign_keys = ON")
    assert db.execute("PRAGMA foreign_keys").fetchall() == [(1,)]
    with pytest.raises((sqlite3.IntegrityError, dbapi.IntegrityError)), db:
        db.execute("INSERT INTO orders VALUES ('rice', 2)")


def alone(db, work):
    work(db)


@at_once
@pytest.mark.parametrize("way", [in_a_block, in_transact, alone])
def test_an_exception_at_any_step_is_heard_and_loses_no_sale(
    connect, start_cluster, volume, way, autocommit
):
    def sell(number, db):
        if way is alone:
            db.execute("INSERT INTO orders VALUES (?1), (?1)", [number])
        else:
            write(db, number), write(db, number)

    cluster, confirmed = start_cluster(nodes=1, latency="0"), []
    db = connect(cluster, autocommit)
    # A time limit may well raise this, and it is an `OSError`, as that of a broken connection is.
    for number, interrupt in enumerate(interrupts(TimeoutError), 1):
        has_failed = interrupt(functools.partial(way, db, functools.partial(sell, number)))
        assert has_failed == (interrupt.error is not None)
        confirmed += [number] * (not has_failed)
        end_what_is_open(cluster, volume)
        try:
            db.execute("INSERT INTO orders VALUES (?1), (?1)", [-number])
        except FAILURE as error:
            # No code can catch what is raised before the first line of `__exit__`.
            assert "left unfinished" in str(error) and way is in_a_block
            db.execute("INSERT INTO orders VALUES (?1), (?1)", [-number])
        assert not db.in_transaction
        confirmed.append(-number)
    saved = sorted(items(connect(cluster, True)))
    assert saved[::2] == saved[1::2] == sorted(set(saved))
    assert set(confirmed) <= set(saved)
