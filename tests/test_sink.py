"""`fencepost sink`, read with DuckDB and pyarrow."""

import json
import os
import random
import re
import subprocess
import threading
import time
from collections import Counter
from contextlib import chdir, closing, contextmanager
from pathlib import Path

import duckdb
import pyarrow.dataset as ds
import pytest
from pyarrow import fs

import fencepost

# Amazon's library, which pyarrow uses, would otherwise ask a cloud's metadata service.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
# The stand-in takes no chunked body, in which that library sends its checksums.
os.environ["AWS_REQUEST_CHECKSUM_CALCULATION"] = "when_required"
MANUAL = (Path(__file__).parent.parent / "docs/replica-and-sink.md").read_text()
TOTALS, CURRENT_ROWS = re.findall(r"```sql\n(.*?)```", MANUAL, re.DOTALL)
[READ_WITH_PYARROW] = re.findall(r"```python\n(.*?)```", MANUAL, re.DOTALL)


class Sink:
    def __init__(self, cluster, binary, volume, folder, target=None):
        self.cluster, self.folder = cluster, folder / "lake"
        nodes = ",".join(cluster.urls)
        self.command = [binary, "sink", target or self.folder, "--prefix", volume, "--node", nodes]

    @contextmanager
    def start(self, *more, key="sink", stderr=None):
        command, env = [*self.command, *more], self.cluster.env | {"AWS_ACCESS_KEY_ID": key}
        with subprocess.Popen(
            command, env=env, stdout=subprocess.DEVNULL, stderr=stderr
        ) as process:
            try:
                yield process
            finally:
                process.kill()

    def files(self):
        return sorted(self.folder.glob("*/*.parquet"))

    def once(self, *more):
        command = [*self.command, "--once", *more]
        return subprocess.run(command, env=self.cluster.env, capture_output=True, text=True)

    def query(self, table, columns, rest=""):
        files = f"read_parquet('{self.folder}/{table}/*.parquet', union_by_name = true)"
        return self.run(f"SELECT {columns} FROM {files} {rest}")

    def read_items(self):
        """What the manual's pyarrow example has in `after`, in the order of the events."""
        with chdir(self.folder.parent):
            exec(READ_WITH_PYARROW, names := {})
        return (
            names["items"]
            .sort_by([("lsn", "ascending"), ("seq", "ascending")])["after"]
            .to_pylist()
        )

    def run(self, sql):
        with chdir(self.folder.parent), duckdb.connect() as db:
            return db.execute(f"SET TimeZone = 'Asia/Tokyo'; {sql}").fetchall()


class BucketSink(Sink):
    """Writes to the stand-in store. Queries read a copy, as DuckDB needs a download for S3."""

    def __init__(self, cluster, binary, volume, folder):
        self.prefix = f"test/lakes/{volume}"
        super().__init__(cluster, binary, volume, folder, f"s3://{self.prefix}/")
        keys = {"access_key": "reader", "secret_key": "test", "region": "us-east-1"}
        # The delay spares small files the multipart upload, which the stand-in lacks.
        self.s3 = fs.S3FileSystem(
            endpoint_override=cluster.store.url, scheme="http", allow_delayed_open=True, **keys
        )
        self.seen = set()

    def paths(self, folder=""):
        everything = fs.FileSelector(self.prefix + folder, recursive=True, allow_not_found=True)
        return sorted(found.path for found in self.s3.get_file_info(everything) if found.is_file)

    def files(self):
        files = [path for path in self.paths() if path.endswith(".parquet")]
        assert self.seen <= set(files), "a file has vanished"
        self.seen = set(files)
        return files

    def run(self, sql):
        for path in self.files():
            copy = self.folder / Path(path).relative_to(self.prefix)
            copy.parent.mkdir(parents=True, exist_ok=True)
            with self.s3.open_input_stream(path) as file:
                copy.write_bytes(file.read())
        return super().run(sql)


def until(condition, process):
    while not condition():
        assert process.poll() is None


@pytest.fixture
def sink(cluster, binary, volume, tmp_path):
    return Sink(cluster, binary, volume, tmp_path)


@pytest.fixture
def bucket(start_cluster, binary, volume, tmp_path):
    """Its store is its own, and may be broken."""
    return BucketSink(start_cluster(nodes=1), binary, volume, tmp_path)


