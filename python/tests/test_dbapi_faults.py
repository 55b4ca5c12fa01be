"""Tills sell through the DB-API driver while nodes fail. Their record is then audited."""

import json
import os
import random
import socket
import threading
import time
from base64 import urlsafe_b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, replace
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest
from tests.independent.proxy import Proxy

import fencepost
from fencepost import dbapi

# `DBAPI_FAULTS=long` hits every node three times, each time until all tills have gone on.
IS_LONG = os.environ.get("DBAPI_FAULTS") == "long"
ROUNDS = 3 if IS_LONG else 1
STYLES = ["blind", "counting", "deferred", "lone"] * 3
SCHEMA = [
    "CREATE TABLE sale(id INTEGER PRIMARY KEY, name TEXT, lines INT)",
    "CREATE TABLE line(name TEXT, payload BLOB)",
    "CREATE TABLE counter(kind PRIMARY KEY, value)",
    "INSERT INTO counter VALUES ('lines', 0), ('receipts', 0)",
]


@dataclass
class Sale:
    """One try, with all that its till was told. `lsn` is `None` if that was "not saved"."""

    name: str
    lines: int
    id: int | None = None
    receipt: int | None = None
    lsn: int | None = None


def sell(db, style, sale):
    db.autocommit = style == "lone"
    if style != "lone":
        db.begin("DEFERRED" if style == "deferred" else "IMMEDIATE")
    if style in ("counting", "deferred"):
        [sale.receipt] = db.execute("SELECT value FROM counter WHERE kind = 'receipts'").fetchone()
        db.execute("UPDATE counter SET value = ? WHERE kind = 'receipts'", [sale.receipt + 1])
    sql = "INSERT INTO sale VALUES (NULL, ?, ?) RETURNING id"
    [sale.id] = db.execute(sql, [sale.name, sale.lines]).fetchone()
    if style != "lone":
        db.executemany("INSERT INTO line VALUES (?, randomblob(9))", [[sale.name]] * sale.lines)
        db.execute("UPDATE counter SET value = value + ? WHERE kind = 'lines'", [sale.lines])
        db.commit()
    sale.lsn = db.lsn


def till(number, urls, record, stop):
    style, draw = STYLES[number], random.Random(number)
    with closing(dbapi.connect("shop", urls, timeout=120)) as db:
        while not stop.is_set():
            sale = Sale(f"{number}-{draw.random()}", 0 if style == "lone" else draw.randint(1, 3))
            try:
                sell(db, style, sale)
            except dbapi.RolledBack:
                db.rollback()
            record.append(sale)


def audit(record, sales, lines, counters, commits):
    saved = sorted((it for it in record if it.lsn), key=lambda it: it.lsn)
    assert sales == [(it.id, it.name, it.lines) for it in saved]
    assert lines == {it.name: it.lines for it in saved if it.lines}
    receipts = [it.receipt for it in saved if it.receipt is not None]
    assert receipts == list(range(counters["receipts"]))
    assert counters["lines"] == sum(lines.values())
    assert commits == [it.lsn for it in saved]


def await_sales(record, tills, count=12):
    start = len(record)
    while True:
        saved = [it for it in record[start:] if it.lsn]
        ended = {it.name.split("-")[0] for it in record[start:]}
        if len(saved) >= count and (not IS_LONG or len(ended) == len(tills)):
            return
        [it.result() for it in tills if it.done()]
        time.sleep(0.02)


