"""What the next holder of a row is told, however the last transaction has ended."""

import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from hrana import COUNT_TO, SLOTS, SqlError, metrics, naming

SCHEMA = f"""
CREATE TABLE orders(id INTEGER PRIMARY KEY AUTOINCREMENT, paid DEFAULT 0);
{COUNT_TO.format(3000)} INSERT INTO orders(id) SELECT i FROM n;
CREATE TABLE stock(id INTEGER PRIMARY KEY, n); INSERT INTO stock VALUES (1, 0), (2, 0);
CREATE TRIGGER guard BEFORE UPDATE ON stock WHEN new.n < 0
    BEGIN SELECT RAISE(ROLLBACK, 'sold out'); END;
CREATE TABLE lines(id INTEGER PRIMARY KEY, text)
"""
IS_PAID, PAY = (
    "SELECT paid FROM orders WHERE id = 3000",
    "UPDATE orders SET paid = 1 WHERE id = 3000",
)
SELL, DELIVER = "UPDATE stock SET n = n - 1 WHERE id = 1", "UPDATE stock SET n = 5 WHERE id = 1"
LINE = "INSERT INTO lines(text) VALUES ('tea') RETURNING id"


@pytest.fixture
def volume(volume):
    return f"concurrent-{volume}"


@pytest.fixture
def shop(stream, cluster, volume):
    """Opens a busy shop, and gives a maker of its streams."""

    def open_shop(on=cluster):
        stream(on=on).script(SCHEMA)
        on.make_busy(volume)
        return lambda: stream(on=on)

    return open_shop


def transact(till, *statements):
    for sql in ["BEGIN IMMEDIATE", *statements, "COMMIT"]:
        till.run(sql)


