"""Open connections, when a state comes whose header repeats that of another."""

import sqlite3
from contextlib import closing

import pytest
from volumes import assert_sound, fails, fill, in_another_thread, one, sell, tea

# With these the schema's root is an interior page, which is the same in each version.
PADDING = "".join(f"CREATE TABLE t{n}({'c' * 500});" for n in range(20))


@pytest.mark.parametrize("first_use", ["SELECT * FROM a", "DELETE FROM b", "PRAGMA data_version"])
def test_an_import_with_the_same_cookie_and_the_next_change_counter(
    connect, cluster, volume, tmp_path, first_use
):
    def publish(tables, commits):
        path = tmp_path / f"{tables}.db"
        with closing(sqlite3.connect(path, isolation_level=None)) as local:
            local.executescript(f"BEGIN; {PADDING}")
            for table in tables:
                local.execute(f"CREATE TABLE {table} AS SELECT '{table}' AS x")
            local.execute("COMMIT")
            for commit in range(commits):
                local.execute("INSERT INTO t0 VALUES(?)", [commit])
        cluster.run("import", volume, path)

    publish("ab", 1)
    db = connect()
    assert one(db, "SELECT x FROM a") == "a"
    publish("ba", 2)
    db.execute(first_use).fetchall()
    assert [one(reader, "SELECT x FROM a") for reader in (db, connect(1))] == ["a", "a"]
    assert_sound(db)


@pytest.mark.parametrize("last_use", ["read", "write", "open transaction"])
@pytest.mark.parametrize("lead", [0, 2])
def test_a_bucket_is_put_back_and_reaches_the_same_lsn(start_cluster, connect, last_use, lead):
    cluster = start_cluster(nodes=1, latency="0")

    def build(db, count):
        db.executescript(
            "BEGIN; CREATE TABLE stock(item, count); CREATE TABLE t(x); CREATE TABLE far(x);"
            "INSERT INTO stock VALUES('tea', 0); COMMIT"
        )
        fill(db, "far", 100)
        db.execute("UPDATE stock SET count = ?", [count])

    idle = connect(on=cluster)
    build(idle, 3)
    if last_use != "write":
        # The process's pages go with its last connection.
        idle.close()
        idle = connect(on=cluster)
    if last_use == "open transaction":
        idle.execute("BEGIN")
    if last_use != "write":
        assert tea(idle) == 3
    for process in cluster.nodes[0], cluster.store:
        process.kill()
    for process in cluster.store, cluster.nodes[0]:
        process.start()
    fresh = connect(on=cluster)
    build(fresh, 10)
    for _ in range(lead):
        fill(fresh, "t", 1)

    if last_use == "open transaction":
        with fails("SQLITE_IOERR"):
            one(idle, "SELECT count(*) FROM far")
        idle.rollback()
        idle.execute("PRAGMA fencepost_resume")
    assert tea(idle) == 10
    sell(idle)
    assert tea(fresh) == 9


def test_other_writers_and_lost_turns_cost_no_reload_of_the_schema(connect, shop):
    shop.executescript(f"BEGIN; {PADDING} COMMIT")
    db, prepared = connect(1, turn=0.05), []
    db.set_authorizer(lambda action, *_: prepared.append(action) or sqlite3.SQLITE_OK)
    for _ in range(3):
        prepared.clear()
        sell(shop)
        db.execute("BEGIN IMMEDIATE")
        sell(db)
        in_another_thread(sell, shop)
        with fails("SQLITE_BUSY_SNAPSHOT"):
            db.execute("COMMIT")
    assert sqlite3.SQLITE_UPDATE not in prepared
    assert one(db, "PRAGMA schema_version") == one(connect(2), "PRAGMA schema_version")


def test_pragmas_report_what_they_do_on_a_local_file(connect, tmp_path):
    def reports(db, other):
        steps = [
            (db, "SELECT 1"),
            (db, "SELECT 1"),
            (db, "CREATE TABLE t(x UNIQUE); INSERT INTO t VALUES(1)"),
            (db, "BEGIN IMMEDIATE; COMMIT"),
            (other, "INSERT INTO t VALUES(zeroblob(20000))"),
            (other, "BEGIN; DELETE FROM t; ROLLBACK"),
            (db, "BEGIN; CREATE TABLE u(x); ROLLBACK"),
            (db, "CREATE TEMP TABLE copy AS SELECT * FROM t"),
            (other, "CREATE TABLE u(x); PRAGMA user_version = 7"),
            (db, "DELETE FROM t WHERE x != 1"),
            (other, "VACUUM"),
            (db, "VACUUM"),
        ]
        names = "schema_version", "user_version", "page_count", "freelist_count", "journal_mode"
        version = one(db, "PRAGMA data_version")
        for connection, script in steps:
            connection.executescript(script)
            before, version = version, one(db, "PRAGMA data_version")
            yield script, version != before, [one(db, f"PRAGMA {name}") for name in names]

    files = [sqlite3.connect(tmp_path / "local.db", isolation_level=None) for _ in range(2)]
    with closing(files[0]), closing(files[1]):
        assert list(reports(connect(0), connect(1))) == list(reports(*files))


def test_an_import_brings_its_own_full_text_settings(connect, cluster, volume, tmp_path):
    db = connect()
    for weights, best in ("9, 1", "title"), ("1, 9", "body"):
        with closing(sqlite3.connect(tmp_path / f"{best}.db")) as file:
            file.executescript(
                "CREATE VIRTUAL TABLE t USING fts5(title, body, place UNINDEXED);"
                f"INSERT INTO t(t, rank) VALUES ('rank', 'bm25({weights})');"
                "INSERT INTO t VALUES ('tea', 'x', 'title'), ('x', 'tea', 'body')"
            )
        cluster.run("import", volume, tmp_path / f"{best}.db")
        assert one(db, "SELECT place FROM t('tea') ORDER BY rank LIMIT 1") == best
