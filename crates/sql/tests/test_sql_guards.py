"""A guard holds however a statement is written or sent, and only what runs has an effect."""

import pytest
from hrana import SELL, SHOP, TEA, SqlError, Stream, naming

ORPHAN = "INSERT INTO sales VALUES ('jam')"
DEFER = "PRAGMA defer_foreign_keys = ON"


@pytest.fixture
def shop(till):
    return till.script("CREATE TABLE sales(item REFERENCES stock)")


@pytest.mark.parametrize(
    "stmt",
    [
        {"sql": "PRAGMA foreign_keys = OFF; SELECT 1"},
        {"sql": "SELECT 1; PRAGMA foreign_keys = OFF"},
        {"sql": "PRAGMA foreign_keys = OFF", "args": [{"type": "null"}]},
    ],
)
def test_a_refused_pragma_leaves_foreign_keys_on(shop, stmt):
    with pytest.raises(SqlError, match=r"SQL_MANY_STATEMENTS|ARGS_INVALID"):
        shop.send({"type": "execute", "stmt": stmt})
    with pytest.raises(SqlError, match="FOREIGNKEY"):
        shop.run(ORPHAN)


def test_a_described_or_explained_pragma_forgives_no_orphan(shop):
    shop.run("BEGIN", DEFER, ORPHAN, "EXPLAIN PRAGMA defer_foreign_keys = OFF")
    shop.send({"type": "describe", "sql": "PRAGMA defer_foreign_keys = OFF"})
    with pytest.raises(SqlError, match="FOREIGNKEY"):
        shop.run("COMMIT")


@pytest.mark.parametrize("begin", [["BEGIN IMMEDIATE"], ["BEGIN", "SELECT * FROM sales"]])
def test_keys_that_are_deferred_before_begin_stay_so_for_one_transaction(shop, stream, begin):
    for statement in DEFER, *begin:
        shop.run(statement)
    with pytest.raises(SqlError, match="FOREIGNKEY"):
        stream().run("BEGIN", ORPHAN, "ROLLBACK")
    stream().run(SELL)
    for statement in ORPHAN, "INSERT INTO stock VALUES ('jam', 1)", "COMMIT":
        shop.run(statement)
    assert shop.one("PRAGMA defer_foreign_keys") == 0


@pytest.mark.parametrize(("kind", "sql"), [("describe", TEA), ("sequence", "SELECT 1")])
def test_a_deferral_outlasts_the_nodes_own_read_of_a_new_schema(shop, stream, kind, sql):
    shop.run(DEFER)
    stream(1).run("CREATE TABLE other(a)")
    shop.send({"type": kind, "sql": sql})
    shop.run("BEGIN", ORPHAN, "INSERT INTO stock VALUES ('jam', 1)", "COMMIT")
    assert shop.one("SELECT item FROM sales") == "jam"


@pytest.mark.parametrize(
    "begin",
    [
        "/* report */ BEGIN TRANSACTION READONLY",
        "-- report\r\nbegin deferred transaction/**/readonly ;",
        "\ufeff; BEGIN READONLY -- report",
    ],
)
def test_a_read_only_transaction_refuses_writes_however_it_is_spelled(till, stream, begin):
    with pytest.raises(SqlError, match="SQLITE_READONLY"):
        stream().run(begin, SELL, "COMMIT")
    with pytest.raises(SqlError, match="SQLITE_READONLY"):
        stream().script(f"{begin}\n; {SELL}; COMMIT")
    assert till.script(f"{begin}\n; COMMIT; BEGIN; {SELL}; COMMIT").one(TEA) == 9


@pytest.mark.parametrize("work", ["SELECT 1", naming("a")])
def test_a_transaction_that_changes_nothing_leaves_a_shop_deleted(cluster, volume, till, work):
    cluster.run("delete", volume)
    for begin in "BEGIN IMMEDIATE", "BEGIN":
        till.run(begin, work, "COMMIT")
        assert till.lsn == 2
    till.run("PRAGMA user_version = 3")
    assert (till.lsn, till.one("PRAGMA integrity_check")) == (3, "ok")


@pytest.mark.parametrize(
    "requests",
    [
        ["VACUUM", "VACUUM; VACUUM"],
        ["BEGIN IMMEDIATE; COMMIT; BEGIN; SELECT * FROM sqlite_schema", "COMMIT"],
        ["VACUUM; BEGIN; SELECT * FROM sqlite_schema", "ROLLBACK"],
        ["BEGIN IMMEDIATE; COMMIT; BEGIN", "SELECT * FROM sqlite_schema", "COMMIT"],
        ["BEGIN IMMEDIATE; COMMIT; BEGIN IMMEDIATE", "CREATE TABLE t(a)", "ROLLBACK"],
    ],
)
def test_other_work_that_changes_nothing_leaves_a_shop_deleted(cluster, volume, till, requests):
    cluster.run("delete", volume)
    for sql in requests:
        till.script(sql)
    assert till.lsn == 2
    for sql in "BEGIN IMMEDIATE; COMMIT; BEGIN IMMEDIATE", SHOP, "COMMIT":
        till.script(sql)
    assert (till.lsn, till.one("PRAGMA integrity_check"), till.one(TEA)) == (3, "ok", 10)


def test_total_changes_counts_a_streams_own_on_any_node(cluster, till, stream):
    other, total = stream(), "SELECT total_changes()"
    assert other.run(SELL, SELL, total)[2] == [(2,)]
    till.node = cluster.urls[1]
    till.run("BEGIN", SELL)
    assert till.run("COMMIT", total)[1] == [(2,)]
    assert (till.one(total), stream().one(total)) == (2, 0)


def test_a_long_script_takes_time_in_proportion(till):
    till.script(f"SELECT 1; /* {'x' * 500} */" * 15_000 + f"{SELL}; BEGIN READONLY")
    with pytest.raises(SqlError, match="SQLITE_READONLY"):
        till.run(SELL)
    with pytest.raises(SqlError, match="NUL"):
        till.script(f"COMMIT; {SELL}\0")
    assert till.one(TEA) == 9


def test_a_baton_sent_to_another_volume_leaves_its_transaction_open(cluster, volume, till):
    till.run("BEGIN", SELL)
    stranger = Stream(cluster.urls[1], f"{volume}-other")
    stranger.baton = till.baton
    with pytest.raises(SqlError):
        stranger.run("SELECT 1")
    till.run("COMMIT")
    assert till.one(TEA) == 9


@pytest.mark.parametrize("name", ["temp.user_version", "TEMP.application_id"])
def test_no_number_stays_in_the_temporary_database_of_a_shared_connection(till, name):
    with pytest.raises(SqlError, match="SQLITE_AUTH"):
        till.run(f"PRAGMA {name} = 7")
