"""After a request that was refused or got no answer, no part of its transaction is saved alone."""

import json
import socket
import time
from contextlib import suppress
from urllib.parse import urlsplit

import libsql
import pytest
import turso_serverless
from hrana import ITEMS, RICE, SELL, SHOP, TEA, SqlError

INFINITE = "SELECT 9e999"


def execute(sql, **more):
    return {"type": "execute", "stmt": {"sql": sql, **more}}


def store(sql):
    return {"type": "store_sql", "sql_id": 1, "sql": sql}


def guarded_batch(*statements):
    """It rolls back if its last statement fails."""
    steps = [{"stmt": {"sql": sql}} for sql in (*statements, "ROLLBACK")]
    steps[-1]["condition"] = {"type": "error", "step": len(statements) - 1}
    return {"type": "batch", "batch": {"steps": steps}}


def refuse(till, *requests, match=None):
    """Sends a request that fails as a whole, and goes on with the baton of its refusal."""
    with pytest.raises(SqlError, match=match) as refusal:
        till.send(*requests)
    till.baton = refusal.value.body["baton"]


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize(
    "after",
    [{"type": "describe", "sql": "COMMIT"}, {"type": "get_autocommit"}, execute(SELL)],
    ids=lambda it: it["type"],
)
def test_no_request_after_a_saved_commit_is_told_to_run_it_again(cluster, till, node, after):
    till.run("BEGIN", SELL)
    baton = till.baton
    till.run("COMMIT")
    till.baton, till.node = baton, cluster.urls[node]
    for _ in "as it was", "marked as in doubt":
        refuse(till, after, match=r"OUTCOME_UNKNOWN.* at LSN 2;")


def test_a_baton_whose_lsn_is_past_the_head_is_not_called_expired(till):
    """So is one of release 0.3, where that part was random."""
    for _ in range(3):
        till.run(SELL)
    till.run("BEGIN", SELL)
    baton = till.baton
    till.run("COMMIT")
    till.volume += "-younger"
    till.script(SHOP).baton = baton
    refuse(till, execute("COMMIT"), match="OUTCOME_UNKNOWN")


@pytest.mark.parametrize("way_out", [["ROLLBACK", SELL], ["BEGIN", SELL, "COMMIT"]])
@pytest.mark.parametrize(
    "first",
    [
        [execute("BEGIN IMMEDIATE"), execute(SELL), execute(INFINITE)],
        [{"type": "sequence", "sql": f"{TEA}; SAVEPOINT a; {SELL}; SELECT fencepost_id(1)"}],
        [execute("BEGIN"), execute("SELECT ?", args=[{"type": "float", "value": None}])],
        [execute("BEGIN"), execute(SELL + " " * (17 << 20))],
        [store(INFINITE), execute("BEGIN"), execute(None, sql_id=1)],
        [execute("BEGIN"), execute(INFINITE), store("COMMIT")],
        [guarded_batch("BEGIN", INFINITE)],
    ],
    ids=["run", "script", "undecoded", "unread", "stored", "stored commit", "conditional"],
)
def test_nothing_commits_by_itself_after_a_refused_begin(till, first, way_out):
    refuse(till, *first)
    for sql in RICE, "SAVEPOINT b", "COMMIT":
        assert till.one(TEA) == 10
        refuse(till, execute(sql), match="STREAM_EXPIRED")
    till.run(*way_out)
    assert till.run(ITEMS, TEA) == [[("tea",)], [(9,)]]


@pytest.mark.parametrize("last", [execute(INFINITE), {"type": "?"}], ids=["run", "undecoded"])
@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
def test_nor_on_a_new_stream(till, stream, last, begin):
    refuse(new := stream(1), execute("BEGIN IMMEDIATE"), execute(SELL), last)
    for sql in begin, "ROLLBACK":
        refuse(new, execute(RICE), match="STREAM_EXPIRED")
        new.run(sql)
    new.run(RICE)


