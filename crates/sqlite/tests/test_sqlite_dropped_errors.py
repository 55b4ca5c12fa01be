"""Failures that SQLite or a driver would keep from the application."""

import os
import shutil
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from volumes import assert_sound, fails, fill, in_another_thread, one, sell, tea, uri


@pytest.fixture
def overtaken(connect, shop):
    """A connection whose function `overtake` makes it lose its turn."""
    db = connect(1, turn=0.01)
    db.execute("PRAGMA fencepost_confirms_blobs")
    db.create_function("overtake", 0, lambda: in_another_thread(sell, shop))
    return db


def sale_that_outlives_a_blob(db, shop):
    """It found the write lock held, so it was not refused. Its end now commits."""
    with db.blobopen("stock", "count", add_label(shop)):
        sale = db.execute("INSERT INTO stock VALUES ('a', overtake()), ('b', 1) RETURNING item")
    return sale


def test_a_commit_that_fails_at_a_reset_fails_the_next_statement(overtaken, shop, capfd):
    sale = sale_that_outlives_a_blob(overtaken, shop)
    assert sale.fetchone() == ("a",)
    sale.close()
    assert "after it had returned rows" in capfd.readouterr().err
    with fails("SQLITE_IOERR_UNLOCK"):
        tea(overtaken)
    assert tea(overtaken) == 9


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO stock VALUES ('a', 1), ('b', 1) RETURNING item",
        "WITH n AS (SELECT 1) UPDATE stock SET count = 0 returning *",
        "DELETE FROM stock RETURNING 1",
    ],
)
def test_no_lone_write_gives_rows_before_its_commit(connect, shop, write):
    db = connect(1)
    with fails("SQLITE_ERROR"):
        db.execute(write)
    assert "between BEGIN and COMMIT" in one(db, "SELECT fencepost_error()")
    assert one(db, "SELECT fencepost_head()") == 1
    sell(db)
    db.execute("BEGIN")
    assert db.execute(write).fetchall()
    db.execute("COMMIT")
    assert one(db, "SELECT fencepost_head()") == 3


def test_no_setting_allows_one(connect, shop):
    with fails("SQLITE_CANTOPEN"):
        connect(returning=1)
    shop.execute("PRAGMA count_changes = ON")
    with fails("SQLITE_ERROR"):
        shop.execute("UPDATE stock SET count = 9")
    assert tea(shop) == 10


def test_a_commit_whose_failure_was_reported_fails_nothing_more(overtaken, shop):
    sale = sale_that_outlives_a_blob(overtaken, shop)
    with fails("SQLITE_BUSY_SNAPSHOT"):
        sale.fetchall()
    assert tea(overtaken) == 9


def test_a_blob_that_is_not_saved_fails_the_next_statement(shop, overtaken):
    with overtaken.blobopen("stock", "count", add_label(shop)) as blob:
        blob.write(b"hi")
        in_another_thread(sell, shop)
    with fails("SQLITE_IOERR_UNLOCK"):
        tea(overtaken)


def test_a_blob_is_written_only_in_a_transaction(shop):
    label = add_label(shop)
    with pytest.raises(sqlite3.OperationalError):
        shop.blobopen("stock", "count", label)
    assert "between BEGIN and COMMIT" in one(shop, "SELECT fencepost_error()")
    shop.execute("BEGIN")
    with shop.blobopen("stock", "count", label) as blob:
        blob.write(b"hi")
    shop.execute("COMMIT")
    with shop.blobopen("stock", "count", label, readonly=True) as blob:
        assert blob.read() == b"hi"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite words that error itself")
def test_no_error_quotes_a_token(connect, cluster, volume):
    with pytest.raises(sqlite3.OperationalError) as failure:
        connect().execute(
            "ATTACH ? AS other", [uri(volume, cluster.urls[0], token="sesame", oops=1)]
        )
    assert "sesame" not in str(failure.value)


def add_label(db):
    return db.execute("INSERT INTO stock VALUES ('label', zeroblob(2))").lastrowid


@pytest.mark.parametrize("was_empty", [False, True])
def test_an_outage_is_not_called_a_missing_table(start_cluster, connect, was_empty):
    cluster = start_cluster(nodes=1, latency="0")
    db, writer = connect(on=cluster, timeout=2), connect(on=cluster)
    if not was_empty:
        writer.execute("CREATE TABLE items(x)")
    one(db, "SELECT count(*) FROM sqlite_schema")
    writer.execute("CREATE TABLE recalls AS SELECT 'jam' AS item")
    cluster.nodes[0].kill()
    for _ in range(2):
        with fails("SQLITE_IOERR"):
            one(db, "SELECT item FROM recalls")
    with closing(sqlite3.connect(":memory:")) as copy, fails("SQLITE_IOERR"):
        db.backup(copy)
    cluster.nodes[0].start()
    assert one(writer, "SELECT count(*) FROM recalls") == 1
    assert one(db, "SELECT item FROM recalls") == "jam"


