"""Bad input, and the bounds on what SQL can reach and take."""

import random
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import libsql
import pytest
from hrana import COUNT_TO, SELL, SHOP, TEA, SqlError, Stream

import fencepost

FOREVER = COUNT_TO.format("i + 1")


def refused(stream, sql, match):
    with pytest.raises(SqlError, match=match):
        stream.run(sql)


def nested(depth):
    chain = ",".join(f"t{n + 1} AS (SELECT * FROM t{n})" for n in range(depth))
    return f"WITH t0 AS (SELECT 1), {chain} SELECT * FROM t{depth}"


def test_bad_sql_and_bad_bodies_are_named(till):
    refused(till, "SELEC 1", 'SQLITE_ERROR: near "SELEC": syntax error')
    refused(till, "SELECT 1; SELECT 2", "SQL_MANY_STATEMENTS")
    refused(till, " -- nothing", "SQL_NO_STATEMENT")
    refused(till, "SELECT ?", "ARGS_INVALID")
    refused(till, f"{SELL}\0 AND 0", "NUL")
    refused(till, "SELECT 9e999", "infinite")
    refused(till, "SELECT CAST(x'ff' AS TEXT)", "not UTF-8.*CAST it AS BLOB")
    named = [{"name": name, "value": {"type": "null"}} for name in ("a", ":b", "c")]
    with pytest.raises(SqlError, match="ARGS_INVALID: the statement has no parameter c"):
        till.send({"type": "execute", "stmt": {"sql": "SELECT :a, :b", "named_args": named}})
    bodies = {
        b"SELECT 1": "one JSON object",
        b'{"requests": [{"type": "run"}]}': "unknown variant",
        b'{"requests": [{"type": "execute", "stmt": {"sql_id": 1}}]}': "no SQL is stored",
        b'{"requests": [' + b"[[]]," * 400_000: "at most 1048576 values",
        b" " * (17 << 20): "at most 16 MiB",
    }
    for body, message in bodies.items():
        with pytest.raises(SqlError, match=message):
            till.post("v2/pipeline", body)


def test_each_kind_of_constraint_has_its_own_code(till):
    till.script(
        """CREATE TABLE t(id TEXT PRIMARY KEY, a INT UNIQUE CHECK (a > 0), b TEXT NOT NULL
            REFERENCES stock) STRICT; INSERT INTO t VALUES ('1', 1, 'tea')"""
    )
    for row, kind in {
        "'1', 2, 'tea'": "PRIMARYKEY",
        "'2', 1, 'tea'": "UNIQUE",
        "'2', 0, 'tea'": "CHECK",
        "'2', 2, NULL": "NOTNULL",
        "'2', 2, 'jam'": "FOREIGNKEY",
        "'2', 'two', 'tea'": "DATATYPE",
    }.items():
        refused(till, f"INSERT INTO t VALUES ({row})", f"^SQLITE_CONSTRAINT_{kind}: ")


def test_a_volume_that_is_no_sound_database_is_named(stream, cluster, volume, tmp_path):
    till = stream()
    refused(till, TEA, "no such table: stock")
    with closing(sqlite3.connect(tmp_path / "wide")) as file:
        file.executescript(f"PRAGMA page_size = 8192; {SHOP}")
    with fencepost.Client(cluster.urls) as client:
        client.commit(volume, 0, [fencepost.Write(0, b"notes".ljust(4096))])
        refused(till, SELL, "SQLITE_NOTADB: the volume is not an SQLite database")
        client.commit(volume, 1, [fencepost.Write(0, (tmp_path / "wide").read_bytes()[:4096])])
        refused(till, TEA, "SQLITE_NOTADB: a volume's pages are 4096 bytes")
        client.delete(volume)
        till.script(SHOP)
        client.commit(volume, till.lsn, [fencepost.Write(1, b"\xff" * 4096)])
    refused(till, SELL, "SQLITE_CORRUPT: .*malformed")


def test_random_damage_gives_errors_and_leaves_no_trace(till, cluster, volume):
    rows = f"{COUNT_TO.format(300)} SELECT i, printf('%.*c', i * 18, 'x') FROM n"
    till.script(f"CREATE INDEX counts ON stock(count); INSERT INTO stock {rows}")
    draws, sound, codes = random.Random(1), till.lsn, set()
    with fencepost.Client(cluster.urls) as client:
        for _ in range(60):
            offset = draws.choice([draws.randrange(16, 130), draws.randrange(3800, 4090)])
            damage = fencepost.Write(draws.choice([0, 0, 1, 2, 3]), draws.randbytes(2), offset)
            client.commit(volume, client.head(volume).lsn, [damage])
            for sql in ["SELECT max(count) FROM stock", "DELETE FROM stock WHERE rowid % 3 = 0"]:
                try:
                    till.run(sql)
                except SqlError as error:
                    codes.add(error.code)
            client.restore(volume, sound)
            assert till.one("SELECT count(*) FROM stock") == 301
    assert "SQLITE_CORRUPT" in codes and all(code.startswith("SQLITE_") for code in codes)
    assert till.one("PRAGMA integrity_check") == "ok"


