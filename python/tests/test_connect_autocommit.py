"""With `autocommit=False`, Python begins a transaction only as it ends one without an error."""

import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import pytest

import fencepost

pytestmark = pytest.mark.skipif(sys.version_info < (3, 12), reason="`autocommit` is new in 3.12")

DEBIT = "UPDATE accounts SET balance = balance - 1 WHERE name = 'a'"
CREDIT = "UPDATE accounts SET balance = balance + 1 WHERE name = 'b'"


@pytest.fixture
def connect(extension, cluster, volume):
    """A plain connection, whose turns are easily lost."""
    with ExitStack() as stack:

        def connect(**more):
            uri = fencepost.sqlite_uri(volume, cluster.urls) + "&turn=0.01"
            return stack.enter_context(closing(sqlite3.connect(uri, uri=True, **more)))

        connect().executescript(
            "CREATE TABLE accounts(name, balance); INSERT INTO accounts VALUES ('a', 5), ('b', 5);"
            "CREATE TABLE visits(x)"
        )
        yield connect


@pytest.fixture
def overtake(connect):
    db = connect(check_same_thread=False, isolation_level=None)

    def overtake():
        with ThreadPoolExecutor(1) as pool:
            pool.submit(db.execute, "INSERT INTO visits VALUES (1)").result()

    return overtake


def balances(db):
    return [balance for (balance,) in db.execute("SELECT balance FROM accounts")]


def lose_a_commit(db, overtake):
    db.execute(DEBIT)
    overtake()
    with pytest.raises(sqlite3.OperationalError, match="database is locked"):
        db.commit()


def test_half_a_transaction_is_not_saved_after_a_lost_commit(connect, overtake):
    db = connect(autocommit=False)
    for moved in range(2):
        lose_a_commit(db, overtake)
        assert balances(db) == [5 - moved, 5 + moved]
        with pytest.raises(sqlite3.OperationalError):
            db.execute(DEBIT)
        assert "has ended a transaction" in db.execute("SELECT fencepost_error()").fetchone()[0]
        db.autocommit = False
        db.execute(DEBIT)
        db.execute(CREDIT)
        db.commit()
    assert balances(connect()) == [3, 7]


