"""Seeded tills run random concurrent transactions, and a local SQLite checks their answers.

Saved transactions run again there in the order of their LSNs. Each other one must match one saved
state, no older than any commit that was acknowledged before it began. Pollers run beside the tills.
"""

import json
import random
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field, replace
from http.client import HTTPException

import pytest
from hrana import COUNT_TO, HTTP, SqlError, metrics, plain, sequencer
from sidecar import Sidecar

import fencepost

SCHEMA = f"""
BEGIN;
CREATE TABLE stock(id INTEGER PRIMARY KEY, price, count CHECK (count >= 0));
CREATE TABLE sales(id INTEGER PRIMARY KEY AUTOINCREMENT, at, token, till);
CREATE TABLE lines(id INTEGER PRIMARY KEY, sale REFERENCES sales, item REFERENCES stock);
CREATE TABLE names(name PRIMARY KEY, owner) WITHOUT ROWID;
CREATE TABLE sold(item INTEGER PRIMARY KEY, count);
CREATE TRIGGER count_lines AFTER INSERT ON lines BEGIN
    INSERT INTO sold VALUES (new.item, 1) ON CONFLICT DO UPDATE SET count = count + 1;
END;
{COUNT_TO.format(12)} INSERT INTO stock SELECT i, 10 * i, 5 FROM n;
COMMIT;
"""
TABLES = ["stock", "sales", "lines", "names", "sold"]
NOW = "strftime('%Y-%m-%d %H:%M:%f')"
TILLS, TRANSACTIONS = 8, 60
OUTAGES = (SqlError, OSError, HTTPException, sqlite3.OperationalError)
REFUSED = "a constraint refused it"


@dataclass
class Transaction:
    name: str
    # The last LSN that any till had been told when it began.
    after: int
    # Each statement, with what its generated values turned out to be, and its rows and count.
    steps: list = field(default_factory=list)
    # The LSN that its COMMIT was told.
    lsn: int | None = None
    may_be_saved: bool = False


class Extension:
    """A connection through the extension, with the methods of a stream."""

    def __init__(self, stream):
        uri = fencepost.sqlite_uri(stream.volume, stream.node)
        self.db, self.lsn = sqlite3.connect(uri, uri=True, isolation_level=None), None
        self.db.execute("PRAGMA foreign_keys = ON")

    def run(self, sql):
        try:
            self.db.execute(sql).fetchall()
        except sqlite3.OperationalError as error:
            code = "SQLITE_BUSY" if "BUSY" in error.sqlite_errorname else "OUTCOME_UNKNOWN"
            raise SqlError({"code": code, "message": str(error)}) from None
        if sql == "COMMIT":
            [(self.lsn,)] = self.db.execute("SELECT fencepost_lsn()")


def execute(db, sql):
    """A statement's rows and count, on a connection of `sqlite3`."""
    try:
        rows = db.execute(sql).fetchall()
    except sqlite3.IntegrityError:
        return REFUSED
    is_write = sql.startswith(("INSERT", "UPDATE", "DELETE"))
    return rows, db.execute("SELECT changes()").fetchone()[0] if is_write else 0