@pytest.fixture
def db(extension, cluster, volume):
    with closing(fencepost.connect(volume, cluster.urls)) as db:
        yield db


@pytest.mark.parametrize("target", ["sink", "bucket"])
def test_each_row_is_written_once_while_it_is_killed_again_and_again(
    request, target, extension, volume
):
    sink = request.getfixturevalue(target)
    if target == "bucket":
        kinds = ["lose_reply", "conflict", "outage", {"land_late": {"after_ms": 100}}]
        faults = ({"kind": kind, "client": "sink", "share": 0.03} for kind in kinds)
        sink.cluster.set_store_faults(*faults)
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
            files = len(sink.files())
            with sink.start("--every", "0.02") as process:
                # Every other kill comes while a checkpoint's files are being moved into place.
                while len(sink.files()) == files:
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
        while not (sink.folder / ".pending/1-1").exists():
            assert process.poll() is None
        process.kill()
    assert not list(sink.folder.glob("*/*.parquet"))
    assert sink.once().returncode == 0
    columns = "count(*), count(DISTINCT key.id), min(octet_length(after.image))"
    assert sink.query("scans", columns) == [(1000, 1000, 100_000)]
    assert sink.query("scans", "seq", "ORDER BY key.id") == [(seq,) for seq in range(1000)]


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
        (volume, 7, "insert", "jam", None, None, None, "B"),
        (volume, 8, "delete", "tea", 320, None, None, None),
    ]
    columns = "before.photo, after IS NULL, year(time) > 2000"
    assert sink.query("items", columns, "WHERE op = 'delete'") == [(b"\0\xff", True, True)]
    odd = sink.query("%2E%2E%2Fodd%20name", "after.*, rescued_after", "ORDER BY key.rowid")
    assert odd == [
        ("1", 1.0, '{"anything":1}'),
        ("é", 2.5, None),
        ("01", None, '{"anything":{"base64":"AQ=="}}'),
    ]


def test_time_is_an_instant_in_any_zone(sink, db):
    start = time.time()
    db.executescript("CREATE TABLE sales(id); INSERT INTO sales VALUES (1)")
    assert sink.once().returncode == 0
    [(in_duckdb,)] = sink.query("sales", "epoch(time::TIMESTAMPTZ)")
    [in_pyarrow] = ds.dataset(sink.folder / "sales").to_table()["time"].to_pylist()
    assert in_pyarrow.tzinfo and in_pyarrow.timestamp() == pytest.approx(in_duckdb, abs=0.001)
    assert start - 1 < in_duckdb < time.time() + 1


def test_only_a_fraction_changes_the_type_of_a_column_and_no_value_is_lost(sink, db):
    types = "pence INT, price DECIMAL(10, 2), paid DATETIME, ms DATETIME, photo BLOB, amount, spare"
    db.executescript(f"CREATE TABLE t({types})")
    rows = [
        (1, 2.0, None, 1700, b"\xff", 1, None),
        (2, 2.5, "2027-01-05", None, b"\0", 0.5, "x"),
        ("", 2**53 + 1, 7, "soon", "é", b"\1", 0.1),
        (2.5, None, None, None, None, None, None),
    ]
    for row in rows:
        with db:
            db.execute("INSERT INTO t VALUES (?, ?, ?, ?, ?, ?, ?)", row)
        assert sink.once().returncode == 0
    *earlier, newest = [ds.dataset(file).schema for file in sink.files()]
    assert len(set(earlier)) == 1
    old, new = (list(schema.field("after").type) for schema in (earlier[0], newest))
    assert (old[0].type, new[0].type) == ("int64", "double") and old[1:] == new[1:]
    expected = [*rows[:2], (None, 2.0**53, "7", None, "é".encode(), None, "0.1"), rows[3]]
    assert sink.query("t", "after.*", "ORDER BY lsn") == expected
    events = ds.dataset(sink.folder / "t", schema=newest).to_table().sort_by("lsn").to_pylist()
    assert [tuple(event["after"].values()) for event in events] == expected
    rescued = [event["after"] | json.loads(event["rescued_after"] or "{}") for event in events]
    rescued[2]["amount"] = {"AQ==": b"\1"}[rescued[2]["amount"]["base64"]]
    assert [tuple(row.values()) for row in rescued] == rows
    assert sink.query("t", "sum(after.pence)") == [(5.5,)]
    db.executescript("DELETE FROM t WHERE pence = ''")
    assert sink.once().returncode == 0
    assert sink.query("t", "rescued_before ->> 'pence'", "WHERE op = 'delete'") == [("",)]