@pytest.mark.parametrize(
    "requests",
    [
        [execute("BEGIN"), execute(INFINITE), execute("COMMIT")],
        [execute("BEGIN IMMEDIATE;"), {"type": "?"}],
        [execute("SELECT 'begin'" + " " * (17 << 20))],
    ],
    ids=["a batch", "a lone BEGIN", "the word"],
)
def test_a_refusal_that_cuts_no_transaction_needs_no_rollback(till, requests):
    refuse(till, *requests)
    assert till.one(f"{SELL} RETURNING count") == 9


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize("fate", ["stalls", "breaks"])
def test_a_commit_is_refused_after_a_request_that_came_in_part(cluster, till, stream, node, fate):
    till.run("BEGIN", TEA)
    till.node = cluster.urls[node]
    body = json.dumps({"baton": till.baton, "requests": [execute(SELL)]})
    head = f"POST /v1/volumes/{till.volume}/sql/v3/pipeline HTTP/1.1\r\nHost: localhost\r\n"
    with socket.create_connection(("127.0.0.1", urlsplit(till.node).port)) as cut:
        cut.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body[:-9]}".encode())
        # Nothing tells a client that a node has read a part of its request.
        time.sleep(1)
        if fate == "breaks":
            cut.close()
        with pytest.raises(SqlError, match="STREAM_EXPIRED"):
            till.run(RICE, "COMMIT")
    assert stream().run(ITEMS, TEA) == [[("tea",)], [(10,)]]


def test_a_commit_is_refused_after_a_request_whose_answer_was_lost(till, stream):
    till.run("BEGIN", SELL)
    baton = till.baton
    till.run(RICE)
    till.baton = baton
    refuse(till, execute("COMMIT"), match="STREAM_EXPIRED")
    assert stream().run(ITEMS, TEA) == [[("tea",)], [(10,)]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the driver drops its baton")
def test_a_serverless_driver_saves_no_half_of_a_sale_after_a_broken_connection(
    cluster, volume, till, monkeypatch
):
    def refuse_connection(*_):
        raise ConnectionResetError

    db = turso_serverless.connect(f"{cluster.urls[0]}/v1/volumes/{volume}/sql/")
    db.execute("BEGIN")
    with monkeypatch.context() as broken, pytest.raises(turso_serverless.Error):
        broken.setattr(socket.socket, "sendall", refuse_connection)
        db.execute(SELL)
    with suppress(turso_serverless.Error):
        db.execute(RICE)
        db.commit()
    assert till.run(ITEMS) == [[("tea",)]]


@pytest.mark.parametrize("driver", [libsql, turso_serverless])
def test_a_drivers_own_begin_does_not_save_the_rest_of_a_refused_script(cluster, till, driver):
    db = driver.connect(f"{cluster.urls[0]}/v1/volumes/{till.volume}/sql/")
    with pytest.raises(Exception, match="INVALID"):
        db.cursor().executescript(f"BEGIN; {SELL}; SELECT fencepost_id(1);")
    with pytest.raises(Exception, match="STREAM_EXPIRED"):
        db.execute(RICE)
        db.commit()
    db.rollback()
    db.execute(SELL)
    db.commit()
    assert till.run(ITEMS, TEA) == [[("tea",)], [(9,)]]


def test_a_stream_goes_on_after_a_refused_batch_that_has_its_commit(till):
    refuse(till, guarded_batch("BEGIN", INFINITE, "COMMIT"))
    assert till.run(SELL, TEA) == [[], [(9,)]]


def test_a_savepoint_whose_stream_the_python_client_closes_is_refused(till):
    db = libsql.connect(f"{till.node}/v1/volumes/{till.volume}/sql/", isolation_level=None)
    with pytest.raises(ValueError, match="closes its stream"):
        db.execute("SAVEPOINT sale")
    with pytest.raises(ValueError, match="closes its stream"):
        db.cursor().executescript(f"SAVEPOINT sale; {SELL}")


def test_the_python_client_writes_on_after_the_failed_commit_of_a_whole_script(till):
    till.run("CREATE TABLE sales(item REFERENCES stock DEFERRABLE INITIALLY DEFERRED)")
    db = libsql.connect(f"{till.node}/v1/volumes/{till.volume}/sql/", isolation_level=None)
    with pytest.raises(ValueError, match="FOREIGN KEY"):
        db.cursor().executescript("BEGIN; INSERT INTO sales VALUES ('rice'); COMMIT")
    db.execute(SELL)
    assert till.one(TEA) == 9


def test_the_python_client_saves_no_rest_of_a_transaction_whose_commit_failed(till):
    till.run("CREATE TABLE sales(item REFERENCES stock DEFERRABLE INITIALLY DEFERRED)")
    db = libsql.connect(f"{till.node}/v1/volumes/{till.volume}/sql/")
    sale = "INSERT INTO sales VALUES ('rice')"
    db.execute(sale)
    with pytest.raises(ValueError, match="FOREIGN KEY"):
        db.commit()
    with pytest.raises(ValueError, match="STREAM_EXPIRED"):
        db.execute(RICE)
    db.rollback()
    db.execute(RICE)
    db.execute(sale)
    db.commit()
    assert till.run(ITEMS, "SELECT * FROM sales") == [[("tea",), ("rice",)], [("rice",)]]
