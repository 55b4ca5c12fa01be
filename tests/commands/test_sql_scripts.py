"""Each transaction of a script has its own outcome, and the shell says how far it came."""

import json
import os
import pty
import socket
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.request import urlopen

import pytest

SHOP = "CREATE TABLE prices(cents); INSERT INTO prices VALUES (100)"
RAISE = "UPDATE prices SET cents = cents + 1;\n"
CENTS = "SELECT cents FROM prices"


def run_file(commands, script):
    path = commands.folder / "script.sql"
    path.write_bytes(script)
    with path.open() as file, commands.start("sql", commands.volume, stdin=file) as shell:
        _, errors = shell.communicate(timeout=60)
    return shell.returncode, errors


@pytest.mark.parametrize("earlier", [3, 9000])
@pytest.mark.parametrize(
    "mistake",
    [b"SELECT\n9e999;", b"SELECT * FROM nowhere;", b"SELECT 'Cr\xe8me';", b".print done"],
    ids=["refused", "failed", "latin-1", "command"],
)
def test_a_script_keeps_all_before_its_first_error(commands, earlier, mistake):
    commands.values(SHOP)
    code, errors = run_file(commands, RAISE.encode() * earlier + mistake + b"\n" + RAISE.encode())
    assert code == 1 and f"stopped at line {earlier + 1}:" in errors
    assert f"first {earlier} statements committed" in errors and "nothing was" not in errors
    assert commands.values(CENTS) == [100 + earlier]


def test_an_error_names_the_start_of_the_transaction_that_it_undoes(commands):
    commands.values(SHOP)
    script = f"{RAISE}-- A sale\nSAVEPOINT a;\n{RAISE * 9000}SELECT 9e999;\nRELEASE a;"
    _, errors = run_file(commands, script.encode())
    assert "in the transaction from line 3" in errors and "first statement committed" in errors
    assert commands.values(CENTS) == [101]


def test_transactions_do_not_share_a_limit(commands):
    commands.values(f"{SHOP}; CREATE TABLE ids(n)")
    sale = "BEGIN; SELECT fencepost_id('0-{0:_>32}'); INSERT INTO ids VALUES ({0}); COMMIT;"
    # A request may commit only one id.
    assert commands.run("sql", commands.volume, "".join(map(sale.format, range(3))))[0] == 0
    assert commands.values("SELECT n FROM ids") == [0, 1, 2]


def test_nor_do_their_answers(commands):
    query = "SELECT zeroblob(3000000);"
    with Path(os.devnull).open("w") as nowhere:
        assert commands.run("sql", commands.volume, query * 9, stdout=nowhere) == (0, "")


def test_a_table_is_not_rebuilt_in_pieces(commands):
    commands.values(SHOP)
    rebuild = "CREATE TABLE new(cents);\nDROP TABLE prices;\nSELECT 9e999;\n"
    code, errors = run_file(commands, (RAISE + rebuild).encode())
    assert code == 1 and "lines 2 to 4" in errors
    assert commands.values(CENTS) == [101]


COPY = "CREATE TABLE new(cents NOT NULL);\nINSERT INTO new SELECT * FROM prices;\n"
SWAP = "DROP TABLE prices;\nALTER TABLE new RENAME TO prices;\n"


@pytest.mark.parametrize("cut", [1, 2, 3])
def test_nor_where_a_long_script_is_cut(commands, cut):
    commands.values(f"{SHOP};")
    lines = (COPY + SWAP).splitlines(keepends=True)
    lines.insert(cut, "-- a remark\n" * 25_000)
    assert run_file(commands, "".join(lines).encode()) == (0, "")
    assert len(commands.run("log", commands.volume, "--json")[1].splitlines()) == 2


def test_a_table_may_be_rebuilt_again_in_a_later_piece(commands):
    commands.values(SHOP)
    script = COPY + SWAP + "-- a remark\n" * 100_000 + COPY
    script += "ALTER TABLE new ADD vat; DROP TABLE prices"
    assert run_file(commands, script.encode()) == (0, "")