def test_the_manuals_queries_agree_with_sqlite_after_every_step(sink, db, volume):
    def rebuild(table, columns):
        return (
            f"CREATE TABLE new({columns}); INSERT INTO new SELECT * FROM {table};"
            f"DROP TABLE {table}; ALTER TABLE new RENAME TO {table};"
        )

    def check():
        assert sink.once().returncode == 0
        assert sink.run(TOTALS) == [
            (volume, *db.execute("SELECT sum(pence) FROM sales").fetchone())
        ]
        # The files keep a column that SQLite has dropped.
        found = [row[1:3] for row in sink.run(CURRENT_ROWS)]
        items = db.execute("SELECT iif(typeof(name) = 'text', name, hex(name)), pence FROM items")
        assert Counter(found) == Counter(items.fetchall())
        events = sink.query("items", "after", "ORDER BY lsn, seq")
        assert [(row,) for row in sink.read_items()] == events

    for step in [
        "CREATE TABLE sales(pence INT); CREATE TABLE items(name TEXT PRIMARY KEY, pence INT);"
        "INSERT INTO sales VALUES (5), (7); INSERT INTO items VALUES ('tea', 1), ('jam', 1)",
        "REPLACE INTO items VALUES ('tea', 2); UPDATE sales SET pence = 6 WHERE pence = 5",
        "INSERT INTO items VALUES (x'01', 3), (x'02', 4); DELETE FROM sales WHERE pence = 7",
        rebuild("sales", "pence REAL") + rebuild("items", "name TEXT PRIMARY KEY, pence REAL"),
        "INSERT INTO sales VALUES (0.5); INSERT INTO items VALUES ('egg', 0.5)",
        "ALTER TABLE items ADD aisle TEXT DEFAULT 'B'",
        "ALTER TABLE items DROP aisle",
        "DELETE FROM sales WHERE pence = 6",
    ]:
        db.executescript(step)
        check()
    sink.cluster.run("restore", volume, "--lsn", "4")
    check()


def test_both_readers_take_every_change_of_a_declared_type(sink, db):
    values = {"INT": 1, "REAL": 0.5, "TEXT": "é", "BLOB": b"\xff"}
    pairs = [(old, new) for old in values for new in values]
    for types in zip(*pairs, strict=True):
        columns = ", ".join(
            f"{old}_{new} {it}" for (old, new), it in zip(pairs, types, strict=True)
        )
        db.executescript(f"DROP TABLE IF EXISTS items; CREATE TABLE items({columns})")
        with db:
            db.execute(
                f"INSERT INTO items VALUES ({','.join('?' * 16)})", [values[it] for it in types]
            )
        assert sink.once().returncode == 0
    [*_, (last,)] = found = sink.query("items", "after", "ORDER BY lsn")
    assert [(row,) for row in sink.read_items()] == found
    assert list(last.values()) == [
        *(1, 0.5, "é", None),
        *(1.0, 0.5, "é", None),
        *("1", "0.5", "é", "FF"),
        *(b"1", b"0.5", "é".encode(), b"\xff"),
    ]


def test_it_goes_on_from_a_checkpoint_without_types(sink, db):
    db.executescript("CREATE TABLE sales(id INT); INSERT INTO sales VALUES (1)")
    assert sink.once().returncode == 0
    # As format 2's sink left it, when it was killed before it had moved its file.
    path = sink.folder / "checkpoint.json"
    cursors = json.loads(path.read_text())["cursors"]
    path.write_text(json.dumps({"cursors": cursors, "last_file": 1, "files": {"1": "sales"}}))
    [file] = sink.files()
    file.rename(sink.folder / ".pending/1")
    db.executescript("INSERT INTO sales VALUES (2)")
    assert sink.once().returncode == 0
    assert sink.query("sales", "after.id", "ORDER BY lsn") == [(1,), (2,)]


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


