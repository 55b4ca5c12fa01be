"""`erase` keeps only a state that is shown to have no byte of a deleted row."""

import json
import re
import sqlite3
import subprocess
from contextlib import closing
from urllib.request import urlopen

import pytest
from sqlites import builds

import fencepost

NAME = "xyzzq"
COUNT_TO = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {})"
CUSTOMERS = "CREATE TABLE customers(id INTEGER PRIMARY KEY, name); CREATE TABLE sales(item);"
ADD = f"INSERT INTO customers VALUES (1, '{NAME}'), (2, 'bob');"
DELETE = "DELETE FROM customers WHERE id = 1;"
TRIGGER = """CREATE TRIGGER gone AFTER DELETE ON customers
    BEGIN DELETE FROM search WHERE rowid = old.id; END;"""


def searched(module):
    return f"""CREATE VIRTUAL TABLE search USING {module}(name); {TRIGGER}
        CREATE TRIGGER came AFTER INSERT ON customers
        BEGIN INSERT INTO search(rowid, name) VALUES (new.id, new.name); END;"""


def erase(cluster, shop, *options):
    """What it prints. It does not wait for the end of an erasure that it has begun."""
    env = cluster.env | {"FENCEPOST_STORE": cluster.store_url, "FENCEPOST_NODE": cluster.urls[0]}
    command = [cluster.release, "erase", shop, *options]
    with subprocess.Popen(
        command, env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        if (first := process.stderr.readline()).startswith("Waiting"):
            process.terminate()
        return first + process.stderr.read() + process.stdout.read()


def kept(cluster, shop, *options):
    """The LSN from which it keeps the history."""
    printed = erase(cluster, shop, *options)
    found = re.search(rf"^  fencepost erase {shop} --lsn (\d+)|before LSN (\d+)\.$", printed, re.M)
    assert found and "nothing was erased" not in printed, printed
    return int(found[1] or found[2])


def head(cluster, shop):
    with urlopen(f"{cluster.urls[0]}/v1/volumes/{shop}") as answer:
        return json.load(answer)["head"]


def content(cluster, shop, lsn):
    with urlopen(f"{cluster.urls[0]}/v1/volumes/{shop}/export?lsn={lsn}") as answer:
        return answer.read()


def check_that_the_name_goes(cluster, shop, name=b"xyzzq"):
    before = head(cluster, shop)
    assert name in content(cluster, shop, before), shop
    check_refusal(cluster, shop, "may have left traces", "--lsn", str(before))
    lsn = kept(cluster, shop)
    assert name not in content(cluster, shop, lsn), shop
    # A second run resumes the erasure, however the shop has gone on.
    cluster.run("sql", shop, "INSERT INTO sales SELECT randomblob(9000); DELETE FROM sales")
    assert kept(cluster, shop, "--lsn", str(lsn)) == lsn


def check_refusal(cluster, shop, cause, *options):
    before, printed = head(cluster, shop), erase(cluster, shop, *options)
    assert "nothing was erased" in printed and cause in printed, printed
    assert head(cluster, shop) == before


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1)


def test_it_clears_what_another_sqlite_has_left(cluster, tmp_path):
    long = "printf('%.{}c', 'x')".format
    shops = {
        "page": ADD + DELETE,
        "free-page": f"INSERT INTO customers VALUES (1, {long(30000)} || '{NAME}'); {DELETE}",
        "long-row": f"""INSERT INTO customers VALUES (1, {long(4540)} || '{NAME}');
            UPDATE customers SET name = {long(4400)}""",
        "overwritten": f"""INSERT INTO customers VALUES (1, '{NAME}' || {long(50)}), (2, 'bob');
            UPDATE customers SET name = NULL WHERE id = 1""",
        "last-row": f"INSERT INTO customers VALUES (0, 'bob'), (1, '{NAME}'); VACUUM; {DELETE}",
        "index": searched("fts5") + ADD + DELETE,
    }
    for shop, script in shops.items():
        with closing(sqlite3.connect(tmp_path / shop)) as db:
            db.executescript(f"PRAGMA secure_delete = OFF; {CUSTOMERS} {script}")
        cluster.run("import", shop, tmp_path / shop)
        check_that_the_name_goes(cluster, shop)


@pytest.mark.parametrize("index", ["", searched("fts5")], ids=["in a page", "in an index"])
def test_an_imported_state_is_refused_also_after_a_later_vacuum(cluster, tmp_path, index):
    with closing(sqlite3.connect(path := tmp_path / "shop")) as db:
        db.executescript(f"PRAGMA secure_delete = OFF; {CUSTOMERS} {index} {ADD} {DELETE}")
    cluster.run("import", "shop", path)
    cluster.run("sql", "shop", "CREATE TABLE more(n)")
    dirty = head(cluster, "shop")
    assert NAME.encode() in content(cluster, "shop", dirty)
    check_refusal(cluster, "shop", "may have left traces", "--lsn", str(dirty))
    cluster.run("sql", "shop", "VACUUM")
    for lsn in dirty - 1, dirty:
        check_refusal(cluster, "shop", "may have left traces", "--lsn", str(lsn))
    assert kept(cluster, "shop", "--lsn", str(dirty + 1)) == dirty + 1


