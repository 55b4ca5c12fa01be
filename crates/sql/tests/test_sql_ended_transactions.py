"""Nothing of a transaction outlasts it, and it is told of no state that it may yet leave."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from hrana import RICE, SELL, SHOP, TEA, SqlError, Stream


@pytest.fixture
def volume(volume):
    return f"concurrent-{volume}"


@pytest.fixture
def shop(till, cluster, volume):
    cluster.make_busy(volume)
    return till


def listed(cluster, volume):
    return json.loads(cluster.run("status", volume, "--json"))["transactions"]


def await_waiter(cluster, volume, holder):
    while not (waiters := [it for it in listed(cluster, volume) if it["waits_for"]]):
        holder.run("SELECT 1")
    return waiters[0]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
def test_a_reader_leaves_no_connection_read_only(shop, stream, cluster, volume, begin):
    counted, second = f"{SELL} RETURNING count", stream()
    shop.run("BEGIN IMMEDIATE", counted)
    second.run(begin)
    with ThreadPoolExecutor() as pool:
        sale = pool.submit(second.one, counted)
        await_waiter(cluster, volume, shop)
        stream().run("BEGIN READONLY", TEA, "COMMIT")
        shop.run("COMMIT")
        assert sale.result() == 8
    second.run("COMMIT")


def test_closing_a_stream_frees_its_locks(shop, stream, cluster, volume):
    counted, second = f"{SELL} RETURNING count", stream()
    shop.run("BEGIN IMMEDIATE", counted)
    with ThreadPoolExecutor() as pool:
        sale = pool.submit(second.run, "BEGIN IMMEDIATE", counted)
        await_waiter(cluster, volume, shop)
        shop.send({"type": "close"})
        assert not any(it["waits_for"] for it in listed(cluster, volume))
        assert sale.result()[1] == [(9,)]
    second.run("COMMIT")


def test_a_reader_is_told_only_the_lsn_that_fits_all_its_rows(shop, stream):
    rice = "SELECT count FROM stock WHERE item = 'rice'"
    stream().run(RICE)
    # Writers begin with this query, so the reader's rows may be locked in case it writes too.
    shop.run("BEGIN", TEA)
    shop.run(SELL, "COMMIT")
    reader, office = stream(), stream()
    reader.run("BEGIN", TEA)
    first = reader.lsn
    office.run("UPDATE stock SET count = 2 WHERE item = 'rice'")
    count, second = reader.one(rice), reader.lsn
    reader.run("COMMIT")
    assert {first, second} - {-1} <= {reader.lsn}
    assert (count == 2) == (reader.lsn == office.lsn)


def test_a_reader_is_told_no_lsn_that_a_later_lock_takes_it_from(shop, stream):
    price = "SELECT cents FROM prices"
    stream().run("CREATE TABLE prices(cents)", "INSERT INTO prices VALUES (250)")
    # Writers change only the second query's row, so the reader's first query takes no lock.
    for sql in ["BEGIN", price, TEA, SELL, "COMMIT"] * 3:
        shop.run(sql)
    reader, office = stream(), stream()
    reader.run("BEGIN", price)
    first = reader.lsn
    office.run("UPDATE stock SET count = 100")
    count, second = reader.one(TEA), reader.lsn
    reader.run("COMMIT")
    assert {first, second} - {-1} <= {reader.lsn}
    assert (count == 100) == (reader.lsn == office.lsn)


def test_a_waiting_request_hears_that_an_operator_has_ended_it(cluster, volume):
    first, second = Stream(cluster.urls[0], volume).script(SHOP), Stream(cluster.urls[0], volume)
    second.run("BEGIN", TEA)
    first.run("BEGIN IMMEDIATE", SELL)
    with ThreadPoolExecutor() as pool:
        sale = pool.submit(second.run, SELL)
        cluster.run("status", volume, "--end", await_waiter(cluster, volume, first)["id"])
        first.run("COMMIT")
        with pytest.raises(SqlError, match="TRANSACTION_ENDED"):
            sale.result()
