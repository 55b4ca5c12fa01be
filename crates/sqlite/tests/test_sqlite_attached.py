"""A volume beside other databases: settings that reach it, and transactions that span them."""

import sqlite3
from contextlib import closing, suppress

import pytest
from volumes import assert_sound, fails, fill, in_another_thread, one, sell, tea, uri

STOCK = "CREATE TABLE stock(item PRIMARY KEY, count); INSERT INTO stock VALUES('tea', 10)"
# These act on the whole process, and on no database.
GLOBAL_PRAGMAS = {"hard_heap_limit", "soft_heap_limit", "temp_store_directory"}
PRAGMA_VALUES = {
    "journal_mode": ["OFF", "of", "MEMORY", "WAL", "PERSIST", "TRUNCATE"],
    "locking_mode": ["EXCLUSIVE"],
    "page_size": ["8192"],
    "mmap_size": ["100000000"],
    "encoding": ["'UTF-16'"],
}
# Each way in which a setting can reach the volume `shop`. The main database is another volume
# unless said.
WAYS = {
    "before it is attached": "PRAGMA {setting}; {attach}",
    "with no name": "{attach}; PRAGMA {setting}",
    "by its name": "{attach}; PRAGMA shop.{setting}",
    "inside a transaction": "{attach}; BEGIN; UPDATE stock SET count = 7; PRAGMA {setting}; COMMIT",
    "as the main database": "PRAGMA {setting}",
}


def opened(name):
    return closing(sqlite3.connect(name, uri=True, isolation_level=None))


def attempt(db, script):
    """Runs each statement, and goes on after errors as the shell does."""
    for statement in script.split("; "):
        with suppress(sqlite3.Error):
            db.execute(statement).fetchall()


def every_setting(db):
    names = {name for (name,) in db.execute("PRAGMA pragma_list")} - GLOBAL_PRAGMAS
    return [(name, value) for name in sorted(names) for value in PRAGMA_VALUES.get(name, "01")]


@pytest.mark.parametrize("way", WAYS)
def test_no_pragma_gives_a_stale_read_or_a_partial_statement(start_cluster, connect, way):
    cluster = start_cluster(nodes=1, latency="0")
    other, shop, refused = connect(on=cluster, name="shop"), uri("shop", cluster.urls[0]), set()
    other.executescript(STOCK)
    for index, (pragma, value) in enumerate(every_setting(other)):
        office = uri(f"office-{index}", cluster.urls[0])
        setting = f"{pragma} = {value}"
        with opened(shop if way == "as the main database" else office) as db:
            attempt(db, WAYS[way].format(setting=setting, attach=f"ATTACH '{shop}' AS shop"))
            attempt(db, "BEGIN; INSERT INTO stock VALUES('jam', 1), ('tea', 1); COMMIT; ROLLBACK")
            assert one(other, "SELECT group_concat(item) FROM stock") == "tea", setting
            try:
                for writer in other, db:
                    sell(writer)
                    assert tea(db) == tea(other), setting
            except sqlite3.Error:
                refused.add(pragma)
    assert_sound(other)
    # SQLite itself attaches no database of another encoding.
    # With `count_changes`, a write gives a row before its commit, as with RETURNING.
    assert refused <= {"query_only", "encoding", "count_changes"}


def test_a_setting_for_all_databases_is_kept_from_a_volume_and_works_for_a_file(shop, tmp_path):
    shop.execute("ATTACH ? AS local", [str(tmp_path / "local.db")])
    with pytest.raises(sqlite3.OperationalError, match="without a journal"):
        shop.execute("PRAGMA journal_mode = OFF")
    assert one(shop, "PRAGMA locking_mode = EXCLUSIVE") == "normal"
    assert one(shop, "PRAGMA local.journal_mode = OFF") == "off"
    assert one(shop, "PRAGMA local.locking_mode = EXCLUSIVE") == "exclusive"
    sell(shop)
    assert tea(shop) == 9


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_the_shared_cache_does_not_pass_the_head_for_a_past_state(connect, shop, capfd):
    sell(shop)
    sqlite3.enable_shared_cache(True)
    try:
        assert tea(connect()) == 9
        with fails("SQLITE_ERROR"):
            tea(connect(lsn=1))
    finally:
        sqlite3.enable_shared_cache(False)
    assert "shared cache" in capfd.readouterr().err