def test_a_restore_is_no_vacuum(cluster, extension):
    uri = fencepost.sqlite_uri("shop", cluster.urls)
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as db:
        # With the last row deleted, the others lie as after a VACUUM.
        db.executescript(f"""PRAGMA secure_delete = OFF; {CUSTOMERS}
            INSERT INTO customers VALUES (0, 'bob'), (1, '{NAME}'); VACUUM; {DELETE}""")
        dirty = head(cluster, "shop")
        db.execute("VACUUM")
    cluster.run("restore", "shop", "--lsn", str(dirty))
    check_that_the_name_goes(cluster, "shop")


def test_it_does_not_renumber_rows_under_an_index(cluster):
    fill = f"INSERT INTO c VALUES ('{NAME}'), ('bob'), ('eve')"
    copy = "INSERT INTO s(rowid, name) SELECT rowid, name FROM c"
    shops = {
        "content": f"CREATE VIRTUAL TABLE s USING fts5(name, content='C'); {fill}; {copy}",
        "trigger": f"""CREATE VIRTUAL TABLE s USING fts5(name); CREATE TRIGGER a AFTER INSERT ON c
            BEGIN INSERT INTO s(rowid, name) VALUES (new.rowid, new.name); END; {fill}""",
        "program": f"CREATE VIRTUAL TABLE s USING fts5(name); {fill}; {copy}",
    }
    for shop, script in shops.items():
        cluster.run("sql", shop, f"CREATE TABLE c(name); {script}")
        cluster.run("sql", shop, "DELETE FROM s WHERE rowid = 1; DELETE FROM c WHERE rowid = 1")
        assert NAME.encode() not in content(cluster, shop, kept(cluster, shop))
        search = "SELECT c.name FROM s('bob') JOIN c ON c.rowid = s.rowid"
        assert "bob" in cluster.run("sql", shop, search)


def test_nor_rows_whose_rowids_only_a_program_knows(cluster):
    fill = "INSERT INTO c VALUES (randomblob(9000)), ('bob')"
    cluster.run("sql", "shop", f"CREATE TABLE c(name); {fill}")
    cluster.run("sql", "shop", "DELETE FROM c WHERE rowid = 1")
    before = head(cluster, "shop")
    assert kept(cluster, "shop") == before + 1
    assert "bob" in cluster.run("sql", "shop", "SELECT name FROM c WHERE rowid = 2")


def test_it_clears_a_number_that_divides_a_tables_pages(cluster):
    fill = "INSERT INTO customers SELECT (1 << 62) + i, printf('%.1900c', 'x') FROM n"
    cluster.run("sql", "shop", f"{CUSTOMERS} {COUNT_TO.format(8)} {fill}")
    # Two rows fill a page, so this one is the last of its page.
    cluster.run("sql", "shop", "DELETE FROM customers WHERE id = (1 << 62) + 4")
    check_that_the_name_goes(cluster, "shop", bytes.fromhex("a08080808080808004"))


@pytest.mark.parametrize("words", [1, 3000])
def test_it_refuses_a_lone_segment_that_marks_deleted_words(cluster, words):
    fill = f"INSERT INTO customers SELECT 1, group_concat('{NAME}' || i, ' ') FROM n"
    index = f"""CREATE VIRTUAL TABLE search USING fts4(name, content=customers);
        {TRIGGER.replace("AFTER", "BEFORE")}"""
    bob = fill.replace("SELECT 1", "SELECT 2").replace(NAME, "bob")
    count = COUNT_TO.format(words)
    for sql in f"{CUSTOMERS} {count} {fill}; {count} {bob}", index, DELETE, "VACUUM":
        cluster.run("sql", "shop", sql)
    check_refusal(cluster, "shop", "no VACUUM clears")
    cluster.run("sql", "shop", "INSERT INTO search(search) VALUES ('rebuild')")
    assert NAME.encode() not in content(cluster, "shop", kept(cluster, "shop"))


def test_a_tills_vacuum_of_a_deep_table_or_a_long_schema_can_be_named(cluster, extension):
    table = "CREATE TABLE t{0}(a /* {1} */); CREATE INDEX i{0} ON t{0}(a);".format
    shops = {
        "deep": f"{COUNT_TO.format(25000)} INSERT INTO sales SELECT zeroblob(200) FROM n;",
        "long": "".join(table(n, "x" * 200) for n in range(40)),
    }
    fill = f"{COUNT_TO.format(3000)} INSERT INTO customers SELECT i, i * i % 9973 FROM n"
    for shop, script in shops.items():
        uri = fencepost.sqlite_uri(shop, cluster.urls)
        with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as db:
            db.executescript(f"""BEGIN; {CUSTOMERS} CREATE INDEX by_name ON customers(name);
                {fill}; {script} COMMIT; {DELETE} VACUUM""")
        before = head(cluster, shop)
        assert kept(cluster, shop, "--lsn", str(before)) == before


