"""`fencepost migrate` runs all of a script once, or none of it."""

import sqlite3
import unicodedata
from contextlib import closing

import pytest

RAISE = "UPDATE prices SET cents = cents + 5;\n"
CENTS = "SELECT cents FROM prices"
SHOP = """CREATE TABLE kinds(id INTEGER PRIMARY KEY); INSERT INTO kinds VALUES (1);
    CREATE TABLE prices(cents, kind REFERENCES kinds); INSERT INTO prices VALUES (100, 1)"""
ORPHAN = f"PRAGMA defer_foreign_keys = ON; {RAISE} DELETE FROM kinds;"
UNDEFER = "PRAGMA defer_foreign_keys = OFF;"
REBUILD = """PRAGMA defer_foreign_keys = ON; CREATE TABLE new(id INTEGER PRIMARY KEY);
    INSERT INTO new SELECT * FROM kinds WHERE {};
    DROP TABLE kinds; ALTER TABLE new RENAME TO kinds;"""
THIRD = "ALTER TABLE prices ADD COLUMN third AS (round(cents / 3.0, 2));"


@pytest.fixture
def shop(commands):
    commands.values(SHOP)
    return commands


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        (f"BEGIN\n{RAISE}{RAISE}COMMIT;", "semicolon missing"),
        (f"BEGIN; {RAISE}END TRANSACTION\n{RAISE}", "semicolon missing"),
        (f"BEGIN TRANSACTION READONLY; {RAISE}COMMIT;", "READONLY"),
        (f"PRAGMA foreign_keys = OFF\n{RAISE}{RAISE}", "syntax error"),
        (f"{RAISE}PRAGMA foreign_key_check(prices)\n{RAISE}", "syntax error"),
        (f"SAVEPOINT a; SAVEPOINT b; {RAISE}RELEASE b;", "ends inside a transaction"),
        (f"SAVEPOINT a; {RAISE}COMMIT; ROLLBACK TO a; RELEASE a;", "no open savepoint"),
        (f"BEGIN; {ORPHAN} COMMIT; {UNDEFER}", "FOREIGN KEY"),
        (f"BEGIN; {ORPHAN} COMMIT; BEGIN; {UNDEFER} COMMIT;", "FOREIGN KEY"),
        (f"{ORPHAN} {UNDEFER}", "FOREIGN KEY"),
        (f"-- +goose Up\n{RAISE}-- +goose Down\nDROP TABLE prices;", "take the migration back"),
        (f"-- migrate:up\r\n{RAISE}-- migrate:down\r\nDROP TABLE prices", "the migration back"),
        (f"{RAISE.strip()[:-1]}\n-- migrate:down\n;DROP TABLE prices", "the migration back"),
        (f"-- Up: raise them\n{RAISE}-- Down: drop them\nDROP TABLE prices", "the migration back"),
        (f"-- +goose Down\n-- {RAISE}DROP TABLE prices;", "the migration back"),
        (f"-- migrate:down\n-- {RAISE}DROP TABLE prices;", "the migration back"),
        (f"-- Up\n-- {RAISE}-- Down\n-- {RAISE}DROP TABLE prices;", "the migration back"),
        (f"-- upgrade --\n-- Down\n-- {RAISE}DROP TABLE prices;", "the migration back"),
        (f"-- Up: raise them\n-- Down\n-- {RAISE}DROP TABLE prices;", "the migration back"),
        (f"-- Up\n{RAISE}-- Down\nDROP TABLE prices;", "the migration back"),
        (f"-- Up Migration\n{RAISE}-- Down Migration\nDROP TABLE prices;", "the migration back"),
        (f"{RAISE}{REBUILD.format('false')}{UNDEFER}", "refer to nothing"),
        (f"{RAISE}/* and again\n{RAISE}", "inside a comment"),
        (f"{RAISE}-- and again\r{RAISE}".replace("\n", "\r"), "CR alone"),
        (f"{RAISE}-- and again\r{RAISE}".replace("\n", "\r") + "\n", "CR alone"),
        (f"{RAISE}CREATE INDEX i ON prices(cents); CREATE INDEX I ON prices(kind);", "i twice"),
    ],
)
def test_a_script_that_cannot_run_as_written_saves_nothing(shop, script, cause):
    code, printed = shop.migrate({"1.sql": script})
    assert (code, shop.values(CENTS)) == (1, [100]), printed
    assert cause in printed