def sell_during_a_pause(commands, before, after):
    with commands.start("sql", commands.volume) as shell:
        print(before, "SELECT 1;", file=shell.stdin, flush=True)
        shell.stdout.readline()
        commands.values(RAISE)
        _, errors = shell.communicate(after, timeout=60)
    return shell.returncode, errors


@pytest.mark.parametrize("copy", [COPY, f"BEGIN; {COPY} COMMIT;"], ids=["plain", "transaction"])
@pytest.mark.parametrize("swap", [SWAP, f"BEGIN; {SWAP} COMMIT;"], ids=["plain", "transaction"])
def test_a_sale_during_a_pause_in_a_rebuild_is_not_lost(commands, copy, swap):
    commands.values(SHOP)
    code, errors = sell_during_a_pause(commands, copy, swap)
    assert commands.values(CENTS) == [101]
    assert code == 1 and "line 4" in errors and "BEGIN" in errors


ANEW = """BEGIN; ALTER TABLE prices RENAME TO old; CREATE TABLE prices(cents);
    INSERT INTO prices SELECT * FROM old; DROP TABLE old; COMMIT;"""
NOTE = "CREATE TABLE notes(n); INSERT INTO notes SELECT count(*) FROM prices;"


@pytest.mark.parametrize(
    ("copy", "swap"),
    [
        (COPY, "ALTER TABLE prices RENAME TO old; ALTER TABLE new RENAME TO prices"),
        (COPY, f"BEGIN; {NOTE} {SWAP} COMMIT;"),
        (ANEW + COPY, SWAP),
        ("CREATE TABLE new AS SELECT p.* FROM (SELECT 1) AS one, main.prices p;", SWAP),
        ("CREATE TABLE new AS SELECT * FROM prices;", f"{NOTE} {SWAP}"),
        (f"{COPY} ALTER TABLE new RENAME TO next;", "DROP TABLE prices;"),
        (
            "CREATE TABLE kept AS SELECT * FROM prices;",
            f"BEGIN; {COPY.replace('prices', 'kept')} DROP TABLE kept; {SWAP} COMMIT;",
        ),
        (COPY, f"BEGIN; INSERT INTO new SELECT * FROM prices WHERE rowid > 1; {SWAP} COMMIT;"),
        (
            "INSERT INTO staged SELECT * FROM prices;",
            "ALTER TABLE prices RENAME TO old; ALTER TABLE staged RENAME TO prices;",
        ),
        (f"BEGIN; {COPY} DROP TABLE staged; COMMIT;", SWAP),
        (
            "BEGIN; CREATE TABLE new AS SELECT prices.* FROM staged, prices;"
            "DROP TABLE staged; COMMIT;",
            SWAP,
        ),
        ("UPDATE staged SET cents = (SELECT cents FROM prices);", "DROP TABLE prices;"),
        ("CREATE VIEW v AS SELECT * FROM prices; CREATE TABLE new AS SELECT * FROM v;", SWAP),
    ],
    ids=[
        *["renamed", "read again", "made anew", "joined", "as", "moved", "via", "batches"],
        *["staged", "another dropped", "one of two dropped", "updated", "view"],
    ],
)
def test_nor_in_other_shapes_of_a_rebuild(commands, copy, swap):
    commands.values(f"{SHOP}; CREATE TABLE staged(cents)")
    code, errors = sell_during_a_pause(commands, copy, swap)
    assert commands.values(CENTS) == [101]
    assert code == 1 and "BEGIN" in errors


MOVE = "INSERT INTO kept SELECT * FROM prices;"


@pytest.mark.parametrize(
    ("copy", "delete"),
    [
        (MOVE, "DELETE FROM prices;"),
        (MOVE, 'BEGIN; DELETE FROM main."Prices" WHERE cents > 0; COMMIT;'),
        (MOVE, "WITH n AS (SELECT 0 FROM kept) DELETE FROM prices WHERE cents NOT IN n;"),
        ("INSERT INTO kept SELECT * FROM v;", "DELETE FROM prices;"),
        (f"{MOVE} DELETE FROM prices WHERE cents < 0;", "DELETE FROM prices WHERE cents >= 0;"),
        (MOVE, "INSERT INTO kept SELECT count(*) FROM prices; DELETE FROM prices;"),
    ],
    ids=["all", "some", "with", "view", "in two steps", "read again"],
)
def test_a_sale_during_a_pause_in_a_move_is_not_lost(commands, copy, delete):
    commands.values(f"{SHOP}; CREATE TABLE kept(cents); CREATE VIEW v AS SELECT * FROM prices")
    code, errors = sell_during_a_pause(commands, copy, delete)
    assert commands.values(CENTS) == [101]
    assert code == 1 and "no rows are deleted" in errors


