"""Ways in which other SQLite layers on remote pages have failed."""

import json
import re
import sqlite3
import subprocess
from contextlib import closing
from urllib.request import ProxyHandler, build_opener

import pytest
from volumes import assert_sound, fails, fill, in_another_thread, one, sell, tea


def test_a_writer_grows_the_database_and_then_sees_its_own_commit_on_the_feed(
    connect, cluster, volume
):
    writer, other = connect(0), connect(1)
    writer.execute("CREATE TABLE t(x)")
    url = f"{cluster.urls[0]}/v1/volumes/{volume}/feed?after=1"
    with build_opener(ProxyHandler({})).open(url) as feed:
        events = (json.loads(line[5:]) for line in feed if line.startswith(b"data:"))
        for step in range(1, 6):
            fill(writer if step % 2 else other, "t", 100)
            event = next(events)
            assert one(writer, "SELECT count(*) FROM t") == 100 * step
            assert event["lsn"] == one(writer, "SELECT fencepost_lsn()") == step + 1
            assert event["page_count"] == one(writer, "PRAGMA page_count")
            assert event["pages"][-1]["page"] == event["page_count"] - 1
            assert_sound(writer)


def test_the_head_moves_between_reading_a_parent_page_and_its_child(connect):
    writer = connect(0)
    writer.execute("CREATE TABLE t(x)")
    fill(writer, "t", 2000)
    expected = writer.execute("SELECT x FROM t").fetchall()
    reader = connect(1)
    rows = reader.execute("SELECT x FROM t")
    first = rows.fetchone()
    writer.executescript("DELETE FROM t; VACUUM")
    assert [first, *rows] == expected
    assert one(reader, "SELECT count(*) FROM t") == 0


def test_two_writers_grow_different_tables_and_take_the_same_free_page(connect):
    late, early = connect(0, turn=0.05), connect(1)
    early.executescript("CREATE TABLE a(x); CREATE TABLE b(x); CREATE TABLE spare(x)")
    fill(early, "spare", 40)
    early.execute("DROP TABLE spare")
    late.execute("BEGIN IMMEDIATE")
    fill(late, "a", 8)
    in_another_thread(fill, early, "b", 8)
    with fails("SQLITE_BUSY_SNAPSHOT"):
        late.execute("COMMIT")
    late.execute("BEGIN IMMEDIATE")
    fill(late, "a", 8)
    late.execute("COMMIT")
    assert one(early, "SELECT (SELECT count(*) FROM a) + (SELECT count(*) FROM b)") == 16
    assert_sound(early)


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
def test_a_page_from_sqlites_own_cache_still_counts_as_read(connect, shop, begin):
    shop.execute("CREATE TABLE promises(count)")
    late = connect(1, turn=0.05)
    for _ in range(2):
        assert tea(late) == 10
    late.execute(begin)
    cached = tea(late)
    in_another_thread(sell, shop)
    with fails("SQLITE_BUSY_SNAPSHOT"):
        late.execute("INSERT INTO promises VALUES(?)", [cached])
        late.execute("COMMIT")
    assert one(shop, "SELECT count(*) FROM promises") == 0


def test_after_a_conflict_the_lock_is_released_and_the_next_write_works(connect, shop):
    late = connect(1, turn=0.05)
    late.execute("BEGIN IMMEDIATE")
    late.execute("UPDATE stock SET count = 1000")
    in_another_thread(sell, shop)
    with fails("SQLITE_BUSY_SNAPSHOT"):
        late.execute("COMMIT")
    assert not late.in_transaction
    assert "nothing was saved" in one(late, "SELECT fencepost_error()")
    assert tea(late) == 9
    sell(shop)
    # Alone, it could be the rest of the transaction that failed.
    with fails("SQLITE_ERROR"):
        sell(late)
    late.execute("BEGIN")
    sell(late)
    late.execute("COMMIT")
    sell(late)
    assert tea(shop) == 6


@pytest.mark.parametrize("setting", ["journal_mode=WAL", "page_size=1024", "page_size=65536"])
def test_the_file_to_import_is_in_wal_mode_or_has_another_page_size(
    connect, cluster, binary, volume, tmp_path, setting
):
    path = tmp_path / "my shop.db"
    with closing(sqlite3.connect(path, isolation_level=None)) as local:
        local.executescript(f"PRAGMA {setting}; CREATE TABLE t(x)")
        fill(local, "t", 300)
        # In WAL mode the rows are now in the -wal file alone. Leave it there, as a crash would.
        left = {file: file.read_bytes() for file in tmp_path.iterdir()}
    for file, content in left.items():
        file.write_bytes(content)

    command = [binary, "import", volume, path, "--node", cluster.urls[0]]
    refused = subprocess.run(command, env=cluster.env, capture_output=True, text=True)
    if refused.returncode:
        [advice] = re.findall(r"sqlite3 .*", refused.stderr)
        subprocess.run(advice, shell=True, check=True)
        cluster.run("import", volume, f"{path}.import")

    db = connect()
    fill(db, "t", 1)
    assert one(db, "SELECT count(*) FROM t") == 301
    assert_sound(db)
