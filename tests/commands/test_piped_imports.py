"""Databases that come through a pipe, where no journal and no lock can be seen."""

import sqlite3
import subprocess
from contextlib import closing
from random import Random

import pytest

SALES = """PRAGMA cache_size = 1; CREATE TABLE sales(id INTEGER PRIMARY KEY, pence, receipt);
    WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
    INSERT INTO sales SELECT i, 1000 + i, zeroblob(200) FROM n;"""


def pipe(commands, path):
    with (
        subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as cat,
        commands.start("import", commands.volume, "-", stdin=cat.stdout) as importer,
    ):
        errors = importer.communicate()[1]
    return importer.returncode, errors


@pytest.mark.parametrize(
    "script",
    [
        "CREATE INDEX i ON sales(pence); BEGIN; UPDATE sales SET pence = pence + 5000",
        "BEGIN; DELETE FROM sales WHERE id % 3",
        "BEGIN; UPDATE sales SET receipt = zeroblob(900)",
    ],
)
def test_half_a_transaction_that_shows_in_the_pages_is_refused(commands, tmp_path, script):
    with closing(sqlite3.connect(path := tmp_path / "shop.db")) as db:
        db.executescript(SALES + script)
        code, errors = pipe(commands, path)
        assert code == 1 and "middle of a transaction" in errors
        assert commands.run("head", commands.volume)[0] == 1
        db.commit()
    assert pipe(commands, path) == (0, "")


@pytest.mark.parametrize(
    "script",
    [
        "ALTER TABLE sales ADD COLUMN a CHECK (twice(1))",
        "CREATE TABLE t(a COLLATE backwards PRIMARY KEY) WITHOUT ROWID;"
        "INSERT INTO t VALUES ('a'), ('b')",
        "CREATE TABLE t(a CHECK (a > 0)); PRAGMA ignore_check_constraints = 1;"
        "INSERT INTO t VALUES (0)",
        "CREATE INDEX i ON sales(abs(pence))",
        "CREATE INDEX i ON sales(pence) WHERE abs(pence) > 4000",
        "ALTER TABLE sales ADD COLUMN a AS (abs(pence)); CREATE INDEX i ON sales(a)",
        "CREATE TABLE t(a COLLATE NOCASE PRIMARY KEY, b UNIQUE) WITHOUT ROWID;"
        "INSERT INTO t VALUES ('a', 1), ('A', 2), ('b', 3)",
        "CREATE VIRTUAL TABLE t USING fts4(pence, content=sales)",
        "CREATE VIRTUAL TABLE t USING fts5(a); INSERT INTO t VALUES ('green tea')",
    ],
)
def test_a_sound_database_passes_whatever_its_program_has_set_up(commands, tmp_path, script):
    with closing(sqlite3.connect(path := tmp_path / "shop.db")) as db:
        for name in "twice", "abs":
            db.create_function(name, 1, lambda it: 2 * it, deterministic=True)
        for name in "backwards", "NOCASE":
            db.create_collation(name, lambda one, other: (one < other) - (one > other))
        db.executescript(SALES + script)
    assert pipe(commands, path) == (0, "")


@pytest.mark.parametrize("kind", ["", "WITHOUT ROWID"])
def test_a_new_database_in_its_first_transaction_is_refused(commands, tmp_path, kind):
    with closing(sqlite3.connect(path := tmp_path / "shop.db")) as db:
        script = SALES.replace("CREATE TABLE", "BEGIN; CREATE TABLE")
        db.executescript(script.replace("receipt);", f"receipt) {kind};"))
        code, errors = pipe(commands, path)
        assert code == 1 and "middle of a transaction" in errors
        assert commands.run("head", commands.volume)[0] == 1
        db.commit()
    assert pipe(commands, path) == (0, "")


def test_other_pages_that_start_with_zeros_pass(commands, tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "shop.db")) as db:
        db.executescript(SALES)
    noise = b"".join(bytes([byte]) * 4096 for byte in range(256)) + Random(1).randbytes(8 << 20)
    for pages in b"", noise, path.read_bytes():
        (image := tmp_path / "image").write_bytes(bytes(4096) + pages)
        assert pipe(commands, image) == (0, "")
