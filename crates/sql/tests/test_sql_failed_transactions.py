"""After a transaction has failed, a stream writes nothing until a ROLLBACK or a new transaction."""

import json
import subprocess
from pathlib import Path

import libsql
import pytest
import turso_serverless
from hrana import ITEMS, RICE, SELL, TEA, SqlError

TWIN = "INSERT INTO stock VALUES ('tea', 1)"
CLASH = "INSERT OR ROLLBACK INTO stock VALUES ('tea', 1)"
# It fails its transaction's COMMIT.
ORPHAN = "INSERT INTO sales VALUES ('jam')"


@pytest.fixture
def till(till):
    return till.script("CREATE TABLE sales(item REFERENCES stock DEFERRABLE INITIALLY DEFERRED)")


def execute(sql):
    return {"type": "execute", "stmt": {"sql": sql}}


def script(*statements):
    return {"type": "sequence", "sql": ";".join(statements)}


def store(sql):
    return {"type": "store_sql", "sql_id": 1, "sql": sql}


def steps(*statements):
    """Each runs if the last has succeeded. A number stands for a stored text."""
    made = [{"stmt": {"sql_id" if it == 1 else "sql": it}} for it in statements]
    for at, step in enumerate(made[1:]):
        step["condition"] = {"type": "ok", "step": at}
    return {"steps": made}


def batch(*statements):
    return {"type": "batch", "batch": steps(*statements)}


def send(till, route, **body):
    """It passes over the errors of statements, as some programs do."""
    answer = till.post(route, json.dumps({"baton": till.baton, **body}).encode())
    assert b"SQLITE_CONSTRAINT" in answer
    till.baton = json.loads(answer.splitlines()[0])["baton"]


def refuses_writes(till):
    for sql in RICE, "SAVEPOINT b", "COMMIT", "PRAGMA user_version = 1":
        with pytest.raises(SqlError, match=r"SQLITE_ABORT_ROLLBACK.*send ROLLBACK"):
            till.run(sql)
        assert till.one(TEA) == 10


FAILURES = {
    "conflict": [execute("BEGIN"), execute(SELL), execute(CLASH), execute(RICE)],
    "conflict in a savepoint": [script("SAVEPOINT a", SELL), script(CLASH)],
    "script": [script("BEGIN", SELL, TWIN, "COMMIT")],
    "script without an end": [script("BEGIN", SELL, TWIN)],
    "script's commit": [script("BEGIN", SELL, ORPHAN, "COMMIT")],
    "script's release": [script("SAVEPOINT a", SELL, ORPHAN, "RELEASE a")],
    "script's second": [execute("BEGIN"), script("COMMIT", "BEGIN", SELL, TWIN, "COMMIT")],
    "stored script": [store(f"BEGIN; {SELL}; {TWIN}; COMMIT"), {"type": "sequence", "sql_id": 1}],
    "batch": [batch("BEGIN", SELL, TWIN, "COMMIT")],
    "batch's release": [batch("SAVEPOINT a", SELL, ORPHAN, "RELEASE a")],
    "batch's stored end": [store("END"), batch("BEGIN", SELL, TWIN, 1)],
}


@pytest.mark.parametrize("version", ["v2", "v3"])
@pytest.mark.parametrize("requests", FAILURES.values(), ids=FAILURES)
def test_nothing_is_written_until_the_rollback(till, stream, version, requests):
    send(till, f"{version}/pipeline", requests=requests)
    refuses_writes(till)
    till.run("ROLLBACK", SELL)
    assert stream().run(ITEMS, TEA) == [[("tea",)], [(9,)]]


@pytest.mark.parametrize("failing", [TWIN, CLASH, ORPHAN])
def test_nor_after_a_cursor_until_the_next_transaction(till, stream, failing):
    send(till, "v3/cursor", batch=steps("BEGIN", SELL, failing, "COMMIT"))
    refuses_writes(till)
    for sql in "BEGIN", SELL, "COMMIT", SELL:
        till.run(sql)
    assert stream().run(ITEMS, TEA) == [[("tea",)], [(8,)]]