@pytest.mark.parametrize("fault", ["kill", "pause", "cut off"])
def test_every_answer_holds_while_nodes_fail(start_cluster, sql_path, monkeypatch, fault):
    if not IS_LONG:
        # So the driver also gives up on requests that are still running.
        monkeypatch.setattr("fencepost.dbapi._link._SILENCE_MAX_S", 1.0)
    cluster, proxies = start_cluster(nodes=0, latency="10-40"), [Proxy(0) for _ in range(3)]
    for proxy in proxies:
        cluster.add_node("--advertise", proxy.address)
        proxy._node = ("127.0.0.1", cluster.nodes[-1].port)
    cluster.set_transactions(sql_path)
    with closing(dbapi.connect("shop", cluster.urls)) as db, db:
        [db.execute(sql) for sql in SCHEMA]

    # Half of the tills follow the home, and are cut off from it with its peers.
    record, stop, ways = [], threading.Event(), [[it.address for it in proxies], cluster.urls]
    with ThreadPoolExecutor(len(STYLES)) as pool:
        lists = [ways[n // 6][n % 3 :] + ways[n // 6][: n % 3] for n in range(len(STYLES))]
        tills = [pool.submit(till, n, urls, record, stop) for n, urls in enumerate(lists)]
        try:
            for node, proxy in list(zip(cluster.nodes, proxies, strict=True)) * ROUNDS:
                begin, end = {
                    "kill": (node.kill, node.start),
                    "pause": (node.pause, node.resume),
                    "cut off": (proxy.hold, proxy.heal),
                }[fault]
                await_sales(record, tills)
                begin()
                try:
                    time.sleep(1.5)
                    await_sales(record, tills)
                finally:
                    end()
            await_sales(record, tills)
        finally:
            stop.set()
        [it.result() for it in tills]

    with closing(dbapi.connect("shop", cluster.urls, mode="READONLY")) as db:
        sales = db.execute("SELECT * FROM sale ORDER BY id").fetchall()
        lines = dict(db.execute("SELECT name, count(*) FROM line GROUP BY name"))
        counters = dict(db.execute("SELECT * FROM counter"))
    with fencepost.Client(cluster.urls) as client:
        commits = [event.lsn for event in client.log("shop", after=1)]
    audit(record, sales, lines, counters, commits)
    print(f"{len(sales)} saved, {len(record) - len(sales)} rolled back")

    # The audit can fail.
    last = next(it for it in reversed(record) if it.lsn and it.receipt is not None)
    for lie in {"lsn": None}, {"id": 0}, {"lines": 9}, {"receipt": -1}, {"lsn": 1}:
        doctored = [replace(it, **lie) if it is last else it for it in record]
        with pytest.raises(AssertionError):
            audit(doctored, sales, lines, counters, commits)


def test_a_commit_is_settled_while_its_node_stays_frozen(start_cluster, sql_path, monkeypatch):
    monkeypatch.setattr("fencepost.dbapi._link._SILENCE_MAX_S", 3600)
    cluster = start_cluster(nodes=2)
    with closing(dbapi.connect("shop", cluster.urls, timeout=120)) as db:
        with db:
            db.execute(SCHEMA[0])
        with db:
            db.execute("INSERT INTO sale(name) VALUES ('tea')")
            cluster.nodes[0].pause()
        assert db.execute("SELECT count(*) FROM sale").fetchone() == (1,)
        cluster.nodes[0].resume()
    with closing(dbapi.connect("shop", cluster.urls[0])) as db:
        assert db.execute("SELECT count(*) FROM sale").fetchone() == (1,)


@pytest.mark.parametrize("is_behind_a_balancer", [False, True])
def test_a_query_leaves_a_frozen_node_without_waiting_for_its_answer(
    start_cluster, monkeypatch, is_behind_a_balancer
):
    monkeypatch.setattr("fencepost.dbapi._link._SILENCE_MAX_S", 3600)
    cluster = start_cluster(nodes=2)
    # It gives each later connection to the node that stays well.
    balancer = Proxy(cluster.nodes[0].port)
    urls = balancer.address if is_behind_a_balancer else cluster.urls
    with closing(dbapi.connect("shop", urls, timeout=120)) as db:
        with db:
            db.execute(SCHEMA[0])
        balancer._node = ("127.0.0.1", cluster.nodes[1].port)
        cluster.nodes[0].pause()
        assert db.execute("SELECT count(*) FROM sale").fetchone() == (0,)


def test_a_node_probes_no_address_that_a_client_makes_up(cluster):
    name = urlsafe_b64encode(f"node 127.0.0.1:{cluster.nodes[1].port}".encode() + bytes(32))
    with pytest.raises(HTTPError, match="400"):
        urlopen(f"{cluster.urls[0]}/v1/probe?node={name.decode().rstrip('=')}")


def test_a_lone_query_may_take_the_whole_timeout_on_a_living_node(cluster, volume, monkeypatch):
    monkeypatch.setattr("fencepost.dbapi._link._SILENCE_MAX_S", 0.001)
    monkeypatch.setattr("fencepost.dbapi._link._PROBE_GAP_S", 0.01)
    # That is the limit on each read too, which is not what this tries.
    monkeypatch.setattr("socket.socket.settimeout", lambda *_: None)
    query = (
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500000) SELECT max(i) FROM n"
    )
    with closing(dbapi.connect(volume, cluster.urls, autocommit=True, timeout=20)) as db:
        assert db.execute(query).fetchone() == (500000,)


@pytest.mark.parametrize("fault", ["broken connection", "restart"])
def test_what_an_operator_has_ended_stays_ended_after_a_fault(start_cluster, fault):
    cluster = start_cluster(nodes=1)
    cluster.run("sql", "shop", SCHEMA[0])
    with closing(dbapi.connect("shop", cluster.urls, timeout=120)) as db:
        db.execute("INSERT INTO sale(name) VALUES ('tea')")
        [held] = json.loads(cluster.run("status", "shop", "--json"))["transactions"]
        cluster.run("status", "shop", "--end", held["id"])
        if fault == "restart":
            cluster.nodes[0].kill()
            cluster.nodes[0].start()
        else:
            db._stream.link._http.sock.shutdown(socket.SHUT_RDWR)
        with pytest.raises(dbapi.OperationalError, match="an operator has ended"):
            db.execute("INSERT INTO sale(name) VALUES ('rice')")
        db.rollback()
        assert db.execute("SELECT count(*) FROM sale").fetchone() == (0,)
