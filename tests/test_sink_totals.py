"""The manual's queries over the sink's files, where shops disagree or values stray from types."""

import json
import re
import shutil
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from test_sink import CURRENT_ROWS, MANUAL, TOTALS, BucketSink, Sink

LONG = 2**60 + 1
OLD_TARGETS = Path(__file__).parent / "targets-of-format-3"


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


@pytest.mark.xfail(strict=True, raises=LookupError, reason="a column of Parquet has one type")
def test_a_word_among_numbers_is_in_its_column_and_they_can_still_be_summed(sink, volume):
    write(sink, volume, "CREATE TABLE sales(pence INT); INSERT INTO sales VALUES (5), ('n/a')")
    assert sink.run(TOTALS) == [(volume, 5)]
    if nulls := sink.query("sales", "rescued_after", "WHERE after.pence IS NULL"):
        raise LookupError(nulls)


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


def go_on_from_format_3(sink, volume, name):
    """Takes a target that release 0.3 wrote, and gives its volume the commits that it had."""
    old = OLD_TARGETS / name
    scripts = (old / "commits.sql").read_text().splitlines()
    shutil.copytree(old / "lake", sink.folder)
    for script in scripts:
        sink.cluster.run("sql", volume, script)
    path = sink.folder / "checkpoint.json"
    path.write_text(
        json.dumps(json.loads(path.read_text()) | {"cursors": {volume: str(len(scripts))}})
    )


def total(sink):
    return sum(pence for _, pence in sink.run(TOTALS))


@pytest.mark.parametrize("name", ["whole", "rounded"])
def test_a_total_in_a_target_of_an_earlier_release_has_its_fractions(sink, volume, name):
    go_on_from_format_3(sink, volume, name)
    write(sink, volume, "INSERT INTO sales(pence) VALUES (2.5)")
    assert total(sink) == 7.5
    assert "earlier release" not in sink.once().stderr


def test_the_files_of_an_earlier_release_are_read_in_a_bucket_too(
    cluster, binary, volume, tmp_path
):
    bucket = BucketSink(cluster, binary, volume, tmp_path)
    go_on_from_format_3(bucket, volume, "whole")
    for file in filter(Path.is_file, bucket.folder.rglob("*")):
        key = f"{bucket.prefix}/{file.relative_to(bucket.folder)}"
        with bucket.s3.open_output_stream(key) as copy:
            copy.write(file.read_bytes())
    write(bucket, volume, "INSERT INTO sales(pence) VALUES (2.5)")
    assert total(bucket) == 7.5


def test_a_fraction_rounds_no_integer_that_an_earlier_release_wrote(sink, volume):
    go_on_from_format_3(sink, volume, "whole")
    write(sink, volume, "INSERT INTO sales(code) VALUES (0.5)")
    assert (str(LONG),) in sink.query("sales", "after.code")


@pytest.mark.parametrize("name", ["fraction", "text", "widened", "from-head"])
def test_a_target_whose_files_give_wrong_answers_already_is_refused(sink, volume, name):
    go_on_from_format_3(sink, volume, name)
    before = (sink.folder / "checkpoint.json").read_text()
    done = sink.once()
    assert done.returncode == 1 and "start a new target" in done.stderr
    assert (sink.folder / "checkpoint.json").read_text() == before


@pytest.mark.parametrize(("name", "pence"), [("fraction", 5.25), ("text", 12)])
def test_the_manuals_sum_has_the_numbers_that_an_earlier_release_left_out(sink, name, pence):
    shutil.copytree(OLD_TARGETS / name / "lake", sink.folder)
    assert total(sink) == 5
    [after] = re.findall(r"Over the old files, sum `(.*?)`", MANUAL)
    rescuing = TOTALS.replace("after.pence", after)
    rescuing = rescuing.replace("before.pence", after.replace("after", "before"))
    assert [found for _, found in sink.run(rescuing)] == [pence]