@pytest.mark.parametrize(
    "script",
    [
        f"{RAISE}-- the last line has no end",
        f"SAVEPOINT a; SAVEPOINT [B]; {RAISE}ROLLBACK TO b; {RAISE}RELEASE A;",
        f"-- +goose Up\n{RAISE}-- +goose Down\n",
        f"{RAISE}\ufeffCREATE TRIGGER t AFTER DELETE ON kinds BEGIN SELECT 1; END;",
        f"PRAGMA defer_foreign_keys = ON; BEGIN; {ORPHAN} INSERT INTO kinds VALUES (1); COMMIT;",
        f"{RAISE}{REBUILD.format('true')}{UNDEFER}",
        f"-- Rollback:\n--   UPDATE prices\n--   SET cents = 100;\n{RAISE}",
        f"PRAGMA foreign_keys=OFF; BEGIN; PRAGMA foreign_keys=ON; {RAISE}DELETE FROM kinds; END",
        f"-- Do not hurry\n-- Rollback:\n-- DROP TABLE prices;\n{RAISE}",
        f"PRAGMA writable_schema=ON; CREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq);{RAISE}",
        f"-- prices go down\n-- migrate down the list\n{RAISE}",
        f"CREATE TABLE votes(\n-- down\nn DEFAULT ';\n-- down\n'); -- undo\n{RAISE}",
        f"{RAISE}{THIRD}CREATE INDEX i ON prices(third, round(cents, 0));",
        f"{RAISE}CREATE INDEX i ON prices(cents) WHERE kind = x'9f8cff';",
        f"{RAISE}CREATE INDEX i ON prices(round(max(cents, 1)), printf('%05d', kind));",
    ],
)
def test_a_sound_script_runs_once(shop, script):
    for _ in range(2):
        code, printed = shop.migrate({"1.sql": script})
        assert (code, shop.values(CENTS)) == (0, [105]), printed


@pytest.mark.parametrize(
    "statement", ["DROP TABLE fencepost_migrations", "DELETE FROM fencepost_migrations"]
)
def test_a_script_cannot_take_the_record_away(shop, statement):
    for _ in range(2):
        code, printed = shop.migrate({"1.sql": RAISE, "2.sql": statement})
        assert (code, shop.values(CENTS)) == (1, [105]), printed
        assert "ignore the table" in printed


@pytest.mark.parametrize("name", ["1_price.down.sql", "U1__price.sql"])
def test_a_folder_with_a_file_that_undoes_a_migration_is_refused(shop, name):
    code, printed = shop.migrate({"1_price.up.sql": RAISE, name: "DELETE FROM prices"})
    assert (code, shop.values(CENTS)) == (1, [100]), printed


@pytest.mark.parametrize(
    ("up", "down"),
    [
        ("1.up", "1.down"),
        ("V1__x", "U1__x"),
        ("1-x-up", "1-x-down"),
        ("1_upgrade", "1_downgrade"),
        ("1_x", "rollback_1_x"),
        ("1_make", "rollback/1_drop"),
        ("1_make", "1_undo"),
        ("1_make", "rollback_1"),
        ("1_cards", "1_drop_cards_down"),
        ("1_make", "1_drop_it_down"),
        ("1_make", "1_makeDown"),
    ],
)
def test_a_file_that_undoes_a_migration_is_refused_if_it_is_named_too(shop, up, down):
    up, down = (shop.folder / f"{name}.sql" for name in (up, down))
    up.write_text(RAISE)
    down.parent.mkdir(exist_ok=True)
    down.write_text("DELETE FROM prices")
    for files in [up, down], [down]:
        code, printed = shop.run("migrate", *files, "--volume", shop.volume)
        assert (code, shop.values(CENTS)) == (1, [100]), printed
        assert f"{down.name}: by its name" in printed


@pytest.mark.parametrize("name", ["reverse_charge_vat", "mark_prices_down"])
def test_a_migration_of_the_same_day_is_no_way_back(shop, name):
    code, printed = shop.migrate(
        {"20270109_add_prices.sql": "SELECT 1", f"20270109_{name}.sql": RAISE}
    )
    assert code == 0 and shop.values(CENTS) != [100], printed


@pytest.mark.parametrize(
    "mark",
    [
        "-- down",
        "-- downgrade --",
        "-- migrate: down",
        "-- migrate:down transaction:false",
        "-- ===== ROLL BACK =====",
        "-- 2. Down migration (rollback)",
        "/* Revert */",
        "/*\n * UNDO\n */;",
    ],
)
def test_statements_below_a_comment_that_only_says_back_are_refused(shop, mark):
    code, printed = shop.migrate({"1.sql": f"{RAISE}{mark}\nDELETE FROM prices"})
    assert (code, shop.values(CENTS)) == (1, [100]), printed
    assert "the migration back" in printed


@pytest.mark.parametrize("name", ["V{}__price.sql", "1.{}-price.sql"])
def test_every_number_in_a_name_counts_by_its_value(shop, name):
    shop.migrate({name.format(n): f"UPDATE prices SET cents = {n}" for n in (1, 2, 10)})
    assert shop.values(CENTS) == [10]


@pytest.mark.parametrize(
    "names",
    [
        "2024_03_01_a 2024_03_15_b 2024_03_15b_c",
        "v1.1_x v1.2a_x v1.10_x",
        "001_1_x 001_1a_x 001_add",
    ],
)
def test_a_letter_after_a_number_keeps_a_script_in_its_place(shop, names):
    append = "UPDATE prices SET cents = cents * 10 + {}"
    shop.migrate({f"{name}.sql": append.format(n) for n, name in enumerate(names.split(), 1)})
    assert shop.values(CENTS) == [100123]