def test_a_lone_begin_after_a_refusal_saves_no_rest(till, stream):
    """That refusal has told the driver nothing, so the BEGIN may be its own."""
    send(till, "v3/pipeline", requests=FAILURES["conflict"])
    with pytest.raises(SqlError, match="INVALID") as refusal:
        till.run("SELECT 9e999")
    till.baton = refusal.value.body["baton"]
    till.run("BEGIN")
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        till.run(RICE, "COMMIT")
    assert stream().run(ITEMS, TEA) == [[("tea",)], [(10,)]]


@pytest.mark.parametrize(
    "requests",
    [
        [batch("BEGIN", SELL, TWIN)],
        [batch("BEGIN", SELL, "SAVEPOINT a", TWIN, "RELEASE a")],
        [execute("BEGIN"), script(SELL, TWIN, "COMMIT")],
        [execute("BEGIN"), batch(SELL, TWIN, "COMMIT")],
    ],
    ids=["a driver's BEGIN", "inner savepoint", "script", "batch"],
)
def test_a_program_may_handle_an_error_in_its_own_transaction(till, stream, requests):
    send(till, "v3/pipeline", requests=requests)
    till.run(RICE, "COMMIT")
    assert stream().run(ITEMS, TEA) == [[("tea",), ("rice",)], [(9,)]]


@pytest.mark.parametrize("driver", [libsql, turso_serverless])
def test_no_python_driver_begins_anew_for_the_rest_of_a_rolled_back_sale(till, driver):
    db = driver.connect(f"{till.node}/v1/volumes/{till.volume}/sql/")
    db.execute(SELL)
    with pytest.raises(Exception, match="UNIQUE"):
        db.execute(CLASH)
    for write in RICE, f"{RICE} RETURNING item":
        with pytest.raises(Exception, match="send ROLLBACK"):
            db.execute(write).fetchall()
    db.rollback()
    db.execute(SELL)
    db.commit()
    assert till.run(ITEMS, TEA) == [[("tea",)], [(9,)]]


def with_compat_driver(till, program):
    start = f"""import {{ createClient }} from "@tursodatabase/serverless/compat";
        const db = createClient({{ url: "{till.node}/v1/volumes/{till.volume}/sql/" }});
        const tell = (work) => work.then(() => "ok", (it) => it.code).then(console.log);"""
    command = ["node", "--input-type=module", "--eval", start + program]
    return subprocess.check_output(command, cwd=Path(__file__).parent, text=True).split()


def test_the_compat_driver_reports_no_sale_that_a_failed_script_swallows(till):
    program = f"""await tell(db.executeMultiple("BEGIN; {SELL}; {TWIN}; COMMIT"));
        await tell(db.execute("{RICE}"));
        await tell(db.batch(["{SELL}"]));
        await tell(db.execute("{SELL}"));"""
    assert with_compat_driver(till, program) == ["SQLITE_CONSTRAINT", "SQLITE_ABORT", "ok", "ok"]
    assert till.run(ITEMS, TEA) == [[("tea",)], [(8,)]]


def test_the_compat_driver_saves_no_value_under_another_name(till):
    sale = (
        """{ sql: "INSERT INTO stock VALUES (:item, :count)", args: { count: 2, item: "jam" } }"""
    )
    assert with_compat_driver(till, f"await tell(db.execute({sale}))") == ["ARGS_INVALID"]
    assert till.run(ITEMS) == [[("tea",)]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the request is a right program's")
def test_the_compat_driver_saves_no_value_under_another_number(till):
    sale = """{ sql: "INSERT INTO stock VALUES (?1, ?2)", args: { "?2": 2, "?1": "jam" } }"""
    with_compat_driver(till, f"await tell(db.execute({sale}))")
    assert (2,) not in till.run(ITEMS)[0]
