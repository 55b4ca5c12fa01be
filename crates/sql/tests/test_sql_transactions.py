"""What requests see and save."""

import json
import random
import sqlite3
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import pytest
from hrana import COUNT_TO, SELL, TEA, SqlError


def test_all_that_a_request_commits_is_one_commit(till, stream):
    till.run(SELL, "BEGIN", SELL, "ROLLBACK", SELL)
    reader = stream(1)
    assert (reader.one(TEA), reader.lsn, till.lsn) == (8, 2, 2)
    till.run("UPDATE stock SET count = 0 WHERE item = 'rice'")
    assert till.lsn == 2


def test_each_result_of_a_batch_has_its_lsn(till):
    [done] = till.send({"type": "batch", "batch": {"steps": [{"stmt": {"sql": SELL}}] * 2}})
    assert [it["replication_index"] for it in [done, *done["step_results"]]] == ["2"] * 3


def test_a_request_may_commit_and_leave_a_transaction_open(till, stream):
    till.run(SELL, "BEGIN", TEA)
    till.run(SELL)
    assert stream(1).one(TEA) == 9
    till.run("COMMIT", SELL, "BEGIN", TEA)
    stream(1).run(SELL)
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run(SELL, "COMMIT")
    assert till.one(TEA) == 6
    till.run("BEGIN", SELL)
    with pytest.raises(SqlError, match="start a new request"):
        till.run("COMMIT", SELL, "BEGIN", SELL)
    assert stream(1).one(TEA) == 6


def test_a_stream_goes_on_through_any_node(till, cluster):
    for node, sql in zip(cluster.urls, ["BEGIN IMMEDIATE", SELL, "COMMIT"], strict=True):
        till.node = node
        till.run(sql)
    till.run("INSERT INTO stock VALUES ('rice', 1)")
    till.node = cluster.urls[0]
    assert till.run(TEA, "SELECT last_insert_rowid()") == [[(9,)], [(2,)]]


def test_a_read_after_a_transaction_is_fresh(till, stream):
    till.run("BEGIN", TEA)
    stream(1).run(SELL)
    assert till.run(TEA, "COMMIT", TEA) == [[(10,)], [], [(9,)]]


def test_a_baton_is_good_once_and_for_its_own_volume(till):
    till.run("BEGIN", TEA)
    used = till.baton
    till.run(TEA)
    current, till.baton = till.baton, used
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        till.run(TEA)
    till.baton = current[:5] + "AB"[current[5] == "A"] + current[6:]
    with pytest.raises(SqlError, match="not from this store"):
        till.run(TEA)
    till.baton, till.volume = current, "another"
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        till.run(TEA)


def test_a_cursor_gives_a_batch_as_lines(till):
    steps = [{"stmt": {"sql": sql}} for sql in (TEA, "SELEC")]
    lines = till.post("v3/cursor", json.dumps({"batch": {"steps": steps}}).encode()).splitlines()
    kinds = [json.loads(line).get("type") for line in lines]
    assert kinds == [None, "step_begin", "row", "step_end", "step_error"]


def test_migrations_and_virtual_tables_pass_the_guard(till):
    till.script(
        """BEGIN;
        CREATE VIRTUAL TABLE notes USING fts5(text); INSERT INTO notes VALUES ('green tea');
        CREATE INDEX trimmed ON stock(trim(item, 't')); ALTER TABLE stock RENAME TO shelf;
        ALTER TABLE shelf RENAME count TO held; COMMIT; ANALYZE; PRAGMA optimize; VACUUM"""
    )
    till.run("PRAGMA user_version = 3")
    assert till.run(
        "SELECT * FROM notes('tea')",
        "SELECT held FROM shelf WHERE trim(item, 't') = 'ea'",
        "SELECT * FROM pragma_user_version, (SELECT value FROM json_each('[1]'))",
    ) == [[("green tea",)], [(10,)], [(3, 1)]]


def test_tuning_is_ignored(till):
    settings = ["PRAGMA analysis_limit", "PRAGMA automatic_index"]
    before = till.run(*settings)
    till.run("PRAGMA analysis_limit = 400", "PRAGMA automatic_index = OFF")
    till.run("PRAGMA wal_checkpoint", "PRAGMA wal_checkpoint(TRUNCATE)")
    assert (till.run(*settings), till.one(TEA), till.lsn) == (before, 10, 1)


def test_an_import_with_the_same_schema_cookie_is_noticed(stream, cluster, volume, tmp_path):
    till = stream()
    for tables in ["ab", "ba"]:
        with closing(sqlite3.connect(tmp_path / tables)) as file:
            file.executescript("".join(f"CREATE TABLE {name}(x);" for name in tables))
            file.executescript("PRAGMA journal_mode = WAL")
        cluster.run("import", volume, tmp_path / tables)
        till.run("INSERT INTO a VALUES (1)")
        assert stream(1).run("SELECT * FROM a", "SELECT * FROM b") == [[(1,)], []]