LINKED = """CREATE TABLE kept(cents); CREATE TABLE days(day PRIMARY KEY);
    ALTER TABLE prices ADD other; ALTER TABLE prices ADD twice AS (2 * cents);
    ALTER TABLE prices ADD day REFERENCES days ON DELETE CASCADE; CREATE TABLE closings(day);
    CREATE VIEW v AS SELECT cents AS n FROM prices; CREATE VIEW w AS SELECT n FROM v;
    CREATE TRIGGER closing AFTER INSERT ON closings BEGIN SELECT 1; DELETE FROM prices; END;"""


def link(commands):
    commands.values(SHOP)
    commands.values(LINKED)
    commands.values("INSERT INTO days VALUES (1); UPDATE prices SET day = 1")


@pytest.mark.parametrize(
    ("copy", "clear"),
    [
        ("INSERT INTO kept SELECT n FROM w;", "DELETE FROM prices WHERE cents;"),
        (
            "CREATE VIEW x AS SELECT * FROM w; INSERT INTO kept SELECT n FROM x;",
            "UPDATE OR FAIL main.prices SET other = other, (day, cents) = (day, 0) WHERE cents;",
        ),
        ("INSERT INTO kept SELECT twice FROM prices;", "UPDATE prices SET cents = 0;"),
        ("INSERT INTO kept SELECT n FROM v;", "REPLACE INTO prices(rowid, cents) VALUES (1, 0);"),
        (
            "INSERT INTO kept SELECT n FROM v;",
            "INSERT INTO prices(rowid, cents) VALUES (1, 0) "
            "ON CONFLICT DO UPDATE SET cents = excluded.cents;",
        ),
        ("INSERT INTO kept SELECT n FROM v;", "INSERT INTO closings VALUES (1);"),
        ("INSERT INTO kept SELECT n FROM v;", "DELETE FROM days WHERE day = 1;"),
        ("UPDATE prices SET other = cents;", "UPDATE prices SET cents = NULL;"),
    ],
    ids=["views", "new view", "generated", "replace", "upsert", "trigger", "cascade", "column"],
)
def test_nor_if_the_statements_do_not_name_the_same_table_or_delete(commands, copy, clear):
    link(commands)
    code, errors = sell_during_a_pause(commands, copy, clear)
    assert commands.values(CENTS) == [101]
    assert code == 1 and "no rows are deleted or overwritten" in errors


def test_nor_if_a_copy_of_another_table_fires_the_trigger_that_makes_it(commands):
    link(commands)
    commands.values("""CREATE TRIGGER saving AFTER INSERT ON days
        BEGIN INSERT INTO kept SELECT cents FROM prices; END""")
    copy = "INSERT INTO days SELECT max(day) + 1 FROM days;"
    sell_during_a_pause(commands, copy, "DELETE FROM prices;")
    assert commands.values(CENTS) == [101]


SAVING = """CREATE TABLE weeks(n UNIQUE); CREATE TABLE months(n); INSERT INTO weeks VALUES (1);
    CREATE TRIGGER saving UPDATE ON weeks BEGIN INSERT INTO kept SELECT cents FROM prices; END;
    CREATE TRIGGER month INSERT ON months BEGIN UPDATE weeks SET n = n + 1; END;"""