class Till:
    def __init__(self, stream, transaction, dice):
        self.stream, self.transaction, self.dice = stream, transaction, dice

    def run(self, sql, pinned=None):
        """`pinned` gives the same statement with the values that its rows show to be generated."""
        told = self.execute(sql)
        rows = [] if told == REFUSED else told[0]
        self.transaction.steps.append((pinned(rows) if pinned and rows else sql, told))
        return rows

    def execute(self, sql):
        if isinstance(self.stream, Extension):
            return execute(self.stream.db, sql)
        try:
            [result] = self.stream.send({"type": "execute", "stmt": {"sql": sql}})
        except SqlError as error:
            if not (error.code or "").startswith("SQLITE_CONSTRAINT"):
                raise
            return REFUSED
        return [tuple(map(plain, row)) for row in result["rows"]], result["affected_row_count"]

    def item(self):
        return min(self.dice.randint(1, 12), self.dice.randint(1, 12))

    def sell(self):
        items, name = [self.item() for _ in range(self.dice.randint(1, 3))], self.transaction.name
        self.run(f"SELECT price FROM stock WHERE id IN ({', '.join(map(str, items))})")
        sale = "INSERT INTO sales VALUES ({}, {}, {}, '" + name + "') RETURNING id, at, token"
        fresh = sale.format("NULL", NOW, "hex(randomblob(4))")
        [(sale_id, _, _)] = self.run(fresh, lambda rows: sale.format(*map(repr, rows[0])))
        for item in items:
            line = f"INSERT INTO lines VALUES ({{}}, {sale_id}, {item}) RETURNING id"
            self.run(line.format("NULL"), lambda rows, line=line: line.format(rows[0][0]))
            self.run(f"UPDATE stock SET count = count - 1 WHERE id = {item}")

    def restock(self):
        item = self.item()
        [(count,)] = self.run(f"SELECT count FROM stock WHERE id = {item}")
        self.run(f"UPDATE stock SET count = {count + 7} WHERE id = {item}")

    def reprice(self):
        self.run(f"UPDATE stock SET price = price + 1 WHERE id = {self.item()}")

    def get_or_create(self):
        name = self.dice.randrange(10)
        if self.run(f"SELECT owner FROM names WHERE name = {name}"):
            self.run(f"DELETE FROM names WHERE name = {name}")
        else:
            self.run(f"INSERT INTO names VALUES ({name}, '{self.transaction.name}')")

    def report(self):
        self.run("SELECT count(*), max(id) FROM lines")
        self.run("SELECT total(count) FROM sold")

    def think_again(self):
        self.run("SAVEPOINT attempt")
        self.dice.choice([self.sell, self.restock])()
        self.run("ROLLBACK TO attempt")

    def transact(self):
        self.stream.run(self.dice.choice(["BEGIN", "BEGIN IMMEDIATE"]))
        self.stream.run(f"SELECT fencepost_note('{self.transaction.name}')")
        others = [self.reprice, self.get_or_create, self.report, self.think_again]
        for _ in range(self.dice.choice([1, 1, 1, 2])):
            self.dice.choice([self.sell] * 4 + [self.restock] * 2 + others)()
        if self.dice.random() < 0.1:
            self.stream.run("ROLLBACK")
            return
        self.transaction.may_be_saved = True
        try:
            self.stream.run("COMMIT")
        except SqlError as error:
            self.transaction.may_be_saved = error.code == "OUTCOME_UNKNOWN"
            raise
        self.transaction.lsn = self.stream.lsn


class Shop:
    """Its tills and pollers, and the record of what they were told."""

    def __init__(self, connect, seed, others):
        """`others` has "serial" or "extension" for each of the first tills."""
        self.connect, self.seed, self.others = connect, seed, dict(enumerate(others))
        self.transactions, self.acknowledged, self.is_closed = [], 1, threading.Event()

    def run_till(self, till):
        dice = random.Random(f"{self.seed}-{till}")
        for number in range(TRANSACTIONS):
            transaction = Transaction(f"{till}-{number}", self.acknowledged)
            stream = self.connect(dice.randrange(3), unsaved=self.others.get(till) == "serial")
            with suppress(*OUTAGES), ExitStack() as stack:
                if self.others.get(till) == "extension":
                    stream = Extension(stream)
                    stack.enter_context(closing(stream.db))
                Till(stream, transaction, random.Random(dice.random())).transact()
                self.acknowledged = max(self.acknowledged, transaction.lsn or 0)
            self.transactions.append(transaction)

    def poll(self, table, column, comparison):
        """The ids of the rows that a program finds which always asks for those after its last."""
        found, last, dice = set(), 0, random.Random(self.seed)
        while True:
            was_closed = self.is_closed.wait(0.005)
            with suppress(*OUTAGES):
                query = f"SELECT {column}, id FROM {table} WHERE {column} {comparison} {last!r}"
                [rows] = self.connect(dice.randrange(3)).run(f"{query} ORDER BY 1")
                found.update(row for _, row in rows)
                last = rows[-1][0] if rows else last
                if was_closed:
                    return found

    def await_transactions(self, count):
        while len(self.transactions) < count:
            time.sleep(0.005)