def test_no_fraction_is_written_while_files_of_an_earlier_release_are_away(sink, volume, tmp_path):
    go_on_from_format_3(sink, volume, "whole")
    place = sink.files()[0]
    away = place.rename(tmp_path / "away")
    write(sink, f"{volume}-2", "CREATE TABLE sales(code REAL); INSERT INTO sales VALUES (NULL)")
    assert sink.query("sales", "DISTINCT typeof(after.code)") == [("BIGINT",)]
    sink.cluster.run("sql", volume, "INSERT INTO sales(pence) VALUES (2.5)")
    done = sink.once()
    assert done.returncode == 1 and "put back" in done.stderr
    away.rename(place)
    assert sink.once().returncode == 0
    assert total(sink) == 7.5


def forget_tables(sink):
    """Format 2 did not record which folders it had begun, and rescued no values."""
    path = sink.folder / "checkpoint.json"
    checkpoint = json.loads(path.read_text())
    path.write_text(json.dumps({it: checkpoint[it] for it in ("cursors", "last_file", "files")}))
    for file in sink.files():
        pq.write_table(pq.read_table(file).drop(["rescued_before", "rescued_after"]), file)


def test_a_target_of_an_earlier_release_gets_no_second_folder_for_a_table(sink, volume):
    create = "CREATE TABLE {}(pence INT); INSERT INTO sales VALUES (5)".format
    write(sink, f"{volume}-1", create("Sales"))
    forget_tables(sink)
    write(sink, f"{volume}-2", create("sales"))
    write(sink, f"{volume}-1", "UPDATE sales SET pence = 8")
    totals = sink.run(TOTALS.replace("lake/sales", "lake/Sales"))
    assert sorted(totals) == [(f"{volume}-1", 8), (f"{volume}-2", 5)]


def split_a_table(sink, volume, away, columns="pence INT"):
    """Leaves the folders `Sales` and `sales`, each with one shop's rows."""
    create = "CREATE TABLE {}({}); INSERT INTO sales(pence) VALUES (5)".format
    write(sink, f"{volume}-1", create("Sales", "pence INT"))
    forget_tables(sink)
    (sink.folder / "Sales").rename(away)
    write(sink, f"{volume}-2", create("sales", columns))
    away.rename(sink.folder / "Sales")


def move_files(sink, source, folder):
    for file in (sink.folder / source).iterdir():
        file.rename(sink.folder / folder / file.name)


@pytest.mark.parametrize(("emptied", "kept"), [("Sales", "sales"), ("sales", "Sales")])
def test_a_table_with_two_folders_goes_on_once_they_are_one(sink, volume, tmp_path, emptied, kept):
    split_a_table(sink, volume, tmp_path / "away", "pence REAL, till TEXT")
    sink.cluster.run("sql", f"{volume}-1", "UPDATE sales SET pence = 8")
    before = (sink.folder / "checkpoint.json").read_text()
    done = sink.once()
    assert done.returncode == 1 and "move the files of Sales to sales" in done.stderr
    assert (sink.folder / "checkpoint.json").read_text() == before
    move_files(sink, emptied, kept)
    assert sink.once().returncode == 0
    newest = pq.read_table(sink.files()[-1])["after"].to_pylist()
    assert repr(newest) == "[{'pence': 8.0, 'till': None}]"
    write(sink, f"{volume}-2", "UPDATE sales SET pence = 7")
    totals = sink.run(TOTALS.replace("lake/sales", f"lake/{kept}"))
    assert sorted(totals) == [(f"{volume}-1", 8), (f"{volume}-2", 7)]
    assert {file.parent.name for file in sink.files()} == {kept}