@pytest.mark.parametrize(
    ("copy", "clear"),
    [
        ("UPDATE weeks SET n = 2;", "DELETE FROM prices;"),
        ("UPDATE weeks SET n = 2;", "DROP TABLE prices;"),
        ("DELETE FROM kept; INSERT INTO months VALUES (1);", "INSERT INTO closings VALUES (1);"),
        ("INSERT INTO weeks VALUES (1) ON CONFLICT DO UPDATE SET n = 2;", "DELETE FROM prices;"),
    ],
    ids=["deleted", "dropped", "nested", "upsert"],
)
def test_nor_if_a_trigger_has_made_the_copy(commands, copy, clear):
    link(commands)
    commands.values(SAVING)
    code, errors = sell_during_a_pause(commands, copy, clear)
    assert commands.values(CENTS) == [101]
    assert code == 1 and "in an earlier request" in errors


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("INSERT INTO weeks VALUES (2);", "DELETE FROM prices;"),
        ("INSERT INTO ends VALUES (1);",) * 2,
        ("UPDATE weeks SET n = 2;", "DROP TABLE months;"),
    ],
    ids=["not fired", "whole move", "another table"],
)
def test_a_trigger_that_leaves_no_move_half_done_stops_no_script(commands, first, second):
    link(commands)
    commands.values(f"""{SAVING} CREATE TABLE ends(n); CREATE TRIGGER moving INSERT ON ends
        BEGIN INSERT INTO kept SELECT cents FROM prices; DELETE FROM prices WHERE day = 2; END""")
    code, errors = sell_during_a_pause(commands, first, second)
    assert code == 0, errors


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("INSERT INTO kept SELECT n FROM w;", "UPDATE prices SET cents = cents * 1;"),
        (
            "INSERT INTO kept SELECT n FROM w;",
            "UPDATE kept SET cents = 0; DELETE FROM kept WHERE 1;",
        ),
        ("UPDATE prices SET other = 'cents' WHERE day = 1;", "UPDATE prices SET day = NULL;"),
        ("UPDATE prices SET other = day;", "DELETE FROM prices WHERE day = 2;"),
        ("UPDATE kept SET cents = 1 WHERE rowid = (SELECT min(rowid) FROM kept);",) * 2,
        ("INSERT INTO kept SELECT day FROM days;", "DELETE FROM kept;"),
        ("UPDATE kept SET cents = (SELECT max(cents) FROM prices WHERE day = kept.rowid);",) * 2,
    ],
    ids=["relative", "the copy", "condition", "whole rows", "lookup", "another table", "repeated"],
)
def test_a_write_that_clears_nothing_that_was_copied_may_follow_a_pause(commands, first, second):
    link(commands)
    assert sell_during_a_pause(commands, first, second) == (0, "")
    assert commands.values(CENTS) == [101]


@pytest.mark.parametrize(
    "copy",
    [
        "INSERT INTO kept SELECT cents FROM prices;",
        "UPDATE prices SET other = cents;",
        "UPDATE prices SET other = 'dear' WHERE cents > 50;",
    ],
)
def test_a_copy_is_not_parted_from_the_drop_of_its_column(commands, copy):
    commands.values(f"{SHOP}; CREATE TABLE kept(cents); ALTER TABLE prices ADD other;")
    script = f"{copy}\nALTER TABLE prices DROP COLUMN cents;\n"
    code, errors = run_file(commands, script.encode())
    assert code == 1 and "BEGIN" in errors and commands.values(CENTS) == [100]
    assert run_file(commands, f"BEGIN; {script} COMMIT;".encode()) == (0, "")


@pytest.mark.parametrize("end", ["DELETE FROM prices;", "DELETE FROM prices"])
def test_a_long_script_of_moves_keeps_each_in_one_request(commands, end):
    commands.values(f"{SHOP}; CREATE TABLE kept(cents)")
    move = f"{MOVE} DELETE FROM prices; INSERT INTO prices VALUES (1);\n"
    assert run_file(commands, (move * 9000 + MOVE + end).encode()) == (0, "")
    assert commands.values("SELECT sum(cents) FROM kept") == [9100]


@pytest.mark.parametrize("undone", ["BEGIN; {} ROLLBACK;", "SAVEPOINT a; {} ROLLBACK TO a; END;"])
def test_a_drop_that_was_rolled_back_ends_no_copy(commands, undone):
    commands.values(SHOP)
    code, errors = sell_during_a_pause(commands, COPY + undone.format("DROP TABLE prices;"), SWAP)
    assert commands.values(CENTS) == [101]
    assert code == 1 and "BEGIN" in errors