def send(till, sql):
    """Gives its connection, from which nothing has been read."""
    request = {"type": "execute", "stmt": {"sql": sql}}
    body, node = json.dumps({"baton": till.baton, "requests": [request]}), urlsplit(till.node)
    head = f"POST /v1/volumes/{till.volume}/sql/v3/pipeline HTTP/1.1\r\nHost: {node.netloc}"
    link = socket.create_connection((node.hostname, node.port))
    link.sendall(f"{head}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    return link


@pytest.mark.parametrize("is_answered", [False, True], ids=["hangs up", "outcome unknown"])
def test_a_commit_on_its_way_keeps_its_rows_though_its_request_is_over(
    start_cluster, shop, is_answered
):
    cluster = start_cluster(nodes=2)
    till = shop(cluster)
    first, second = till(), till()
    first.run("BEGIN IMMEDIATE", IS_PAID, PAY)
    cluster.set_store_faults({"kind": "slow_down", "path": SLOTS})
    if is_answered:
        with pytest.raises(SqlError, match="OUTCOME_UNKNOWN"):
            first.run("COMMIT")
    else:
        with send(first, "COMMIT"):
            while not any(
                it.get('replays_total{outcome="same"}') for it in map(metrics, cluster.urls)
            ):
                time.sleep(0.005)
            time.sleep(0.1)
    with ThreadPoolExecutor(1) as pool:
        told = pool.submit(second.run, "BEGIN IMMEDIATE", IS_PAID)
        wait([told], 0.3)
        cluster.set_store_faults()
    second.run("ROLLBACK")
    # A commit settles the one that was on its way.
    [[], [(is_paid,)]] = till().run(DELIVER, IS_PAID)
    assert told.result()[1] == [(is_paid,)] and (is_paid or is_answered)


@pytest.mark.parametrize(
    "steps",
    [
        [f"INSERT INTO lines(text) VALUES ('{'x' * 300_000}')", PAY],
        ["CREATE TABLE notes(text)", PAY],
        ["UPDATE orders SET paid = 1"],
    ],
    ids=["large request", "new table", "large write"],
)
def test_a_till_that_has_only_begun_sees_what_was_changed_without_row_locks(shop, steps):
    till = shop()
    early, other = till(), till()
    # It keeps the reservation alive, as other tills would, but takes no lock.
    other.run("BEGIN IMMEDIATE", naming("a"))
    early.run("BEGIN IMMEDIATE")
    transact(till(), DELIVER, *steps)
    assert early.one(IS_PAID) == 1


def test_an_error_that_rolls_back_does_not_come_from_before_a_delivery(shop):
    till = shop()
    seller = till()
    seller.run("BEGIN IMMEDIATE", naming("a"))
    till().run(DELIVER)
    seller.run(SELL, "COMMIT")
    assert seller.one("SELECT max(n) FROM stock") == 4


def test_a_resend_of_a_saved_sale_is_not_told_that_the_item_is_sold_out(shop):
    till = shop()
    resend = till()
    resend.run("BEGIN IMMEDIATE", naming("a"))
    till().run(DELIVER)
    till().run("BEGIN IMMEDIATE", naming("a"), SELL, "COMMIT")
    with pytest.raises(SqlError, match="ALREADY_SAVED"):
        resend.run(SELL)


@pytest.mark.parametrize(
    ("query", "write"),
    [
        ("SELECT seq FROM sqlite_sequence", "INSERT INTO orders(id) VALUES (5000)"),
        ("SELECT seq FROM sqlite_sequence", "UPDATE sqlite_sequence SET seq = 5000"),
        ("PRAGMA page_count", "INSERT INTO lines(text) VALUES (zeroblob(20000))"),
        ("SELECT count(*) FROM dbstat", "INSERT INTO lines(text) VALUES (zeroblob(20000))"),
    ],
)
def test_what_sqlite_keeps_for_itself_is_locked_too(shop, query, write):
    till = shop()
    holder = till()
    holder.run("BEGIN IMMEDIATE", query)
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(till().run, write)
        assert not wait([writer], 0.2).done
        holder.run(DELIVER, "COMMIT")
    writer.result()


def test_a_transaction_that_begins_after_a_rollback_in_its_request_holds_its_rows(shop):
    till = shop()
    first = till()
    first.run("BEGIN", DELIVER)
    first.run("ROLLBACK", "BEGIN IMMEDIATE", IS_PAID)
    with ThreadPoolExecutor(1) as pool:
        told = pool.submit(till().run, "BEGIN IMMEDIATE", IS_PAID)
        wait([told], 0.2)
        first.run(PAY, "COMMIT")
    assert told.result()[1] == [(1,)]


def test_one_that_begins_after_a_commit_in_its_request_is_told_no_row(shop):
    till = shop()
    with pytest.raises(SqlError, match="start a new request"):
        till().run(PAY, "BEGIN IMMEDIATE", IS_PAID)
    assert till().one(IS_PAID) == 0


def test_a_row_that_an_insert_copies_by_its_id_is_held(shop):
    till, copy = (
        shop(),
        "INSERT INTO lines SELECT {}, id FROM orders WHERE id = 3000 RETURNING text",
    )
    first = till()
    for line in range(10):
        transact(first, copy.format(line))
    first.run("BEGIN IMMEDIATE", copy.format(20))
    with ThreadPoolExecutor(1) as pool:
        told = pool.submit(till().run, "BEGIN IMMEDIATE", copy.format(21))
        assert not wait([told], 0.2).done
        first.run("COMMIT")
    assert told.result()[1] == [(3000,)]


def test_a_new_program_that_pauses_keeps_only_its_own_rows_from_others(shop):
    till = shop()
    payer, began = till(), time.monotonic()
    payer.run("BEGIN IMMEDIATE", IS_PAID)
    transact(till(), DELIVER)
    assert time.monotonic() - began < 4.9, "the sale has waited until the payer's time was over"
    with ThreadPoolExecutor(1) as pool:
        told = pool.submit(till().run, "BEGIN IMMEDIATE", IS_PAID)
        wait([told], 0.2)
        payer.run(PAY, "COMMIT")
    assert told.result()[1] == [(1,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM tags",
        "INSERT INTO stock SELECT 3, 'tea' IN (SELECT name FROM tags) RETURNING n",
        "INSERT INTO stock SELECT 3, 0 WHERE 'tea' IN (SELECT name FROM tags)",
    ],
)
def test_a_row_that_is_only_counted_or_found_in_an_index_is_held(shop, query):
    till = shop()
    holder = till().script("CREATE TABLE tags(name UNIQUE, n); INSERT INTO tags VALUES ('tea', 0)")
    holder.run("BEGIN IMMEDIATE", query)
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(till().run, "UPDATE tags SET n = 1 WHERE rowid = 1")
        assert not wait([writer], 0.2).done
        holder.run("COMMIT")
    writer.result()


def test_a_foreign_key_does_not_hold_its_parent(shop):
    till = shop()
    sale = till().script("""CREATE TABLE tags(name UNIQUE, n); INSERT INTO tags VALUES ('tea', 0);
        CREATE TABLE uses(name REFERENCES tags(name))""")
    sale.run("BEGIN IMMEDIATE", "INSERT INTO uses VALUES ('tea')")
    till().run("UPDATE tags SET n = 1 WHERE rowid = 1")
    sale.run("COMMIT")


def test_requests_gain_a_holder_no_time(shop):
    till = shop()
    holder, began = till(), time.monotonic()
    holder.run("BEGIN IMMEDIATE", IS_PAID)
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(till().run, PAY)
        with pytest.raises(SqlError, match="kept others waiting"):
            while time.monotonic() < began + 30:
                assert (
                    holder.one(f"{COUNT_TO.format(100_000)} SELECT ({IS_PAID}) + 0 * max(i) FROM n")
                    == 0
                )
    writer.result()
    assert time.monotonic() - began >= 5


# On a busy machine the rival may be as slow as a lock that lasts would make it.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a hang-up ends the transaction")
def test_a_till_keeps_its_rows_when_its_connection_breaks_in_a_wait(shop):
    till = shop()
    payer, began = till(), time.monotonic()
    payer.run("BEGIN IMMEDIATE", IS_PAID)
    till().run("BEGIN IMMEDIATE", DELIVER)
    with send(payer, SELL):
        time.sleep(0.3)
    till().run("BEGIN IMMEDIATE", IS_PAID)
    assert time.monotonic() - began >= 5


def overlap(till, halves):
    """Runs two transactions so that each has had its first half before either sends its second."""
    halfway = threading.Barrier(2)

    def run(first, second):
        it = till()
        it.run("BEGIN IMMEDIATE", *first)
        # A shop that keeps them apart does not let the other come so far.
        with suppress(threading.BrokenBarrierError):
            halfway.wait(1)
        for sql in [*second, "COMMIT"]:
            it.run(sql)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(run, *zip(*halves, strict=True)))


