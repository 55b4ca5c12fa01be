"""The less trodden paths of `fencepost.connect` lose no update either."""

import asyncio
import sqlite3
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, suppress

import pytest

import fencepost


@pytest.fixture
def connect(extension, cluster, volume):
    with ExitStack() as stack:

        def connect(**more):
            return stack.enter_context(closing(fencepost.connect(volume, cluster.urls, **more)))

        connect().executescript(
            "CREATE TABLE stock(item, count, label);"
            "INSERT INTO stock VALUES ('jam', 10, x'00'), ('tea', 10, x'00'), ('oil', 10, x'00')"
        )
        yield connect


@pytest.fixture
def sell_elsewhere(connect):
    """From another thread, since this one may hold the turn."""
    db = connect(check_same_thread=False, isolation_level=None)

    def sell():
        with ThreadPoolExecutor(1) as pool:
            pool.submit(db.executescript, "UPDATE stock SET count = count - 1").result()

    return sell


def oil(db):
    [(count,)] = db.execute("SELECT count FROM stock WHERE item = 'oil'")
    return count


def refused():
    return pytest.raises(sqlite3.OperationalError, match="database is locked")


def test_with_no_isolation_level_each_statement_is_saved(connect):
    connect(isolation_level=None).execute("UPDATE stock SET count = 3")
    assert oil(connect()) == 3


@pytest.mark.parametrize(("name", "mode"), [("", None), (":memory:", None), ("shop", "memory")])
def test_nothing_opens_a_database_that_is_no_volume(extension, cluster, name, mode):
    with pytest.raises(fencepost.Invalid):
        fencepost.connect(name, cluster.urls, mode=mode)


def test_an_inner_block_is_refused_and_a_savepoint_takes_its_place(connect):
    db, other = connect(), connect()
    with db:
        db.execute("UPDATE stock SET count = 1")
        with pytest.raises(sqlite3.ProgrammingError, match="do not nest"), db:
            pytest.fail("the inner block has begun")
        for sql in "SAVEPOINT a", "UPDATE stock SET count = 2", "ROLLBACK TO a", "RELEASE a":
            db.execute(sql)
        assert (oil(db), oil(other)) == (1, 10)
    assert oil(other) == 1


class OwnCursor(sqlite3.Cursor):
    def execute(self, sql, values=()):
        return sqlite3.Cursor.execute(self, sql.replace("%s", "?"), values)


WRITES = {
    "statement": lambda db: db.execute("UPDATE stock SET count = 0"),
    "script": lambda db: db.executescript("SELECT ';'; UPDATE stock SET count = 0"),
    "script with a transaction": lambda db: db.executescript("BEGIN; DELETE FROM stock; COMMIT"),
    "own cursor": lambda db: db.cursor(OwnCursor).execute("UPDATE stock SET count = %s", [0]),
    "made cursor": lambda db: db.cursor(lambda db: OwnCursor(db)).execute("DELETE FROM stock"),
    "blob": lambda db: db.blobopen("stock", "label", 1).close(),
}
READS = {
    "query": oil,
    "query and commit": lambda db: (oil(db), db.commit()),
    "pragma": lambda db: db.execute("PRAGMA page_count").fetchall(),
    "own cursor": lambda db: db.cursor(OwnCursor).execute("SELECT * FROM stock").fetchall(),
    "blob": lambda db: db.blobopen("stock", "label", 1, readonly=True).close(),
}


@pytest.mark.parametrize(
    ("read", "write"),
    [("query", write) for write in WRITES] + [(r, "statement") for r in READS][1:],
)
def test_a_write_after_a_stale_read_is_refused(connect, sell_elsewhere, read, write):
    db = connect()
    READS[read](db)
    sell_elsewhere()
    with refused():
        WRITES[write](db)
    assert not db.in_transaction and oil(db) == 9
    WRITES[write](db)
    db.commit()


def test_a_checked_script_commits_statement_by_statement(connect):
    db = connect()
    oil(db)
    with pytest.raises(sqlite3.OperationalError, match="no such table"):
        db.executescript(
            "UPDATE stock SET count = 4; BEGIN; DELETE FROM stock; ROLLBACK; DELETE FROM x"
        )
    assert not db.in_transaction and oil(connect()) == 4


