"""A request gets the same answer whatever its node's connections have seen before."""

import sqlite3
from contextlib import closing

import pytest
from hrana import COUNT_TO, SELL, SHOP, TEA, SqlError, Stream

TRIAL = "SAVEPOINT trial; PRAGMA user_version = 7; ROLLBACK TO trial; RELEASE trial"
FORMAT = "SELECT encoding, auto_vacuum FROM pragma_encoding, pragma_auto_vacuum"


@pytest.fixture
def load(cluster, volume, tmp_path_factory):
    """Imports the database that a script makes."""

    def load(script, on=cluster):
        path = tmp_path_factory.mktemp("import") / "shop.db"
        with closing(sqlite3.connect(path)) as db:
            db.executescript(script)
        on.run("import", volume, path)

    return load


def test_a_trial_run_on_a_new_connection_leaves_the_shop_whole(load, stream):
    load(SHOP)
    assert stream().script(TRIAL).one(TEA) == 10


def test_a_trial_run_on_a_connection_that_saw_no_shop_leaves_it_whole(load, stream):
    stream().run("BEGIN IMMEDIATE", "SELECT * FROM sqlite_schema", "ROLLBACK")
    load(SHOP)
    assert stream().script(TRIAL).one(TEA) == 10


def test_a_trial_run_on_a_deleted_shop_leaves_a_sound_database(cluster, volume, till):
    cluster.run("delete", volume)
    assert till.script(TRIAL).script(SHOP).one("PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("encodings", [("UTF-16le", "UTF-8"), ("UTF-8", "UTF-16be")])
def test_sales_go_on_after_an_import_in_another_encoding(load, stream, encodings):
    for encoding in encodings:
        load(f"PRAGMA encoding = '{encoding}'; {SHOP}")
        assert stream().one(TEA) == 10
        stream().run(SELL)
        assert stream().run(TEA, FORMAT) == [[(9,)], [(encoding, 0)]]


@pytest.mark.parametrize("mode", ["serial"])
def test_an_open_transaction_is_lost_to_an_import_in_another_encoding(load, till, mode):
    till.run("BEGIN", TEA)
    load(f"PRAGMA encoding = 'UTF-16le'; {SHOP}")
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run(SELL)


@pytest.mark.parametrize("mode", ["concurrent"])
def test_a_concurrent_transaction_is_replayed_in_the_encoding_of_an_import(load, till, mode):
    till.run("BEGIN", TEA)
    load(f"PRAGMA encoding = 'UTF-16le'; {SHOP}")
    till.run("INSERT INTO stock VALUES ('thé', 1)")
    till.run("COMMIT")
    assert till.run("SELECT item FROM stock ORDER BY rowid", "PRAGMA integrity_check") == [
        [("tea",), ("thé",)],
        [("ok",)],
    ]


@pytest.mark.parametrize("setting", ["encoding = 'UTF-16le'", "auto_vacuum = FULL"])
def test_a_shop_that_is_made_again_is_like_any_new_one(cluster, volume, load, stream, setting):
    load(f"PRAGMA {setting}; {SHOP}")
    stream().run(SELL)
    cluster.run("delete", volume)
    assert stream().script(SHOP).run(FORMAT) == [[("UTF-8", 0)]]


def test_searches_follow_the_ranking_of_the_last_import(load, stream):
    for weights, best in [("9, 1", 1), ("1, 9", 2)]:
        load(
            "CREATE VIRTUAL TABLE notes USING fts5(title, body);"
            f"INSERT INTO notes(notes, rank) VALUES ('rank', 'bm25({weights})');"
            "INSERT INTO notes VALUES ('jam', 'x'), ('x', 'jam'), (1, 1), (2, 2), (3, 3)"
        )
        assert stream().one("SELECT rowid FROM notes('jam') ORDER BY rank LIMIT 1") == best


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
@pytest.mark.parametrize("check", ["PRAGMA integrity_check", "SELECT * FROM pragma_quick_check"])
def test_a_check_finds_a_full_text_index_sound_after_others_wrote_to_it(stream, begin, check):
    add = "INSERT INTO notes VALUES ('jam')"
    stream().script(f"CREATE VIRTUAL TABLE notes USING fts5(title); {add}")
    for _ in range(2):
        stream().run(begin, "SELECT * FROM notes('jam')", "COMMIT")
        stream(1).run(add)
        assert stream().run(begin, check, "COMMIT")[1] == [("ok",)]


def test_cached_pages_take_nothing_from_a_small_nodes_requests(start_cluster, load, volume):
    cluster = start_cluster(nodes=1, node_args=["--memory", "900MiB"])
    rows = f"{COUNT_TO.format(12_000)} SELECT zeroblob(3500) AS image FROM n"
    load(f"CREATE TABLE photos AS {rows}", on=cluster)
    reader = Stream(cluster.urls[0], volume)
    # It takes about 29 of the 33 MiB that a request may have.
    sort = f"{COUNT_TO.format(29)} SELECT i FROM n ORDER BY -i, printf('%.900000c', 'x')"
    assert len(reader.run(sort)[0]) == 29
    assert reader.one("SELECT sum(length(image)) FROM photos") == 12_000 * 3500
    assert len(reader.run(sort)[0]) == 29


def test_an_explain_that_is_repeated_follows_the_schema(till):
    plan = "EXPLAIN QUERY PLAN SELECT * FROM stock WHERE count = 1"
    till.run("CREATE INDEX counts ON stock(count)")
    before, _, after = till.run(plan, "DROP INDEX counts", plan)
    assert "counts" in str(before) and "counts" not in str(after)
    with pytest.raises(SqlError, match="no such table"):
        till.run(f"EXPLAIN {SELL}", "DROP TABLE stock", f"EXPLAIN {SELL}")


@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16le", "UTF-16be"])
def test_a_search_reads_a_blob_in_its_volumes_encoding(cluster, volume, stream, tmp_path, encoding):
    query = """SELECT instr(name, word), replace(name, word, 'jam'), trim(name, word),
        rtrim(name, word), ltrim(word, 't'), hex(replace(name, 'g', char(65279))) FROM items"""
    with closing(sqlite3.connect(tmp_path / "shop")) as file:
        file.executescript(
            f"""PRAGMA encoding = '{encoding}';
            CREATE TABLE items AS SELECT 'green tea' AS name, CAST('tea' AS BLOB) AS word"""
        )
        rows = file.execute(query).fetchall()
    cluster.run("import", volume, tmp_path / "shop")
    assert stream().run(query) == [rows]


def test_the_own_writes_of_a_virtual_table_are_no_statements_rows(till):
    statements = "CREATE VIRTUAL TABLE f USING fts5(a)", "BEGIN", "INSERT INTO f VALUES (1)", "END"
    results = till.send(*({"type": "execute", "stmt": {"sql": sql}} for sql in statements))
    assert [result["affected_row_count"] for result in results] == [0, 0, 1, 0]


def test_changes_belongs_to_its_stream(till, stream):
    till.run("DELETE FROM stock WHERE 0")
    (other := stream()).run(SELL)
    assert [it.one(f"{SELL} RETURNING changes()") for it in (till, stream(), other)] == [0, 0, 1]


SET_VAT = "CREATE VIEW vat AS WITH rates(percent) AS (VALUES ({})) SELECT * FROM rates"
VAT, RAISE_VAT = "SELECT * FROM vat", ["DROP VIEW vat", SET_VAT.format(25)]


def test_a_view_of_no_table_follows_the_schema(till):
    till.run(SET_VAT.format(20))
    told = till.run("BEGIN IMMEDIATE", VAT, *RAISE_VAT, VAT, "COMMIT", VAT)
    assert [rows for rows in told if rows] == [[(20,)], [(25,)], [(25,)]]
    with pytest.raises(SqlError, match="no such table"):
        till.run("BEGIN IMMEDIATE", VAT, "DROP VIEW vat", VAT)


def test_a_sale_that_has_read_such_a_view_meets_its_change(till, stream):
    till.run(SET_VAT.format(20))
    assert till.run("BEGIN", VAT)[1] == [(20,)]
    stream().run(*RAISE_VAT)
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        till.run(SELL, "COMMIT")


@pytest.mark.parametrize("typo", ["SELEC 1", "SELECT 'tea", "SELECT 1 +"])
def test_a_syntax_error_is_no_read(till, stream, typo):
    with pytest.raises(SqlError):
        till.run("BEGIN", typo)
    stream().run(SELL)
    assert till.run(TEA, SELL, "COMMIT")[0] == [(9,)]


def test_a_transaction_that_has_missed_a_table_stays_at_that_state(stream):
    reader, writer = stream(), stream()
    for it in reader, writer:
        with pytest.raises(SqlError, match="no such table"):
            it.run("BEGIN", TEA)
    lister = stream()
    assert lister.run("BEGIN", "PRAGMA index_list(stock)")[1] == []
    stream().script(SHOP)
    for it in reader, lister:
        with pytest.raises(SqlError, match="no such table"):
            it.run(TEA)
    with pytest.raises(SqlError, match="SQLITE_BUSY"):
        writer.run("CREATE TABLE first_opening(day)", "COMMIT")
    assert reader.run("COMMIT", TEA)[1] == [(10,)]


def test_a_failed_write_to_an_r_tree_makes_no_read_stale(till, stream):
    till.run("CREATE VIRTUAL TABLE areas USING rtree(id, a, b)", "INSERT INTO areas SELECT 1, 1, 2")
    # This writer's connection then moves the other's to those of the readers.
    till.run("BEGIN IMMEDIATE")
    with pytest.raises(SqlError, match="CONSTRAINT"):
        stream().run("UPDATE areas SET a = 9")
    till.run(SELL, "COMMIT")
    assert [stream().one(TEA) for _ in range(3)] == [9] * 3