def test_sql_reaches_no_file_and_leaves_nothing_for_the_next_client(till, stream, tmp_path):
    for sql in [
        f"ATTACH '{tmp_path}/a' AS a",
        f"ATTACH 'file:{tmp_path}/' || 'b?vfs=unix' AS b",
        "ATTACH '' AS c",
        f"VACUUM INTO '{tmp_path}/d'",
        f"SELECT load_extension('{tmp_path}/e')",
        f"PRAGMA temp_store_directory = '{tmp_path}'",
        "PRAGMA writable_schema = ON",
        "PRAGMA hard_heap_limit = 1",
        "CREATE TEMP TABLE stock(count)",
        "CREATE VIEW Temp.stock AS SELECT 1",
        "CREATE TEMP TRIGGER spy AFTER UPDATE ON stock BEGIN SELECT 1; END",
    ]:
        refused(till, sql, "SQLITE_AUTH: SQL over HTTP")
    assert not list(tmp_path.iterdir())
    till.run("PRAGMA journal_mode = OFF", "PRAGMA foreign_keys = OFF")
    assert stream().run("PRAGMA journal_mode", "PRAGMA foreign_keys") == [[("memory",)], [(1,)]]
    assert till.one("PRAGMA foreign_keys") == 0


def test_a_token_limits_sql_as_it_does_pages(start_cluster, volume):
    cluster = start_cluster(nodes=1)
    reads, writes = (cluster.run("token", "--volume", volume, *more) for more in ([], ["--write"]))
    writer = Stream(cluster.urls[0], volume, writes.strip()).script(SHOP)
    reader = Stream(cluster.urls[0], volume, reads.strip())
    assert reader.one(TEA) == 10
    for sql in [SELL, "BEGIN IMMEDIATE", "PRAGMA user_version = 1"]:
        refused(reader, sql, "FORBIDDEN: this token only reads")
    writer.run("BEGIN", SELL)
    reader.baton = writer.baton
    refused(reader, "COMMIT", "FORBIDDEN")
    with_token = libsql.connect(
        f"{cluster.urls[0]}/v1/volumes/{volume}/sql", auth_token=reads.strip()
    )
    assert with_token.execute(TEA).fetchall() == [(10,)]
    refused(Stream(cluster.urls[0], "another", writes.strip()), TEA, "covers only")
    refused(Stream(cluster.urls[0], volume), TEA, "UNAUTHENTICATED")


def test_memory_is_bounded(till):
    refused(till, "SELECT zeroblob(1e7)", "at most 8 MiB")
    refused(till, f"{FOREVER} SELECT zeroblob(1e6) FROM n", "an answer is at most 32 MiB")
    refused(till, f"{FOREVER} SELECT i, hex(zeroblob(1e6)) FROM n ORDER BY -i", "SQLITE_NOMEM")
    fill = f"INSERT INTO stock {COUNT_TO.format(70)} SELECT i, zeroblob(1e6) FROM n"
    refused(till, fill, "changes at most 64 MiB")
    refused(till, nested(20_000), "nested too deep")
    assert till.one("SELECT count(*) FROM stock") == 1


def test_time_is_bounded_and_readers_keep_nobody_waiting(till, stream):
    with ThreadPoolExecutor(2) as pool:
        endless = f"{FOREVER} SELECT count(*) FROM n, stock"
        reader = pool.submit(refused, stream(), endless, "SQLITE_INTERRUPT")
        parser = pool.submit(refused, stream(), nested(200_000), "SQLITE_INTERRUPT")
        till.run(SELL)
        assert not reader.done()
        refused(till, f"UPDATE stock SET count = ({endless})", "SQLITE_INTERRUPT")
        reader.result()
        parser.result()
    assert till.one(TEA) == 9


def test_one_call_of_a_function_cannot_run_for_hours(till):
    text = "printf('%.4000000c', 'a')"
    for call in ["instr({0} || {0}, {0} || 'b')", "replace({0} || {0}, {0} || 'b', '')"]:
        refused(till, "SELECT " + call.format(text), "would take too long")
    refused(till, f"SELECT rtrim({text}, replace({text}, 'a', 'b') || 'a')", "would take too long")
    calls = "instr(x'0102', x'02'), replace('aba', 'a', 1), trim('xax', 'x'), ltrim(NULL, 'x')"
    assert till.run(f"SELECT {calls}") == [[(2, "1b1", "a", None)]]


def test_an_idle_transaction_loses_the_volume(till, stream):
    # With a statement before its BEGIN it cannot be replayed, and so does not give way sooner.
    till.run(TEA, "BEGIN IMMEDIATE", SELL)
    stream(1).run(SELL)
    refused(till, "COMMIT", "STREAM_EXPIRED")
    assert till.one(TEA) == 9
