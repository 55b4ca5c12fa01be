"""A transaction with an id applies once, and nodes settle what a lost sequencer was running."""

import json
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from concurrent.futures import TimeoutError as FutureTimeout
from contextlib import suppress
from itertools import count
from pathlib import Path

import pytest
from hrana import SELL, SHOP, TEA, SqlError, naming, sequencer

# Two tills could both use the first three, and a node could not tell how old any of them is.
BARE_IDS = ["1", "'1'", "'1-1'", "'till-4/17'", "'00000001-9abc-4def-8123-456789abcdef'"]
PADDED = [f"'0-{17:032}'", "'0-00000000-0000-0000-0000-000000000011'"]
TOO_LONG = "'0-' || hex(randomblob(32))"


def sale(id, begin="BEGIN"):
    return begin, naming(id), SELL, "COMMIT"


def saved_at(till, *statements):
    """The LSN at which an earlier sending of the statements was saved."""
    with pytest.raises(SqlError, match="ALREADY_SAVED") as refusal:
        till.run(*statements)
    assert refusal.value.body["error"] == "already_saved"
    return refusal.value.body["lsn"]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT sale"])
def test_a_resend_through_any_node_names_the_first_sending(till, stream, begin):
    till.run(*sale("é 17", begin))
    till.run(*sale(17, begin))
    till.run(SELL)
    for node in range(3):
        assert saved_at(stream(node), *sale("é 17", begin)) == 2
        assert saved_at(stream(node), SELL, *sale("17", begin)) == 3
    assert till.one(TEA) == 7


def test_new_ids_differ_and_start_at_the_head(till, stream):
    ids = [stream(node).one("SELECT fencepost_new_id()") for node in (0, 0, 1, 2)]
    assert len(set(ids)) == 4 and all(id.startswith("1-") for id in ids)
    sales = [("BEGIN", f"SELECT fencepost_id('{id}')", SELL, "COMMIT") for id in ids]
    for statements in sales:
        till.run(*statements)
    assert [saved_at(stream(1), *statements) for statements in sales] == [2, 3, 4, 5]
    assert till.one("SELECT fencepost_new_id()").startswith("5-")


def test_the_first_commit_of_a_volume_can_have_an_id(stream):
    name = f"SELECT fencepost_id('{stream().one('SELECT fencepost_new_id()')}')"
    stream().script(f"BEGIN; {name}; {SHOP}; COMMIT")
    assert saved_at(stream(1), "BEGIN", name) == 1


def test_an_id_from_past_the_head_saves_nothing_until_the_volume_gets_there(till):
    early = "BEGIN", naming("a", base=2), SELL, "COMMIT"
    for statements in early, ("BEGIN", naming("a", base=2**64 - 1), SELL, "COMMIT"):
        with pytest.raises(SqlError, match=r"OUTCOME_UNKNOWN.* past the volume's head"):
            till.run(*statements)
    till.run(SELL)
    till.run(*early)
    assert saved_at(till, *early) == 3 and till.one(TEA) == 8


def test_an_interactive_transaction_has_an_id_too(till, stream):
    for statement in sale("a"):
        till.run(statement)
    other = stream(1)
    other.run("BEGIN")
    assert saved_at(other, naming("a")) == 2 and till.one(TEA) == 9


@pytest.mark.parametrize("mode", ["serial"])
def test_a_transaction_keeps_other_writers_out_from_its_id_on(till, stream, mode):
    till.run("BEGIN", naming("a"))
    with ThreadPoolExecutor(1) as pool:
        resend = pool.submit(saved_at, stream(1), *sale("a"))
        with pytest.raises(FutureTimeout):
            resend.result(timeout=0.3)
        till.run(SELL, "COMMIT")
    assert resend.result() == 2 and till.one(TEA) == 9


@pytest.mark.parametrize("mode", ["concurrent"])
def test_a_concurrent_transaction_that_a_resend_overtakes_is_not_saved(till, stream, mode):
    till.run("BEGIN", naming("a"))
    stream(1).run(*sale("a"))
    assert saved_at(till, SELL, "COMMIT") == 2 and stream().one(TEA) == 9


