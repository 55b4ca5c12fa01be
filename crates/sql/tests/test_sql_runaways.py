"""SQL that takes all the time or memory it can get, and what other clients see meanwhile."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hrana import COUNT_TO, SELL, SHOP, TEA, SqlError, Stream


def matches(operator, length, count):
    """One row of slow matches."""
    pattern = {"LIKE": "%", "GLOB": "*"}[operator] + "a" * 490 + "b"
    values = f"WITH v(x, p) AS MATERIALIZED (SELECT printf('%.{length}c', 'a'), '{pattern}')"
    return f"{values} SELECT {', '.join([f'x {operator} p'] * count)} FROM v"


def code_of(stream, sql):
    try:
        stream.run(sql)
    except SqlError as error:
        return error.code
    return "ok"


def test_a_row_of_slow_matches_ends_at_the_deadline(till, stream):
    like, glob = matches("LIKE", 50_000, 2000), matches("GLOB", 50_000, 2000)
    # As many as may read one volume at once.
    with ThreadPoolExecutor(8) as pool:
        codes = set(pool.map(lambda sql: code_of(stream(), sql), [like, glob] * 4))
    assert codes == {"SQLITE_INTERRUPT"}
    assert till.one(f"{TEA} AND upper(item) LIKE '%EA'") == 10


def test_a_function_of_quadratic_time_ends_with_its_request(till, stream):
    till.script(
        f"""CREATE VIRTUAL TABLE notes USING fts5(text);
        INSERT INTO notes VALUES (replace(printf('%.300000c', 'a'), 'a', 'a '));
        CREATE TABLE prices AS {COUNT_TO.format(300_000)} SELECT json_group_object(i, 1) x FROM n"""
    )
    snippet = "SELECT snippet(notes, 0, '', '', '', 5) FROM notes('a')"
    with ThreadPoolExecutor(2) as pool:
        queries = [snippet, "SELECT length(json_patch(x, x)) FROM prices"]
        # Were they still running, the answer would be UNAVAILABLE.
        assert set(pool.map(lambda sql: code_of(stream(), sql), queries)) == {"SQLITE_INTERRUPT"}


def test_threads_that_outlast_their_answers_leave_other_volumes_readable(start_cluster):
    # On one core, these searches go on for about a minute, whatever the machine.
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        [url] = start_cluster(nodes=1).urls
    finally:
        os.sched_setaffinity(0, cores)
    till = Stream(url, "shop").script(SHOP)
    slow = "SELECT ltrim(printf('%.16000c', 'a'), printf('%.16000c', 'b') || 'a')"
    # As many as may read on one node at once.
    with ThreadPoolExecutor(64) as pool:
        codes = set(pool.map(lambda n: code_of(Stream(url, f"v{n}"), slow), range(64)))
    assert "UNAVAILABLE" in codes
    assert till.one(TEA) == 10


@pytest.fixture
def one_core(start_cluster):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {sorted(cores)[os.getpid() % len(cores)]})
    try:
        return start_cluster(nodes=1)
    finally:
        os.sched_setaffinity(0, cores)


def test_reports_that_crowd_a_core_are_not_blamed_and_all_finish(one_core):
    cluster = one_core
    # As many as may read on one node at once. Together they take twice the time limit.
    for shop in range(64):
        Stream(cluster.urls[0], f"shop-{shop}").script(SHOP)
    report = f"{COUNT_TO.format(600_000)} SELECT count(*) FROM n"
    assert cluster.run("sql", "--prefix", "shop-", report).count("600000") == 64


def test_a_prefix_match_uses_an_index(till):
    [[(*_, plan)]] = till.run("EXPLAIN QUERY PLAN SELECT * FROM stock WHERE item GLOB 'te*'")
    assert "SEARCH stock USING INDEX" in plan


def test_small_rows_stay_within_a_small_nodes_memory(start_cluster):
    cluster = start_cluster(nodes=1, node_args=["--memory", "1GiB"])
    [node], rows = cluster.nodes, f"{COUNT_TO.format(160_000)} SELECT i FROM n"
    till, at_rest = Stream(node.url, "shop").script(SHOP), node.peak_bytes()
    with ThreadPoolExecutor(32) as pool:
        reports = [pool.submit(code_of, Stream(node.url, f"v{n}"), rows) for n in range(64)]
        while not all(report.done() for report in reports):
            till.run(SELL)
    assert {report.result() for report in reports} == {"ok", "SQLITE_NOMEM"}
    # Its budgets for SQL and for unread answers are 128 MiB. The rows of 32 answers take 650.
    assert node.peak_bytes() - at_rest < 320 << 20
    with pytest.raises(SqlError, match="an answer is at most 8 MiB"):
        till.run(f"{COUNT_TO.format(200_000)} SELECT i FROM n")


def test_a_full_node_finishes_a_large_report_but_opens_no_more_transactions(start_cluster):
    [url] = start_cluster(nodes=1, node_args=["--memory", "1GiB"]).urls
    till = Stream(url, "shop").script(f"{SHOP}; CREATE TABLE photos(image)")
    till.run(f"{COUNT_TO.format(2000)} INSERT INTO photos SELECT zeroblob(1000) FROM n")

    def open_another():
        Stream(url, "shop").run("BEGIN", "SELECT max(image) > 0 FROM photos")

    # Each keeps 2 MiB of pages, and the budget is 96 MiB.
    with pytest.raises(SqlError, match="memory for SQL is in use"):
        for _ in range(60):
            open_another()
    for _ in range(3):
        assert len(till.run(f"{COUNT_TO.format(160_000)} SELECT i FROM n")[0]) == 160_000
        with pytest.raises(SqlError, match="memory for SQL is in use"):
            open_another()
    till.run(SELL)


def test_a_pause_of_the_node_is_not_blamed_on_the_request(start_cluster, stream):
    cluster = start_cluster(nodes=1)
    till, [node] = stream(0, cluster).script(SHOP), cluster.nodes
    till.run("BEGIN IMMEDIATE", SELL)
    with ThreadPoolExecutor(1) as pool:
        code = pool.submit(code_of, till, f"{COUNT_TO.format(1e15)} SELECT count(*) FROM n")
        time.sleep(0.5)
        node.pause()
        time.sleep(2)
        node.resume()
    assert code.result() == "UNAVAILABLE"
    assert stream(0, cluster).one(TEA) == 10
