"""Where the DB-API driver begins and ends transactions. `test_connect_and_dbapi.py` has more."""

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
    db.autocommit = False
    with pytest.raises(dbapi.ProgrammingError, match="closed"), db:
        db.execute(ADD, ["tea"])
        db.close()
    assert saved() == []


@pytest.mark.parametrize("first", ["SELECT 1", "BEGIN", "SAVEPOINT one", "DELETE FROM line"])
def test_foreign_keys_that_cannot_go_off_say_so(db, first):
    db.autocommit = False
    db.execute(first)
    db.execute("PRAGMA foreign_keys = ON")
    with pytest.raises(dbapi.ProgrammingError, match="commit or roll back first"):
        db.execute("PRAGMA foreign_keys = 0")
    db.rollback()
    assert db.execute("PRAGMA foreign_keys").fetchall() == [(1,)]


def test_no_write_passes_foreign_keys_that_are_due_to_go_on(db, saved):
    db.execute("PRAGMA foreign_keys = OFF")
    with db:
        db.execute(ADD, ["tea"])
        db.execute("PRAGMA foreign_keys = true")
        with pytest.raises(dbapi.ProgrammingError, match="when the transaction ends"):
            db.execute(ADD, ["rice"])
    assert (db.execute("PRAGMA foreign_keys").fetchall(), saved()) == ([(1,)], ["tea"])


def test_nor_after_only_a_query(db, saved):
    db.execute("PRAGMA foreign_keys = OFF")
    db.autocommit = False
    db.execute("SELECT * FROM line")
    db.execute("PRAGMA foreign_keys = ON")
    with pytest.raises(dbapi.ProgrammingError, match="when the transaction ends"):
        db.execute(ADD, ["tea"])
    db.commit()
    assert (db.execute("PRAGMA foreign_keys").fetchall(), saved()) == ([(1,)], [])


@pytest.mark.parametrize("first", ["SELECT 1", "BEGIN", "SAVEPOINT one", "DELETE FROM line"])
def test_foreign_keys_that_are_off_may_be_turned_off_again(db, saved, first):
    db.execute("PRAGMA foreign_keys = OFF")
    db.autocommit = False
    db.execute(first)
    db.execute("PRAGMA foreign_keys = OFF")
    db.execute(ADD, ["tea"])
    db.commit()
    assert (db.execute("PRAGMA foreign_keys").fetchall(), saved()) == ([(0,)], ["tea"])


@pytest.mark.parametrize("value", ["= of", "= OFF; DELETE FROM line"])
def test_nor_is_a_slip_in_that_pragma_taken_for_off(db, value):
    with pytest.raises(dbapi.ProgrammingError, match="ON or OFF"):
        db.execute(f"PRAGMA foreign_keys {value}")


def test_a_pragma_of_the_connection_begins_no_transaction(db):
    db.autocommit = False
    for pragma in "busy_timeout = 5000", "main.journal_mode = WAL", "foreign_keys":
        db.execute(f"PRAGMA {pragma}")
    assert not db.in_transaction


def test_the_mode_cannot_change_in_a_transaction(db):
    db.begin()
    with pytest.raises(dbapi.ProgrammingError, match="commit or roll back"):
        db.mode = "READONLY"


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
def test_no_begin_lets_a_reader_write(db, begin):
    db.mode = "READONLY"
    db.execute(begin)
    with pytest.raises(dbapi.OperationalError, match="READONLY"):
        db.execute(ADD, ["tea"])


@pytest.mark.parametrize("mode", ["IMMEDIATE", "DEFERRED"])
def test_begin_may_follow_a_query_as_in_sqlite3(db, saved, mode):
    db.autocommit, db.mode = False, mode
    db.execute("SELECT * FROM line")
    db.execute("BEGIN IMMEDIATE TRANSACTION")
    db.execute(ADD, ["tea"])
    with pytest.raises(dbapi.OperationalError, match="open already"):
        db.execute("BEGIN")
    db.commit()
    assert saved() == ["tea"]


def test_that_query_is_still_checked(db, saved, cluster, volume):
    with closing(dbapi.connect(volume, cluster.urls, mode="DEFERRED")) as till:
        [(count,)] = till.execute("SELECT count(*) FROM line")
        db.execute(ADD, [count])
        till.execute("BEGIN IMMEDIATE")
        with pytest.raises(dbapi.RolledBack):
            till.execute(ADD, [count])


@pytest.mark.parametrize("mode", ["IMMEDIATE", "DEFERRED"])
@pytest.mark.parametrize("rest", [0, 1])
def test_nothing_is_replayed_across_a_deletion(db, saved, cluster, volume, mode, rest):
    db.begin(mode)
    db.execute(ADD, ["of the old shop"])
    cluster.run("delete", volume)
    cluster.run("sql", volume, "CREATE TABLE line(item)")
    with pytest.raises(dbapi.OperationalError, match="deleted") as caught:
        [db.execute(ADD, ["more"]) for _ in range(rest)]
        db.commit()
    assert (saved(), type(caught.value)) == ([], dbapi.OperationalError)


@pytest.mark.parametrize("mode", ["IMMEDIATE", "DEFERRED"])
@pytest.mark.parametrize("step", ["read", "write", "large"])
def test_nor_run_again_if_the_new_volume_gives_other_results(
    db, saved, cluster, volume, mode, step
):
    def sell(db):
        runs.append(db.execute("SELECT count(*) FROM line").fetchall())
        if step == "large":
            db.execute("SELECT zeroblob(4000000)")
        if step != "read":
            db.execute(ADD, ["tea"])
        if len(runs) == 1:
            cluster.run("delete", volume)
            cluster.run("sql", volume, "CREATE TABLE line AS SELECT 'new' item")
        if step == "read":
            db.execute(ADD, ["tea"])

    db.mode, runs = mode, []
    with pytest.raises(dbapi.OperationalError, match="deleted") as caught:
        db.transact(sell)
    assert (saved(), len(runs), type(caught.value)) == (["new"], 1, dbapi.OperationalError)


def test_a_mode_that_is_set_later_is_read_as_that_of_connect_is(db, saved):
    db.mode = "readonly"
    with pytest.raises(dbapi.OperationalError):
        db.execute(ADD, ["tea"])
    assert saved() == []