def test_sales_mix_with_the_extension(till, stream, binary, cluster, volume):
    with closing(sqlite3.connect(":memory:")) as loader:
        loader.enable_load_extension(True)
        loader.load_extension(str(binary.with_name("libfencepost_sqlite.so")))
    sale = f"{SELL} RETURNING count"

    def over_http(node):
        return [stream(node).one(sale) for _ in range(60)]

    def through_extension(node):
        uri = f"file:{volume}?vfs=fencepost&node={cluster.urls[node]}"
        with closing(sqlite3.connect(uri, uri=True)) as db:
            return [sell_on(db) for _ in range(60)]

    def sell_on(db):
        with db:
            return db.execute(sale).fetchall()[0][0]

    with ThreadPoolExecutor(9) as pool:
        ways = [over_http, over_http, through_extension]
        tills = [pool.submit(way, node) for way in ways for node in range(3)]
        seen = sorted(count for done in tills for count in done.result())
    assert seen == list(range(10 - 9 * 60, 10))


@pytest.mark.parametrize("seed", range(2))
def test_random_sql_gives_the_answers_of_a_local_database(stream, seed):
    draws, local = random.Random(seed), sqlite3.connect(":memory:", isolation_level=None)

    def change():
        table, key, size = draws.choice("ab"), draws.randrange(300), draws.randrange(6000)
        rows = f"{COUNT_TO.format(40)} SELECT i * 7 + {key}, printf('%.{size}c', 'x') FROM n"
        return draws.choice(
            [f"REPLACE INTO {table}(key, text) {rows}"] * 3
            + [
                f"DELETE FROM {table} WHERE key % 3 = {key % 3}",
                f"UPDATE {table} SET text = substr(text, 1, {size}) WHERE key > {key}",
                f"CREATE INDEX IF NOT EXISTS by_{table} ON {table}(text)",
                f"DROP INDEX IF EXISTS by_{table}",
            ]
        )

    def transaction():
        body = [change(), "SAVEPOINT s", change(), draws.choice(["ROLLBACK TO s", "RELEASE s"])]
        ending = draws.choice(["COMMIT", "COMMIT", "ROLLBACK"])
        return draws.choice([["BEGIN", *body, ending]] * 4 + [[change()], ["VACUUM"]])

    look = [f"SELECT count(*), sum(key * length(text)) FROM {table}" for table in "ab"]
    tables = ["a(key PRIMARY KEY, text)", "b(key PRIMARY KEY, text) WITHOUT ROWID"]
    statements = [f"CREATE TABLE {table}" for table in tables]
    commits = [True] * len(statements)
    for drawn in (transaction() for _ in range(60)):
        statements += drawn + look
        commits += [sql == "COMMIT" or len(drawn) == 1 for sql in drawn] + [False] * len(look)
    till = stream()
    while statements:
        count = draws.randint(2, 12)
        begins = [at for at, sql in enumerate(statements[: count - 1]) if sql == "BEGIN"]
        # A request that may commit cannot leave a write open.
        stays_open = begins and not {"COMMIT", "ROLLBACK"} & {*statements[begins[-1] : count]}
        if stays_open and any(commits[: begins[-1]]):
            count = begins[-1] + 1
        request, statements, commits = statements[:count], statements[count:], commits[count:]
        till.node = stream(draws.randrange(3)).node
        assert till.run(*request) == [local.execute(sql).fetchall() for sql in request]
    assert stream(1).one("PRAGMA integrity_check") == "ok"


def test_a_reader_holds_no_turn_whatever_its_words(till, stream):
    till.run("BEGIN", 'SELECT count AS "update" FROM stock /* create report */')
    assert till.lsn == 1
    stream(1).run(SELL)
    # Had it held the turn, the sale would have waited until this transaction expired.
    assert till.run(TEA, "COMMIT") == [[(10,)], []]


def test_final_results_do_not_cost_the_next_transaction_its_turn(till, stream):
    till.run(TEA, "BEGIN IMMEDIATE")
    with ThreadPoolExecutor(1) as pool:
        rival = pool.submit(stream(1).one, f"{SELL} RETURNING count")
        assert not wait([rival], timeout=0.3).done
        assert till.run(f"{SELL} RETURNING count", "COMMIT") == [[(9,)], []]
        assert rival.result() == 8


def test_writers_that_are_not_known_in_advance_all_count(till, stream):
    # SQLite is asked in advance only about the start of a text.
    hidden = f"/* {'x' * 20_000} */ {SELL} RETURNING count"

    def sell(node):
        return [stream(node % 3).run("BEGIN", TEA, hidden, "COMMIT")[2][0][0] for _ in range(10)]

    with ThreadPoolExecutor(6) as pool:
        seen = sorted(count for counts in pool.map(sell, range(6)) for count in counts)
    assert seen == list(range(-50, 10))