@pytest.mark.parametrize("spills", [False, True])
@pytest.mark.parametrize("order", ["volume file", "office file volume"])
@pytest.mark.parametrize(
    "setting", ["journal_mode=DELETE", "journal_mode=WAL", "journal_mode=MEMORY", "synchronous=OFF"]
)
def test_one_transaction_cannot_write_to_a_volume_and_a_file(
    cluster, volume, shop, tmp_path, capfd, setting, order, spills
):
    shop.execute("CREATE TABLE t(x)")
    paths = {
        "office": uri(f"{volume}-office", cluster.urls[0]),
        "file": tmp_path / "a.db",
        "volume": uri(volume, cluster.urls[0]),
    }
    first, *others = order.split()
    names = {first: "main"} | {other: other for other in others}
    with opened(paths["file"]) as local:
        local.executescript(STOCK)
    with opened(paths[first]) as db:
        for other in others:
            db.execute(f"ATTACH ? AS {other}", [str(paths[other])])
        db.executescript(
            f"PRAGMA {names['file']}.{setting}; PRAGMA {names['volume']}.cache_size = 5"
        )
        db.execute("BEGIN")
        fill(db, "t", 200 if spills else 1)
        db.execute(f"UPDATE {names['file']}.stock SET count = 0")
        with fails("SQLITE_ERROR", "SQLITE_CANTOPEN"):
            db.execute("COMMIT")
        assert "cannot lock another database" in capfd.readouterr().err
        assert one(db, f"SELECT count FROM {names['file']}.stock") == 10
        assert one(shop, "SELECT count(*) FROM t") == 0

        db.execute("BEGIN")
        fill(db, "t", 200)
        db.execute("COMMIT")
        assert one(shop, "SELECT count(*) FROM t") == 200


@pytest.mark.parametrize("main", ["first", "office"])
def test_one_transaction_cannot_write_to_two_volumes(connect, cluster, volume, shop, capfd, main):
    first, second = (uri(name, cluster.urls[0]) for name in (volume, f"{volume}-2"))
    shop.execute("VACUUM INTO ?", [second])
    with opened(first if main == "first" else uri(f"{volume}-office", cluster.urls[0])) as db:
        if main == "office":
            db.execute("ATTACH ? AS first", [first])
        db.execute("ATTACH ? AS second", [second])
        db.execute("BEGIN")
        sell(db)
        with fails("SQLITE_ERROR"):
            db.execute("UPDATE second.stock SET count = 0")
        db.rollback()
        assert (tea(db), one(db, "SELECT count FROM second.stock")) == (10, 10)
    assert "cannot lock another database" in capfd.readouterr().err
    assert (tea(shop), tea(connect(name=f"{volume}-2"))) == (10, 10)


def test_exclusive_mode_set_before_a_volume_is_attached_is_refused(cluster, volume, shop, capfd):
    with opened(":memory:") as db:
        db.execute("PRAGMA locking_mode = EXCLUSIVE")
        with fails("SQLITE_ERROR"):
            db.execute("ATTACH ? AS shop", [uri(volume, cluster.urls[0])])
    assert "only to another volume" in capfd.readouterr().err
    sell(shop)
    assert tea(shop) == 9


def test_memory_and_temporary_tables_roll_back_with_a_volume(connect, cluster, volume, shop):
    with opened(uri(volume, cluster.urls[0], turn=0.05)) as db:
        db.executescript("ATTACH ':memory:' AS m; CREATE TABLE m.a(x); CREATE TEMP TABLE b(x)")
        script = "BEGIN IMMEDIATE; INSERT INTO a VALUES(1); INSERT INTO b VALUES(1)"
        db.executescript(script)
        sell(db)
        in_another_thread(sell, shop)
        with fails("SQLITE_BUSY_SNAPSHOT"):
            db.execute("COMMIT")
        db.executescript(f"{script}; UPDATE stock SET count = count - 1; COMMIT")
        assert (one(db, "SELECT count(*) FROM a, b"), tea(shop)) == (1, 8)


def test_a_local_file_is_copied_into_a_volume(connect, cluster, volume, tmp_path):
    with opened(tmp_path / "local.db") as local:
        local.executescript(f"PRAGMA cache_size = 5; {STOCK}; CREATE TABLE t(x)")
        fill(local, "t", 200)
        local.execute("VACUUM INTO ?", [uri(volume, cluster.urls[0])])
    assert one(connect(), "SELECT count(*) FROM t") == 200


@pytest.mark.parametrize(
    "has_own_authorizer",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="nothing hears it"))],
)
def test_a_volume_keeps_no_lock_for_good_once_the_main_one_is_replaced(
    connect, cluster, volume, shop, has_own_authorizer
):
    db, count = connect(name=f"{volume}-main"), "SELECT count FROM shop.stock"
    if has_own_authorizer:
        db.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
    with opened(":memory:") as other:
        image = other.execute("CREATE TABLE t(a)").connection.serialize()
    db.execute("ATTACH ? AS shop", [uri(volume, cluster.urls[0])])
    db.execute("BEGIN")
    assert one(db, count) == 10
    db.deserialize(image)
    attempt(db, "PRAGMA locking_mode = EXCLUSIVE; COMMIT")
    sell(shop)
    with suppress(sqlite3.OperationalError):
        assert one(db, count) == 9