def test_two_folders_that_spell_a_column_differently_are_not_joined(sink, volume, tmp_path):
    split_a_table(sink, volume, tmp_path / "away", "PENCE INT")
    # Format 3 recorded the columns of both.
    path = sink.folder / "checkpoint.json"
    checkpoint = json.loads(path.read_text())
    checkpoint["columns"]["Sales"] = {"key": [], "row": [{"name": "pence", "kind": "integer"}]}
    path.write_text(before := json.dumps(checkpoint))
    unmoved = sink.once()
    move_files(sink, "Sales", "sales")
    for done in sink.once(), unmoved:
        assert done.returncode == 1 and "is also spelt" in done.stderr
        assert "start a new target" in done.stderr
    assert path.read_text() == before


def test_no_second_spelling_is_written_while_old_files_are_away(sink, volume, tmp_path):
    go_on_from_format_3(sink, volume, "whole")
    place = sink.files()[0]
    away = place.rename(tmp_path / "away")
    create = "CREATE TABLE Sales(pence INT); INSERT INTO sales VALUES (2)"
    sink.cluster.run("sql", f"{volume}-2", create)
    done = sink.once()
    assert done.returncode == 1 and "put back" in done.stderr and not sink.files()
    away.rename(place)
    assert sink.once().returncode == 0
    assert total(sink) == 7


def test_a_fraction_rounds_no_integer_of_a_table_that_the_checkpoint_lacks(sink, volume):
    go_on_from_format_3(sink, volume, "whole")
    forget_tables(sink)
    write(sink, volume, "INSERT INTO sales(code) VALUES (0.5)")
    assert (str(LONG),) in sink.query("sales", "after.code")


def test_files_in_another_folder_of_the_target_count_as_moved_away(sink, volume):
    go_on_from_format_3(sink, volume, "fraction")
    (sink.folder / "sales").rename(sink.folder / "archive")
    sink.cluster.run("sql", volume, "DELETE FROM sales")
    done = sink.once()
    assert done.returncode == 1 and "put back" in done.stderr


def test_values_that_their_declared_type_misdescribes_are_not_null(sink, volume):
    columns = "geom POINT, kind ENUM, code INTEGER_OR_TEXT, scan TEXT, late INT, late_scan TEXT"
    write(sink, volume, f"CREATE TABLE items({columns}, pence INT)")
    write(sink, volume, "INSERT INTO items VALUES (x'47', 'kiosk', 4326, x'ff', '', NULL, 5)")
    write(sink, volume, "INSERT INTO items VALUES (x'48', 'shop', 'WGS', x'fe', 'A', x'0a', 'n/a')")
    expected = [
        (b"G", "kiosk", "4326", b"\xff", None, None, 5),
        (b"H", "shop", "WGS", b"\xfe", "A", "0A", None),
    ]
    assert sink.query("items", "after.*", "ORDER BY lsn") == expected
    assert [tuple(row.values()) for row in sink.read_items()] == expected


def test_a_column_keeps_the_spelling_of_files_that_the_checkpoint_lacks(sink, volume):
    create = "CREATE TABLE items({} INT); INSERT INTO items VALUES (5)".format
    write(sink, f"{volume}-1", create("pence"))
    forget_tables(sink)
    write(sink, f"{volume}-2", create("PENCE"))
    assert sink.read_items() == [{"pence": 5}] * 2


@pytest.mark.parametrize("passed_by_0_4", [False, True])
def test_files_that_spell_a_column_twice_are_refused(sink, volume, tmp_path, passed_by_0_4):
    create = "CREATE TABLE sales({} INT); INSERT INTO sales VALUES (5)".format
    write(sink, f"{volume}-1", create("pence"))
    path = sink.folder / "checkpoint.json"
    audited = {it: json.loads(path.read_text())[it] for it in ("columns", "joins_spellings")}
    forget_tables(sink)
    [first] = sink.files()
    away = first.rename(tmp_path / "away")
    write(sink, f"{volume}-2", create("PENCE"))
    forget_tables(sink)
    away.rename(first)
    path.write_text(json.dumps(json.loads(path.read_text()) | (audited if passed_by_0_4 else {})))
    done = sink.once()
    assert done.returncode == 1 and "is also spelt" in done.stderr