@pytest.mark.parametrize("end", [lambda db: db.commit(), lambda db: db.executescript("")])
def test_a_block_that_is_committed_early_keeps_its_reads(connect, sell_elsewhere, end):
    with refused(), connect() as db:
        oil(db)
        end(db)
        sell_elsewhere()
        db.execute("UPDATE stock SET count = 9")


def test_the_last_row_of_a_loop_counts_as_a_read(connect, sell_elsewhere):
    db = connect()
    with refused():
        for item, count in db.execute("SELECT item, count FROM stock"):
            if item == "oil":
                sell_elsewhere()
            with db:
                db.execute("UPDATE stock SET count = ? WHERE item = ?", [count - 1, item])
    assert db.execute("SELECT count FROM stock").fetchall() == [(8,), (8,), (9,)]


@pytest.mark.parametrize("isolation_level", ["IMMEDIATE", None])
def test_an_unfinished_cursor_keeps_only_itself_in_the_past(
    connect, sell_elsewhere, isolation_level
):
    db = connect(isolation_level=isolation_level)
    unfinished = db.execute("SELECT count FROM stock")
    assert unfinished.fetchone() == (10,)
    sell_elsewhere()
    assert oil(db) == 9
    assert (unfinished.fetchmany(), unfinished.fetchall(), unfinished.fetchone()) == (
        [(10,)],
        [(10,)],
        None,
    )


def test_a_blob_that_is_not_saved_raises(connect, sell_elsewhere):
    with refused(), connect(turn=0.01).blobopen("stock", "label", 1) as label:
        label[0] = 1
        sell_elsewhere()


def test_a_write_gives_no_row_before_it_is_saved(connect, sell_elsewhere):
    db = connect(turn=0.01)
    db.isolation_level = None
    db.create_function("overtake", 0, sell_elsewhere)
    with refused():
        db.execute("UPDATE stock SET label = overtake() RETURNING item").fetchone()


_TWO = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="these are two transactions, as on a local file",
)


@pytest.mark.parametrize("is_plain", [False, pytest.param(True, marks=_TWO)])
def test_a_read_outside_any_check_loses_no_update(
    connect, sell_elsewhere, cluster, volume, is_plain
):
    uri = fencepost.sqlite_uri(volume, cluster.urls)
    with closing(
        sqlite3.connect(uri, uri=True) if is_plain else connect(isolation_level=None)
    ) as db:
        count = oil(db)
        sell_elsewhere()
        with refused():
            db.execute("UPDATE stock SET count = ?", [count - 1])


@pytest.mark.parametrize("way", ["execute", "executescript"])
@pytest.mark.parametrize("begin", ["BEGIN IMMEDIATE", "begin", "SAVEPOINT sale"])
def test_with_no_isolation_level_a_transaction_starts_afresh(connect, sell_elsewhere, way, begin):
    db = connect(isolation_level=None)
    oil(db)
    sell_elsewhere()
    getattr(db, way)(begin)
    db.execute("UPDATE stock SET count = ?", [oil(db) - 1])
    db.execute("COMMIT")
    assert oil(connect()) == 8


def test_but_not_in_the_middle_of_a_block(connect, sell_elsewhere):
    with refused(), connect(isolation_level=None) as db:
        count = oil(db)
        db.commit()
        sell_elsewhere()
        db.execute("BEGIN IMMEDIATE")
        db.execute("UPDATE stock SET count = ?", [count - 1])
    assert oil(connect()) == 9


def test_a_function_may_query_while_its_own_cursor_is_fetching(connect, sell_elsewhere):
    db = connect()
    db.create_function("oil", 1, lambda _: oil(db))
    rows = db.execute("SELECT oil(item) FROM stock")
    sell_elsewhere()
    assert rows.fetchall() == [(10,)] * 3


def test_threads_that_share_a_connection_get_all_their_rows(connect, sell_elsewhere):
    db = connect(check_same_thread=False, isolation_level=None)
    counter = "n(i) AS (SELECT 0 UNION SELECT i + 1 FROM n LIMIT 20000)"
    db.execute(f"CREATE TABLE t AS WITH {counter} SELECT i FROM n")
    rows = db.execute("SELECT i FROM t")
    sell_elsewhere()
    with ThreadPoolExecutor(1) as pool:
        numbers = pool.submit(lambda: [number for (number,) in rows])
        assert oil(db) == 9
        assert numbers.result() == list(range(20000))


