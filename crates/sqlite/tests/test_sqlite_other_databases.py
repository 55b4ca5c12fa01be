"""A volume beside itself, another volume, a temporary database, or another cluster."""

import resource
import signal
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from random import Random

import pytest
from volumes import OLD_SHELL, assert_sound, fails, fill, in_another_thread, one, sell, tea, uri


@pytest.fixture
def attached(shop, attached_alone):
    """Another volume, with the shop attached."""
    return attached_alone


@pytest.fixture
def attached_alone(connect, cluster, volume):
    """The same, whether or not the shop exists."""
    db = connect(name=f"{volume}-office")
    db.execute("ATTACH ? AS shop", [uri(volume, cluster.urls[0])])
    return db


def test_a_volume_that_is_attached_to_itself_loses_no_update(start_cluster, connect):
    cluster = start_cluster(nodes=1, latency="20")

    def till(_):
        db, saved = connect(on=cluster, name="shop"), 0
        db.execute("ATTACH ? AS same", [uri("shop", cluster.urls[0], mode="ro")])
        for _ in range(10):
            try:
                db.execute("UPDATE main.t SET n = (SELECT n + 1 FROM same.t)")
                saved += 1
            except sqlite3.OperationalError as error:
                assert error.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"
        return saved

    db = connect(on=cluster, name="shop")
    db.execute("CREATE TABLE t AS SELECT 0 AS n")
    with ThreadPoolExecutor(3) as pool:
        assert sum(pool.map(till, range(3))) == one(db, "SELECT n FROM t") > 0


def test_a_write_fails_after_a_stale_read_under_another_name(connect, cluster, volume, shop):
    shop.execute("ATTACH ? AS same", [uri(volume, cluster.urls[1], mode="ro")])
    shop.execute("BEGIN")
    count = one(shop, "SELECT count FROM same.stock")
    sell(connect(2))
    shop.execute("UPDATE main.stock SET count = ?", [count - 1])
    with fails("SQLITE_BUSY_SNAPSHOT"):
        shop.execute("COMMIT")


def test_one_name_in_two_clusters_is_two_volumes(start_cluster, connect, cluster, volume, shop):
    other = connect(on=start_cluster(nodes=1, latency="0"))
    other.execute("PRAGMA busy_timeout = 0")
    shop.execute("BEGIN IMMEDIATE")
    other.executescript("CREATE TABLE a(x); CREATE TABLE b(x)")
    shop.execute("COMMIT")
    other.execute("ATTACH ? AS old", [uri(volume, cluster.urls[0], mode="ro")])
    other.execute("INSERT INTO a SELECT count FROM old.stock")
    assert one(other, "SELECT x FROM a") == 10


def test_a_writer_takes_no_turn_on_a_volume_that_it_only_reads(connect, cluster, volume, shop):
    shop.execute("VACUUM INTO ?", [uri(f"{volume}-2", cluster.urls[0])])
    holder = connect(name=f"{volume}-2")
    in_another_thread(holder.execute, "BEGIN IMMEDIATE")
    shop.execute("PRAGMA busy_timeout = 200")
    shop.execute("ATTACH ? AS other", [uri(f"{volume}-2", cluster.urls[0])])
    shop.execute("UPDATE main.stock SET count = count + (SELECT count FROM other.stock)")
    assert tea(shop) == 20


def test_a_report_on_cached_pages_gives_up_its_turn(connect, shop):
    till = connect(1)
    till.execute("PRAGMA busy_timeout = 10000")
    shop.execute("SELECT * FROM stock").fetchall()
    shop.execute("BEGIN")
    shop.execute("CREATE TEMP TABLE report AS SELECT * FROM stock")
    sell(till)
    assert (tea(shop), tea(till)) == (10, 9)


def test_an_old_sqlite_commits_to_no_file_beside_a_volume(
    extension, cluster, volume, shop, tmp_path
):
    script = [
        f".load {extension}",
        f".open {uri(volume, cluster.urls[0])}",
        "ATTACH './queue.db' AS queue; PRAGMA queue.journal_mode = WAL; CREATE TABLE queue.t(x)",
        "BEGIN; DELETE FROM stock; INSERT INTO t VALUES (1); COMMIT",
    ]
    command = [OLD_SHELL, ":memory:", *script]
    done = subprocess.run(command, cwd=tmp_path, text=True, capture_output=True)
    assert "cannot lock another database" in done.stderr
    with closing(sqlite3.connect(tmp_path / "queue.db")) as queue:
        assert (tea(shop), one(queue, "SELECT count(*) FROM t")) == (10, 0)


