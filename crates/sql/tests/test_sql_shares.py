"""No request, reader or volume takes what others need."""

import http.client
import json
import os
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, suppress

import pytest
from hrana import COUNT_TO, HTTP, SELL, SHOP, TEA, SqlError, Stream, naming


@pytest.fixture
def small(start_cluster):
    return start_cluster(nodes=1, node_args=["--memory", "1GiB"])


@pytest.fixture
def connect(small):
    """Starts a stream on the small node, with a token that writes or one that only reads."""
    tokens = [small.run("token", "--all", *rights).strip() for rights in ([], ["--write"])]
    return lambda volume, writes: Stream(small.urls[0], volume, tokens[writes])


def sell(till):
    for statement in "BEGIN", SELL, "COMMIT":
        till.run(statement)


@pytest.mark.parametrize("statement", ["VACUUM INTO ({})", "ATTACH ({}) AS x"])
def test_a_text_that_expands_is_judged_within_the_nodes_memory(small, statement):
    [node] = small.nodes
    till, at_rest = Stream(node.url, "shop").script(SHOP), node.peak_bytes()
    twice = (f", t{n + 1} AS (SELECT 1 FROM t{n} a, t{n} b)" for n in range(15))
    wide = f"SELECT {', '.join(['1'] * 60)}"
    with pytest.raises(SqlError, match=r"SQLITE_AUTH|SQLITE_NOMEM"):
        till.run(statement.format(f"WITH t0 AS ({wide}){''.join(twice)} SELECT 1 FROM t15"))
    assert node.peak_bytes() - at_rest < 100 << 20


def test_a_stored_text_is_judged_once_however_often_it_is_named(start_cluster):
    till = Stream(start_cluster(nodes=1, node_args=["--memory", "9GiB"]).urls[0], "shop")
    till.run("BEGIN")
    till.send({"type": "store_sql", "sql_id": 1, "sql": "SELECT 1;" * 1500})
    skipped = {"stmt": {"sql_id": 1}, "condition": {"type": "is_autocommit"}}
    [result] = till.send({"type": "batch", "batch": {"steps": [skipped] * 40_000}})
    assert result["step_results"] == [None] * 40_000


def test_a_token_that_only_reads_gets_no_write_lock(connect):
    connect("shop", True).script(SHOP)
    with pytest.raises(SqlError, match="FORBIDDEN"):
        connect("shop", False).run("BEGIN", "SELECT * FROM pragma_optimize(65538)")


@pytest.mark.parametrize("writes", [False, True])
def test_leaked_transactions_leave_places_for_others(start_cluster, writes):
    cluster = start_cluster(nodes=1, node_args=["--memory", "9GiB"])
    reader, writer = (cluster.run("token", "--all", *it).strip() for it in ([], ["--write"]))
    # Those of a token that only reads leave places in their own volume too.
    till = Stream(cluster.urls[0], "other" if writes else "shop", writer).script(SHOP)
    with pytest.raises(SqlError, match="OVERLOADED"):
        for _ in range(1100):
            Stream(cluster.urls[0], "shop", writer if writes else reader).run("BEGIN")
    sell(till)


def test_idle_readers_leave_memory_for_others(connect):
    till = connect("other", True).script(SHOP)
    rows = f"{COUNT_TO.format(2000)} SELECT zeroblob(3000) AS x FROM n"
    connect("shop", True).run(f"CREATE TABLE t AS {rows}")
    for last in 2000, 200, 20, 1:
        with suppress(SqlError):
            for _ in range(100):
                connect("shop", False).run(
                    "BEGIN", f"SELECT max(x) > 0 FROM t WHERE rowid <= {last}"
                )
    till.run("BEGIN", f"CREATE TABLE t AS {rows} LIMIT 500")
    till.run("COMMIT")


def test_an_interactive_sale_does_not_wait_for_reports(start_cluster):
    [url] = start_cluster(nodes=1).urls
    till = Stream(url, "shop").script(SHOP)
    endless = f"{COUNT_TO.format(10**15)} SELECT count(*) FROM n"
    pool = ThreadPoolExecutor(12)
    reports = [pool.submit(Stream(url, "shop").run, endless) for _ in range(12)]
    wait(reports, timeout=0.5)
    till.run("BEGIN")
    till.send({"type": "describe", "sql": SELL})
    for statement in naming(1), SELL, "COMMIT":
        till.run(statement)
    assert not any(report.done() for report in reports)
    pool.shutdown(wait=False)


