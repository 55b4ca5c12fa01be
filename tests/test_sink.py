"""`fencepost sink`, read with DuckDB."""

import random
import subprocess
import threading
import time
from collections import Counter
from contextlib import closing

import duckdb
import pytest

import fencepost


class Sink:
    def __init__(self, cluster, binary, volume, folder):
        self.cluster, self.folder = cluster, folder / "lake"
        nodes = ",".join(cluster.urls)
        self.command = [binary, "sink", self.folder, "--prefix", volume, "--node", nodes]

    def start(self, *more):
        command = [*self.command, *more]
        return subprocess.Popen(command, env=self.cluster.env, stdout=subprocess.DEVNULL)

    def once(self, *more):
        command = [*self.command, "--once", *more]
        return subprocess.run(command, env=self.cluster.env, capture_output=True, text=True)

    def query(self, table, columns, rest=""):
        files = f"read_parquet('{self.folder}/{table}/*.parquet', union_by_name = true)"
        with duckdb.connect() as db:
            return db.execute(f"SELECT {columns} FROM {files} {rest}").fetchall()


@pytest.fixture
def sink(cluster, binary, volume, tmp_path):
    return Sink(cluster, binary, volume, tmp_path)


@pytest.fixture
def db(extension, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls)) as db:
        yield db


def test_each_row_is_written_once_while_it_is_killed_again_and_again(sink, extension, volume):
    draws, done, sold = random.Random(1), threading.Event(), []
    tables = ["sales", "lines", "payments"]

    def sell(shop):
        with closing(fencepost.connect(shop, sink.cluster.urls)) as db:
            db.executescript("".join(f"CREATE TABLE {name}(id INTEGER);" for name in tables))
            while not done.is_set():
                with db:
                    for name in tables:
                        db.execute(f"INSERT INTO {name} VALUES (?)", [sale := len(sold)])
                        sold.append((name, shop, sale))

    tills = [threading.Thread(target=sell, args=[f"{volume}-{number}"]) for number in range(3)]
    try:
        for life in range(40):
            if life < len(tills):
                tills[life].start()
            files = len(list(sink.folder.glob("*/*.parquet")))
            with sink.start("--every", "0.02") as process:
                # Every other kill comes while a checkpoint's files are being moved into place.
                while len(list(sink.folder.glob("*/*.parquet"))) == files:
                    assert process.poll() is None
                time.sleep(life % 2 * draws.random() * 0.1)
                process.kill()
    finally:
        done.set()
        for till in tills:
            till.join()
    assert sink.once().returncode == 0
    found = [row for name in tables for row in sink.query(name, f"'{name}', volume, after.id")]
    assert Counter(found) == Counter(sold) and len(sold) > 100


def test_a_commit_larger_than_memory_appears_whole_and_once(sink, db):
    db.executescript(
        "CREATE TABLE scans(id INTEGER PRIMARY KEY, image BLOB);"
        "WITH n(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 1000) "
        "INSERT INTO scans SELECT id, zeroblob(100000) FROM n"
    )
    with sink.start() as process:
        while not (sink.folder / ".pending/1").exists():
            assert process.poll() is None
        process.kill()
    assert not list(sink.folder.glob("*/*.parquet"))
    assert sink.once().returncode == 0
    columns = "count(*), count(DISTINCT key.id), min(octet_length(after.image))"
    assert sink.query("scans", columns) == [(1000, 1000, 100_000)]


def test_values_keep_their_types_through_changes_of_schema(sink, db, volume):
    db.executescript("""
        CREATE TABLE items(name TEXT PRIMARY KEY, pence INTEGER, weight REAL, photo BLOB, op);
        INSERT INTO items VALUES ('tea', 9223372036854775807, 1, x'00ff', NULL);
        UPDATE items SET pence = 320, weight = 0.25;
        CREATE TABLE "../odd name"(anything, number NUMERIC);
        INSERT INTO "../odd name" VALUES (1, 1), ('é', 2.5), (x'01', NULL);
    """)
    assert sink.once().stdout == "Rows written: 5.\n"
    db.executescript("""
        ALTER TABLE items ADD COLUMN aisle TEXT;
        INSERT INTO items(name, aisle) VALUES ('jam', 'B');
        DELETE FROM items WHERE name = 'tea';
    """)
    assert sink.once().returncode == 0
    columns = "volume, lsn, op, key.name, before.pence, after.pence, after.weight, after.aisle"
    assert sink.query("items", columns, "ORDER BY lsn") == [
        (volume, 2, "insert", "tea", None, 2**63 - 1, 1.0, None),
        (volume, 3, "update", "tea", 2**63 - 1, 320, 0.25, None),
        (volume, 6, "update", "tea", 320, 320, 0.25, None),
        (volume, 7, "insert", "jam", None, None, None, "B"),
        (volume, 8, "delete", "tea", 320, None, None, None),
    ]
    columns = "before.photo, after IS NULL, year(time) > 2000"
    assert sink.query("items", columns, "WHERE op = 'delete'") == [(b"\0\xff", True, True)]
    odd = sink.query("%2E%2E%2Fodd%20name", "after.*", "ORDER BY key.rowid")
    assert odd == [("1", 1.0), ("é", 2.5), ('{"base64":"AQ=="}', None)]


def test_it_starts_at_the_head_once_and_shows_its_lag(sink, db, volume):
    options = ["--start-at-head", "--table", "sales", "--consumer", volume]
    db.executescript("CREATE TABLE sales(id); CREATE TABLE other(id); INSERT INTO sales VALUES (1)")
    assert sink.once(*options).returncode == 0
    db.executescript("INSERT INTO sales VALUES (2); INSERT INTO other VALUES (3)")
    with fencepost.Client(sink.cluster.urls) as client:
        assert client.consumers()[volume][volume].lag == 2
        assert sink.once(*options).returncode == 0
        assert client.consumers()[volume][volume].lag == 0
    assert sink.query("sales", "after.id") == [(2,)] and not (sink.folder / "other").exists()


def test_refusals(sink, db):
    db.executescript("CREATE TABLE sales(id); INSERT INTO sales VALUES (1)")
    with sink.start("--every", "3600") as process:
        while not (sink.folder / "checkpoint.json").exists():
            assert process.poll() is None
        assert "another `fencepost sink`" in sink.once().stderr
        process.terminate()
        assert process.wait() == 0
    assert sink.once().returncode == 0
    (sink.folder / "checkpoint.json").unlink()
    assert "choose an empty folder" in sink.once().stderr
    assert sink.query("sales", "after.id") == [(1,)]