@pytest.mark.parametrize(
    "set_aside",
    [
        "ALTER TABLE prices RENAME TO old;",
        "CREATE TABLE old AS SELECT * FROM prices; DROP TABLE prices;",
    ],
)
def test_a_table_that_was_set_aside_is_filled_again_after_a_pause(commands, set_aside):
    commands.values(SHOP)
    rest = "INSERT INTO prices SELECT * FROM old; DROP TABLE old;"
    assert sell_during_a_pause(commands, f"{set_aside} CREATE TABLE prices(cents);", rest)[0] == 0
    assert commands.values(CENTS) == [100]


def test_a_table_that_is_made_anew_from_a_stale_copy_keeps_its_sales(commands):
    commands.values(SHOP)
    swap = """ALTER TABLE prices RENAME TO old; CREATE TABLE prices(cents);
        INSERT INTO prices SELECT * FROM new; DROP TABLE old;"""
    sell_during_a_pause(commands, COPY, swap)
    assert commands.values(CENTS) == [101]


@pytest.mark.parametrize(
    "rebuild",
    [
        f"BEGIN; {COPY} COMMIT; PRAGMA foreign_keys = 0; BEGIN; {SWAP} COMMIT;"
        "PRAGMA foreign_keys = 1;",
        f"{COPY} BEGIN; {SWAP} COMMIT;",
        "INSERT INTO kept SELECT * FROM prices; DROP TABLE prices;",
    ],
    ids=["as EF Core", "only the swap in a transaction", "into an older table"],
)
def test_nor_is_a_copy_parted_from_its_drop_after_a_refusal(commands, rebuild):
    commands.values(f"{SHOP}; CREATE TABLE kept(cents); CREATE TABLE history(name);")
    code, errors = run_file(commands, f"{rebuild} INSERT INTO history VALUES (1);".encode())
    commits = len(commands.run("log", commands.volume, "--json")[1].splitlines())
    # All of the rebuild is one commit, or none of it is saved.
    assert (code, commits) in [(0, 3), (1, 1)], errors
    assert code == 0 or "BEGIN" in errors


def run_with_pauses(commands, script):
    commands.values(SHOP + "".join(f"; CREATE TABLE {it}(n)" for it in ("kept", "spare", "cents")))
    *starts, end = script.split("<pause>")
    with commands.start("sql", commands.volume, "--json") as shell:
        for start in starts:
            print(start, "SELECT 'paused';", file=shell.stdin, flush=True)
            assert any("paused" in line for line in shell.stdout)
        _, errors = shell.communicate(end, timeout=60)
    assert commands.values(CENTS) == [100]
    return shell.returncode, errors


@pytest.mark.parametrize(
    "script",
    [
        f"BEGIN; {COPY} <pause> {SWAP} COMMIT;",
        f"BEGIN; {COPY} {SWAP} COMMIT; <pause> {ANEW}",
        "ALTER TABLE prices RENAME TO old; CREATE TABLE prices(cents);"
        "<pause> BEGIN; INSERT INTO prices SELECT * FROM old; DROP TABLE old; COMMIT;",
        "INSERT INTO kept VALUES (1); DELETE FROM kept; <pause> DROP TABLE kept;",
        f"{NOTE} <pause> ALTER TABLE kept RENAME n TO m; ALTER TABLE kept ADD vat;",
        f"BEGIN; {MOVE} <pause> DELETE FROM kept; COMMIT;",
        f"{MOVE} <pause> DELETE FROM spare WHERE n;",
    ],
    ids=["one transaction", "twice", "copied last", "no copy", "columns", "move", "other rows"],
)
def test_a_script_may_pause_unless_a_copy_awaits_its_drop(commands, script):
    assert run_with_pauses(commands, script) == (0, "")


@pytest.mark.parametrize("is_one_transaction", [False, True])
@pytest.mark.parametrize(
    "script",
    [
        f"CREATE TABLE copy AS SELECT * FROM prices; <pause> {COPY} {SWAP}",
        "INSERT INTO kept SELECT 1 FROM prices AS p WHERE cents; <pause> DROP TABLE cents;",
        "INSERT INTO kept SELECT * FROM spare; <pause> ALTER TABLE spare RENAME TO last_year;",
        f"{NOTE} <pause> DROP TABLE notes;",
    ],
    ids=["spare copy", "column", "renamed", "scratch"],
)
def test_after_any_copy_a_drop_needs_one_transaction(commands, script, is_one_transaction):
    code, errors = run_with_pauses(
        commands, f"BEGIN; {script} COMMIT;" if is_one_transaction else script
    )
    assert (code, "BEGIN" in errors) == ((0, False) if is_one_transaction else (1, True)), errors