@pytest.mark.parametrize(("up", "down"), [("1-x-up", "1-x-down"), ("1_x", "1_x_down")])
def test_a_name_with_down_is_refused_only_beside_its_twin(shop, up, down):
    code, printed = shop.migrate({f"{up}.sql": RAISE, f"{down}.sql": "DELETE FROM prices"})
    assert (code, shop.values(CENTS)) == (1, [100]), printed
    assert shop.migrate({f"{down}.sql": RAISE})[0] == 0


def test_a_file_without_statements_does_not_stop_its_folder(shop):
    code, printed = shop.migrate({"0.sql": "-- baseline\n", "._1.sql": "\0", "1.sql": RAISE})
    assert (code, shop.values(CENTS)) == (0, [105]), printed


def test_an_accent_names_one_script_however_it_is_stored(shop):
    decomposed = unicodedata.normalize("NFD", "1-café")
    shop.migrate({"1-café.sql": RAISE})
    assert shop.migrate({f"{decomposed}.sql": RAISE})[0] == 0
    # As earlier releases recorded it.
    shop.values(f"UPDATE fencepost_migrations SET name = '{decomposed}'")
    code, printed = shop.migrate({"1-café.sql": RAISE, "2.sql": RAISE})
    assert (code, shop.values(CENTS)) == (0, [110]), printed


def test_a_script_that_is_renamed_in_its_folder_does_not_run_again(shop):
    shop.migrate({"1-raise.sql": RAISE})
    code, printed = shop.migrate({"001-raise.sql": RAISE})
    assert (code, shop.values(CENTS)) == (1, [105]), printed
    assert "has run here as 1-raise" in printed


def test_foreign_keys_can_be_off_for_adding_a_column(shop):
    add = "ALTER TABLE prices ADD was NOT NULL DEFAULT 1 REFERENCES kinds"
    code, printed = shop.migrate({"1.sql": f"PRAGMA foreign_keys = OFF; {add}"})
    assert code == 0, printed


def test_a_statement_with_many_semicolons_in_its_texts_is_read_in_one_pass(shop):
    rows = ",\n".join(["(1, 'a; b; c; d; e; f; g; h; i; j')"] * 40_000)
    code, printed = shop.migrate({"1.sql": f"CREATE TABLE t(a, b); INSERT INTO t VALUES {rows}"})
    assert (code, shop.values("SELECT count(*) FROM t")) == (0, [40_000]), printed


def test_a_script_of_more_statements_than_a_batch_holds_is_saved_whole_or_not_at_all(shop):
    many = "SELECT 1;" * 45_000
    for middle, cause in ("SELECT * FROM nowhere;", "no such table"), ("SELECT :a;", "no value"):
        code, printed = shop.migrate({"1.sql": RAISE + many + middle + many})
        assert code == 1 and cause in printed, printed
    code, printed = shop.migrate({"1.sql": many + RAISE + many + "SELECT 2 -- the end"})
    assert (code, shop.values(CENTS)) == (0, [105]), printed


def test_a_shop_whose_schema_is_malformed_stops_no_other(shop, tmp_path):
    with closing(sqlite3.connect(tmp_path / "bad.db")) as db:
        db.executescript("""CREATE TABLE t(a); CREATE INDEX i ON t(a); PRAGMA writable_schema = ON;
            DELETE FROM sqlite_schema WHERE name = 't'""")
    assert shop.run("import", f"{shop.volume}-bad", tmp_path / "bad.db")[0] == 0
    code, printed = shop.migrate({"1.sql": RAISE}, "--volume", f"{shop.volume}-bad")
    assert (code, shop.values(CENTS)) == (1, [105]), printed
    assert "-bad  failed: malformed" in printed


def migrate_with(shop, other):
    for name in "1.sql", other:
        (file := shop.folder / "scripts" / name).parent.mkdir(parents=True, exist_ok=True)
        file.write_text(RAISE)
    return shop.run("migrate", shop.folder / "scripts", "--volume", shop.volume)


@pytest.mark.parametrize(
    "other", ["2027/2.sql", "a/b/UP.SQL", "2.sql.txt", "raise.sql ", "raise.psql", "V2__a.py", "2"]
)
def test_a_folder_is_refused_if_one_of_its_migrations_would_not_run(shop, other):
    code, printed = migrate_with(shop, other)
    assert code == 1 and other in printed and "would not run" in printed
    assert shop.values(CENTS) == [100]


@pytest.mark.parametrize("other", ["README.md", "meta/0001_snapshot.json", "1.sql~", "1.json"])
def test_whatever_else_is_left_out_of_a_folder_is_named(shop, other):
    code, printed = migrate_with(shop, other)
    assert code == 0 and f"{other.split('/')[0]} is no .sql file" in printed
    assert shop.values(CENTS) == [105]


@pytest.mark.parametrize("other", ["..data/1.sql", ".gitkeep"])
def test_hidden_entries_of_a_folder_are_passed_over(shop, other):
    code, printed = migrate_with(shop, other)
    assert code == 0 and "Warning" not in printed
    assert shop.values(CENTS) == [105]