def test_only_a_commit_uses_an_id_up_but_any_commit_does(till):
    till.run(*sale("a")[:3], "ROLLBACK")
    with pytest.raises(SqlError, match="SQLITE_CONSTRAINT"):
        till.run(
            *sale("a")[:3], "INSERT OR ROLLBACK INTO stock VALUES ('tea', 1)", "ROLLBACK", SELL
        )
    till.send({"type": "sequence", "sql": ";".join(sale("a")[:3])}, {"type": "close"})
    assert till.one(TEA) == 9
    till.run("BEGIN", naming("a"), "COMMIT")
    assert saved_at(till, *sale("a")) == 3 and till.one(TEA) == 9


@pytest.mark.parametrize(
    ("statements", "cause"),
    [
        ([naming("a"), SELL], "BEGIN one first"),
        (["BEGIN READONLY", naming("a"), "COMMIT", SELL], "may write"),
        ([*sale("a"), *sale("b")], "one id"),
        ([*sale("a"), *sale("a")], "one id"),
        ([*sale("a")[:2], *sale("b")[1:]], "one id"),
        (["BEGIN", f"SELECT ({naming('a')}), ({naming('b')})", SELL, "COMMIT"], "one id"),
        *(
            (["BEGIN", f"SELECT fencepost_id({id})", SELL, "COMMIT"], "SELECT fencepost_new_id")
            for id in [*BARE_IDS, *PADDED, TOO_LONG, "", "''", "NULL", "1.5", "1, 2"]
        ),
        (["BEGIN", "SELECT fencepost_id(fencepost_new_id())", SELL, "COMMIT"], "at each sending"),
    ],
)
def test_a_misused_id_ends_the_request(till, statements, cause):
    with pytest.raises(SqlError, match=cause) as refusal:
        till.run(*statements)
    assert refusal.value.body["error"] == "invalid" and till.one(TEA) == 10
    till.run(*sale("a"))


