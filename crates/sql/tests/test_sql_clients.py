"""libSQL's own clients, and the shell."""

import json
import os
import pty
import subprocess
from pathlib import Path

import libsql
import pytest
from hrana import SELL, SHOP, TEA


def url(node, volume):
    return f"{node}/v1/volumes/{volume}/sql/"


def test_the_javascript_client(guarded, volume):
    here = Path(__file__).parent
    assert (here / "node_modules").exists(), f"run `npm install` in {here}"
    # The second URL lacks its final slash.
    urls = ",".join(url(node, volume) for node in guarded.urls).removesuffix("/")
    env = {**guarded.env, "URLS": urls, "NODE_EXTRA_CA_CERTS": guarded.env["FENCEPOST_CA_FILE"]}
    done = subprocess.run(["node", "client.test.js"], cwd=here, env=env, capture_output=True)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()


def test_the_python_client_sends_a_transaction_again(cluster, volume):
    db = libsql.connect(url(cluster.urls[0], volume))
    db.executescript(SHOP)

    def sell(id):
        db.execute("BEGIN IMMEDIATE")
        db.execute("SELECT fencepost_id(?)", (id,))
        db.execute(SELL)
        db.commit()

    first, second = (db.execute("SELECT fencepost_new_id()").fetchall()[0][0] for _ in range(2))
    sell(first)
    with pytest.raises(ValueError, match="ALREADY_SAVED"):
        sell(first)
    db.rollback()
    sell(second)
    assert db.execute(TEA).fetchall() == [(8,)]


def test_the_python_client(cluster, volume):
    db, other = (libsql.connect(url(node, volume)) for node in cluster.urls[:2])
    db.executescript(SHOP)
    rows = [("rice", 2**62), ("oil", 1.5), ("salt", None), ("thé", b"\0\xff")]
    db.executemany("INSERT INTO stock VALUES (?, ?)", rows)
    assert db.in_transaction and other.execute("SELECT count(*) FROM stock").fetchone() == (1,)
    db.commit()
    assert other.execute("SELECT * FROM stock WHERE rowid > 1").fetchall() == rows

    assert db.execute("INSERT INTO stock VALUES ('jam', 1)").lastrowid == 6
    assert db.execute(SELL).rowcount == 1
    db.rollback()
    assert other.execute(TEA).fetchall() == [(10,)]
    with pytest.raises(ValueError, match="no such table: shelves"):
        db.execute("SELECT * FROM shelves")

    other.execute("ALTER TABLE stock ADD price")
    described = db.execute("SELECT * FROM stock").description
    assert [column[0] for column in described] == ["item", "count", "price"]


def test_the_python_client_goes_on_after_a_lost_transaction(cluster, volume, till):
    db = libsql.connect(url(cluster.urls[1], volume))
    db.execute("BEGIN")
    assert db.execute(TEA).fetchall() == [(10,)]
    till.run(SELL)
    with pytest.raises(ValueError, match="SQLITE_BUSY"):
        db.execute(SELL)
    db.rollback()
    db.execute(SELL)
    db.commit()
    assert till.one(TEA) == 8


@pytest.fixture
def shell(binary, cluster, volume):
    def shell(*arguments, script=b""):
        command = [binary, "sql", volume, "--node", cluster.urls[0], *arguments]
        done = subprocess.run(command, input=script, env=cluster.env, capture_output=True)
        return done.returncode, done.stdout.decode(), done.stderr.decode()

    return shell


def test_the_shell_runs_a_script_as_an_editor_saves_it(shell):
    script = """\ufeff-- A shop; with one trigger.
        CREATE TABLE stock(item, count); CREATE TABLE sales(item);;
        CREATE TRIGGER sold AFTER INSERT ON sales BEGIN
            UPDATE stock SET count = count - 1;
        END;
        INSERT INTO stock VALUES ('tea; \x1b[2J', 10); INSERT INTO sales VALUES (x'00ff');
        .tables
        SELECT * FROM stock"""
    printed = "name\nsales\nstock\nitem            count\ntea; \\u{1b}[2J  9\n"
    assert shell(script=script.replace("\n", "\r\n").encode()) == (0, printed, "")
    assert "BEGIN\n            UPDATE stock" in shell(".schema")[1]
    _, printed, _ = shell("--json", "SELECT item, 1.5 AS price FROM sales")
    assert json.loads(printed) == {"item": "x'00ff'", "price": 1.5}


def test_the_shell_stops_at_an_error_and_leaves_nothing_open(shell, till):
    code, _, error = shell(f"BEGIN; {SELL}; SELECT * FROM shelves; COMMIT;")
    assert (code, error) == (1, "Error: no such table: shelves\n")
    code, _, error = shell(f"BEGIN; {SELL}")
    assert code == 1 and "rolled back" in error
    assert till.one(TEA) == 10


@pytest.fixture
def prompt(binary, cluster, volume):
    """Types lines on a terminal, between a setting and a look at that setting."""

    def prompt(*typed):
        keys, terminal = pty.openpty()
        lines = ["PRAGMA foreign_keys = OFF;", *typed, "PRAGMA foreign_keys;", ".quit\n"]
        os.write(keys, "\n".join(lines).encode())
        command = [binary, "sql", volume, "--node", cluster.urls[0]]
        done = subprocess.run(command, stdin=terminal, env=cluster.env, capture_output=True)
        os.close(keys)
        os.close(terminal)
        assert done.stdout.split() == [b"foreign_keys", b"0"]
        return done.stderr.decode()

    return prompt


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
@pytest.mark.parametrize(
    "start", [f"BEGIN;\n{SELL};\nSELECT 9e999;", f"BEGIN; {SELL}; SELECT 9e999;"]
)
def test_the_prompt_runs_nothing_of_a_transaction_that_has_failed(prompt, till, start, ending):
    told = prompt(start, f"{SELL};", f"{ending};")
    assert "nothing runs until you type ROLLBACK" in told
    assert ("the transaction had failed" in told) == (ending == "COMMIT")
    assert till.one(TEA) == 10


@pytest.mark.parametrize(("ending", "refusals"), [("COMMIT", 2), ("ROLLBACK", 1)])
def test_nor_of_one_that_an_error_has_rolled_back(prompt, till, ending, refusals):
    clash = "INSERT OR ROLLBACK INTO stock VALUES ('tea', 1);"
    told = prompt("BEGIN;", f"{SELL};", clash, f"{SELL};", f"{ending};")
    assert told.count("has rolled this transaction back; send ROLLBACK") == refusals
    assert till.one(TEA) == 10


def test_the_python_client_raises_a_refusal_of_its_commit(cluster, volume, till):
    db = libsql.connect(url(cluster.urls[0], volume))
    db.execute(SELL)
    db.execute(TEA).fetchall()
    # This waits until the silent transaction has expired.
    till.run(SELL)
    with pytest.raises(ValueError, match="kept other writers waiting"):
        db.commit()
    db.rollback()
    assert db.execute(TEA).fetchall() == [(9,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="libSQL sends it as a double")
def test_the_python_client_keeps_a_long_integer(cluster, volume):
    db = libsql.connect(url(cluster.urls[0], volume))
    assert db.execute("SELECT ?", (2**53 + 1,)).fetchall() == [(2**53 + 1,)]