def test_a_commit_that_fails_for_a_temporary_file_is_not_saved(connect, shop):
    shop.executescript("BEGIN IMMEDIATE; CREATE TEMP TABLE staged(x)")
    fill(shop, "staged", 6000)
    sell(shop)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    handler = signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (5 << 20, limits[1]))
    try:
        with fails("SQLITE_IOERR_WRITE"):
            shop.execute("COMMIT")
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
    assert tea(connect(1)) == 10


def test_exclusive_mode_is_allowed_beside_a_past_state(cluster, volume, shop, tmp_path):
    with closing(sqlite3.connect(tmp_path / "local.db", uri=True)) as db:
        db.execute("ATTACH ? AS shop", [uri(volume, cluster.urls[0], lsn=1)])
        db.set_authorizer(None)
        assert (one(db, "PRAGMA locking_mode = EXCLUSIVE"), tea(db)) == ("exclusive", 10)


READS = [
    "SELECT count FROM stock",
    "PRAGMA shop.user_version",
    "SELECT count(*) FROM shop.sqlite_schema",
]


def allow(*_):
    return sqlite3.SQLITE_OK


@pytest.mark.parametrize("main", [":memory:", "", "./local.db"])
@pytest.mark.parametrize("is_empty", [True, False])
@pytest.mark.parametrize("authorizer", [None, allow])
@pytest.mark.parametrize("cursors", [0, 2])
def test_a_live_volume_is_attached_to_no_other_kind_of_database(
    connect, cluster, volume, tmp_path, monkeypatch, capfd, main, is_empty, authorizer, cursors
):
    """It would not hear of exclusive mode there, and SQLite keeps a lock for two open cursors."""
    monkeypatch.chdir(tmp_path)
    if not is_empty:
        connect().execute("CREATE TABLE stock(x)")
    with closing(sqlite3.connect(main, uri=True, isolation_level=None)) as db:
        db.set_authorizer(authorizer)
        db.execute("CREATE TABLE numbers AS VALUES (1), (2), (3)")
        unfinished = [db.execute("SELECT * FROM numbers") for _ in range(cursors)]
        with fails("SQLITE_ERROR"):
            db.execute("ATTACH ? AS shop", [uri(volume, cluster.urls[0])])
        assert "only to another volume" in capfd.readouterr().err
        assert "shop" not in [name for _, name, _ in db.execute("PRAGMA database_list")]
        assert all(len(rows.fetchall()) == 3 for rows in unfinished)


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("has_schema", [True, False])
@pytest.mark.parametrize("scope", ["", "shop."])
@pytest.mark.parametrize(("begin", "end"), [("BEGIN", "COMMIT"), ("SAVEPOINT a", "ROLLBACK")])
def test_exclusive_mode_gives_no_stale_read_under_a_programs_authorizer(
    shop, attached, read, has_schema, scope, begin, end
):
    attached.set_authorizer(allow)
    if not has_schema:
        attached.execute("VACUUM")
    attached.execute(begin)
    before = one(attached, read)
    assert one(attached, f"pragma {scope}Locking_Mode('Exclusive')") == "normal"
    attached.execute(end)
    shop.executescript("UPDATE stock SET count = 11; CREATE TABLE jobs(x); PRAGMA user_version = 1")
    assert one(attached, read) == before + 1


def test_a_connection_with_its_own_authorizer_may_attach_and_write(cluster, volume, shop, attached):
    db = attached
    db.set_authorizer(allow)
    db.execute("CREATE TABLE shop.notes(x)")
    for end in "ROLLBACK", "COMMIT":
        db.execute("BEGIN")
        fill(db, "notes", 100)
        sell(db)
        db.execute(end)
    db.execute("VACUUM shop")
    db.execute("VACUUM shop INTO ?", [uri(f"{volume}-2", cluster.urls[0])])
    assert (tea(db), one(shop, "SELECT count(*) FROM notes")) == (9, 100)
    assert_sound(db)