@pytest.mark.parametrize(
    "script", [COPY + SWAP, f"SELECT fencepost_note('a push');\n{RAISE}"], ids=["rebuild", "note"]
)
def test_a_last_statement_without_a_semicolon_shares_the_request(commands, script):
    commands.values(f"{SHOP};")
    assert run_file(commands, script.removesuffix(";\n").encode())[0] == 0
    assert len(commands.run("log", commands.volume, "--json")[1].splitlines()) == 2


def test_so_does_a_last_drop_of_a_table_that_was_copied(commands):
    commands.values(f"{SHOP}; CREATE TABLE kept(cents);")
    code, errors = run_file(commands, b"INSERT INTO kept SELECT * FROM prices; DROP TABLE prices")
    assert code == 1 and "nothing was saved" in errors
    assert commands.values("SELECT count(*) FROM kept") == [0]


def test_the_prompt_knows_that_a_release_has_committed(commands):
    commands.values(SHOP)
    keys, terminal = pty.openpty()
    os.write(keys, f"SAVEPOINT a; {RAISE[:-1]} RELEASE a; SELECT oops;\n{RAISE}.quit\n".encode())
    with commands.start("sql", commands.volume, stdin=terminal) as shell:
        _, errors = shell.communicate(timeout=60)
    os.close(keys)
    os.close(terminal)
    assert "first 3 statements committed" in errors and "has failed" not in errors
    assert commands.values(CENTS) == [102]


@pytest.mark.parametrize("queued", [0, 3], ids=["frozen", "off"])
def test_sql_passes_a_node_that_is_silent(commands, cluster, queued):
    commands.values(SHOP)
    with socket.create_server(("127.0.0.1", 0), backlog=0) as silent, ExitStack() as queue:
        for _ in range(queued):
            waiting = queue.enter_context(socket.socket())
            waiting.setblocking(False)
            waiting.connect_ex(silent.getsockname())
        nodes = f"127.0.0.1:{silent.getsockname()[1]},{cluster.urls[0]}"
        assert commands.run("sql", commands.volume, RAISE, "--node", nodes) == (0, "")
    assert commands.values(CENTS) == [101]


@pytest.mark.parametrize(
    ("status", "error", "sql", "code"),
    [
        (503, "unavailable", RAISE, 0),
        (504, "outcome_unknown", CENTS, 0),
        (504, "outcome_unknown", RAISE, 3),
    ],
)
def test_sql_is_sent_again_only_if_it_cannot_be_saved(commands, cluster, status, error, sql, code):
    class Refusing(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps({"error": error, "message": "not now"}).encode())

    commands.values(SHOP)
    with HTTPServer(("127.0.0.1", 0), Refusing) as node:
        threading.Thread(target=node.serve_forever, args=[0.05], daemon=True).start()
        nodes = f"127.0.0.1:{node.server_port},{cluster.urls[0]}"
        ran = commands.run("sql", commands.volume, sql, "--node", nodes)
        node.shutdown()
    assert ran[0] == code, ran
    assert commands.values(CENTS) == [101 if status == 503 else 100]


def test_a_dump_with_autoincrement_loads_and_one_with_a_virtual_table_names_import(commands):
    dump = """PRAGMA foreign_keys=OFF;
        BEGIN TRANSACTION;
        CREATE TABLE items(id INTEGER PRIMARY KEY AUTOINCREMENT);
        PRAGMA writable_schema=ON;
        {}
        PRAGMA writable_schema=OFF;
        COMMIT;"""
    virtual = "INSERT INTO sqlite_schema VALUES('table', 'f', 'f', 0, 'CREATE VIRTUAL TABLE f');"
    code, printed = commands.run("sql", commands.volume, typed=dump.format(virtual))
    assert code == 1 and "fencepost import" in printed
    sequence = """CREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq);
        DELETE FROM sqlite_sequence; INSERT INTO sqlite_sequence VALUES('items', 7);"""
    commands.values(dump.format(sequence))
    assert commands.values("INSERT INTO items DEFAULT VALUES RETURNING id") == [8]


