"""A sink whose `--table` changes between runs."""

import json
import sqlite3
import subprocess
from contextlib import closing

import pytest
from test_sink import TOTALS, Sink, until

SHOP = """
    CREATE TABLE stock AS SELECT 1 AS n;
    CREATE TABLE sales(pence INT);
    INSERT INTO sales VALUES (100);
"""


@pytest.fixture
def sink(cluster, binary, volume, tmp_path):
    return Sink(cluster, binary, volume, tmp_path)


def take(sink, *options):
    done = sink.once(*options)
    assert done.returncode == 0, done.stderr


def sell(sink, shop, pence):
    sink.cluster.run("sql", shop, f"INSERT INTO sales VALUES ({pence})")


def forget_tables(sink):
    """Releases before 0.5 did not record them."""
    path = sink.folder / "checkpoint.json"
    checkpoint = json.loads(path.read_text())
    path.write_text(json.dumps({k: v for k, v in checkpoint.items() if k != "tables"}))


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("later", [["--table", "stock,SALES"], []])
def test_a_table_that_is_added_starts_with_its_rows(sink, volume, later, is_old):
    quiet, busy, closed, new = shops = [f"{volume}-{number}" for number in range(4)]
    for shop in shops[:3]:
        sink.cluster.run("sql", shop, SHOP)
    sink.cluster.run("delete", closed)
    take(sink, "--table", "stock")
    if is_old:
        forget_tables(sink)
    sink.cluster.run("sql", busy, "UPDATE sales SET pence = 90")
    sell(sink, busy, 1)
    sink.cluster.run("sql", new, SHOP)
    for _ in range(2):
        take(sink, *later)
        assert sorted(sink.run(TOTALS)) == [(quiet, 100), (busy, 91), (new, 100)]
    assert sink.query("stock", "count(*)", "WHERE op = 'insert'") == [(4,)]
    assert sink.query("sales", "count(*)", "WHERE origin = 'snapshot'") == [(2,)]


def test_an_old_target_that_took_all_tables_gets_no_row_twice(sink, volume):
    sink.cluster.run("sql", volume, SHOP)
    take(sink)
    forget_tables(sink)
    sell(sink, volume, 1)
    take(sink)
    assert sink.run(TOTALS) == [(volume, 101)]


def test_a_snapshot_that_fails_holds_up_no_other_table_and_is_taken_later(sink, volume, tmp_path):
    good, bad = f"{volume}-1", f"{volume}-2"
    sink.cluster.run("sql", good, SHOP)
    with closing(sqlite3.connect(tmp_path / "shop.db")) as db:
        # That row is too large for a feed.
        db.executescript(f"{SHOP} INSERT INTO sales VALUES (zeroblob(17000000))")
    sink.cluster.run("import", bad, tmp_path / "shop.db")
    take(sink, "--table", "stock")
    sink.cluster.run("sql", bad, "INSERT INTO stock VALUES (2)")
    sell(sink, bad, 2)
    done = sink.once("--table", "stock,sales")
    assert done.returncode == 1 and f"lack the added tables, such as {bad}" in done.stderr
    assert sink.run(TOTALS) == [(good, 100)]
    assert sink.query("stock", "count(*)") == [(3,)]
    sink.cluster.run("sql", bad, "DELETE FROM sales WHERE rowid = 2")
    sink.cluster.run("skip", bad, "4", "--sink", sink.folder)
    take(sink, "--table", "stock,sales")
    assert sorted(sink.run(TOTALS)) == [(good, 100), (bad, 102)]


@pytest.mark.parametrize("is_old", [False, True])
def test_a_skipped_volume_that_is_no_database_lacks_no_table(sink, volume, tmp_path, is_old):
    stray, tables = f"{volume}-stray", [] if is_old else ["--table", "stock"]
    sink.cluster.run("sql", volume, SHOP)
    (tmp_path / "logo").write_bytes(b"x" * 4096)
    sink.cluster.run("import", stray, tmp_path / "logo")
    assert sink.once(*tables).returncode == 1
    sink.cluster.run("skip", stray, "1", "--sink", sink.folder)
    if is_old:
        forget_tables(sink)
    take(sink)
    sink.cluster.run("delete", stray)
    sink.cluster.run("export", volume, tmp_path / "shop.db")
    sink.cluster.run("import", stray, tmp_path / "shop.db")
    take(sink)
    assert sorted(sink.run(TOTALS)) == [(volume, 100), (stray, 100)]


def test_a_table_whose_files_have_a_gap_is_not_taken_again(sink, volume):
    sink.cluster.run("sql", volume, SHOP)
    take(sink)
    sell(sink, volume, 1)
    take(sink, "--table", "stock")
    done = sink.once()
    assert done.returncode == 1 and "sales has files, but was left out" in done.stderr
    take(sink, "--table", "stock")


def test_workers_add_a_table_once_and_one_with_the_old_tables_stops(sink, volume):
    shops = [f"{volume}-{number}" for number in range(6)]
    for shop in shops:
        sink.cluster.run("sql", shop, SHOP)
    options = ("--consumer", volume, "--worker", "--every", "0", "--table")

    def has(table, rows):
        return any(sink.folder.glob(f"{table}/*")) and sink.query(table, "count(*)") == [(rows,)]

    with sink.start(*options, "stock", stderr=subprocess.PIPE) as old:
        until(lambda: has("stock", 6), old)
        with sink.start(*options, "stock,sales") as new, sink.start(*options, "stock,sales"):
            assert old.wait(60) == 1 and b"has changed its tables" in old.stderr.read()
            with sink.start(*options, "stock", stderr=subprocess.PIPE) as restarted:
                assert restarted.wait(60) == 1 and b"would leave out" in restarted.stderr.read()
            for shop in shops:
                sell(sink, shop, 1)
            until(lambda: has("sales", 12), new)
    assert sorted(sink.run(TOTALS)) == [(shop, 101) for shop in shops]


def test_a_table_of_sqlites_own_that_is_added_to_all_starts_with_its_rows(sink, volume):
    sink.cluster.run("sql", volume, "CREATE TABLE sales(id INTEGER PRIMARY KEY AUTOINCREMENT)")
    sell(sink, volume, 7)
    take(sink)
    take(sink, "--table", "sales,sqlite_sequence")
    assert sink.query("sqlite_sequence", "after.seq") == [(7,)]


@pytest.mark.parametrize("tables", ["", " , "])
def test_an_empty_list_of_tables_does_not_stand_for_all(sink, volume, tables):
    sink.cluster.run("sql", volume, SHOP)
    assert "no table" in sink.once("--table", tables).stderr
    assert not sink.folder.exists()
    with pytest.raises(AssertionError, match="no table"):
        sink.cluster.run("follow", volume, "--after=0", "--limit=1", "--table", tables)


@pytest.mark.parametrize(
    "mistake",
    [["127.0.0.1:9/rows"], ["erp/rows", "--authorization", "Bearer x"], ["erp.example/rows"]],
)
def test_a_hook_without_its_scheme_is_no_folder(cluster, binary, volume, tmp_path, mistake):
    cluster.run("sql", volume, SHOP)
    rest = ["--prefix", volume, "--consumer", volume, "--once", "--node", cluster.urls[0]]
    command = [binary, "sink", *mistake, *rest]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert "with http://" in done.stderr
    assert not list(tmp_path.iterdir())
    assert volume not in cluster.run("consumers")