@pytest.mark.parametrize(("mode", "number"), [("Full", 1), ("incremental", 2), ("02", 2)])
def test_auto_vacuum_may_be_set_after_a_read(connect, attached_alone, mode, number):
    attached_alone.executescript(
        f"SELECT * FROM shop.sqlite_schema; PRAGMA shop.auto_vacuum = {mode};CREATE TABLE shop.t(x)"
    )
    assert one(connect(), "PRAGMA auto_vacuum") == number


@pytest.mark.parametrize("auto_vacuum", [0, 1, 2])
def test_a_transaction_makes_an_attached_volume(
    connect, cluster, volume, attached_alone, auto_vacuum
):
    db = attached_alone
    db.executescript("BEGIN; CREATE TABLE shop.t(x)")
    fill(db, "t", 100)
    db.execute("ROLLBACK")
    assert one(db, "SELECT fencepost_head('shop')") == 0
    # As on a file, even a write that was undone has fixed the mode.
    db.executescript(f"DETACH shop; ATTACH '{uri(volume, cluster.urls[0])}' AS shop")
    db.executescript(f"PRAGMA shop.auto_vacuum = {auto_vacuum}; BEGIN; CREATE TABLE shop.t(x)")
    fill(db, "t", 100)
    db.execute("COMMIT")
    other = connect(1)
    assert one(other, "PRAGMA auto_vacuum") == auto_vacuum
    for each in db, other:
        assert one(each, "SELECT count(*) FROM t") == 100
        assert_sound(each)


def test_an_attached_volume_reads_as_a_local_database_does(connect, attached_alone):
    db, other, rng = attached_alone, connect(1), Random(1)
    with closing(sqlite3.connect(":memory:", isolation_level=None)) as model:

        def run(sql, on=db):
            assert on.execute(sql).fetchall() == model.execute(sql).fetchall(), sql

        def check():
            run("SELECT count(*), sum(a.n * b.id) FROM t a JOIN t b ON b.id = a.n % 3000")

        def write(on=db):
            change = rng.choice(["UPDATE t SET n = n + 7", "UPDATE t SET x = n", "DELETE FROM t"])
            run(f"{change} WHERE id % 200 = {rng.randrange(200)}", on)
            check()

        run("CREATE TABLE t(id INTEGER PRIMARY KEY, n, x)", other)
        rows = "WITH r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 3000)"
        run(f"{rows} INSERT INTO t SELECT i, i * 7, zeroblob(900) FROM r")
        for _ in range(12):
            write(other)
            with closing(db.execute("SELECT id FROM t")):
                for sql in "BEGIN", "SAVEPOINT s", "ROLLBACK TO s", rng.choice(["END", "ROLLBACK"]):
                    run(sql)
                    check()
                    write()
        assert_sound(db)


# All connections then share one pool of pages, as with SQLITE_ENABLE_MEMORY_MANAGEMENT.
ONE_POOL = ["-threadsafe", "0", "-pagecache", "4400", "100", "-cmd", "ATTACH 'a.db' AS a"]


@pytest.mark.parametrize("options", [[], ONE_POOL])
@pytest.mark.parametrize("shell", ["sqlite3", OLD_SHELL])
def test_nor_is_one_attached_to_a_connection_older_than_the_extension(
    extension, cluster, volume, shop, tmp_path, options, shell
):
    # On its input, the shell goes on after an error.
    lines = f""".load {extension}
        ATTACH '{uri(volume, cluster.urls[0])}' AS shop;
        SELECT count(*) FROM shop.sqlite_schema;"""
    command = [shell, *options, ":memory:"]
    done = subprocess.run(command, input=lines, cwd=tmp_path, text=True, capture_output=True)
    assert done.stdout == "" and "only to another volume" in done.stderr


@pytest.mark.parametrize("verdict", [sqlite3.SQLITE_DENY, sqlite3.SQLITE_IGNORE])
def test_an_authorizer_need_allow_no_pragma(shop, attached, verdict):
    def authorize(action, *_):
        return verdict if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK

    for db in attached, shop:
        db.set_authorizer(authorize)
        sell(db)
    assert (tea(attached), tea(shop)) == (8, 8)