def test_large_answers_wait_for_clients_that_are_late_to_read(small):
    rows = f"{COUNT_TO.format(70)} SELECT printf('%.100000c', 'x') FROM n"
    body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": rows}}]})
    with ExitStack() as stack:
        answers = []
        for _ in range(8):
            link = http.client.HTTPConnection("127.0.0.1", small.nodes[0].port, timeout=30)
            stack.enter_context(closing(link)).request("POST", "/v1/volumes/a/v3/pipeline", body)
            answers.append(link.getresponse())
        for answer in answers:
            [result] = json.load(answer)["results"]
            assert len(result["response"]["result"]["rows"]) == 70


def test_a_row_of_many_operations_takes_only_short_values(till):
    row = ", ".join(f"{n}" + " + (x = x COLLATE NOCASE)" * 20 for n in range(500))
    query = "WITH v(x) AS MATERIALIZED (SELECT printf('%.{}c', 'a')) SELECT {} FROM v"
    with pytest.raises(SqlError, match=r"SQLITE_TOOBIG.* so many operations"):
        till.run(f"WITH v(x) AS MATERIALIZED (SELECT hex(zeroblob(2000000))) SELECT {row} FROM v")
    assert till.run(query.format(100, row)) == [[tuple(range(20, 520))]]
    listed = ", ".join(map(str, range(50_000)))
    assert till.one(query.format(8_000_000, f"length(x) IN ({listed}, 8000000)")) == 1


def test_reports_of_a_token_that_only_reads_leave_a_till_its_reads(connect):
    till = connect("shop", True).script(SHOP)
    endless = f"{COUNT_TO.format(10**15)} SELECT count(*) FROM n"
    pool = ThreadPoolExecutor(12)
    reports = [pool.submit(connect("shop", False).run, endless) for _ in range(12)]
    wait(reports, timeout=0.5)
    for statement in "BEGIN", TEA, SELL, "COMMIT":
        till.run(statement)
    assert not any(report.done() for report in reports)
    pool.shutdown(wait=False)


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT printf('%.8000000c', 'a') LIKE '%{'a' * 490}b'",
        "WITH v(x) AS MATERIALIZED (SELECT printf('%.8000000c', 'a'))"
        f" SELECT {' + '.join(['(x = x COLLATE NOCASE)'] * 300)} FROM v",
    ],
    ids=["match", "row"],
)
def test_a_volume_can_be_read_once_its_runaway_readers_are_answered(start_cluster, query):
    # On one core, these would go on for about a minute, whatever the machine.
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        [url] = start_cluster(nodes=1, node_args=["--memory", "9GiB"]).urls
    finally:
        os.sched_setaffinity(0, cores)
    Stream(url, "shop").script(SHOP)
    with ThreadPoolExecutor(8) as pool:
        wait([pool.submit(Stream(url, "shop").run, query) for _ in range(8)])
    body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": TEA}}]})
    HTTP.open(f"{url}/v1/volumes/shop/v3/pipeline", body.encode(), timeout=2).close()


@pytest.mark.parametrize(("writes", "code"), [(True, "OUTCOME_UNKNOWN"), (False, "STREAM_EXPIRED")])
def test_a_commit_that_a_reader_sends_again_expires_only_on_a_readers_stream(connect, writes, code):
    first, again = connect("shop", writes), connect("shop", False)
    first.run("BEGIN", "PRAGMA user_version" + " = 1" * writes)
    again.baton = first.baton
    first.run("COMMIT")
    with pytest.raises(SqlError, match=code):
        again.run("COMMIT")


def test_transactions_that_wait_without_a_connection_leave_its_memory_to_others(small):
    small.set_transactions("concurrent")
    url = small.urls[0]
    holder = Stream(url, "shop").script(f"{SHOP}; CREATE TABLE big(x)")
    holder.run(f"{COUNT_TO.format(2000)} INSERT INTO big SELECT zeroblob(3000) FROM n")
    small.make_busy("shop")

    def waiting():
        with HTTP.open(f"{url}/v1/volumes/shop/status") as answer:
            return sum(bool(it["waits_for"]) for it in json.load(answer)["transactions"])

    holder.run("BEGIN IMMEDIATE", SELL)
    with ThreadPoolExecutor(6) as pool:
        sales = []
        for _ in range(6):
            till = Stream(url, "shop")
            assert till.run("BEGIN", "SELECT count(x) FROM big")[1] == [(2000,)]
            sales.append(pool.submit(till.run, SELL, "COMMIT"))
            while waiting() < sum(not sale.done() for sale in sales):
                pass
        holder.run("ROLLBACK")
