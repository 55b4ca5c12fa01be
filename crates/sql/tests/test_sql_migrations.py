"""A migration that keeps its rows on a file keeps them here, or fails before it deletes any."""

import json

import libsql
import pytest
from hrana import RICE, SELL, SHOP, TEA, SqlError

OFF, ON = "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"
REBUILD = [
    "BEGIN",
    "CREATE TABLE new(id INTEGER PRIMARY KEY, name)",
    "INSERT INTO new(id) SELECT id FROM items",
    "DROP TABLE items",
    "ALTER TABLE new RENAME TO items",
    "COMMIT",
]
SOLD = "SELECT count(item) FROM sales"


@pytest.fixture(params=["CASCADE", "SET NULL"])
def shop(stream, request):
    return stream().script(
        f"""CREATE TABLE items(id INTEGER PRIMARY KEY);
        CREATE TABLE sales(item REFERENCES Items ON DELETE {request.param});
        INSERT INTO items VALUES (1); INSERT INTO sales VALUES (1)"""
    )


def test_a_client_that_closes_its_streams_must_send_one_script(shop, cluster, volume):
    db = libsql.connect(f"{cluster.urls[0]}/v1/volumes/{volume}/sql/")
    with pytest.raises(ValueError, match="FOREIGN_KEYS"):
        db.execute(OFF)
    db.execute("CREATE TABLE notes(text)")
    with pytest.raises(SqlError, match="FOREIGN_KEYS"):
        script = {"type": "sequence", "sql": f"{OFF}; DROP TABLE notes"}
        shop.send(script, {"type": "close"})
    db.cursor().executescript(";".join([OFF, *REBUILD, ON]))
    assert shop.run(SOLD, "SELECT * FROM items, notes", "SELECT name FROM items") == [
        [(1,)],
        [],
        [(None,)],
    ]


@pytest.mark.parametrize("node", [0, 1])
def test_so_must_one_whose_pool_closes_them_in_a_request_of_its_own(shop, stream, node):
    """As Go's does, in version 2 of the protocol."""

    def send(sql, baton=None):
        body = {"baton": baton, "requests": [{"type": "sequence", "sql": sql}]}
        return json.loads(stream(node).post("v2/pipeline", json.dumps(body).encode()))["baton"]

    shop.run("CREATE TABLE gives_it_a_home AS SELECT zeroblob(4000000)")
    with pytest.raises(SqlError, match="FOREIGN_KEYS"):
        send(OFF)
    reload = "DELETE FROM items; INSERT INTO items VALUES (1)"
    send(f"{reload}; COMMIT", send(f"{OFF}; BEGIN"))
    send(f"{OFF}; {reload}; {ON}")
    assert shop.one(SOLD) == 1


@pytest.mark.parametrize("start", [[], ["BEGIN", OFF]])
def test_a_table_is_not_dropped_with_the_rows_that_refer_to_it(shop, start):
    for _ in range(2):
        with pytest.raises(SqlError, match='FOREIGN_KEYS: dropping "items"'):
            shop.run(*start, *REBUILD[1:])
    assert shop.one(SOLD) == 1
    shop.script("BEGIN; DELETE FROM items; INSERT INTO items VALUES (2); DROP TABLE items; COMMIT")
    assert shop.one(SOLD) == 0


def test_a_table_that_only_refers_to_itself_is_dropped(stream):
    till = stream().script(
        """CREATE TABLE tree(id INTEGER PRIMARY KEY AUTOINCREMENT,
            up REFERENCES tree ON DELETE CASCADE);
        INSERT INTO tree VALUES (1, NULL), (2, 1); ANALYZE; DROP TABLE tree;
        CREATE VIRTUAL TABLE notes USING fts5(text); INSERT INTO notes VALUES ('a');
        DROP TABLE notes"""
    )
    assert till.one("SELECT count(*) FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*'") == 0


def test_a_stream_keeps_its_settings_when_its_transaction_is_lost(shop):
    shop.run(OFF, "BEGIN IMMEDIATE")
    baton = shop.baton
    with pytest.raises(SqlError, match="infinite"):
        shop.run("SELECT 9e999")
    shop.baton = baton
    shop.run("ROLLBACK")
    shop.run(*REBUILD)
    assert shop.one(SOLD) == 1


def test_a_node_has_the_functions_of_a_usual_build(stream):
    calls = "floor(1.5), ceil(1.5), mod(5, 2), pow(2, 3), sqrt(4), ln(1), median(3), soundex('a')"
    assert stream().run(f"SELECT {calls}") == [[(1, 2, 1, 8, 2, 0, 3, "A000")]]


