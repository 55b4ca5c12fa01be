"""Seeded random SQL gives the same results on a volume as on a local file."""

import random
import sqlite3
from contextlib import closing

import pytest
from volumes import assert_sound, one

STEPS = 500


def statement(rng, empty):
    table, other = (f"t{rng.randrange(4)}" for _ in range(2))
    key, savepoint = rng.randrange(300), f"s{rng.randrange(2)}"
    blob = rng.randbytes(rng.choice([0, 10, 900, 5000, 70_000]))
    span = f"k BETWEEN {key} AND {key + rng.randrange(120)}"
    # An empty blob under an index on `substr` is a rare value, which a till may not write.
    text = ("iif({0} = x'', '', {0})" if empty == "text" else "{}").format
    term = "substr(b, 1, 200)" if empty == "text" else "b"
    choices = [
        (5, f"CREATE TABLE IF NOT EXISTS {table}(k INTEGER PRIMARY KEY, n CHECK(n < 400), b TEXT)"),
        (1, f"DROP TABLE {table}"),
        (2, f"CREATE INDEX i{key % 4} ON {table}(n, {term})"),
        (1, f"DROP INDEX i{key % 4}"),
        (1, f"ALTER TABLE {table} ADD COLUMN c{key % 3} DEFAULT {key}"),
        (1, f"ALTER TABLE {table} RENAME TO {other}"),
        (14, f"INSERT INTO {table}(k, n, b) VALUES({key}, {key}, {text(':blob')})"),
        (
            5,
            f"WITH RECURSIVE r(i) AS (SELECT {key} UNION ALL SELECT i + 1 FROM r LIMIT 100) "
            f"REPLACE INTO {table}(k, n, b) SELECT i, i, {text('substr(:blob, i, 1500)')} FROM r",
        ),
        (2, f"INSERT OR FAIL INTO {table}(k, n, b) SELECT k + 7, n, b FROM {other} ORDER BY k"),
        (6, f"UPDATE {table} SET n = n + 40, b = {text('substr(:blob, k, 6000)')} WHERE {span}"),
        (4, f"DELETE FROM {table} WHERE {span} RETURNING k"),
        (10, f"SELECT * FROM {table} WHERE {span} ORDER BY k"),
        (3, f"SELECT count(*), total(n), total(length(b)) FROM {table}"),
        (3, rng.choice(["BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"])),
        (6, "COMMIT"),
        (3, "ROLLBACK"),
        (3, f"SAVEPOINT {savepoint}"),
        (3, f"ROLLBACK TO {savepoint}"),
        (2, f"RELEASE {savepoint}"),
        (2, "VACUUM"),
        (1, "PRAGMA incremental_vacuum(20)"),
        (1, "PRAGMA page_count"),
    ]
    [sql] = rng.choices([sql for _, sql in choices], [weight for weight, _ in choices])
    return sql, {"blob": blob}


def outcome(db, sql, values):
    if "RETURNING" in sql and not db.in_transaction:
        with db:
            db.execute("BEGIN")
            answer, _ = outcome(db, sql, values)
        return answer, db.in_transaction
    try:
        return db.execute(sql, values).fetchall(), db.in_transaction
    except sqlite3.Error as error:
        return error.sqlite_errorname, db.in_transaction


@pytest.mark.parametrize("empty", ["text", "blob"])
@pytest.mark.parametrize("seed", range(9))
def test_random_sql_matches_a_local_file(connect, cluster, volume, tmp_path, seed, empty):
    rng, path = random.Random(seed), tmp_path / "local.db"
    # Each connection's caches go stale while the others write. Those on one node share their pages.
    nodes, cache = [0, 1, 2 if seed < 5 else 0], ["1MiB", "256MiB"][seed % 2]
    pairs = [
        (connect(node, page_cache=cache), sqlite3.connect(path, isolation_level=None))
        for node in nodes
    ]
    for pair, cache_pages in zip(pairs, [2000, 2000, 8], strict=True):
        for db in pair:
            db.executescript(f"PRAGMA auto_vacuum = {seed % 3}; PRAGMA cache_size = {cache_pages}")
            db.execute("PRAGMA synchronous = OFF")
    remote, local = pairs[0]
    for step in range(STEPS):
        if not local.in_transaction and rng.random() < 0.3:
            remote, local = rng.choice(pairs)
        sql, values = statement(rng, empty)
        assert outcome(remote, sql, values) == outcome(local, sql, values), (step, sql)
    remote.commit()
    local.commit()
    assert one(remote, "SELECT fencepost_head()") > STEPS / 20

    cluster.run("export", volume, tmp_path / "export.db")
    assert (tmp_path / "export.db").stat().st_size == path.stat().st_size
    with closing(sqlite3.connect(tmp_path / "export.db")) as export:
        for db in [export, *(remote for remote, _ in pairs)]:
            assert_sound(db)
            assert list(db.iterdump()) == list(local.iterdump())
    for _, local in pairs:
        local.close()
