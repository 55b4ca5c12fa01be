"""No commit leaves records that a feed, or another SQLite, would read differently."""

import sqlite3
from contextlib import closing

import pytest

import fencepost

ROWS = """CREATE TABLE t(x INTEGER PRIMARY KEY, w, y){}; INSERT INTO t VALUES (9000, 1, 3);"""
CUT = """PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, ', y)', ')');
    PRAGMA writable_schema = RESET;"""
NEWER = """WITH r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3000)
    INSERT INTO t(x, w) SELECT n, printf('%100d', n) FROM r;"""
ADD = "ALTER TABLE t ADD price TEXT DEFAULT 1.50;"


@pytest.mark.parametrize("kind", ["", " WITHOUT ROWID"])
def test_a_till_cannot_cut_a_column_from_its_statement(till, refusal, kind):
    assert "DROP COLUMN" in refusal(f"BEGIN; {ROWS.format(kind)} {CUT} {NEWER} COMMIT")
    till.executescript(ROWS.format(kind))
    assert "DROP COLUMN" in refusal(CUT)
    assert "DROP COLUMN" in refusal(f"BEGIN; {CUT} {NEWER} COMMIT")
    till.executescript(f"BEGIN; {CUT} UPDATE t SET w = w; COMMIT; ALTER TABLE t ADD z")
    assert till.execute("SELECT * FROM t").fetchall() == [(9000, 1, None)]


def test_nor_one_that_it_has_added_in_the_same_transaction(till, refusal):
    till.executescript(f"CREATE TABLE t(x INTEGER PRIMARY KEY, w); {NEWER}")
    fill = "ALTER TABLE t ADD y; UPDATE t SET y = 3 WHERE x = 3000;"
    assert "DROP COLUMN" in refusal(f"BEGIN; {fill} {CUT} COMMIT")


def test_nor_on_an_attached_volume(commands, cluster, till):
    till.executescript(f"CREATE TABLE t(x INTEGER PRIMARY KEY, w); {NEWER}")
    fill = "ALTER TABLE v.t ADD y; UPDATE t SET y = 3 WHERE x = 3000;"
    office = fencepost.sqlite_uri(f"{commands.volume}-office", cluster.urls)
    with closing(sqlite3.connect(office, uri=True, isolation_level=None)) as db:
        db.execute("ATTACH ? AS v", [fencepost.sqlite_uri(commands.volume, cluster.urls)])
        with pytest.raises(sqlite3.Error):
            db.executescript(f"BEGIN; {fill} {CUT.replace('sqlite_', 'v.sqlite_')} COMMIT")
        assert "DROP COLUMN" in db.execute("PRAGMA v.fencepost_error").fetchone()[0]


def test_sound_changes_of_a_statement_pass(till):
    till.executescript(f"""{ROWS.format("")} {NEWER} ALTER TABLE t DROP y;
        CREATE TABLE u(a, v AS (a), b DEFAULT 1.0 REFERENCES t ON DELETE SET DEFAULT,
            PRIMARY KEY (a, a COLLATE NOCASE)) WITHOUT ROWID;
        INSERT INTO u(a) VALUES (1); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'w)', 'w NOT NULL)');
        PRAGMA writable_schema = RESET; VACUUM; CREATE INDEX i ON u(b)""")
    with closing(sqlite3.connect(":memory:")) as copy:
        till.backup(copy)
        copy.backup(till)


def test_a_default_that_versions_read_differently_is_not_added(commands, refusal):
    assert "in quotes" in refusal(f"BEGIN; {ROWS.format('')} {ADD} COMMIT")
    commands.values(ROWS.format(""))
    assert "in quotes" in refusal(ADD)
    code, printed = commands.run("sql", commands.volume, ADD)
    assert code == 1 and "in quotes" in printed, printed
    # Its first steps could not be taken back.
    code, printed = commands.migrate({"1.sql": f"DELETE FROM t; CREATE INDEX i ON t(w); {ADD}"})
    assert code == 1 and "in quotes" in printed, printed
    assert commands.values(
        "SELECT x FROM t; SELECT max(name) FROM pragma_table_info('t') WHERE cid > 1"
    ) == [9000, "y"]


def test_it_is_if_every_row_gets_its_value(commands, till):
    commands.values(f"{ROWS.format('')} BEGIN; {ADD} UPDATE t SET price = price; COMMIT")
    assert [*till.execute("SELECT price FROM t").fetchone()] == commands.values(
        "SELECT price FROM t"
    )


@pytest.mark.parametrize(("change", "cause"), [(CUT, "was cut"), (ADD, "in quotes")])
def test_nor_does_an_import_bring_such_records(commands, till, refusal, file, change, cause):
    path = file(ROWS.format("") + change + NEWER)
    code, printed = commands.run("import", commands.volume, path)
    assert code == 1 and cause in printed, printed
    with closing(sqlite3.connect(path)) as db:
        assert cause in refusal(lambda: db.backup(till))
    assert commands.run("import", commands.volume, file("UPDATE t SET w = w"))[0] == 0


def test_a_shop_that_has_them_goes_on_but_gets_no_index_on_that_default(
    commands, till, file, plant
):
    plant(file(ROWS.format("") + ADD))
    till.executescript(f"{NEWER} ALTER TABLE t ADD z; ALTER TABLE t RENAME price TO p; VACUUM")
    code, printed = commands.run("sql", commands.volume, "CREATE INDEX i ON t(p)")
    assert code == 1 and "UPDATE" in printed, printed


@pytest.mark.parametrize("kind", ["", " WITHOUT ROWID"])
@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16be"])
def test_no_numeric_column_keeps_a_number_with_a_zero_byte(
    commands, till, refusal, file, kind, encoding
):
    """A node's update would make a number of it, behind any index."""
    shop = f"""PRAGMA encoding = '{encoding}';
        CREATE TABLE t(x INTEGER PRIMARY KEY, w, y REAL){kind}; CREATE INDEX i ON t(y); {NEWER}
        CREATE TABLE texts(x INTEGER PRIMARY KEY, w, y TEXT){kind};
        INSERT INTO texts VALUES (1, 2, '5' || char(0));
        UPDATE t SET w = '5' || char(0), y = '5 kg' || char(0) WHERE x = 1;"""
    till.executescript(shop)
    stray = "UPDATE t SET w = zeroblob({}), y = '5' || char(0) WHERE x = 2000;"
    for length in 1, 9000:
        assert "zero byte" in refusal(stray.format(length))
    assert commands.values("UPDATE t SET w = 1; PRAGMA integrity_check") == ["ok"]
    code, printed = commands.run("import", f"{commands.volume}-2", file(shop + stray.format(1)))
    assert code == 1 and "zero byte" in printed, printed