@pytest.mark.parametrize(
    "runner",
    [
        lambda db: db.cursor(),
        pytest.param(lambda db: db, marks=pytest.mark.xfail(strict=True, reason="libSQL drops it")),
    ],
    ids=["cursor", "connection"],
)
def test_a_script_that_is_refused_raises_in_python(shop, cluster, volume, runner):
    db = libsql.connect(f"{cluster.urls[0]}/v1/volumes/{volume}/sql/")
    with pytest.raises(ValueError, match="FOREIGN_KEYS"):
        runner(db).executescript(";".join([OFF, *REBUILD]))


def test_an_alter_column_of_libsql_is_named_as_such(till):
    with pytest.raises(SqlError, match=r"SQLITE_ERROR.* libSQL.* rebuild"):
        till.run('ALTER TABLE "stock" ALTER COLUMN "count" TO "count" integer NOT NULL')
    with pytest.raises(SqlError, match=r"syntax error$"):
        till.run("ALTER TABLE stock TO other")


@pytest.mark.parametrize("migration", ["ALTER TABLE staff ADD phone", "DROP TABLE staff"])
def test_a_sale_cannot_share_its_commit_with_a_migration(till, migration):
    till.run("CREATE TABLE staff(name)")
    for statements in [SELL, migration], [migration, "BEGIN", SELL, "COMMIT"]:
        with pytest.raises(SqlError, match=r"INVALID.*between BEGIN and COMMIT"):
            till.script(";".join(statements))
    till.run("BEGIN", SELL)
    with pytest.raises(SqlError, match="INVALID"):
        till.run("COMMIT", migration)
    assert till.run(TEA, "SELECT * FROM staff") == [[(10,)], []]
    till.run("BEGIN", SELL, migration, "COMMIT")
    assert till.one(TEA) == 9


def test_only_what_a_request_commits_counts_as_a_sale_or_a_migration(till):
    till.run("DROP TABLE IF EXISTS staff", "CREATE TABLE staff(name)", SELL)
    till.run("BEGIN", "DROP TABLE staff", "ROLLBACK", SELL)
    till.run("BEGIN", SELL, "ROLLBACK", "ALTER TABLE staff ADD phone")
    till.run("CREATE VIRTUAL TABLE notes USING fts5(text)", "DROP TABLE staff")
    assert till.one(TEA) == 8
    till.volume += "-new"
    till.script(f"{SHOP}; ALTER TABLE stock ADD price")


@pytest.mark.parametrize(
    "script",
    [
        """-- RedefineTables
        PRAGMA defer_foreign_keys=ON;
        PRAGMA foreign_keys=OFF;
        CREATE TABLE "new_Items" ("id" INTEGER NOT NULL PRIMARY KEY, "size" TEXT);
        INSERT INTO "new_Items" ("id") SELECT "id" FROM "items";
        DROP TABLE "items";
        ALTER TABLE "new_Items" RENAME TO "items";
        PRAGMA foreign_keys=ON;
        PRAGMA defer_foreign_keys=OFF;""",
        f"""{OFF}; DROP TABLE IF EXISTS main.items;
        CREATE TABLE IF NOT EXISTS `items`(id INTEGER PRIMARY KEY, size);
        insert or ignore into ITEMS values (1, NULL); {ON};""",
    ],
    ids=["copied", "dropped first"],
)
def test_a_script_may_rebuild_a_table_without_a_transaction(shop, cluster, volume, script):
    cluster.run("sql", volume, "--", script)
    assert shop.run("SELECT id, size FROM items", SOLD) == [[(1, None)], [(1,)]]


@pytest.mark.parametrize(
    "script",
    [
        "CREATE TABLE new(a); INSERT INTO new VALUES (1); ALTER TABLE stock ADD price",
        f"CREATE TABLE IF NOT EXISTS stock(a); {RICE}; ALTER TABLE stock ADD price",
        "CREATE TABLE main.new(a); INSERT INTO main.stock VALUES (1, 1); DROP TABLE main.new",
        """CREATE TABLE new(a); DROP TABLE new; ALTER TABLE stock RENAME TO new;
        INSERT INTO new VALUES (1, 1)""",
        f"""CREATE TABLE new(a); CREATE TRIGGER t INSERT ON new BEGIN {SELL}; END;
        INSERT INTO new VALUES (1); DROP TABLE new""",
    ],
)
def test_a_sale_does_not_pass_for_the_rebuilding_of_a_table(till, script):
    with pytest.raises(SqlError, match=r"INVALID.*between BEGIN and COMMIT"):
        till.script(script)