def matches(local, transaction):
    """Runs it, and says whether each result is the one that its till was told."""
    return all(execute(local, sql) == told for sql, told in transaction.steps)


def check(transactions, lsns, tables):
    """`lsns` has the commit of each saved transaction's name, and `tables` the rows at the end."""
    local = sqlite3.connect(":memory:", isolation_level=None)
    local.executescript(f"PRAGMA foreign_keys = ON; {SCHEMA}")
    saved = {lsns[it.name]: it for it in transactions if it.name in lsns}
    unmatched = [it for it in transactions if it.name not in lsns]
    assert sorted(saved) == list(range(2, len(saved) + 2)), "a commit is nobody's"

    def holds(transaction):
        local.execute("BEGIN")
        changes = local.total_changes
        is_same = matches(local, transaction)
        has_changed = local.total_changes != changes
        local.execute("ROLLBACK")
        # One that was told of its COMMIT has no commit only if it changed nothing.
        is_lost = transaction.lsn and has_changed and not undoes(transaction)
        return is_same and not is_lost

    for lsn in range(1, len(saved) + 2):
        if transaction := saved.get(lsn):
            assert transaction.may_be_saved, f"{transaction} was refused"
            assert transaction.lsn in (None, lsn) and transaction.after < lsn, transaction
            local.execute("BEGIN")
            assert matches(local, transaction), f"{transaction} differs at LSN {lsn}"
            local.execute("COMMIT")
        unmatched = [it for it in unmatched if it.after > lsn or not holds(it)]
    assert not unmatched, f"{unmatched[0]} matches no saved state"
    for table, rows in tables.items():
        assert local.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall() == rows, table


def undoes(transaction):
    return any(sql.startswith("ROLLBACK TO") for sql, _ in transaction.steps)


def saved_names(stream):
    lsns, after = {}, 1
    while True:
        url = f"{stream.node}/v1/volumes/{stream.volume}/commits?after={after}"
        with HTTP.open(url) as answer:
            commits = json.load(answer)["commits"]
        if not commits:
            return lsns
        for commit in commits:
            assert lsns.setdefault(commit["note"], commit["lsn"]) == commit["lsn"], "saved twice"
        after = commits[-1]["lsn"]


def run_shop(cluster, stream, seed, others=(), disturb=lambda shop: None):
    """Gives the arguments for `check`, once it has seen that the pollers have missed nothing."""
    stream(on=cluster).script(SCHEMA)
    shop = Shop(lambda node, **options: stream(node, cluster, **options), seed, others)
    polls = [("sales", "id", ">"), ("lines", "id", ">"), ("sales", "at", ">=")]
    with ThreadPoolExecutor(TILLS + len(polls)) as pool:
        pollers = [pool.submit(shop.poll, *poll) for poll in polls]
        try:
            tills = [pool.submit(shop.run_till, till) for till in range(TILLS)]
            disturb(shop)
            for till in tills:
                till.result()
        finally:
            shop.is_closed.set()
    end = stream(on=cluster)
    queries = (f"SELECT * FROM {table} ORDER BY 1" for table in TABLES)
    tables = dict(zip(TABLES, end.run(*queries), strict=True))
    for (table, column, _), poller in zip(polls, pollers, strict=True):
        assert poller.result() == {row[0] for row in tables[table]}, f"{table}.{column}"
    assert len(tables["sales"]) > TRANSACTIONS / 2
    return shop.transactions, saved_names(end), tables


def test_every_answer_holds_and_the_check_notices_one_that_does_not(own_cluster, stream):
    transactions, lsns, tables = run_shop(own_cluster, stream, seed=1)
    check(transactions, lsns, tables)
    replays = sum(metrics(url)['replays_total{outcome="same"}'] for url in own_cluster.urls)
    assert replays >= len(lsns), "they were not concurrent"

    def first(is_saved):
        has_read = (it for it in transactions if it.steps and it.steps[0][0].startswith("SELECT"))
        return next(it for it in has_read if (it.name in lsns) == is_saved)

    def misled(it):
        return replace(it, steps=[(it.steps[0][0], ([(-1,)], 0)), *it.steps[1:]])

    for victim, spoilt, complaint in [
        (first(True), misled(first(True)), "differs"),
        (first(False), misled(first(False)), "matches no saved state"),
        (first(True), replace(first(True), may_be_saved=False), "was refused"),
    ]:
        with pytest.raises(AssertionError, match=complaint):
            check([spoilt if it is victim else it for it in transactions], lsns, tables)


