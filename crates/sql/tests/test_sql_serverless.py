"""Turso's serverless drivers, which forget their baton at any status but 200."""

import json
import subprocess
from itertools import product
from pathlib import Path

import pytest
import turso_serverless
from hrana import ITEMS, RICE, SELL, SHOP, TEA, SqlError, Stream, naming
from turso_serverless import OperationalError


def test_the_javascript_driver(guarded, volume):
    env = {**guarded.env, "NODE_EXTRA_CA_CERTS": guarded.env["FENCEPOST_CA_FILE"]}
    env["URL"] = f"{guarded.urls[0]}/v1/volumes/{volume}/sql/"
    command, here = ["node", "serverless.test.js"], Path(__file__).parent
    done = subprocess.run(command, cwd=here, env=env, capture_output=True)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()


def test_the_python_driver_cannot_save_the_rest_of_a_failed_sale(cluster, volume, till):
    db = turso_serverless.connect(f"{cluster.urls[1]}/v1/volumes/{volume}/sql/")
    db.execute("BEGIN")
    db.execute(TEA)
    till.run(SELL)
    with pytest.raises(OperationalError, match="SQLITE_BUSY"):
        db.execute(SELL)
    with pytest.raises(OperationalError, match="STREAM_EXPIRED"):
        db.execute(RICE)
    with pytest.raises(OperationalError, match="STREAM_EXPIRED"):
        db.commit()
    db.rollback()
    with db:
        db.execute(SELL)
    assert till.run(ITEMS, TEA) == [[("tea",)], [(8,)]]


def test_every_refusal_hands_back_a_baton_that_cannot_commit(start_cluster, volume):
    cluster = start_cluster(nodes=1)
    own, others = (cluster.run("token", "--volume", it, "--write").strip() for it in (volume, "x"))
    till = Stream(cluster.urls[0], volume, own).script(SHOP)
    tokens = {"INVALID": own, "UNAUTHENTICATED": None, "FORBIDDEN": others}
    for route, code in product(["v2/pipeline", "v3/pipeline", "v3/cursor"], tokens):
        till.run("BEGIN", SELL)
        till.token = tokens[code]
        with pytest.raises(SqlError, match=code) as refusal:
            till.post(route, b'{"baton": "%s", "requests": [NaN]}' % till.baton.encode())
        assert refusal.value.status == 200
        till.token, till.baton = own, refusal.value.body["baton"]
        with pytest.raises(SqlError, match="STREAM_EXPIRED"):
            till.run(RICE, "COMMIT")
    assert till.run(ITEMS, TEA) == [[("tea",)], [(10,)]]


@pytest.mark.parametrize(
    ("sql", "code", "status"),
    [
        ("SELECT 9e999", "INVALID", 400),
        (naming("a"), "ALREADY_SAVED", 409),
        (naming("b", base=9), "OUTCOME_UNKNOWN", 504),
    ],
)
def test_a_request_without_a_stream_keeps_its_status(till, stream, sql, code, status):
    till.run("BEGIN", naming("a"), "COMMIT")
    requests = ({"type": "execute", "stmt": {"sql": it}} for it in ("BEGIN", sql))
    with pytest.raises(SqlError, match=code) as refusal:
        stream().send(*requests, {"type": "close"})
    assert refusal.value.status == status


def test_the_refusal_of_a_streams_first_request_has_a_baton(till, stream):
    """The shell of 0.4 takes one without for the answer of something that is no node."""
    new = stream()
    with pytest.raises(SqlError, match="INVALID") as refusal:
        new.run("BEGIN", SELL, "SELECT 9e999")
    new.baton = refusal.value.body["baton"]
    assert new.baton and new.one(TEA) == 10


def test_a_rollback_does_not_call_a_commit_in_doubt_unsaved(start_cluster, volume):
    cluster = start_cluster(nodes=1)
    token = cluster.run("token", "--all", "--write").strip()
    till = Stream(cluster.urls[0], volume, token).script(SHOP)
    till.run("BEGIN", SELL)
    baton = till.baton
    till.run("COMMIT")
    till.baton = baton
    with pytest.raises(SqlError, match="OUTCOME_UNKNOWN") as refusal:
        till.run("COMMIT")
    till.baton, till.token = refusal.value.body["baton"], None
    with pytest.raises(SqlError, match="OUTCOME_UNKNOWN"):
        till.run("ROLLBACK")


def test_the_python_driver_reads_a_text_with_other_ends_of_lines(cluster, volume):
    db = turso_serverless.connect(f"{cluster.urls[0]}/v1/volumes/{volume}/sql/")
    name = "thé\u2028vert\u2029\x85"
    assert db.execute("SELECT ?", [name]).fetchall() == [(name,)]


def test_nothing_commits_by_itself_if_the_begin_after_a_rollback_is_refused_too(till):
    def refuse(*statements):
        requests = [{"type": "execute", "stmt": it} for it in statements]
        with pytest.raises(SqlError) as refusal:
            till.post(
                "v3/pipeline", json.dumps({"baton": till.baton, "requests": requests}).encode()
            )
        till.baton = refusal.value.body["baton"]
        return refusal.value.code

    till.run("BEGIN", SELL)
    # A node marks the baton so when it refuses a ROLLBACK.
    till.baton = f"~~{till.baton}"
    for _ in range(2):
        assert refuse({"sql": "BEGIN"}, {"sql_id": 1}) == "INVALID"
        assert refuse({"sql": RICE}) == "STREAM_EXPIRED"
    till.run("BEGIN")
    till.run(SELL, "COMMIT")
    assert till.run(ITEMS, TEA) == [[("tea",)], [(9,)]]


def test_the_compat_driver_saves_no_rest_of_a_rolled_back_sale(cluster, volume, till):
    script = f"""import {{ createClient }} from "@tursodatabase/serverless/compat";
        const client = createClient({{ url: "{cluster.urls[0]}/v1/volumes/{volume}/sql/" }});
        const sale = await client.transaction("write");
        for (const sql of ["INSERT OR ROLLBACK INTO stock VALUES ('tea', 1)", "{SELL}"])
            await sale.execute(sql).catch(() => {{}});
        await sale.rollback().catch(() => {{}});"""
    command = ["node", "--input-type=module", "--eval", script]
    subprocess.run(command, cwd=Path(__file__).parent, check=True)
    assert till.one(TEA) == 10