def count(item):
    return [
        f"SELECT paid FROM orders WHERE id = {item}",
        f"UPDATE orders SET paid = paid + 1 WHERE id = {item}",
    ]


def test_a_program_that_has_once_taken_rows_out_of_order_does_not_deadlock(shop):
    till = shop()
    for first, second in [(2, 1)] + [(1, 2)] * 80:
        transact(till(), *count(first), *count(second))
    overlap(till, [(count(1), count(2)), (count(2), count(1))])


def test_a_program_that_reads_before_it_writes_takes_the_gate_too(shop):
    till = shop()
    first, second = till(), till()
    # Otherwise a pause of this test would free the gate.
    for items in [(1, 2), (2, 1)]:
        for sql in ["BEGIN", IS_PAID, *count(items[0]), *count(items[1]), "ROLLBACK"]:
            first.run(sql)
    for it, item in [(first, 1), (second, 2)]:
        it.run("BEGIN", IS_PAID, count(item)[0])
    first.run(count(1)[1])

    def go_on(it, *statements):
        for sql in [*statements, "COMMIT"]:
            it.run(sql)

    with ThreadPoolExecutor(1) as pool:
        late = pool.submit(go_on, second, count(2)[1], *count(1))
        wait([late], 0.2)
        go_on(first, count(2)[0])
    late.result()


@pytest.mark.xfail(strict=True, raises=SqlError, reason="its first row shows nothing of its second")
def test_nor_does_one_that_has_always_taken_them_in_order(shop):
    till = shop()
    for _ in range(80):
        transact(till(), *count(1), *count(2))
    overlap(till, [(count(1), count(2)), (count(2), count(1))])


@pytest.mark.xfail(strict=True, raises=SqlError, reason="the ids after its own are given out")
def test_a_first_large_basket_does_not_fail(shop):
    till = shop()
    for _ in range(40):
        transact(till(), LINE)
    overlap(till, [([LINE], [LINE] * 9), ([LINE], [LINE] * 9)])