PUSH = [
    "CREATE TABLE `__new_sales`(id INTEGER PRIMARY KEY, item, pence REAL, till DEFAULT 1)",
    'INSERT INTO `__new_sales`("id", "item", "pence") SELECT "id", "item", "pence" FROM `sales`',
    "DROP TABLE `sales`",
    "ALTER TABLE `__new_sales` RENAME TO `sales`",
]


@pytest.fixture
def sales(stream):
    return stream().script(
        """CREATE TABLE sales(id INTEGER PRIMARY KEY, item COLLATE NOCASE, pence TEXT, gone);
        INSERT INTO sales VALUES (1, 'tea', '250', 0), (2, x'00', NULL, 0)"""
    )


@pytest.mark.parametrize(
    "sale",
    [
        "INSERT INTO sales(item) VALUES ('jam')",
        "UPDATE sales SET item = 'Tea'",
        "DELETE FROM sales",
    ],
)
def test_a_rebuild_in_several_requests_drops_no_sale(sales, sale):
    """As `drizzle-kit push` sends it."""
    for sql in *PUSH[:2], sale:
        sales.run(sql)
    sold = sales.run("SELECT * FROM sales")
    with pytest.raises(SqlError, match="differs from its copy"):
        sales.run(PUSH[2])
    assert sales.run("SELECT * FROM sales") == sold
    sales.run("DROP TABLE __new_sales")
    sales.run(PUSH[2])


COPIES = {
    "another name": [sql.replace("__new_", "new_") for sql in PUSH[:2]],
    "renamed column": [
        "CREATE TABLE __new_sales(id INTEGER PRIMARY KEY, cents)",
        "INSERT INTO __new_sales SELECT id, pence FROM sales",
    ],
    "one statement": ["CREATE TABLE Spare AS SELECT * FROM main.Sales ORDER BY id"],
}


@pytest.mark.parametrize("copy", COPIES)
@pytest.mark.parametrize("sale", ["UPDATE sales SET pence = 7", "INSERT INTO sales(id) VALUES (3)"])
def test_nor_under_other_names(sales, stream, copy, sale):
    for sql in COPIES[copy]:
        stream().run(sql)
    stream(1).run(sale)
    with pytest.raises(SqlError, match=r"has changed since it was copied|differs from its copy"):
        sales.run(PUSH[2])
    sales.run("BEGIN", PUSH[2], "COMMIT")


@pytest.mark.parametrize(
    "steps",
    [
        *COPIES.values(),
        [*COPIES["another name"], "UPDATE sales SET gone = 1", "UPDATE new_sales SET pence = 0"],
        [*COPIES["one statement"], "DELETE FROM sales", "DROP TABLE spare"],
        ["CREATE TABLE last AS SELECT max(id) FROM sales", "DELETE FROM sales"],
    ],
    ids=[*COPIES, "not copied", "copy dropped", "no copy"],
)
def test_a_table_is_dropped_if_no_copy_lacks_its_changes(sales, steps):
    for sql in *steps, PUSH[2]:
        sales.run(sql)
    assert sales.one("SELECT count(*) FROM sqlite_schema WHERE name = 'sales'") == 0


BACKUP = "CREATE TABLE backup AS SELECT * FROM sales"


def test_a_backup_does_not_stand_in_for_the_copy_that_lacks_a_sale(sales):
    sales.run("CREATE TABLE n(id, pence)")
    sales.run("INSERT INTO n SELECT id, pence FROM sales")
    sales.run("UPDATE sales SET pence = 7")
    sales.run(BACKUP)
    with pytest.raises(SqlError, match='has changed since it was copied to "n"'):
        sales.run(PUSH[2])


def test_nor_does_it_stop_a_rebuild_in_one_request_or_the_drop_of_a_later_table(sales):
    sales.run(BACKUP)
    sales.run("UPDATE sales SET pence = 7")
    sales.script(f"""CREATE TABLE n(id, pence); INSERT INTO n SELECT id, pence FROM sales WHERE id;
        {PUSH[2]}; ALTER TABLE n RENAME TO sales""")
    sales.run("BEGIN", PUSH[2], "COMMIT")
    sales.run("CREATE TABLE sales(id, pence)")
    sales.run(PUSH[2])
    assert sales.one("SELECT count(*) FROM sqlite_schema WHERE name = 'sales'") == 0