def test_one_long_value_widens_no_other_line(commands):
    _, printed = commands.run("sql", commands.volume, "VALUES (zeroblob(9000), 1), ('tea', 2)")
    assert printed.splitlines()[-1] == "tea      2"


def test_a_query_of_the_past_leaves_out_a_shop_that_was_deleted_then(commands, cluster, volume):
    for shop in "open", "closed":
        cluster.run("sql", f"{volume}-{shop}", SHOP)
    cluster.run("delete", f"{volume}-closed")
    then = json.loads(cluster.run("log", f"{volume}-closed", "--json").splitlines()[-1])["time"]
    cluster.run("sql", f"{volume}-closed", SHOP)
    ran = commands.run("sql", "--prefix", volume, "--time", then, CENTS)
    assert ran == (0, f"volume\tcents\n{volume}-open\t100\n")


def test_a_refusal_names_what_would_work(commands, guarded, volume):
    commands.values(SHOP)
    code, printed = commands.run("sql", "--prefix", volume, RAISE)
    assert code == 1 and "fencepost migrate" in printed and "fork" not in printed
    commands.env = guarded.env | {"FENCEPOST_NODE": guarded.urls[0]}
    token = guarded.run("token", "--volume", volume).strip()
    code, printed = commands.run("status", volume, "--token", token)
    assert code == 1 and "--all" in printed


def test_a_transaction_of_several_requests_may_follow_a_change_of_the_schema(commands):
    rows = f"INSERT INTO t VALUES ('{'x' * 10_000}', 1);\n" * 150
    script = f"CREATE TABLE t(a); ALTER TABLE t ADD b; BEGIN;\n{rows}COMMIT;"
    commands.values(script)
    assert commands.values("SELECT sum(b) FROM t") == [150]


BLOCKS = [("BEGIN;", "COMMIT;"), ("BEGIN IMMEDIATE;", "END;"), ("SAVEPOINT s;", "RELEASE s;")]


@pytest.mark.parametrize(("begin", "commit"), BLOCKS)
@pytest.mark.parametrize("copy", [MOVE, f"BEGIN; <pause> {MOVE} COMMIT;"], ids=["lone", "paused"])
def test_or_a_copy_of_what_it_clears(commands, copy, begin, commit):
    move = f"DELETE FROM prices; <pause> INSERT INTO prices SELECT * FROM kept; {commit}"
    assert run_with_pauses(commands, f"{copy} {begin} {move}") == (0, "")


@pytest.mark.parametrize(("begin", "commit"), BLOCKS)
def test_but_it_fails_if_a_sale_comes_between_their_requests(commands, cluster, begin, commit):
    commands.values(f"{SHOP}; CREATE TABLE kept(cents);")

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if b"DELETE" in body:
                commands.values(RAISE)
            with urlopen(cluster.urls[0] + self.path, body, timeout=60) as answer:
                self.send_response(answer.status)
                self.end_headers()
                self.wfile.write(answer.read())

    with HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        script = f"{MOVE} {begin} DELETE FROM prices;\n{commit.rstrip(';')}"
        node = f"http://127.0.0.1:{proxy.server_port}"
        code, printed = commands.run("sql", commands.volume, script, "--node", node)
        proxy.shutdown()
    assert code == 1 and "first statement committed" in printed, printed
    assert (commands.values(CENTS), commands.values("SELECT * FROM kept")) == ([101], [100])


@pytest.mark.parametrize(
    "first", [MOVE, "CREATE TABLE new(n); ALTER TABLE new ADD vat;"], ids=["copy", "schema"]
)
def test_an_error_is_told_though_its_transaction_cannot_have_its_own_request(commands, first):
    script = f"{first} BEGIN; DELETE FROM prices;\nSELECT * FROM nowhere;\nROLLBACK;"
    code, errors = run_with_pauses(commands, script)
    assert code == 1 and "line 2" in errors and "nowhere" in errors and "stays saved" in errors
