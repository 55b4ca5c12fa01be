"""The commands, when a volume's trouble comes in the middle of a snapshot and then passes."""

import json
import sqlite3
import subprocess
from collections import Counter
from contextlib import closing

import pytest
from test_sink import TOTALS, Sink
from test_sink_workers import until

SALES = 3000


@pytest.fixture
def troubled(start_cluster, tmp_path):
    """The shop's sales fill several parts, and a row that is too large comes after them."""
    cluster = start_cluster(1, "0")
    with closing(sqlite3.connect(tmp_path / "shop.db")) as db:
        db.executescript("CREATE TABLE sales(pence INT, note); CREATE TABLE scans(image)")
        db.executemany("INSERT INTO sales VALUES (1, ?)", [["x" * 200]] * SALES)
        db.execute("INSERT INTO scans VALUES (zeroblob(17000000))")
        db.commit()
    cluster.run("import", "shop", tmp_path / "shop.db")
    return cluster


def meet_it_twice_and_mend_it(cluster, process):
    for mends in (False, True):
        assert any(b"the other volumes go on" in line for line in process.stderr)
        if mends:
            cluster.run("sql", "shop", "DROP TABLE scans")
        cluster.nodes[0].stop()
        cluster.nodes[0].start()


def test_the_sink_drops_the_parts_from_before_a_trouble(troubled, binary, tmp_path):
    sink = Sink(troubled, binary, "shop", tmp_path)
    with sink.start("--snapshot", "--every", "1", stderr=subprocess.PIPE) as process:
        meet_it_twice_and_mend_it(troubled, process)
        until(sink.files, process)
    assert sink.run(TOTALS) == [("shop", SALES)]


def test_follow_prints_no_part_twice(troubled, binary, tmp_path):
    command = [binary, "follow", "--prefix", "shop", "--snapshot", "--json", "--limit", "1"]
    with (
        (tmp_path / "out").open("w") as out,
        subprocess.Popen(
            [*command, "--node", troubled.urls[0]],
            env=troubled.env,
            stdout=out,
            stderr=subprocess.PIPE,
        ) as process,
    ):
        try:
            meet_it_twice_and_mend_it(troubled, process)
            assert process.wait(60) == 0
        finally:
            process.kill()
    parts = [json.loads(line) for line in (tmp_path / "out").read_text().splitlines()]
    printed = Counter((part["lsn"], row["key"]["rowid"]) for part in parts for row in part["rows"])
    assert set(printed.values()) == {1}
    assert Counter(lsn for lsn, _ in printed)[2] == SALES
    assert [part["lsn"] for part in parts if "schema" in part] == [1, 2]


def test_a_handler_gets_no_part_of_a_commit_that_was_cut_short(troubled, binary, tmp_path):
    command = [binary, "follow", "--prefix", "shop", "--snapshot", "--limit", "1"]
    command += ["--exec", "cat >> out", "--node", troubled.urls[0]]
    with subprocess.Popen(
        command, env=troubled.env, cwd=tmp_path, stderr=subprocess.PIPE
    ) as process:
        try:
            meet_it_twice_and_mend_it(troubled, process)
            assert process.wait(60) == 0
        finally:
            process.kill()
    parts = [json.loads(line) for line in (tmp_path / "out").read_text().splitlines()]
    assert Counter(part["lsn"] for part in parts for _ in part["rows"]) == {2: SALES}
