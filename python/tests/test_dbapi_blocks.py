"""The DB-API driver's `with` blocks and `transact` save all or nothing, whatever else is called."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from fencepost import dbapi

ADD = "INSERT INTO line VALUES (?)"
ENDS = {
    "commit": lambda db: db.commit(),
    "rollback": lambda db: db.rollback(),
    "COMMIT": lambda db: db.execute("COMMIT"),
    "ROLLBACK": lambda db: db.execute("ROLLBACK"),
}


@pytest.fixture
def db(cluster, volume):
    with closing(dbapi.connect(volume, cluster.urls, autocommit=True)) as db:
        db.execute("CREATE TABLE line(item)")
        yield db


@pytest.fixture
def saved(cluster, volume):
    with closing(dbapi.connect(volume, cluster.urls, autocommit=True)) as other:
        yield lambda: [item for (item,) in other.execute("SELECT item FROM line")]


@pytest.mark.parametrize("end", ENDS)
def test_a_block_goes_on_in_a_new_transaction(db, saved, end):
    with pytest.raises(KeyError), db:
        db.execute(ADD, ["tea"])
        ENDS[end](db)
        db.execute(ADD, ["rice"])
        raise KeyError
    db.execute(ADD, ["salt"])
    assert saved() == (["tea", "salt"] if end.lower() == "commit" else ["salt"])


@pytest.mark.parametrize("end", ENDS)
def test_the_function_of_transact_cannot_end_its_transaction(db, saved, end):
    def sell(db):
        db.execute(ADD, ["tea"])
        ENDS[end](db)
        db.execute(ADD, ["rice"])

    with pytest.raises(dbapi.ProgrammingError, match="transact"):
        db.transact(sell)
    assert saved() == []


def in_a_thread(call):
    with ThreadPoolExecutor() as pool:
        pool.submit(call).result()


def in_a_task(call):
    async def task():
        call()

    asyncio.run(task())


@pytest.mark.parametrize("elsewhere", [in_a_thread, in_a_task])
@pytest.mark.parametrize("is_block", [True, False])
def test_nobody_else_gets_into_a_block(db, saved, elsewhere, is_block):
    def sell(db):
        db.execute(ADD, ["tea"])
        for call in [*ENDS.values(), lambda db: db.execute(ADD, ["salt"])]:
            with pytest.raises(dbapi.ProgrammingError, match="another thread or task"):
                elsewhere(lambda call=call: call(db))
        db.execute(ADD, ["rice"])

    if is_block:
        with db:
            sell(db)
    else:
        db.transact(sell)
    elsewhere(lambda: db.execute(ADD, ["later"]))
    assert saved() == ["tea", "rice", "later"]


def test_a_block_takes_in_earlier_reads_but_no_writes_and_no_block(db, saved):
    db.autocommit = False
    db.execute("SELECT * FROM line")
    with pytest.raises(dbapi.OperationalError, match="even a query begins one"):
        db.transact(print)
    with db:
        with pytest.raises(dbapi.ProgrammingError, match="nest"), db:
            pass
        db.execute(ADD, ["tea"])
    db.execute(ADD, ["rice"])
    with pytest.raises(dbapi.OperationalError, match="open already"), db:
        pass
    assert saved() == ["tea"]


def test_a_block_that_rests_on_an_outdated_read_fails(db, saved, cluster, volume):
    with closing(dbapi.connect(volume, cluster.urls, mode="DEFERRED")) as till:
        [(count,)] = till.execute("SELECT count(*) FROM line")
        db.execute(ADD, [count])
        with pytest.raises(dbapi.RolledBack), till:
            till.execute(ADD, [count])
    assert saved() == [0]


def test_a_block_that_closes_its_connection_raises(db, saved):
    with pytest.raises(dbapi.ProgrammingError, match="closed"), db:
        db.execute(ADD, ["tea"])
        db.close()
    assert saved() == []


async def _coroutine(db):
    db.execute(ADD, ["tea"])


def _generator(db):
    yield db.execute(ADD, ["tea"])


async def _async_generator(db):
    yield db.execute(ADD, ["tea"])


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("function", [_coroutine, _generator, _async_generator])
def test_transact_refuses_a_function_whose_body_would_run_after_the_commit(db, saved, function):
    def sell(db):
        db.execute(ADD, ["rice"])
        return function(db)

    with pytest.raises(TypeError, match="plain function"):
        db.transact(sell)
    assert (db.in_transaction, saved()) == (False, [])


@pytest.mark.parametrize(("old", "new"), [("ON", "0"), ("OFF", "true")])
def test_a_change_of_foreign_keys_that_sqlite3_would_heed_is_not_ignored(db, old, new):
    db.autocommit = False
    db.execute(f"PRAGMA foreign_keys = {old}")
    db.execute("PRAGMA foreign_key_check")
    db.execute(f"PRAGMA foreign_keys = {old}")
    with pytest.raises(dbapi.ProgrammingError, match="commit or roll back first"):
        db.execute(f"PRAGMA foreign_keys = {new}")
    db.rollback()
    with pytest.raises(dbapi.ProgrammingError, match="before any block"), db:
        db.execute(f"PRAGMA foreign_keys = {new}")
    db.execute(f"PRAGMA foreign_keys = {new}")
    assert db.execute("PRAGMA foreign_keys").fetchall() == [(old == "OFF",)]


@pytest.mark.parametrize("first", ["BEGIN", "SAVEPOINT one", "DELETE FROM line"])
def test_one_that_sqlite3_would_ignore_is_ignored(db, first):
    db.autocommit = False
    db.execute(first)
    db.execute("PRAGMA foreign_keys = OFF")
    assert db.execute("PRAGMA foreign_keys").fetchall() == [(1,)]


def test_a_mode_that_is_set_later_is_read_as_that_of_connect_is(db, saved):
    db.mode = "readonly"
    with pytest.raises(dbapi.OperationalError):
        db.execute(ADD, ["tea"])
    assert saved() == []
