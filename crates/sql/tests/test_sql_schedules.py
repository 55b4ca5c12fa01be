"""Tills count or insert rows, while a seeded schedule stops, freezes and kills nodes.

Some hang up in the middle of a request. Any sale may fail, so what is checked holds at any timing.
"""

import json
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from http.client import HTTPException
from urllib.parse import urlsplit

import pytest
from hrana import SqlError, Stream, sequencer

TILLS = 6
COUNT, SALES = "SELECT n FROM counter", "SELECT n FROM sales"
FAILURES = (SqlError, OSError, HTTPException)


class Record:
    def __init__(self):
        self.confirmed, self.in_doubt, self.stale = [], [], []

    def read(self, till):
        """Under the lock, the counter has every sale that was confirmed before the request."""
        least = max(self.confirmed, default=0)
        if (count := till.one(COUNT)) < least:
            self.stale.append((count, least))
        return count


def hang_up(till, sql, after):
    body = json.dumps(
        {"baton": till.baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
    )
    head = f"POST /v1/volumes/{till.volume}/sql/v3/pipeline HTTP/1.1\r\nHost: 127.0.0.1\r\n"
    with socket.create_connection(("127.0.0.1", urlsplit(till.node).port), timeout=5) as line:
        line.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        time.sleep(after)


def sell(till, dice, record):
    till.run("BEGIN IMMEDIATE")
    count = record.read(till)
    for _ in range(dice.randrange(4)):
        time.sleep(dice.uniform(0, 0.03))
        assert record.read(till) == count
    sale = f"INSERT INTO sales VALUES ({count + 1})"
    till.run(f"UPDATE counter SET n = {count + 1}", sale)
    record.in_doubt.append(count + 1)
    if dice.random() < 0.2:
        hang_up(till, "COMMIT", after=dice.uniform(0.002, 0.02))
    else:
        till.run("COMMIT")
        record.confirmed.append(count + 1)


def once_served(ask):
    """A node that has just started may refuse for a moment."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with suppress(*FAILURES):
            return ask()
        time.sleep(0.02)
    return ask()


def stop(node):
    node.stop()
    node.start()


def kill(node):
    node.kill()
    node.start()


def freeze(node):
    node.pause()
    time.sleep(0.7)
    node.resume()


def run_schedule(cluster, volume, seed, transact, confirmed, between):
    """The list `confirmed` grows by `between` before each fault, and after the last."""
    is_over = threading.Event()

    def keep_selling(number):
        dice = random.Random(f"{seed} {number}")
        while not is_over.wait(0.01):
            with suppress(*FAILURES):
                transact(Stream(dice.choice(cluster.urls), volume), dice)

    def await_sales():
        goal, deadline = len(confirmed) + between, time.monotonic() + 60
        while len(confirmed) < goal and not any(till.done() for till in tills):
            assert time.monotonic() < deadline, "the shop has stopped"
            time.sleep(0.02)

    dice = random.Random(seed)
    with ThreadPoolExecutor(TILLS) as pool:
        tills = [pool.submit(keep_selling, number) for number in range(TILLS)]
        try:
            for fault in dice.sample([stop, kill, freeze], 3):
                await_sales()
                hub = once_served(lambda: sequencer(cluster))
                fault(hub if dice.random() < 0.7 else dice.choice(cluster.nodes))
            await_sales()
        finally:
            is_over.set()
    for till in tills:
        till.result()


@pytest.mark.parametrize("seed", [4])
def test_no_till_is_told_an_old_count_under_its_lock(start_cluster, volume, mode, seed):
    cluster, record = start_cluster(latency="5-20"), Record()
    cluster.set_transactions(mode)
    office = Stream(cluster.urls[0], volume)
    office.script("CREATE TABLE counter AS SELECT 0 AS n; CREATE TABLE sales(n)")
    run_schedule(cluster, volume, seed, partial(sell, record=record), record.confirmed, 3)

    counter, sales = once_served(lambda: office.run("BEGIN", COUNT, SALES, "COMMIT"))[1:3]
    saved = [n for (n,) in sales]
    assert record.stale == []
    assert saved == list(range(1, counter[0][0] + 1))
    assert len(set(record.confirmed)) == len(record.confirmed)
    assert set(record.confirmed) <= set(saved) <= set(record.in_doubt)


# The tables into which each kind of transaction inserts. Only `timed` takes a time.
KINDS = [["left"], ["right"], ["left", "right"], ["timed"]]
TABLES = ["left", "right", "timed"]


def insert(till, dice, confirmed):
    kind, rows = dice.randrange(len(KINDS)), []
    # Near tills may take lower ids than distant ones that are open.
    distance = dice.choice([0, 0, 0, 0.015])
    till.run("BEGIN IMMEDIATE" if KINDS[kind] == ["timed"] else "BEGIN")
    # Now and then a kind comes to a table in which the node does not expect it.
    for table in KINDS[kind] + [dice.choice(TABLES)] * (dice.random() < 0.02):
        time.sleep(distance)
        at = "unixepoch('subsec')" if table == "timed" else "0"
        [[row]] = till.run(f'INSERT INTO "{table}"(at_{kind}) VALUES ({at}) RETURNING id, {at}')
        rows.append((table, *row))
        time.sleep(dice.choice([distance] * 9 + [0.03]))
    if dice.random() < 0.05:
        hang_up(till, "COMMIT", after=dice.uniform(0.002, 0.02))
    else:
        till.run("COMMIT")
        confirmed.append((till.lsn, rows))


@pytest.mark.parametrize("seed", [4])
def test_ids_rise_with_the_commits_in_each_table(start_cluster, volume, seed):
    cluster, confirmed = start_cluster(latency="5-20"), []
    cluster.set_transactions("concurrent")
    office, columns = Stream(cluster.urls[0], volume), "id INTEGER PRIMARY KEY"
    columns += "".join(f", at_{kind}" for kind in range(len(KINDS)))
    office.script(";".join(f'CREATE TABLE "{table}"({columns})' for table in TABLES))
    # A home lets kinds pass each other only once it has seen 16 commits of each.
    run_schedule(cluster, volume, seed, partial(insert, confirmed=confirmed), confirmed, 150)

    in_order = [row for _, rows in sorted(confirmed) for row in rows]
    for table in TABLES:
        ids = [id for into, id, _ in in_order if into == table]
        [saved] = once_served(partial(office.run, f'SELECT id FROM "{table}"'))
        assert ids == sorted(set(ids)) and set(ids) <= {id for (id,) in saved}, table
    times = [at for into, _, at in in_order if into == "timed"]
    assert times == sorted(times)