def test_sendings_at_once_apply_once(till, stream):
    def send(number):
        sender = stream(number % 3)
        try:
            sender.run(*sale(number // 6))
        except SqlError as error:
            assert error.code == "ALREADY_SAVED"
            return False, error.body["lsn"]
        return True, sender.lsn

    with ThreadPoolExecutor(12) as pool:
        answers = list(pool.map(send, range(120)))
    for first in range(0, 120, 6):
        applied, lsns = zip(*answers[first : first + 6], strict=True)
        assert sum(applied) == 1 and len(set(lsns)) == 1
    assert till.one(TEA) == -10


@pytest.mark.parametrize("mode", ["serial"])
def test_a_write_that_ends_past_its_limit_is_not_saved(till, stream, mode):
    """SQLite cannot interrupt a LIKE, which is the last slow step before this statement commits."""
    slow = f"printf('%.500000c', 'a') LIKE '%{'a' * 490}b'"
    till.run("BEGIN IMMEDIATE")
    time.sleep(4.9)
    with pytest.raises(SqlError, match=r"SQLITE_INTERRUPT|STREAM_EXPIRED"):
        till.run("ROLLBACK", f"INSERT INTO stock VALUES ('late', {slow})")
    assert stream().one("SELECT count(*) FROM stock") == 1


@pytest.mark.parametrize("mode", ["concurrent"])
def test_nor_is_a_concurrent_one_whose_last_request_ends_past_its_limit(till, stream, mode):
    endless = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"
    till.run("BEGIN IMMEDIATE", "INSERT INTO stock VALUES ('late', 1)")
    with pytest.raises(SqlError, match="SQLITE_INTERRUPT"):
        till.run(endless, "COMMIT")
    assert stream().one("SELECT count(*) FROM stock") == 1


def test_an_id_outlasts_a_takeover_a_compaction_and_every_cache(own_cluster, stream):
    stream(on=own_cluster).script(SHOP).run(*sale("a"))
    home = own_cluster.nodes.index(sequencer(own_cluster))
    own_cluster.nodes[home].kill()
    survivor = stream((home + 1) % 3, own_cluster)
    assert saved_at(survivor, *sale("a")) == 2
    survivor.run(*sale("b"))
    # Until a lane's floor has passed a commit, a node would find it in the log.
    for _ in range(600):
        with suppress(AssertionError):  # Compaction can delete what `verify` is about to read.
            if json.loads(own_cluster.run("verify", "--json"))["slots"] == 0:
                break
        time.sleep(0.1)
    else:
        pytest.fail("the log is not compacted")
    for node in own_cluster.nodes:
        node.kill()
    own_cluster.nodes[home].start()
    for id, lsn in [("a", 2), ("b", 3)]:
        assert saved_at(stream(home, own_cluster), *sale(id)) == lsn
    assert stream(home, own_cluster).one(TEA) == 8


def test_a_resend_applies_if_the_first_sending_is_lost(unsaved_rice, stream, lane_fault):
    cluster, home = unsaved_rice
    cluster.set_store_faults(lane_fault)
    with ThreadPoolExecutor(2) as pool:
        # Whichever comes second finds the id in a commit that is not saved, and must not say it is.
        sent = [pool.submit(stream(home, cluster).run, *sale("a")) for _ in range(2)]
        for answer in sent:
            with pytest.raises(FutureTimeout):
                answer.result(timeout=0.4)
        cluster.nodes[home].kill()
    cluster.set_store_faults()
    survivor = stream(1 - home, cluster)
    survivor.run(*sale("a"))
    assert survivor.one(TEA) == 9


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("stamp", ["0", "random()"])
def test_other_nodes_settle_what_a_lost_sequencer_was_running(start_cluster, stream, fault, stamp):
    """A sale that is the same at each run gets its results. One that is not has an id."""
    cluster = start_cluster(latency="40-80")
    stream(on=cluster).script("CREATE TABLE sales(id INTEGER PRIMARY KEY, receipt, stamp)")
    victim = sequencer(cluster)
    others = [index for index, node in enumerate(cluster.nodes) if node is not victim]
    rows, receipts, stop = {}, count(), threading.Event()

    def sell(node):
        while not stop.is_set():
            receipt = next(receipts)
            name = "SELECT 1" if stamp == "0" else naming(receipt)
            insert = f"INSERT INTO sales VALUES (NULL, {receipt}, {stamp}) RETURNING id"
            try:
                [(rows[receipt],)] = stream(node, cluster).run("BEGIN", name, insert, "COMMIT")[2]
            except SqlError as error:
                assert (error.code, stamp) == ("ALREADY_SAVED", "random()"), error
                rows[receipt] = error.body["lsn"] - 1

    def await_sales(more):
        goal = len(rows) + more
        while len(rows) < goal and not any(till.done() for till in tills):
            time.sleep(0.05)

    with ThreadPoolExecutor(16) as pool:
        tills = [pool.submit(sell, others[number % 2]) for number in range(16)]
        try:
            await_sales(200)
            getattr(victim, fault)()
            await_sales(100)
            if fault == "pause":
                victim.resume()
                await_sales(100)
        finally:
            stop.set()
    assert [till.result() for till in tills] == [None] * 16
    [saved] = stream(others[0], cluster).run("SELECT receipt, id FROM sales ORDER BY receipt")
    assert saved == sorted(rows.items())


@pytest.mark.parametrize(
    ("twist", "error", "left"),
    [
        ("", "", 8),
        ("await db.batch(sale);", "", 8),
        ('sale[0].args = ["99" + id];', "OUTCOME_UNKNOWN", 9),
    ],
    ids=["new", "saved before", "never found"],
)
def test_the_recipe_of_the_manual_ends(cluster, volume, stream, twist, error, left):
    here = Path(__file__).parent
    manual = (here.parents[2] / "docs/sql.md").read_text()
    start, recipe = re.findall(r"```js\n(.*?)```", manual, re.DOTALL)
    start = start.replace("http://127.0.0.1:7400", cluster.urls[0]).replace("shop-7", volume)
    program = start + recipe.replace("for (", f"{twist} for (")
    command = ["node", "--input-type=module", "--eval", program]
    done = subprocess.run(command, cwd=here, env=cluster.env, capture_output=True, text=True)
    assert (done.returncode, error in done.stderr) == (bool(error), True), done.stderr
    assert stream().one(TEA) == left
