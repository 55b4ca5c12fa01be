"""A row that a till has been told of under BEGIN IMMEDIATE is held, however the till came to it."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from hrana import COUNT_TO, SqlError

SHOP = f"""CREATE TABLE fees(id INTEGER PRIMARY KEY, code UNIQUE, state, n, payer, month);
    CREATE INDEX by_state ON fees(code, state); CREATE TABLE tills(id INTEGER PRIMARY KEY, n);
    CREATE UNIQUE INDEX due ON fees(code) WHERE state = 'due';
    CREATE UNIQUE INDEX wide ON fees(code, state); CREATE UNIQUE INDEX with_id ON fees(state, id);
    CREATE UNIQUE INDEX by_month ON fees(payer, state, month);
    {COUNT_TO.format(100)} INSERT INTO fees SELECT i, 'c' || i, 'due', 0, i, 1 FROM n;
    INSERT INTO tills SELECT id, 0 FROM fees"""
TESTS = {
    "in the row": "SET n = n + 1 WHERE id = {0}",
    "in an index": "INDEXED BY by_state SET n = n + 1 WHERE code = 'c{0}'",
    "in an index's WHERE": "INDEXED BY due SET n = n + 1 WHERE code = 'c{0}'",
    "in a key that is wider than need be": "INDEXED BY wide SET n = n + 1 WHERE code = 'c{0}'",
    "in a key that has the id": "INDEXED BY with_id SET n = n + 1 WHERE id = {0}",
    "in a key's first columns": "INDEXED BY by_month SET n = n + 1 WHERE payer = {0}",
    "in a range of a key": "INDEXED BY by_month SET n = n + 1 WHERE payer = {0} AND month > 0",
}
# Each till first writes a row of its own, so that what follows is no mutex.
FIRST, SECOND = (
    [["BEGIN IMMEDIATE"], [f"UPDATE tills SET n = n + 1 WHERE id = {till}"]] for till in (1, 2)
)
# So many runs take a statement off the gate, where it would wait for all others anyway.
RUNS_TO_PASS = 10
WINDOW_S = 0.3


@pytest.fixture
def volume(volume):
    return f"concurrent-{volume}"


def send(till, requests, fee):
    for request in requests:
        till.run(*(sql.format(fee) for sql in request))


def leave_the_gate(cluster, volume, *programs):
    cluster.make_busy(volume)
    for till, requests in programs * RUNS_TO_PASS:
        send(till, [*requests, ["ROLLBACK"]], 1)
    cluster.make_busy(volume)


def rival_waits(cluster, volume, stream, takes, tries):
    """Whether the last request that it `tries` waits for the till that `takes` the row."""
    first, second = stream().script(SHOP), stream()
    leave_the_gate(cluster, volume, (first, takes), (second, tries))
    send(second, tries[:-1], 7)
    send(first, takes, 7)
    with ThreadPoolExecutor(1) as pool:
        late = pool.submit(send, second, tries[-1:], 7)
        is_in = bool(wait([late], WINDOW_S).done)
        first.run("ROLLBACK")
    late.result()
    return not is_in


@pytest.mark.parametrize("test", TESTS)
def test_a_row_that_a_later_update_tests_is_held(cluster, volume, stream, test):
    update = [f"UPDATE fees {TESTS[test]} AND state = 'due'"]
    assert rival_waits(cluster, volume, stream, [*FIRST, update], [*SECOND, update])


def test_one_that_it_only_looks_up_by_a_unique_key_is_not(cluster, volume, stream):
    first, second = stream().script(SHOP), stream()
    update = ["UPDATE fees INDEXED BY sqlite_autoindex_fees_1 SET n = n + 1 WHERE code = 'c{0}'"]
    leave_the_gate(cluster, volume, (first, [*FIRST, update]), (second, [*SECOND, update]))
    send(first, [*FIRST, update], 7)
    # Had this waited, it would have taken the first till's locks, and failed its commit.
    send(second, [*SECOND, update, ["ROLLBACK"]], 7)
    first.run("COMMIT")


def test_one_that_an_insertion_has_met_is_not_deleted(cluster, volume, stream):
    meets = ["INSERT INTO fees(id) VALUES ({0}) ON CONFLICT DO NOTHING"]
    deletes = [["BEGIN"], ["DELETE FROM fees WHERE id = {0}"]]
    assert rival_waits(cluster, volume, stream, [["BEGIN IMMEDIATE"], meets], deletes)


@pytest.mark.parametrize("begin", ["BEGIN IMMEDIATE", "BEGIN", "SAVEPOINT s"])
def test_no_mutex_is_taken_after_a_commit_in_its_request(stream, begin):
    till, mutex = stream().script(SHOP), "UPDATE fees SET n = n + 1 WHERE id = 7"
    for write in [
        mutex,
        "DELETE FROM fees WHERE id = 7",
        "INSERT INTO fees(id) VALUES (-1)",
        "INSERT INTO fees(id) VALUES (7)",
        "INSERT OR IGNORE INTO fees(id) VALUES (7)",
        "REPLACE INTO fees(id) VALUES (7)",
        "INSERT INTO fees(id) VALUES (7) ON CONFLICT DO UPDATE SET n = 1 WHERE n = 0",
        "CREATE TABLE mutex(n)",
    ]:
        with pytest.raises(SqlError, match="start a new request"):
            stream().run(*FIRST[1], begin, write)
    with pytest.raises(SqlError, match="start a new request"):
        stream().script(";".join([*FIRST[1], begin, mutex]))
    assert till.one("SELECT sum(n) FROM tills") == 0
    till.run(*FIRST[1], begin, mutex, "COMMIT")
    till.run(*FIRST[1], begin)
    till.run(mutex, "COMMIT")
    assert till.one("SELECT sum(n) FROM fees") == 2


def test_a_row_is_held_if_a_later_update_tests_its_primary_key_in_a_unique_index(
    cluster, volume, stream
):
    stream().script(
        f"""CREATE TABLE dues(code UNIQUE, state, month, n, PRIMARY KEY (state, month))
        WITHOUT ROWID; {COUNT_TO.format(9)} INSERT INTO dues SELECT i, 'due', i, 0 FROM n"""
    )
    update = ["UPDATE dues SET n = n + 1 WHERE code = {0} AND state = 'due'"]
    assert rival_waits(cluster, volume, stream, [*FIRST, update], [*SECOND, update])