def test_every_answer_holds_with_no_locks(start_cluster, stream):
    cluster = start_cluster(nodes=0)
    cluster.env["FENCEPOST_TEST_NO_LOCKS"] = "1"
    for _ in range(3):
        cluster.add_node()
    check(*run_shop(cluster, stream, seed=3))
    seen = [metrics(url) for url in cluster.urls]
    assert sum(it.get('replays_total{outcome="changed"}', 0) for it in seen) > 10
    assert not any('for="locks"' in name and it[name] for it in seen for name in it), "it had locks"


@pytest.mark.parametrize("other", ["serial", "extension"])
def test_every_answer_holds_beside_tills_that_ignore_locks_and_ids(
    own_cluster, stream, extension, other
):
    transactions, lsns, tables = run_shop(own_cluster, stream, seed=2, others=[other] * 2)
    check(transactions, lsns, tables)
    assert sum(name.startswith(("0-", "1-")) for name in lsns) > TRANSACTIONS / 2, "they starve"


@pytest.mark.parametrize("victim", ["home", "sequencer"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_every_answer_holds_when_a_node_fails(own_cluster, stream, victim, fault):
    def disturb(shop):
        shop.await_transactions(TILLS * TRANSACTIONS // 3)
        node = sequencer(own_cluster)
        if victim == "home":
            probe = stream(on=own_cluster)
            probe.run("BEGIN IMMEDIATE", "ROLLBACK")
            node = next(it for it in own_cluster.nodes if it.url.endswith(probe.home))
        getattr(node, fault)()
        # Another node has taken over once this is answered.
        other = stream(own_cluster.nodes.index(node) - 1, own_cluster)
        while not other.lsn:
            with suppress(*OUTAGES):
                other.run("BEGIN IMMEDIATE", "ROLLBACK")
        node.start() if fault == "kill" else node.resume()

    check(*run_shop(own_cluster, stream, seed=f"{victim}-{fault}", disturb=disturb))


@pytest.mark.parametrize("victim", ["home", "sequencer"])
@pytest.mark.parametrize("loses_bucket", [False, True], ids=["from peers", "from the bucket too"])
def test_every_answer_holds_when_a_node_is_cut_off(
    start_cluster, stream, extension, victim, loses_bucket
):
    """No other node can reach it, while its own tills still do. Then all that was held arrives."""
    cluster = start_cluster(nodes=0)

    def disturb(shop):
        shop.await_transactions(TILLS * TRANSACTIONS // 3)
        probe = stream(on=cluster)
        probe.run("BEGIN IMMEDIATE", "ROLLBACK")
        with HTTP.open(f"{cluster.urls[0]}/v1/status") as answer:
            address = probe.home if victim == "home" else json.load(answer)["lanes"][0]["sequencer"]
        sidecar = next(it for it in sidecars if it.address == address)
        sidecar.is_open.clear()
        if loses_bucket:
            cluster.set_store_faults({"kind": "hang", "client": f"node-{sidecar.node}"})
        # The others have found a way on once this is answered.
        other = stream(sidecar.node - 1, cluster)
        while not other.lsn:
            with suppress(*OUTAGES):
                other.run("BEGIN IMMEDIATE", "ROLLBACK")
        time.sleep(1)
        cluster.set_store_faults()
        sidecar.is_open.set()

    with ExitStack() as stack:
        sidecars = [stack.enter_context(Sidecar(cluster, node)) for node in range(3)]
        for sidecar in sidecars:
            cluster.env["AWS_ACCESS_KEY_ID"] = f"node-{sidecar.node}"
            cluster.add_node("--advertise", sidecar.address)
        seed = f"{victim}-cut-{loses_bucket}"
        check(*run_shop(cluster, stream, seed, others=["extension"], disturb=disturb))