def test_neither_an_earlier_vacuum_nor_a_trigger_that_is_made_again_is_proof(cluster):
    sampled = "CREATE INDEX by_name ON customers(name);"
    remade = f"BEGIN; DROP TRIGGER gone; {TRIGGER} COMMIT"
    shops = {
        "fts5": [searched("fts5") + ADD, "VACUUM", DELETE],
        "fts4": [searched("fts4") + ADD, "VACUUM", DELETE],
        "samples": [sampled + ADD + "ANALYZE", "VACUUM", DELETE],
        "trigger": [searched("fts5") + ADD, DELETE, remade],
    }
    for shop, steps in shops.items():
        for sql in CUSTOMERS, *steps:
            cluster.run("sql", shop, sql)
        check_that_the_name_goes(cluster, shop)
    place = 0x1234_5678_9ABC_0000
    rtree = (
        f"CREATE VIRTUAL TABLE map USING rtree(id, a, b); INSERT INTO map VALUES ({place}, 1, 1)"
    )
    for sql in CUSTOMERS + rtree, "VACUUM", "DELETE FROM map":
        cluster.run("sql", "rtree", sql)
    check_that_the_name_goes(cluster, "rtree", place.to_bytes(8, "big"))


def test_a_state_without_traces_is_kept_as_it_is(cluster):
    cluster.run("sql", "zeroed", CUSTOMERS + ADD + DELETE)
    cluster.run("sql", "vacuumed", CUSTOMERS + searched("fts5"))
    many = f"{COUNT_TO.format(3000)} INSERT INTO customers SELECT i, hex(randomblob(i % 99)) FROM n"
    for sql in many, "CREATE INDEX by_name ON customers(name); ANALYZE", DELETE, "VACUUM":
        cluster.run("sql", "vacuumed", sql)
    for shop in "zeroed", "vacuumed":
        before = head(cluster, shop)
        assert kept(cluster, shop) == before == head(cluster, shop)


@pytest.mark.parametrize("build", builds.BUILDS)
def test_the_vacuum_of_a_till_can_be_named_whatever_its_sqlite(cluster, extension, build):
    fill = "INSERT INTO customers SELECT i, printf('%d%.*c', i * i % 997, i * i % 6007, 'x') FROM n"
    for secure_delete in "on", "off":
        steps = [f"PRAGMA secure_delete = {secure_delete}", *CUSTOMERS.split(";")[:2]]
        steps += ["CREATE INDEX by_name ON customers(name)", f"{COUNT_TO.format(1500)} {fill}"]
        steps += ["DELETE FROM customers WHERE id % 3 = 0", "VACUUM"]
        uri = fencepost.sqlite_uri(shop := f"zeroes-{secure_delete}", cluster.urls)
        assert builds.run(build, extension, uri, list(zip(steps)))[1:] == [[]] * 6
        before = head(cluster, shop)
        assert kept(cluster, shop, "--lsn", str(before)) == before


def test_a_shop_too_large_for_a_nodes_vacuum_is_erased_up_to_its_own(cluster, extension):
    uri = fencepost.sqlite_uri("shop", cluster.urls)
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as db:
        db.executescript(f"""PRAGMA secure_delete = OFF; {CUSTOMERS} {ADD}
            {COUNT_TO.format(70)} INSERT INTO sales SELECT zeroblob(1e6) FROM n; {DELETE} VACUUM""")
        [(lsn,)] = db.execute("SELECT fencepost_lsn()")
        db.executescript("INSERT INTO sales VALUES ('tea'); DELETE FROM customers")
        printed = erase(cluster, "shop")
        assert "nothing was erased" in printed and f"`fencepost erase shop --lsn {lsn}`" in printed
        assert kept(cluster, "shop", "--lsn", str(lsn)) == lsn
        # With no sale since, the state need not be named.
        db.execute("VACUUM")
        assert [(kept(cluster, "shop"),)] == db.execute("SELECT fencepost_lsn()").fetchall()


def test_it_vacuums_no_shop_of_another_cluster(cluster, start_cluster):
    other = start_cluster(nodes=1)
    for each, item in (cluster, "tea"), (other, "rice"):
        each.run("sql", "shop", f"{CUSTOMERS} {searched('fts5')} INSERT INTO sales SELECT '{item}'")
        each.run("sql", "shop", ADD + DELETE)
    before = head(other, "shop")
    printed = erase(cluster, "shop", "--node", other.urls[0])
    assert "nothing was erased" in printed and "--node is not of the cluster" in printed
    assert head(other, "shop") == before


def test_it_deletes_the_fork_of_a_killed_dry_run(cluster):
    cluster.run("sql", "shop", CUSTOMERS + ADD)
    cluster.run("fork", "shop", "fencepost-dry-run.shop")
    cluster.run("sql", "shop", DELETE)
    assert kept(cluster, "shop") == head(cluster, "shop")
    assert "dry-run" not in cluster.run("volumes")
