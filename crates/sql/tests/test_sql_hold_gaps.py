"""A row that a till has been told of under BEGIN IMMEDIATE is held, however the till came to it."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from hrana import COUNT_TO

SHOP = f"""CREATE TABLE fees(id INTEGER PRIMARY KEY, code UNIQUE, state, n);
    CREATE INDEX by_state ON fees(code, state); CREATE TABLE tills(id INTEGER PRIMARY KEY, n);
    {COUNT_TO.format(100)} INSERT INTO fees SELECT i, 'c' || i, 'due', 0 FROM n;
    INSERT INTO tills SELECT id, 0 FROM fees"""
MUTEX = "UPDATE fees SET n = n + 1 WHERE id = {0}"
IN_ROW = f"{MUTEX} AND state = 'due'"
IN_INDEX = "UPDATE fees INDEXED BY by_state SET n = n + 1 WHERE code = 'c{0}' AND state = 'due'"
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


def check_that_the_rival_waits(cluster, volume, stream, takes, tries):
    first, second = stream().script(SHOP), stream()
    cluster.make_busy(volume)
    for till, requests in [(first, takes), (second, tries)] * RUNS_TO_PASS:
        send(till, [*requests, ["ROLLBACK"]], 1)
    cluster.make_busy(volume)
    send(second, tries[:-1], 7)
    send(first, takes, 7)
    with ThreadPoolExecutor(1) as pool:
        late = pool.submit(send, second, tries[-1:], 7)
        is_in = bool(wait([late], WINDOW_S).done)
        first.run("ROLLBACK")
    late.result()
    if is_in:
        pytest.fail("the rival got in")


def test_a_row_that_a_later_update_tests_is_held(cluster, volume, stream):
    check_that_the_rival_waits(cluster, volume, stream, [*FIRST, [IN_ROW]], [*SECOND, [IN_ROW]])


# On a busy machine the rival may be too slow to be seen.
KNOWN = {"strict": False, "raises": pytest.fail.Exception}


@pytest.mark.xfail(**KNOWN, reason="a search of an index passes for a lookup by id")
def test_so_is_one_that_it_tests_only_in_an_index(cluster, volume, stream):
    check_that_the_rival_waits(cluster, volume, stream, [*FIRST, [IN_INDEX]], [*SECOND, [IN_INDEX]])


def test_one_that_an_insertion_has_met_is_not_deleted(cluster, volume, stream):
    meets = ["INSERT INTO fees(id) VALUES ({0}) ON CONFLICT DO NOTHING"]
    deletes = [["BEGIN"], ["DELETE FROM fees WHERE id = {0}"]]
    check_that_the_rival_waits(cluster, volume, stream, [["BEGIN IMMEDIATE"], meets], deletes)


@pytest.mark.xfail(**KNOWN, reason="the commit gives up the lock that the update has run under")
def test_a_mutex_holds_after_a_commit_in_its_request(cluster, volume, stream):
    takes = [[*FIRST[1], "BEGIN IMMEDIATE", MUTEX]]
    check_that_the_rival_waits(cluster, volume, stream, takes, [["BEGIN IMMEDIATE"], [MUTEX]])