def test_an_unfinished_cursor_keeps_no_attached_volume_in_the_past(
    connect, sell_elsewhere, cluster, volume
):
    with closing(fencepost.connect(f"{volume}-till", cluster.urls)) as db:
        db.execute("ATTACH ? AS shop", [fencepost.sqlite_uri(volume, cluster.urls, mode="ro")])
        unfinished = db.execute("SELECT count FROM stock")
        sell_elsewhere()
        assert (oil(db), unfinished.fetchone()) == (9, (10,))


class Lists(sqlite3.Cursor):
    def fetchone(self):
        row = sqlite3.Cursor.fetchone(self)
        return row and list(row)


@pytest.mark.parametrize("row_factory", [None, sqlite3.Row])
def test_a_cursor_that_fetches_in_its_own_way_keeps_only_itself_in_the_past(
    connect, sell_elsewhere, row_factory
):
    db = connect()
    db.row_factory = row_factory
    unfinished = db.cursor(Lists).execute("SELECT count FROM stock")
    description = unfinished.description
    sell_elsewhere()
    assert (oil(db), unfinished.fetchone()) == (9, [10])
    assert (unfinished.description, unfinished.row_factory) == (description, row_factory)
    assert [type(row) for row in unfinished.fetchmany(1)] == [row_factory or tuple]
    assert [tuple(row) for row in unfinished.fetchall()] == [(10,)]
    assert unfinished.fetchone() is None
    assert unfinished.execute("SELECT count FROM stock").fetchone() == [9]


@pytest.mark.parametrize("looks", [False, True])
def test_the_last_row_of_such_a_cursor_counts_as_a_read(connect, sell_elsewhere, looks):
    db = connect()
    cursor = db.cursor(Lists).execute("SELECT count FROM stock WHERE item = 'oil'")
    sell_elsewhere()
    assert not looks or oil(db) == 9
    db.rollback()
    [count] = cursor.fetchone()
    with refused():
        db.execute("UPDATE stock SET count = ?", [count - 1])


def test_a_function_may_query_while_such_a_cursor_is_fetching(connect, sell_elsewhere):
    db = connect()
    db.create_function("oil", 1, lambda _: oil(db))
    cursor = db.cursor(Lists).execute("SELECT oil(item) FROM stock")
    sell_elsewhere()
    assert list(iter(cursor.fetchone, None)) == [[10]] * 3


def test_such_a_cursor_has_saved_a_lone_write_before_its_first_row(connect):
    cursor = connect(isolation_level=None).cursor(Lists)
    cursor.execute("UPDATE stock SET count = 4 RETURNING count")
    assert (oil(connect()), cursor.rowcount, cursor.fetchone()) == (4, 3, [4])


def test_such_a_cursor_gives_its_rows_and_then_its_error(connect, sell_elsewhere):
    db = connect()
    cursor = db.cursor(Lists).execute("SELECT json(iif(rowid < 3, count, item)) FROM stock")
    sell_elsewhere()
    assert (oil(db), cursor.fetchone()) == (9, ["10"])
    with pytest.raises(sqlite3.OperationalError, match="malformed JSON"):
        cursor.fetchall()


STOCK = "SELECT item, count FROM stock"


def after_a_write(db):
    db.execute("UPDATE stock SET label = NULL")
    return db.execute(STOCK)


def from_a_block(db):
    with db:
        return db.execute(STOCK)


def in_batches(db):
    cursor = db.execute(STOCK)
    while batch := cursor.fetchmany(2):
        yield from batch


@pytest.mark.parametrize("looks", [False, True])
@pytest.mark.parametrize(
    ("rows", "sold_after", "isolation_level"),
    [(rows, item, "IMMEDIATE") for rows in (after_a_write, from_a_block) for item in ("jam", "tea")]
    + [(in_batches, "jam", "IMMEDIATE"), (in_batches, "jam", None)],
)
def test_a_loop_writes_no_stale_row(
    connect, sell_elsewhere, rows, sold_after, isolation_level, looks
):
    db, written = connect(isolation_level=isolation_level), []
    with refused():
        for item, count in rows(db):
            db.execute("UPDATE stock SET count = ? WHERE item = ?", [count + 5, item])
            db.commit()
            written.append(item)
            if item == sold_after:
                sell_elsewhere()
                assert not looks or oil(db) == 9
                db.rollback()
    assert written[-1] == sold_after