def test_nor_after_an_outage_has_ended_it(extension, start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    cluster.run("sql", "bank", "CREATE TABLE accounts AS SELECT 'a' name, 5 balance")
    uri = fencepost.sqlite_uri("bank", cluster.urls)
    with closing(sqlite3.connect(uri + "&timeout=2", uri=True, autocommit=False)) as db:
        db.execute(CREDIT)
        db.commit()
        cluster.nodes[0].kill()
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            db.execute(CREDIT)
        cluster.nodes[0].start()
        with closing(sqlite3.connect(uri, uri=True)) as other:
            other.executescript("CREATE TABLE visits(x)")
            with pytest.raises(sqlite3.OperationalError, match="SQL logic error"):
                db.execute(DEBIT)
            assert balances(other) == [5]


@pytest.mark.parametrize("is_late", [False, True])
def test_nor_if_the_mode_was_set_late_or_a_savepoint_came_first(connect, overtake, is_late):
    db = connect(autocommit=is_late)
    db.execute("SELECT * FROM visits" if is_late else "SAVEPOINT sale")
    db.autocommit = False
    lose_a_commit(db, overtake)
    with suppress(sqlite3.OperationalError):
        db.execute(DEBIT)
    assert balances(connect()) == [5, 5]


@pytest.mark.parametrize(
    ("mode", "begin"),
    [
        ({}, lambda _: None),
        ({"isolation_level": None}, lambda db: db.execute("BEGIN")),
        ({"isolation_level": None}, lambda db: db.executescript("BEGIN IMMEDIATE")),
        ({"isolation_level": None}, lambda db: db.execute("SAVEPOINT sale")),
        ({"isolation_level": None}, lambda db: db.executescript("BEGIN")),
        ({"isolation_level": None, "cached_statements": 0}, lambda db: db.execute("BEGIN")),
        ({"factory": fencepost.Connection}, lambda db: db.executescript(f"BEGIN; {DEBIT}")),
    ],
)
@pytest.mark.parametrize("resume", ["PRAGMA fencepost_resume", "BEGIN IMMEDIATE; COMMIT"])
def test_no_mode_writes_alone_until_the_program_resumes(connect, overtake, mode, begin, resume):
    db = connect(**mode)
    begin(db)
    lose_a_commit(db, overtake)
    for _ in range(2):
        with pytest.raises(sqlite3.OperationalError, match="SQL logic error"):
            db.executescript(CREDIT)
    db.executescript(f"{resume}; {CREDIT}")
    assert balances(connect()) == [5, 6]


@pytest.mark.parametrize("begin", ["BEGIN", "begin immediate", "BEGIN EXCLUSIVE", "VACUUM; BEGIN"])
def test_the_program_may_begin_the_next_transaction(connect, overtake, begin):
    db = connect(autocommit=False)
    lose_a_commit(db, overtake)
    db.executescript(f"{begin}; {DEBIT}; SAVEPOINT a; {CREDIT}; RELEASE a; END")
    assert balances(connect()) == [4, 6]


def test_a_released_savepoint_saves_nothing_by_itself(connect, overtake):
    db = connect(autocommit=False)
    lose_a_commit(db, overtake)
    with pytest.raises(sqlite3.OperationalError, match="SQL logic error"):
        db.executescript(f"SAVEPOINT a; {DEBIT}; RELEASE a")
    # Some releases of SQLite are in a transaction again after that.
    with suppress(sqlite3.OperationalError):
        db.execute(DEBIT)
    assert balances(connect()) == [5, 5]


LOADER = f"""
import concurrent.futures, contextlib, sqlite3, sys
id = type = 7

def main():
    db = sqlite3.connect(":memory:", uri=True, autocommit=False)
    db.enable_load_extension(True)
    if "SQL" in sys.argv[3]:
        db.execute("SELECT load_extension(?)", [sys.argv[1]]).fetchall()
    else:
        db.load_extension(sys.argv[1])
    db = sqlite3.connect(sys.argv[2], uri=True, autocommit=False)
    db.execute("{DEBIT}")
    input("waiting\\n")
    for step in (db.commit, lambda: db.execute("{DEBIT}")):
        with contextlib.suppress(sqlite3.OperationalError):
            step()

if "thread" in sys.argv[3]:
    begun = concurrent.futures.Future()
    work = concurrent.futures.ThreadPoolExecutor().submit(lambda: begun.result() or main())
    # The main thread keeps Python's lock until it waits, and then runs nothing more.
    sys.setswitchinterval(1000)
    begun.set_result(None)
    work.result()
else:
    main()
"""


def run_and_overtake(program, load, uri, overtake):
    command = [sys.executable, "-c", program, fencepost.extension_path(), uri, load]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as loader:
        loader.stdout.readline()
        overtake()
        loader.communicate(b"\n")
    if loader.returncode:
        pytest.fail("the program has failed")


@pytest.mark.parametrize("load", ["call", "call in a thread", "SQL", "SQL in a thread"])
def test_nor_however_the_extension_was_loaded(connect, overtake, cluster, volume, load):
    run_and_overtake(LOADER, load, fencepost.sqlite_uri(volume, cluster.urls, turn=0.01), overtake)
    assert balances(connect()) == [5, 5]


LARGE = "INSERT INTO visits VALUES (zeroblob(3000000))"


@pytest.mark.parametrize(
    ("setting", "write"),
    [
        ("synchronous = FULL", LARGE),
        ("synchronous = OFF", LARGE),
        ("journal_mode = MEMORY", LARGE),
        ("journal_mode = PERSIST", LARGE),
        ("journal_mode = TRUNCATE", LARGE),
        ("locking_mode = EXCLUSIVE", LARGE),
        ("cache_size = 1", "INSERT INTO visits VALUES (zeroblob(200000))"),
    ],
)
def test_nor_does_one_that_has_outgrown_the_cache(connect, overtake, setting, write):
    db = connect(autocommit=True)
    db.execute(f"PRAGMA {setting}")
    db.autocommit = False
    lose_a_commit(db, overtake)
    for script in (write, f"SAVEPOINT a; {DEBIT}; {write}; RELEASE a"):
        with pytest.raises(sqlite3.OperationalError, match="SQL logic error"):
            db.executescript(script)
        assert "has ended a transaction" in db.execute("SELECT fencepost_error()").fetchone()[0]
    db.autocommit = False
    # The refused RELEASE may have left a transaction open.
    db.rollback()
    db.executescript(f"SAVEPOINT a; {CREDIT}; {write}; RELEASE a")
    db.commit()
    other = connect()
    assert balances(other) == [5, 6]
    assert other.execute("SELECT count(*) FROM visits").fetchall() == [(2,)]
    assert other.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_nor_on_an_attached_volume(connect, overtake, cluster, volume):
    office = fencepost.sqlite_uri(f"{volume}-office", cluster.urls)
    with closing(sqlite3.connect(office, uri=True, autocommit=False)) as db:
        db.execute("ATTACH ? AS bank", [fencepost.sqlite_uri(volume, cluster.urls, turn=0.01)])
        lose_a_commit(db, overtake)
        with pytest.raises(sqlite3.OperationalError, match="SQL logic error"):
            db.executescript(f"SAVEPOINT a; {DEBIT}; {LARGE}; RELEASE a")
    assert balances(connect()) == [5, 5]


def test_nor_does_a_write_to_another_volume(connect, overtake, cluster, volume):
    cluster.run("sql", f"{volume}-other", "CREATE TABLE notes(x)")
    db = connect(autocommit=False)
    db.execute("ATTACH ? AS other", [fencepost.sqlite_uri(f"{volume}-other", cluster.urls)])
    lose_a_commit(db, overtake)
    with pytest.raises(sqlite3.OperationalError, match="SQL logic error"):
        db.execute("INSERT INTO notes VALUES (1)")
    assert db.execute("SELECT * FROM notes").fetchall() == []


def test_a_refused_write_returns_no_row(connect, overtake):
    db = connect(autocommit=False)
    lose_a_commit(db, overtake)
    with pytest.raises(sqlite3.OperationalError, match="SQL logic error"):
        db.execute(f"{DEBIT} RETURNING balance")


GUARDED = """
import sqlite3, sys
def refuse(event, _):
    if event == "sys.addaudithook":
        raise PermissionError
sys.addaudithook(refuse)
db = sqlite3.connect(":memory:")
db.enable_load_extension(True)
db.load_extension(sys.argv[1])
"""


def test_a_program_that_allows_no_audit_hook_can_load_the_extension(extension):
    subprocess.run([sys.executable, "-c", GUARDED, extension], check=True)


REFUSES = """
import sys
def refuse(event, _):
    if event == "{}":
        raise {}
sys.addaudithook(refuse)
"""


@pytest.mark.parametrize(
    "refusal",
    [
        ("sys.addaudithook", "PermissionError"),
        ("sys.addaudithook", "RuntimeError"),
        ("gc.get_objects", "PermissionError"),
    ],
    ids="-".join,
)
def test_such_a_program_saves_no_half_of_a_transaction(connect, overtake, cluster, volume, refusal):
    again = f"db.executescript({f'BEGIN; {DEBIT}; {CREDIT}; COMMIT; {CREDIT}'!r})"
    program = REFUSES.format(*refusal) + LOADER.replace("\n\nif", f"\n    {again}\n\nif")
    run_and_overtake(
        program, "call", fencepost.sqlite_uri(volume, cluster.urls, turn=0.01), overtake
    )
    assert balances(connect()) == [4, 7]


@pytest.mark.parametrize("end", ["rollback", "block"])
def test_the_packages_connection_resumes_at_a_rollback_or_a_blocks_end(connect, overtake, end):
    db = connect(factory=fencepost.Connection, isolation_level=None)
    if end == "block":
        with pytest.raises(sqlite3.OperationalError, match="database is locked"), db:
            db.execute(DEBIT)
            overtake()
    else:
        db.execute("BEGIN")
        lose_a_commit(db, overtake)
        db.rollback()
    db.execute(CREDIT)
    assert balances(connect()) == [5, 6]


@pytest.mark.parametrize("level", ["IMMEDIATE", None])
def test_the_packages_connection_needs_no_rollback(connect, overtake, level):
    db = connect(factory=fencepost.Connection, autocommit=False, isolation_level=level)
    lose_a_commit(db, overtake)
    db.execute(DEBIT)
    assert balances(connect()) == [5, 5]
    db.execute(CREDIT)
    db.commit()
    assert balances(connect()) == [4, 6]


@pytest.mark.parametrize("end", ["commit", "rollback", "block"])
@pytest.mark.parametrize("is_blob", [False, True])
def test_an_open_reader_keeps_no_later_transaction_in_the_past(connect, end, is_blob):
    db = connect(factory=fencepost.Connection, autocommit=False)
    if is_blob:
        reader = db.blobopen("accounts", "name", 1, readonly=True)
    else:
        reader = db.execute("SELECT name FROM accounts")
    if end == "block":
        with db:
            pass
    else:
        getattr(db, end)()
    assert db.in_transaction
    connect().executescript(CREDIT)
    assert balances(db) == [5, 6]
    assert reader.read() == b"a" if is_blob else reader.fetchall() == [("a",), ("b",)]
    reader.close()
    db.rollback()
    db.execute(DEBIT)
    db.commit()
    assert balances(connect()) == [4, 6]


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("end", ["commit", "rollback", "block"])
def test_the_packages_connection_goes_on_in_a_transaction(connect, overtake, end, is_late):
    db = connect(factory=fencepost.Connection, autocommit=is_late)
    balances(db)
    db.autocommit = False
    if end == "block":
        with pytest.raises(sqlite3.OperationalError, match="database is locked"), db:
            db.execute(DEBIT)
            overtake()
    else:
        lose_a_commit(db, overtake)
    if end == "rollback":
        db.rollback()
    db.executescript(DEBIT)
    db.rollback()
    assert balances(connect()) == [5, 5]


@pytest.mark.parametrize(
    "change",
    [
        lambda db: db.execute("DROP TABLE visits"),
        lambda db: db.execute("PRAGMA user_version = 2"),
        lambda db: [db.execute(sql) for sql in ("SAVEPOINT a", DEBIT, "RELEASE a")],
        lambda db: rename(db.blobopen("accounts", "name", 1)),
    ],
)
def test_whatever_it_changes_next_can_be_rolled_back(connect, overtake, change):
    db, other = connect(factory=fencepost.Connection), connect()
    balances(db)
    db.autocommit = False
    lose_a_commit(db, overtake)
    head = other.execute("SELECT fencepost_head()").fetchall()
    change(db)
    db.rollback()
    assert other.execute("SELECT fencepost_head()").fetchall() == head


def rename(blob):
    with blob:
        blob.write(b"c")


def test_a_cursor_outlasts_the_commits_and_rollbacks_of_its_loop(connect):
    db = connect(factory=fencepost.Connection, autocommit=False)
    for _ in db.execute("SELECT name FROM accounts"):
        db.execute(CREDIT)
        db.commit()
        unread = db.execute("UPDATE accounts SET balance = 0 RETURNING name")
        db.rollback()
        unread.close()
    assert balances(connect()) == [5, 7]


WATCHED = """
import sqlite3, sys
db, events = sqlite3.connect(":memory:"), []
db.enable_load_extension(True)
sys.addaudithook(lambda event, _: events.append(event))
db.load_extension(sys.argv[1])
assert events == ["sqlite3.load_extension"], events
"""


def test_loading_it_runs_nothing_in_python(extension):
    subprocess.run([sys.executable, "-c", WATCHED, extension], check=True)
