"""No client acts on a commit that may yet be lost, unless it has asked to be shown those."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from hrana import ITEMS, RICE, SELL, SHOP, SLOTS, SqlError

LOOK = ["BEGIN IMMEDIATE", ITEMS]
SALES, PRICES = "SELECT * FROM sales", "SELECT * FROM prices"
RICE_IF_NEW = RICE.replace("INSERT", "INSERT OR IGNORE")
SELL_ALL, JAM = "UPDATE stock SET count = 0", "INSERT INTO stock VALUES ('jam', 1)"
INFINITE_RICE = "SELECT 9e999 FROM stock WHERE item = 'rice'"
TRIGGER = "CREATE TRIGGER t BEFORE INSERT ON stock BEGIN INSERT INTO sales VALUES (1); END"
NEW_COLUMN = "ALTER TABLE prices ADD b DEFAULT 'new'"
INSERT_AND_CLOSE = f"""
import libsql, sys
db = libsql.connect(sys.argv[1])
try:
    db.execute({RICE!r})
except ValueError as error:
    print(error)
db.close()
"""


@pytest.fixture
def shops_mode():
    return "serial"


@pytest.fixture
def shop(start_cluster, stream, shops_mode):
    """Gives a cluster, and a function that leaves a statement's commit on its way to the bucket."""
    cluster = start_cluster(nodes=1)
    cluster.set_transactions(shops_mode)
    stream(on=cluster).script(f"{SHOP}; CREATE TABLE prices AS SELECT 3; CREATE TABLE sales(a)")

    def state():
        look = stream(on=cluster, unsaved=True)
        sizes = "SELECT * FROM pragma_schema_version, pragma_page_count"
        seen = look.run(*LOOK, sizes)
        # A failed request drops its turn at once, where ROLLBACK would wait for the bucket.
        with pytest.raises(SqlError, match="infinite"):
            look.run("SELECT 9e999")
        return seen

    def leave_unsaved(sql):
        before = state()
        cluster.set_store_faults({"kind": "slow_down", "path": SLOTS})
        sale = pool.submit(stream(on=cluster).run, sql)
        while state() == before:
            assert not sale.done()

    with ThreadPoolExecutor(1) as pool:
        yield cluster, leave_unsaved
        cluster.nodes[0].kill()


@pytest.fixture
def held_back(shop, lane_fault):
    """Makes a request that must wait for as long as the fault lasts. Gives its result or error."""
    cluster, _ = shop

    def ask(request, *arguments):
        cluster.set_store_faults(lane_fault)
        with ThreadPoolExecutor(1) as pool:
            answer = pool.submit(request, *arguments)
            assert not wait([answer], timeout=0.3).done
            cluster.set_store_faults()
            return answer.exception() or answer.result()

    return ask


@pytest.mark.parametrize(
    ("unsaved", "earlier", "statements", "told"),
    [
        (RICE, [], LOOK, "rice"),
        (RICE, ["BEGIN"], [RICE], "UNIQUE"),
        (RICE, ["BEGIN"], [RICE_IF_NEW], "[[]]"),
        (RICE, ["BEGIN"], ["INSERT INTO sales SELECT item FROM stock", SALES], "rice"),
        (NEW_COLUMN, ["BEGIN"], [SELL, PRICES], "new"),
    ],
    ids=["rows", "an error", "no change", "rows of its own write", "the schema"],
)
@pytest.mark.parametrize("shops_mode", ["serial", "concurrent"])
def test_what_rests_on_an_unsaved_commit_waits(
    shop, stream, held_back, unsaved, earlier, statements, told
):
    cluster, leave_unsaved = shop
    leave_unsaved(unsaved)
    till = stream(on=cluster)
    till.run(*earlier)
    assert told in str(held_back(till.run, *statements))
    till.run("COMMIT")


