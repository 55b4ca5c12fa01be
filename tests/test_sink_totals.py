"""The manual's queries over the sink's files, where shops disagree or values stray from types."""

import json
import re

import pytest
from test_sink import CURRENT_ROWS, MANUAL, TOTALS, Sink

LONG = 2**60 + 1


@pytest.fixture
def sink(cluster, binary, volume, tmp_path):
    return Sink(cluster, binary, volume, tmp_path)


def write(sink, shop, script):
    sink.cluster.run("sql", shop, script)
    assert sink.once().returncode == 0


def test_a_total_has_the_fractions_of_an_integer_column(sink, volume):
    write(sink, volume, "CREATE TABLE sales(pence INT); INSERT INTO sales VALUES (5), (8), ('')")
    assert sink.query("sales", "DISTINCT typeof(after.pence)") == [("BIGINT",)]
    write(sink, volume, "UPDATE sales SET pence = pence * 1.5 WHERE pence = 5")
    assert sink.run(TOTALS) == [(volume, 15.5)]
    write(sink, volume, "DELETE FROM sales WHERE pence = 7.5")
    assert sink.run(TOTALS) == [(volume, 8)]


def test_a_total_has_the_numbers_that_were_stored_as_text(sink, volume):
    write(sink, volume, "CREATE TABLE sales(pence); INSERT INTO sales VALUES (5)")
    write(sink, volume, "INSERT INTO sales VALUES ('7'), (' 0.5 '), ('nan'), ('free')")
    assert sink.run(TOTALS) == [(volume, 12.5)]
    assert sink.query("sales", "rescued_after", "WHERE after.pence = 7") == [('{"pence":"7"}',)]


def test_no_later_file_rounds_an_integer(sink, volume):
    def codes():
        in_duckdb = [code for _, code in sorted(sink.run(CURRENT_ROWS))]
        assert set(in_duckdb) == {row["code"] for row in sink.read_items()}
        return in_duckdb

    write(sink, f"{volume}-1", f"CREATE TABLE items(code INT); INSERT INTO items VALUES ({LONG})")
    write(sink, f"{volume}-2", "CREATE TABLE items(code NUMERIC); INSERT INTO items VALUES (7)")
    assert codes() == [LONG, 7]
    write(sink, f"{volume}-3", "CREATE TABLE items(code NUMERIC); INSERT INTO items VALUES (0.5)")
    assert codes() == [str(LONG), "7", "0.5"]


def test_a_table_has_one_folder_however_it_is_spelt(sink, volume):
    create = "CREATE TABLE {}(pence INT); INSERT INTO sales VALUES (5)".format
    sink.cluster.run("sql", f"{volume}-1", create("Sales"))
    write(sink, f"{volume}-2", create("sales"))
    write(sink, f"{volume}-3", create("SALES"))
    [folder] = {file.parent.name for file in sink.files()}
    totals = sink.run(TOTALS.replace("lake/sales", f"lake/{folder}"))
    assert sorted(totals) == [(f"{volume}-{number}", 5) for number in (1, 2, 3)]


def test_a_column_may_have_no_name(sink, volume):
    write(sink, volume, """CREATE TABLE items("" TEXT PRIMARY KEY, pence INT)""")
    write(sink, volume, "INSERT INTO items VALUES ('tea', 5)")
    assert sink.run(CURRENT_ROWS) == [(volume, "tea", 5)]
    assert sink.read_items() == [{"(no name)": "tea", "pence": 5}]


def begin_as_an_earlier_release(sink, volume):
    write(sink, volume, "CREATE TABLE sales(pence INT); INSERT INTO sales VALUES (5)")
    path = sink.folder / "checkpoint.json"
    checkpoint = json.loads(path.read_text())
    checkpoint["columns"]["sales"]["row"] = [{"name": "pence", "kind": "integer"}]
    path.write_text(json.dumps(checkpoint))


@pytest.mark.xfail(strict=True, reason="files never change, and old ones may have null for these")
def test_a_total_in_a_target_of_an_earlier_release_has_its_fractions(sink, volume):
    begin_as_an_earlier_release(sink, volume)
    write(sink, volume, "INSERT INTO sales VALUES (2.5)")
    assert sink.run(TOTALS) == [(volume, 7.5)]


def test_a_column_that_an_earlier_release_began_leaves_out_what_it_left_out(sink, volume):
    begin_as_an_earlier_release(sink, volume)
    write(sink, volume, "INSERT INTO sales VALUES (2.5)")
    write(sink, f"{volume}-2", "CREATE TABLE sales(pence); INSERT INTO sales VALUES ('7')")
    # Its files may have such values as null, or integers that a DOUBLE would round.
    assert sink.query("sales", "DISTINCT typeof(after.pence)") == [("BIGINT",)]
    assert sink.query("sales", "sum(after.pence)") == [(5,)]
    [rescuing] = re.findall(r"`(coalesce\(after.pence, try.*?)`", MANUAL)
    assert sink.query("sales", f"sum({rescuing})") == [(14.5,)]


def test_a_target_of_an_earlier_release_keeps_each_spellings_rows_together(sink, volume):
    create = "CREATE TABLE {}(pence INT); INSERT INTO sales VALUES (5)".format
    write(sink, f"{volume}-1", create("Sales"))
    # Format 2 did not record which folders it had begun.
    path = sink.folder / "checkpoint.json"
    cursors = json.loads(path.read_text())["cursors"]
    path.write_text(json.dumps({"cursors": cursors, "last_file": 1, "files": {}}))
    write(sink, f"{volume}-2", create("sales"))
    write(sink, f"{volume}-1", "UPDATE sales SET pence = 8")
    assert sink.run(TOTALS) == [(f"{volume}-2", 5)]
    assert sink.run(TOTALS.replace("lake/sales", "lake/Sales")) == [(f"{volume}-1", 8)]
