"""A volume beside itself, another volume, a temporary database, or another cluster."""

import resource
import signal
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import product
from random import Random

import pytest
from volumes import OLD_SHELL, assert_sound, fails, fill, in_another_thread, one, sell, tea, uri


@pytest.fixture
def attached(shop, attached_alone):
    """A database in memory, with the shop attached."""
    return attached_alone


@pytest.fixture
def attached_alone(extension, cluster, volume):
    """The same, whether or not the volume exists."""
    with closing(sqlite3.connect(":memory:", uri=True, isolation_level=None)) as db:
        db.execute("ATTACH ? AS shop", [uri(volume, cluster.urls[0])])
        yield db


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


@pytest.mark.parametrize(
    "read", ["PRAGMA shop.user_version", "SELECT count(*) FROM shop.sqlite_schema"]
)
def test_exclusive_mode_is_refused_inside_a_read(shop, attached, read, capfd):
    attached.execute("BEGIN")
    before = one(attached, read)
    with fails("SQLITE_AUTH"):
        attached.execute("pragma Locking_Mode('Exclusive')")
    assert "exclusive locking" in capfd.readouterr().err
    attached.execute("COMMIT")
    shop.executescript("CREATE TABLE jobs(x); PRAGMA user_version = 1")
    assert one(attached, read) == before + 1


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


def keep_the_lock(db, read):
    db.execute("BEGIN")
    one(db, read)
    for statement in "PRAGMA shop.cache_size = 100", "PRAGMA locking_mode = EXCLUSIVE", "COMMIT":
        db.execute(statement)


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("has_schema", [True, False])
def test_exclusive_mode_gives_no_stale_read_under_a_programs_authorizer(
    shop, attached, read, has_schema
):
    attached.set_authorizer(allow)
    if not has_schema:
        attached.execute("VACUUM")
    before = one(shop, read.replace("shop.", ""))
    keep_the_lock(attached, read)
    shop.executescript("UPDATE stock SET count = 11; CREATE TABLE jobs(x); PRAGMA user_version = 1")
    with fails("SQLITE_ERROR"):
        one(attached, read)
    attached.execute("PRAGMA locking_mode = NORMAL")
    assert one(attached, read) == before + 1


def test_a_connection_with_its_own_authorizer_may_attach_and_write(cluster, volume, shop):
    with closing(sqlite3.connect(":memory:", uri=True, isolation_level=None)) as db:
        db.set_authorizer(allow)
        db.execute("ATTACH ? AS shop", [uri(volume, cluster.urls[0])])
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


@pytest.mark.parametrize("is_empty", [True, False])
@pytest.mark.parametrize("is_set_early", [True, False])
@pytest.mark.parametrize(("begin", "end"), [("BEGIN", "COMMIT"), ("BEGIN IMMEDIATE", "ROLLBACK")])
def test_exclusive_mode_never_leaves_a_schema_stale(
    connect, cluster, volume, is_empty, is_set_early, begin, end
):
    read, other = "SELECT count(*) FROM shop.sqlite_schema", connect()
    with closing(sqlite3.connect(":memory:", uri=True, isolation_level=None)) as db:
        db.execute("ATTACH ? AS shop", [uri(volume, cluster.urls[0], turn=1)])
        if is_set_early:
            db.set_authorizer(allow)
        if not is_empty:
            other.execute("CREATE TABLE stock(x)")
        db.execute(begin)
        before = one(db, read)
        db.set_authorizer(allow)
        db.execute("PRAGMA locking_mode = EXCLUSIVE")
        db.execute(end)
        in_another_thread(other.execute, "CREATE TABLE jobs(x)")
        with fails("SQLITE_ERROR"):
            one(db, read)
        db.execute("PRAGMA locking_mode = NORMAL")
        assert one(db, read) == before + 1


@pytest.mark.parametrize("is_blob", [False, True])
def test_no_lock_outlives_an_attach(cluster, volume, shop, is_blob):
    """SQLite would keep it for two cursors or blobs, and then for good in exclusive mode."""
    with closing(sqlite3.connect(":memory:", uri=True, isolation_level=None)) as db:
        db.execute("CREATE TABLE numbers AS VALUES ('1'), ('2'), ('3')")
        read = "SELECT * FROM numbers"
        first = db.blobopen("numbers", "column1", 1, readonly=True) if is_blob else db.execute(read)
        second = db.execute(read)
        attach = "ATTACH ? AS shop", [uri(volume, cluster.urls[0])]
        with fails("SQLITE_ERROR"):
            db.execute(*attach)
        second.close()
        db.execute(*attach)
        assert tea(db) == 10
        first.close()