@pytest.mark.parametrize(
    ("unsaved", "asked", "told"),
    [
        (RICE, {"type": "execute", "stmt": {"sql": RICE_IF_NEW}}, "'affected_row_count': 0"),
        (RICE, {"type": "execute", "stmt": {"sql": SELL_ALL}}, "'affected_row_count': 2"),
        (RICE, {"type": "execute", "stmt": {"sql": JAM}}, "'last_insert_rowid': '3'"),
        (RICE, {"type": "execute", "stmt": {"sql": INFINITE_RICE}}, "infinite"),
    ],
    ids=["no change but a trigger's", "a count", "a row's id", "a refusal"],
)
@pytest.mark.parametrize("shops_mode", ["serial", "concurrent"])
def test_what_tells_of_an_unsaved_commit_without_rows_waits(
    shop, stream, held_back, unsaved, asked, told
):
    cluster, leave_unsaved = shop
    till = stream(on=cluster).script(TRIGGER)
    leave_unsaved(unsaved)
    till.run("BEGIN IMMEDIATE", "SAVEPOINT keeps_the_turn")
    assert told in str(held_back(till.send, asked))


def test_so_do_the_columns_that_a_serial_transaction_asks_for(shop, stream, held_back):
    cluster, leave_unsaved = shop
    leave_unsaved(NEW_COLUMN)
    till = stream(on=cluster)
    till.run("BEGIN IMMEDIATE", "SAVEPOINT keeps_the_turn")
    assert "'name': 'b'" in str(held_back(till.send, {"type": "describe", "sql": PRICES}))


@pytest.mark.parametrize(("unsaved", "earlier"), [(False, []), (True, []), (True, ["BEGIN"])])
@pytest.mark.parametrize("shops_mode", ["serial", "concurrent"])
def test_a_refusal_waits_unless_a_rollback_can_take_it_back(
    shop, stream, held_back, unsaved, earlier
):
    cluster, leave_unsaved = shop
    stream(on=cluster).run("CREATE TABLE lots(item REFERENCES stock ON DELETE CASCADE, photo)")
    leave_unsaved("INSERT INTO lots VALUES ('tea', zeroblob(9000))")
    till = stream(on=cluster, unsaved=unsaved)
    till.run(*earlier)
    assert held_back(till.run, "DROP TABLE stock").code == "FOREIGN_KEYS"


@pytest.mark.parametrize("shops_mode", ["concurrent"])
def test_a_concurrent_transaction_is_told_the_saved_columns(shop, stream):
    cluster, leave_unsaved = shop
    leave_unsaved(NEW_COLUMN)
    till = stream(on=cluster)
    till.run("BEGIN IMMEDIATE")
    [described] = till.send({"type": "describe", "sql": PRICES})
    assert len(described["cols"]) == 1


@pytest.mark.parametrize("reads", [True, False])
def test_writes_and_rows_of_other_pages_do_not_wait(shop, stream, reads):
    cluster, leave_unsaved = shop
    # The file grows, so the first page changes too.
    leave_unsaved("INSERT INTO stock VALUES ('rice', zeroblob(9000))")
    till = stream(on=cluster)
    if reads:
        assert till.run("BEGIN IMMEDIATE", PRICES)[1] == [(3,)]
        till.run("UPDATE prices SET rowid = 2")
        till.send({"type": "describe", "sql": ITEMS})
    else:
        till.run("BEGIN IMMEDIATE", "INSERT INTO sales VALUES (1)")
    cluster.set_store_faults()
    till.run("COMMIT")


@pytest.mark.parametrize("shops_mode", ["serial", "concurrent"])
def test_the_python_client_is_not_told_of_a_row_that_is_then_lost(shop, volume, lane_fault):
    cluster, leave_unsaved = shop
    leave_unsaved(RICE)
    cluster.set_store_faults(lane_fault)
    url = f"{cluster.urls[0]}/v1/volumes/{volume}/sql/"
    command = [sys.executable, "-c", INSERT_AND_CLOSE, url]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as till:
        time.sleep(1)
        cluster.nodes[0].kill()
        told = till.communicate()[0]
    assert told and "CONSTRAINT" not in told


def test_the_rollback_of_an_ended_transaction_waits_for_what_it_saw(shop, stream, held_back):
    cluster, leave_unsaved = shop
    leave_unsaved(RICE)
    till = stream(on=cluster, unsaved=True)
    assert ("rice",) in till.run(*LOOK)[1]
    with pytest.raises(SqlError, match="infinite") as refusal:
        till.run("SELECT 9e999")
    till.baton = refusal.value.body["baton"]
    assert held_back(till.run, "ROLLBACK") == [[]]