def test_an_overtaken_cursor_stops_writes_until_it_is_closed(connect, sell_elsewhere):
    db = connect()
    cursor = db.execute(STOCK)
    sell_elsewhere()
    for _ in range(2):
        with refused(), db:
            db.execute("DELETE FROM stock")
    cursor.close()
    with db:
        db.execute("DELETE FROM stock")


def test_a_user_version_is_stale_only_once_it_has_changed(connect, sell_elsewhere):
    db = connect()
    db.execute("PRAGMA user_version").fetchall()
    sell_elsewhere()
    restock(db)
    db.execute("PRAGMA user_version").fetchall()
    connect().execute("PRAGMA user_version = 2")
    with refused():
        restock(db)


@pytest.mark.parametrize("run", ["execute", "executescript"])
def test_a_connection_may_raise_the_user_version_that_it_read(connect, sell_elsewhere, run):
    db = connect()
    db.execute("PRAGMA user_version").fetchall()
    getattr(db, run)("PRAGMA user_version = 1")
    sell_elsewhere()
    restock(db)
    assert oil(connect()) == 50


def restock(db):
    with db:
        db.execute("UPDATE stock SET count = 50")


def test_a_block_waits_for_that_of_another_thread(connect):
    db = connect(check_same_thread=False)
    with ThreadPoolExecutor(1) as pool:
        with suppress(KeyError), db:
            other = pool.submit(restock, db)
            wait([other], timeout=0.3)
            raise KeyError
        other.result()
    assert oil(connect()) == 50


def test_a_block_is_refused_during_that_of_another_task(connect):
    async def other():
        restock(db)

    async def first():
        with db, refused():
            await asyncio.create_task(other())
        await asyncio.create_task(other())

    db = connect()
    asyncio.run(first())
    assert oil(connect()) == 50


def test_a_block_may_end_in_another_thread(connect):
    db = connect(check_same_thread=False)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(db.__enter__).result()
    db.__exit__(None, None, None)
    restock(db)
    assert oil(connect()) == 50


def test_rows_are_never_compared(connect):
    class Row:
        def __init__(self, cursor, row):
            self.item = row[0]

        def __eq__(self, other):
            return self.item == other.item

    db = connect()
    db.row_factory = Row
    assert db.execute(STOCK).fetchone().item == "jam"


def test_a_function_may_make_a_plain_cursor(connect):
    cursor = connect().cursor(lambda db: sqlite3.Cursor(db))
    assert cursor.execute(STOCK).fetchone() == ("jam", 10)


def test_a_checked_script_writes_to_an_attached_file(connect, tmp_path):
    db = connect()
    oil(db)
    db.execute("ATTACH ? AS report", [str(tmp_path / "report.db")])
    db.executescript("CREATE TABLE report.t(x); INSERT INTO t SELECT item FROM stock")
    with closing(sqlite3.connect(tmp_path / "report.db")) as report:
        assert report.execute("SELECT count(*) FROM t").fetchall() == [(3,)]


def test_a_checked_script_keeps_the_rows_before_a_failure(connect):
    db = connect()
    oil(db)
    with pytest.raises(sqlite3.IntegrityError):
        db.executescript("INSERT OR FAIL INTO stock(rowid) VALUES (4), (1)")
    assert connect().execute("SELECT count(*) FROM stock").fetchall() == [(4,)]


def test_an_empty_volume_can_be_serialized(extension, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls)) as db:
        db.execute("VACUUM")
        with pytest.raises(sqlite3.OperationalError, match="unable to serialize"):
            sqlite3.Connection.serialize(db)
        with closing(sqlite3.connect(":memory:")) as copy:
            copy.deserialize(db.serialize())
            assert copy.execute("SELECT * FROM sqlite_schema").fetchall() == []


@pytest.mark.parametrize("isolation_level", ["IMMEDIATE", None])
def test_a_block_does_not_write_after_it_has_fetched_older_rows(
    connect, sell_elsewhere, isolation_level
):
    db = connect(isolation_level=isolation_level)
    unfinished = db.execute("SELECT count FROM stock WHERE item = 'oil'")
    sell_elsewhere()
    with refused(), db:
        [(count,)] = unfinished.fetchall()
        db.execute("UPDATE stock SET count = ?", [count - 1])
    with db:
        db.execute("UPDATE stock SET count = count - 1")
    assert oil(db) == 8