def sell(sink, volume, id):
    sink.cluster.run(
        "sql", volume, f"CREATE TABLE IF NOT EXISTS sales(id INT); INSERT INTO sales VALUES ({id})"
    )


def sold(sink):
    return [id for [id] in sink.query("sales", "after.id", "ORDER BY lsn")]


@pytest.mark.parametrize("step", [".pending/", "checkpoint.json", "/sales/"])
def test_a_sink_that_was_replaced_in_a_bucket_repeats_no_row(bucket, volume, step):
    sell(bucket, volume, 1)
    with bucket.start("--every", "0", key="old", stderr=subprocess.PIPE) as old:
        until(lambda: bucket.files() and not bucket.paths("/.pending"), old)
        bucket.cluster.set_store_faults({"kind": "hang", "client": "old", "path": step})
        sell(bucket, volume, 2)
        assert b"still trying" in old.stderr.readline()
        assert sold(bucket) == [1]
        sell(bucket, volume, 3)
        assert bucket.once().returncode == 0
        # The requests that hung now take effect.
        bucket.cluster.set_store_faults()
        assert b"another `fencepost sink`" in old.stderr.read() and old.wait() != 0
    sell(bucket, volume, 4)
    assert bucket.once().returncode == 0
    assert sold(bucket) == [1, 2, 3, 4] and not bucket.paths("/.pending")
    assert ds.dataset(f"{bucket.prefix}/sales", filesystem=bucket.s3).count_rows() == 4


def test_it_waits_for_its_bucket_until_it_is_told_to_stop(bucket, volume):
    outage = {"kind": "outage", "client": "sink"}
    with bucket.start("--every", "0", stderr=subprocess.PIPE) as process:
        sell(bucket, volume, 1)
        until(bucket.files, process)
        bucket.cluster.set_store_faults(outage)
        sell(bucket, volume, 2)
        assert b"still trying" in process.stderr.readline()
        bucket.cluster.set_store_faults()
        until(lambda: sold(bucket) == [1, 2], process)
        bucket.cluster.set_store_faults(outage)
        sell(bucket, volume, 3)
        assert b"still trying" in process.stderr.readline()
        process.terminate()
        assert process.wait() != 0
    assert bucket.once().returncode == 0
    assert sold(bucket) == [1, 2, 3]


def test_a_folder_that_is_copied_to_a_bucket_goes_on_there(bucket, binary, volume, tmp_path):
    local = Sink(bucket.cluster, binary, volume, tmp_path / "local")
    sell(local, volume, 1)
    assert local.once().returncode == 0
    for file in [*local.files(), local.folder / "checkpoint.json"]:
        with bucket.s3.open_output_stream(
            f"{bucket.prefix}/{file.relative_to(local.folder)}"
        ) as copy:
            copy.write(file.read_bytes())
    sell(bucket, volume, 2)
    assert bucket.once().returncode == 0
    assert sold(bucket) == [1, 2]


def test_a_start_at_the_head_outlives_a_run_that_only_claimed_the_bucket(bucket, volume):
    sell(bucket, volume, 1)
    bucket.cluster.nodes[0].kill()
    with bucket.start("--start-at-head") as process:
        until(lambda: f"{bucket.prefix}/checkpoint.json" in bucket.paths(), process)
    bucket.cluster.nodes[0].start()
    assert bucket.once("--start-at-head").returncode == 0
    sell(bucket, volume, 2)
    assert bucket.once("--start-at-head").returncode == 0
    assert sold(bucket) == [2]


def test_refused_targets(bucket, binary, volume, tmp_path):
    def refusal(target):
        with chdir(tmp_path):
            done = Sink(bucket.cluster, binary, volume, tmp_path, target).once()
        assert done.returncode != 0 and not list(tmp_path.iterdir())
        return done.stderr

    for target in ["gs://lake/sales", "s3:/lake/sales", "s3://", "abfs://lake/sales"]:
        assert "s3://BUCKET/PREFIX" in refusal(target)
    assert "--consumer" in refusal("https://lake/sales")
    assert "choose an empty folder" in refusal(bucket.cluster.store_url.replace("s3", "S3"))
    bucket.cluster.set_store_faults({"kind": "ignore_conditions", "path": "lakes"})
    assert "conditional puts" in refusal(f"s3://{bucket.prefix}")