SPARE = "CREATE TABLE spare AS SELECT * FROM sales"
# What comes before a sale, and after it. No node but the first knows that these are copies.
UNNAMED_COPIES = {
    "whole": ([SPARE], [PUSH[2]]),
    "with a condition": ([f"{SPARE} WHERE id > 0"], [PUSH[2]]),
    "among others": ([SPARE, "CREATE TABLE staff(id, name)"], [PUSH[2]]),
    "renamed first": (
        [SPARE],
        ["ALTER TABLE sales RENAME TO old", "ALTER TABLE spare RENAME TO sales", "DROP TABLE old"],
    ),
}


@pytest.mark.parametrize("copy", UNNAMED_COPIES)
@pytest.mark.parametrize("sale", ["INSERT INTO sales(id) VALUES (3)", "SELECT 1"])
def test_a_copy_is_known_by_its_rows_on_every_node(sales, stream, copy, sale):
    before, (*after, drop) = UNNAMED_COPIES[copy]
    for sql in *before, sale, *after:
        stream(1).run(sql)
    if sale.startswith("INSERT"):
        with pytest.raises(SqlError, match="was not dropped"):
            sales.run(drop)
    else:
        sales.run(drop)


@pytest.mark.parametrize("option", ["", "WITHOUT ROWID"])
def test_an_old_table_is_dropped_once_its_copy_has_taken_later_sales(sales, stream, option):
    for sql in (
        "ALTER TABLE sales RENAME TO old",
        f"CREATE TABLE sales(id INTEGER PRIMARY KEY, item, pence TEXT, gone) {option}",
        "INSERT INTO sales SELECT * FROM old",
        "INSERT INTO sales(id) VALUES (3)",
    ):
        stream(1).run(sql)
    sales.run("DROP TABLE old")
    assert sales.one("SELECT count(*) FROM sales") == 3


def test_a_table_with_the_same_columns_and_other_rows_is_no_copy(sales):
    sales.run("CREATE TABLE refunds(id, item, pence, gone)")
    sales.run("INSERT INTO refunds VALUES (1, 'jam', '250', 0)")
    sales.run(PUSH[2])
    assert sales.one("SELECT count(*) FROM sqlite_schema WHERE name = 'sales'") == 0


UNKNOWN = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="one node knows it")


@pytest.mark.parametrize("copy", ["new_sales", "Sales_tmp", pytest.param("spare", marks=UNKNOWN)])
def test_a_rebuild_drops_no_sale_although_another_node_gets_the_drop(sales, stream, copy):
    stream(1).run(f"CREATE TABLE {copy} AS SELECT * FROM sales")
    stream(1).run("UPDATE sales SET pence = 7")
    with pytest.raises(SqlError, match="was not dropped"):
        sales.run(PUSH[2])
    stream(1).run(f"UPDATE {copy} SET pence = 7")
    sales.run(PUSH[2])


def test_a_rebuild_in_one_request_may_leave_rows_out(sales):
    sales.script(f"""CREATE TABLE new_sales AS SELECT * FROM sales WHERE pence NOT NULL;
        {PUSH[2]}; ALTER TABLE new_sales RENAME TO sales""")
    assert sales.one("SELECT count(*) FROM sales") == 1


def test_nor_a_change_of_digits_in_a_text(sales):
    for sql in "UPDATE sales SET item = '77'", *PUSH[:2], "UPDATE sales SET item = '077'":
        sales.run(sql)
    with pytest.raises(SqlError, match="differs from its copy"):
        sales.run(PUSH[2])


def test_nor_if_its_type_is_only_spelt_otherwise(sales):
    copy = PUSH[0].replace("pence REAL", "pence VARCHAR(20)")
    for sql in copy, PUSH[1], "UPDATE sales SET pence = '+250' WHERE id = 1":
        sales.run(sql)
    with pytest.raises(SqlError, match="differs from its copy"):
        sales.run(PUSH[2])


def test_it_passes_if_none_came_in_between(sales):
    sales.run("UPDATE sales SET item = zeroblob(5000000) WHERE id = 2")
    for sql in PUSH:
        sales.run(sql)
    assert sales.run("SELECT pence, till FROM sales") == [[(250.0, 1), (None, 1)]]


def test_so_does_one_whose_request_has_made_the_copy(sales):
    sales.script(f"CREATE TABLE __new_sales AS SELECT 7 AS pence; {PUSH[2]}; {PUSH[3]}")
    assert sales.one("SELECT sum(pence) FROM sales") == 7


@pytest.mark.parametrize("frame", ["{}", "BEGIN; {}; COMMIT"])
def test_one_in_one_request_may_change_its_rows(sales, frame):
    sales.script(frame.format(";".join(PUSH).replace('"pence" FROM', "7 FROM")))
    assert sales.one("SELECT sum(pence) FROM sales") == 14