def test_a_checked_script_saves_its_later_writes_too(connect):
    db = connect()
    oil(db)
    db.executescript("UPDATE stock SET count = 4; UPDATE stock SET count = count + 1")
    assert not db.in_transaction and oil(connect()) == 5


@pytest.fixture
def office(connect, cluster, volume):
    """A connection to another volume, with this one attached."""
    with closing(fencepost.connect(f"{volume}-office", cluster.urls)) as db:
        db.execute("CREATE TABLE report(count)")
        yield (
            db,
            lambda **more: db.execute(
                "ATTACH ? AS shop", [fencepost.sqlite_uri(volume, cluster.urls, **more)]
            ),
        )


def test_a_script_does_not_write_from_a_stale_read_of_an_attached_volume(office, sell_elsewhere):
    db, attach = office
    attach()
    oil(db)
    sell_elsewhere()
    with refused():
        db.executescript("INSERT INTO report VALUES (10); UPDATE stock SET count = 10")
    assert oil(db) == 9


def test_a_busy_attached_volume_stops_no_write_to_another(office, sell_elsewhere):
    db, attach = office
    attach(mode="ro")
    count = oil(db)
    sell_elsewhere()
    db.executemany("INSERT INTO report VALUES (:count)", [{"count": count}])
    db.commit()
    assert db.execute("SELECT * FROM report").fetchall() == [(10,)]


def test_the_reads_of_a_detached_volume_end_with_it(office, sell_elsewhere):
    db, attach = office
    attach()
    oil(db)
    sell_elsewhere()
    oil(db)
    db.execute("DETACH shop")
    attach()
    db.executescript("UPDATE stock SET count = 3")
    assert oil(db) == 3


@pytest.mark.parametrize("isolation_level", ["IMMEDIATE", None])
def test_a_block_whose_commit_fails_is_over(connect, isolation_level):
    db = connect(isolation_level=isolation_level)
    db.executescript(
        "PRAGMA foreign_keys = ON;"
        "CREATE TABLE staff(id INTEGER PRIMARY KEY, boss REFERENCES staff DEFERRABLE"
        " INITIALLY DEFERRED)"
    )
    with pytest.raises(sqlite3.IntegrityError), db:
        db.execute("INSERT INTO staff VALUES (1, 2)")
    assert not db.in_transaction


def test_an_authorizer_need_not_allow_the_checks(connect):
    with connect() as db:
        allowed = (sqlite3.SQLITE_SELECT, sqlite3.SQLITE_READ, sqlite3.SQLITE_TRANSACTION)
        db.set_authorizer(lambda action, *_: 0 if action in allowed else sqlite3.SQLITE_DENY)
        assert oil(db) == 10
        with pytest.raises(sqlite3.DatabaseError, match="not authorized"):
            db.execute("PRAGMA table_info(stock)")


@pytest.mark.parametrize("isolation_level", ["IMMEDIATE", None])
def test_an_open_blob_keeps_only_itself_in_the_past(connect, sell_elsewhere, isolation_level):
    db, other = connect(isolation_level=isolation_level), connect()
    other.executescript("UPDATE stock SET label = CAST('abcd' AS BLOB)")
    with db.blobopen("stock", "label", 1, readonly=True) as label:
        read = label.read
        assert read(1) == b"a"
        other.executescript("UPDATE stock SET label = x'00', count = 9")
        assert oil(db) == 9
        assert (label.tell(), read(2), len(label), label[0]) == (1, b"bc", 4, ord("a"))
        db.rollback()
        with refused():
            restock(db)
    with pytest.raises(sqlite3.ProgrammingError, match="closed blob"):
        read()
    restock(db)
    assert oil(other) == 50


def test_a_blob_whose_row_has_changed_fails_only_itself(connect, sell_elsewhere):
    db = connect()
    with db.blobopen("stock", "label", 1, readonly=True) as label:
        restock(db)
        sell_elsewhere()
        assert oil(db) == 49
        with pytest.raises(sqlite3.OperationalError):
            label.read()
