"""Indexes that `fencepost migrate` builds aside."""

import json
from contextlib import closing

import pytest

import fencepost

FILL = """WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000)
    INSERT INTO sales(id, memo) SELECT i, hex(randomblob(450)) FROM n"""
BY_MEMO = "CREATE INDEX by_memo ON sales(memo);"


def fill(commands):
    commands.values(f"CREATE TABLE sales(id INTEGER PRIMARY KEY, memo); {FILL}")


def start_build(commands, sql):
    (script := commands.folder / "1.sql").write_text(sql)
    return commands.start("migrate", script, "--volume", commands.volume)


@pytest.mark.parametrize(
    "column",
    [
        # The till's own function stands for any that another SQLite works out differently.
        "total AS (abs(id)) STORED",
        "total, code AS (own(id)) NOT NULL",
        "total, code DEFAULT (own(random())) COLLATE backwards UNIQUE",
        "half AS (id >> 1), code AS (own(id)), total AS (half || '') COLLATE NOCASE",
    ],
)
def test_an_index_has_the_values_that_the_till_stored(commands, cluster, extension, column):
    with closing(fencepost.connect(commands.volume, cluster.urls)) as till:
        till.create_function("abs", 1, lambda id: id + 1, deterministic=True)
        till.create_function("own", 1, str, deterministic=True)
        till.create_collation("backwards", lambda a, b: (a < b) - (a > b))
        till.executescript(
            f"CREATE TABLE sales(id INTEGER PRIMARY KEY, {column}, memo TEXT); {FILL}"
        )
        with start_build(commands, "CREATE INDEX i ON sales(total, substr(memo, 1, 300))") as build:
            while build.poll() is None:
                till.executescript("INSERT INTO sales(memo) VALUES ('sold')")
            assert build.returncode == 0, build.communicate()
        assert till.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_an_index_on_the_record_has_its_own_steps_row(commands):
    fill(commands)
    scripts = {
        "1.sql": "CREATE TABLE t(a)",
        "2.sql": "CREATE INDEX i ON fencepost_migrations(time)",
    }
    assert commands.migrate(scripts)[0] == 0
    assert commands.values("PRAGMA integrity_check") == ["ok"]


def test_a_mistake_in_a_later_index_shows_before_the_first_is_built(commands):
    fill(commands)
    code, printed = commands.migrate({"1.sql": f"{BY_MEMO} CREATE INDEX j ON sales(nemo)"})
    assert code == 1 and "no such column: nemo" in printed
    assert commands.values("SELECT name FROM sqlite_schema") == ["sales"]


def test_copies_of_the_command_leave_the_build_to_one(commands):
    def page_count():
        return json.loads(commands.run("head", commands.volume, "--json")[1])["page_count"]

    fill(commands)
    before = page_count()
    script = commands.folder / "1.sql"
    script.write_text(BY_MEMO)
    copies = [commands.start("migrate", script, "--volume", commands.volume) for _ in range(4)]
    try:
        printed = [copy.communicate(timeout=120) for copy in copies]
    finally:
        for copy in copies:
            copy.kill()
    assert [copy.returncode for copy in copies] == [0] * 4, printed
    # The index is as large as the table.
    assert page_count() < 3 * before
    assert commands.values("PRAGMA integrity_check") == ["ok"]
