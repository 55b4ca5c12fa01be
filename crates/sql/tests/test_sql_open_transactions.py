"""What `fencepost status SHOP` shows of open transactions, and how an operator ends one."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hrana import SELL, SHOP, TEA, SqlError, Stream

from fencepost import dbapi


def test_an_operator_sees_who_waits_for_whom_and_ends_the_holder(cluster, volume, mode):
    holder = Stream(cluster.urls[0], volume).script(SHOP)
    holder.run("BEGIN IMMEDIATE", TEA, SELL)

    def listed(statement):
        status = json.loads(cluster.run("status", volume, "--json", "--node", cluster.urls[1]))
        return [it for it in status["transactions"] if it["statement"] == statement]

    def await_waiter():
        while not (found := [it for it in listed(read) if it["waits_for"]]):
            pass
        return found

    read = "SELECT count FROM stock WHERE item = ?"
    with ThreadPoolExecutor(2) as pool:
        waiter = Stream(cluster.urls[0], volume)
        answer, seen = pool.submit(waiter.run, "BEGIN IMMEDIATE", TEA), pool.submit(await_waiter)
        while not seen.done():
            holder.run(SELL)
            time.sleep(0.02)
        [held] = listed("UPDATE stock SET count = count - ? WHERE item = ?")
        assert seen.result()[0]["waits_for"] == [held["id"]]
        assert (held["is_concurrent"], held["subject"]) == (mode == "concurrent", None)
        assert held["id"] in cluster.run("status", volume)
        ended = cluster.run("status", volume, "--end", held["id"], "--node", cluster.urls[2])
        assert ended == "It is rolled back.\n"
        assert answer.result()[1] == [(10,)]
    with pytest.raises(SqlError, match="TRANSACTION_ENDED"):
        holder.run("COMMIT")
    waiter.run("COMMIT")
    assert not listed(read)
    with pytest.raises(AssertionError, match=r"no transaction .* is open"):
        cluster.run("status", volume, "--end", held["id"])


@pytest.mark.parametrize("rest", [[], [SELL]])
def test_the_python_driver_does_not_replay_what_an_operator_has_ended(cluster, volume, till, rest):
    db = dbapi.connect(volume, cluster.urls)
    db.execute(SELL)
    [held] = json.loads(cluster.run("status", volume, "--json"))["transactions"]
    cluster.run("status", volume, "--end", held["id"])
    with pytest.raises(dbapi.OperationalError, match="an operator has ended"):
        for sql in rest:
            db.execute(sql)
        db.commit()
    db.rollback()
    assert db.execute(TEA).fetchall() == [(10,)]
    db.close()


def test_only_a_token_that_writes_all_may_end_a_transaction(guarded, monkeypatch):
    monkeypatch.setitem(guarded.env, "FENCEPOST_TOKEN", guarded.run("token", "--all").strip())
    with pytest.raises(AssertionError, match="token"):
        guarded.run("status", "shop", "--end", "1")