def test_nor_is_a_second_outage_of_an_empty_volume(start_cluster, connect):
    cluster = start_cluster(nodes=1, latency="0")
    db = connect(on=cluster, timeout=1)
    for _ in range(2):
        assert one(connect(on=cluster), "SELECT count(*) FROM sqlite_schema") == 0
        assert one(db, "SELECT count(*) FROM sqlite_schema") == 0
        cluster.nodes[0].kill()
        with fails("SQLITE_IOERR"):
            one(db, "SELECT item FROM recalls")
        cluster.nodes[0].start()


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
def test_serialize_outlasts_an_outage(start_cluster, connect, begin):
    cluster = start_cluster(nodes=1, latency="0")
    with closing(connect(on=cluster)) as writer:
        writer.execute("CREATE TABLE t(x)")
        fill(writer, "t", 8)
    db = connect(on=cluster, timeout=2)
    db.execute(begin)
    one(db, "SELECT count(*) FROM sqlite_schema")
    cluster.nodes[0].kill()
    with ThreadPoolExecutor(1) as pool, closing(sqlite3.connect(":memory:")) as copy:
        serializing = pool.submit(db.serialize)
        time.sleep(3)
        cluster.nodes[0].start()
        copy.deserialize(serializing.result())
        assert_sound(copy)


def test_serialize_gives_no_zeros_after_its_token_has_expired(extension, guarded):
    guarded.run("sql", "shop", "CREATE TABLE t AS SELECT randomblob(50000)")
    token = guarded.run("token", "--all", "--expires", "8s").strip()
    place = uri("shop", guarded.urls[0], token=token, ca_file=guarded.env["FENCEPOST_CA_FILE"])
    with closing(sqlite3.connect(place, uri=True)) as db:
        db.executescript("BEGIN; SELECT * FROM sqlite_schema")
        time.sleep(9)
        with pytest.raises(sqlite3.OperationalError):
            db.serialize()


def test_nor_does_it_with_an_old_sqlite(extension, guarded):
    guarded.run("sql", "shop", "CREATE TABLE t AS SELECT randomblob(50000)")
    token = guarded.run("token", "--all", "--expires", "8s").strip()
    place = uri("shop", guarded.urls[0], token=token, ca_file=guarded.env["FENCEPOST_CA_FILE"])
    program = f"""
import sqlite3, time
assert sqlite3.sqlite_version_info < (3, 39)
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension({str(extension)!r})
db = sqlite3.connect({place!r}, uri=True)
db.executescript("BEGIN; SELECT * FROM sqlite_schema")
time.sleep(9)
try:
    print(bytes(4096) in db.serialize())
except sqlite3.OperationalError:
    print(False)
"""
    library = Path(__file__).parents[3] / ".tools/sqlite-3.38/lib/libsqlite3.so.0"
    env = os.environ | {"LD_PRELOAD": str(library)}
    has_zeros = subprocess.check_output([sys.executable, "-c", program], env=env, text=True)
    assert has_zeros == "False\n"


def test_a_count_of_pages_fetches_none(start_cluster, connect):
    cluster = start_cluster(nodes=1, latency="0")
    cluster.run("sql", "shop", "CREATE TABLE t AS SELECT randomblob(5000000)")
    db = connect(on=cluster, name="shop", timeout=1)
    db.executescript("BEGIN; SELECT * FROM sqlite_schema")
    cluster.nodes[0].kill()
    assert one(db, "PRAGMA page_count") == one(db, "SELECT * FROM pragma_page_count") > 1000


def test_serialize_keeps_no_page_past_a_commit(shop):
    shop.execute("INSERT INTO stock VALUES ('jam', 1), ('oil', 1)")
    with closing(shop.execute("SELECT * FROM stock")):
        shop.serialize()
        sell(shop)
        shop.execute("PRAGMA shrink_memory")
        assert tea(shop) == 9


@pytest.fixture
def reencoded(cluster, volume, shop, tmp_path):
    with closing(sqlite3.connect(tmp_path / "wide.db")) as file:
        file.executescript("PRAGMA encoding = 'UTF-16'; CREATE TABLE stock(item, count)")
    cluster.run("import", volume, tmp_path / "wide.db")
    return shop


def test_a_change_of_encoding_is_named(reencoded):
    with fails("SQLITE_ERROR"):
        one(reencoded, "SELECT count(*) FROM stock")
    assert "encoding has changed" in one(reencoded, "SELECT fencepost_error()")


@pytest.mark.xfail(strict=True, reason="SQLite never changes a connection's encoding")
def test_a_connection_goes_on_in_another_encoding(reencoded):
    assert one(reencoded, "SELECT count(*) FROM stock") == 0


def test_a_second_copy_of_sqlite_is_refused(extension, cluster, volume, shop, tmp_path):
    maps = Path("/proc/self/maps").read_text().split()
    shutil.copy(next(path for path in maps if "/libsqlite3.so" in path), tmp_path / "second.so")
    program = f"""
import ctypes, os, sqlite3, volumes
volumes.load({str(extension)!r})
second, db = ctypes.CDLL({str(tmp_path / "second.so")!r}, os.RTLD_DEEPBIND), ctypes.c_void_p()
second.sqlite3_open(b":memory:", ctypes.byref(db))
second.sqlite3_enable_load_extension(db, 1)
print(second.sqlite3_load_extension(db, {bytes(extension)!r}, None, None))
print(volumes.tea(sqlite3.connect({uri(volume, cluster.urls[0])!r}, uri=True)))
"""
    options = {"cwd": Path(__file__).parent, "text": True, "capture_output": True}
    done = subprocess.run([sys.executable, "-c", program], **options)
    assert done.stdout.split() == ["1", "10"] and "another copy of SQLite" in done.stderr


def test_a_lone_write_without_returning_passes_although_it_has_a_column(shop):
    """SQLite gives such a statement a column for its check of the table's rows."""
    shop.execute("ALTER TABLE stock ADD returning_stock INTEGER CHECK (returning_stock > 0)")
    assert one(shop, "SELECT count(*) FROM pragma_table_info('stock')") == 3