@pytest.mark.parametrize(("mode", "number"), [("Full", 1), ("incremental", 2), ("02", 2)])
def test_auto_vacuum_may_be_set_after_a_read(connect, attached_alone, mode, number):
    attached_alone.executescript(
        f"SELECT * FROM shop.sqlite_schema; PRAGMA shop.auto_vacuum = {mode};CREATE TABLE shop.t(x)"
    )
    assert one(connect(), "PRAGMA auto_vacuum") == number


@pytest.mark.parametrize("auto_vacuum", [0, 1, 2])
def test_a_transaction_makes_an_attached_volume(connect, attached_alone, auto_vacuum):
    db = attached_alone
    db.executescript("BEGIN IMMEDIATE; COMMIT; BEGIN; CREATE TABLE shop.t(x)")
    fill(db, "t", 100)
    db.execute("ROLLBACK")
    assert one(db, "SELECT fencepost_head('shop')") == 0
    db.executescript(f"PRAGMA shop.auto_vacuum = {auto_vacuum}; BEGIN; CREATE TABLE shop.t(x)")
    fill(db, "t", 100)
    db.execute("COMMIT")
    other = connect(1)
    assert one(other, "PRAGMA auto_vacuum") == auto_vacuum
    for each in db, other:
        assert one(each, "SELECT count(*) FROM t") == 100
        assert_sound(each)


@pytest.mark.parametrize("main", [":memory:", "local.db"])
def test_an_attached_volume_reads_as_a_local_database_does(
    connect, cluster, volume, tmp_path, monkeypatch, main
):
    """Its pages are mapped, and there are more of them than are kept."""
    monkeypatch.chdir(tmp_path)
    other, rng = connect(1), Random(1)
    db, model = (sqlite3.connect(it, uri=True, isolation_level=None) for it in (main, ":memory:"))
    with closing(db), closing(model):
        db.execute("ATTACH ? AS shop", [uri(volume, cluster.urls[0])])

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
KEEPS_THE_FIRST_PAGE = pytest.mark.xfail(strict=True, reason="SQLite makes no call that tells")
NORMAL = "PRAGMA locking_mode = NORMAL"


@pytest.mark.parametrize(
    ("options", "afterwards", "read", "authorizer_at"),
    [
        *product([[], ONE_POOL], ["", NORMAL], READS, [None]),
        (ONE_POOL, "", READS[2], 0),
        (ONE_POOL, "", READS[2], 3),
        pytest.param(ONE_POOL, "", READS[2], 4, marks=KEEPS_THE_FIRST_PAGE),
    ],
)
def test_exclusive_mode_gives_no_stale_read_on_a_connection_older_than_the_extension(
    binary, extension, cluster, volume, shop, tmp_path, read, options, afterwards, authorizer_at
):
    (tmp_path / "change.sql").write_text("UPDATE stock SET count = 9; CREATE TABLE jobs(x)")
    script = [
        f".load {extension}",
        f"ATTACH '{uri(volume, cluster.urls[0])}' AS shop",
        "" if authorizer_at is None else "SELECT * FROM stock",
        "BEGIN; SELECT * FROM stock WHERE 0",
        "PRAGMA locking_mode = EXCLUSIVE;\nCOMMIT",
        f".shell {binary} sql --node {cluster.urls[0]} {volume} <change.sql",
        f"{afterwards}; {read}",
    ]
    if authorizer_at is not None:
        script.insert(authorizer_at, ".auth on")
        script.insert(5, "SELECT item FROM stock WHERE upper(item) = ''")
    for shell in "sqlite3", OLD_SHELL:
        shop.executescript("UPDATE stock SET count = 10; DROP TABLE IF EXISTS jobs")
        # On its input, the shell goes on after an error.
        lines = "".join(line + ("\n" if line[:1] == "." else ";\n") for line in script)
        command = [shell, *options, ":memory:"]
        done = subprocess.run(command, input=lines, cwd=tmp_path, text=True, capture_output=True)
        assert tea(shop) == 9 and "exclusive locking" in done.stderr
        assert authorizer_at is None or 'FUNCTION NULL "upper"' in done.stdout


@pytest.mark.parametrize("verdict", [sqlite3.SQLITE_DENY, sqlite3.SQLITE_IGNORE])
def test_an_authorizer_does_not_hide_exclusive_mode(shop, attached, verdict):
    def authorize(action, *_):
        return verdict if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK

    attached.set_authorizer(authorize)
    with fails("SQLITE_ERROR"):
        tea(attached)
    assert "authorizer" in one(attached, "SELECT fencepost_error('shop')")
    shop.set_authorizer(authorize)
    sell(shop)
    assert tea(shop) == 9
