"""`fencepost sink` into Kafka and into a web hook."""

import threading
import time
from contextlib import closing, suppress

import pytest
from independent.targets import SECRET, Hook, Kafka

import fencepost

from .support import ends, until


@pytest.fixture(params=[Kafka, Hook])
def target(request, tmp_path):
    with request.param(tmp_path) as target:
        yield target


@pytest.fixture
def sink(spawn, target, volume):
    """Starts a sink of the volumes that start with `volume`."""
    return lambda *options, url=target.url, **more: spawn(
        "sink", url, "--prefix", volume, "--consumer", volume, *options, **target.env | more
    )


def values(target, count):
    until(lambda: len(target.messages()) >= count)
    return [message["value"] for message in target.messages()]


def test_rows_come_in_debeziums_envelope_and_a_second_run_goes_on(cluster, target, sink, volume):
    def commit(sql):
        cluster.run("sql", volume, f"BEGIN; {sql}; COMMIT;")

    commit("CREATE TABLE t(k PRIMARY KEY, n); INSERT INTO t VALUES ('é\"', 1)")
    ends(sink("--once", "--snapshot"))
    commit("UPDATE t SET n = x'00ff'; INSERT INTO t VALUES (2.5, NULL)")
    commit("DELETE FROM t WHERE k = 2.5")
    ends(sink("--once"))
    first, blob, second = {"k": 'é"', "n": 1}, {"base64": "AP8="}, {"k": 2.5, "n": None}
    assert [
        (it["op"], it["before"], it["after"], it["source"]["lsn"], *it["transaction"].values())
        for it in values(target, 4)
    ] == [
        ("r", None, first, 1, f"{volume}:1", 1, 1, True),
        ("u", first, first | {"n": blob}, 2, f"{volume}:2", 1, 1, False),
        ("c", None, second, 2, f"{volume}:2", 2, 2, True),
        ("d", second, None, 3, f"{volume}:3", 1, 1, True),
    ]
    assert target.messages()[-1]["key"] == {"db": volume, "table": "t", "key": {"k": 2.5}}


def test_a_large_commit_comes_in_requests_that_fit_and_a_row_that_does_not_is_named(
    cluster, target, sink, volume
):
    target.bytes_max, count = 20_000, 20_000
    numbers = f"WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT {count})"
    cluster.run("sql", volume, f"CREATE TABLE t AS {numbers} SELECT n, randomblob(40) b FROM s")
    cluster.run("sql", volume, "INSERT INTO t VALUES (0, randomblob(30000))")
    assert f"a row of {volume} at LSN 2" in ends(sink("--once"), 1)
    got = [(it["after"]["n"], *it["transaction"].values()) for it in values(target, count)]
    assert got == [(n, f"{volume}:1", n, n, n == count) for n in range(1, count + 1)]
    cluster.run("skip", volume, "2", "--consumer", volume)
    cluster.run("sql", volume, "INSERT INTO t VALUES (-1, NULL)")
    ends(sink("--once"))
    assert [it["after"]["n"] for it in values(target, count + 1)[count:]] == [-1]


def test_what_waiting_cannot_mend_ends_the_sink_and_shows_no_secret(cluster, target, sink, volume):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1")
    [name] = (name for name, value in target.env.items() if value == SECRET)
    told = ends(sink(**{name: "wrong word"}), 1)
    assert ("401" if isinstance(target, Hook) else "SaslAuthenticationFailed") in told
    assert "wrong word" not in told
    told = ends(sink(url=f"{target.url}x"), 1)
    assert ("303" if isinstance(target, Hook) else "no topic rowsx") in told
    target.certificate.write_text(cluster.run("token", "--ca"))
    told = ends(sink(), 1)
    assert "certificate" in told and "secret-path" not in told
    assert not target.messages()


@pytest.mark.parametrize("target", [Kafka], indirect=True)
def test_a_plain_broker_needs_no_option(cluster, target, sink, volume):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 7 n")
    target.env.clear()
    ends(sink("--once", url=target.plain_url))
    assert [it["after"] for it in values(target, 1)] == [{"n": 7}]


def test_no_row_is_missed_while_the_target_is_down_and_sinks_and_nodes_are_killed(
    own_cluster, extension, target, sink, volume
):
    cluster, done = own_cluster, threading.Event()
    sold = {f"{volume}-{number}": 0 for number in range(6)}
    # A worker's shares come free only 10 s after it is killed, so one target tries that.
    options = ["--worker"] if isinstance(target, Kafka) else []

    def till(shop):
        cluster.run("sql", shop, "CREATE TABLE sales(id INTEGER PRIMARY KEY)")
        with closing(fencepost.connect(shop, cluster.urls)) as db:
            while not done.wait(0.02):
                with suppress(db.OperationalError):
                    with db:
                        db.execute("INSERT OR IGNORE INTO sales VALUES (?)", [sold[shop] + 1])
                    sold[shop] += 1

    def await_sales():
        before = dict(sold)
        until(lambda: all(sold[shop] > before[shop] + 5 for shop in sold))

    def first_comings():
        seen = {shop: {} for shop in sold}
        for it in (message["value"] for message in target.messages()):
            sale = seen[it["source"]["db"]].setdefault(it["source"]["lsn"], it["after"]["id"])
            assert sale == it["after"]["id"]
        return {shop: list(sales.values()) for shop, sales in seen.items()}

    tills = [threading.Thread(target=till, args=[shop], daemon=True) for shop in sold]
    for thread in tills:
        thread.start()
    sinks = [sink(*options, cluster=cluster) for _ in range(1 + len(options))]
    await_sales()
    until(lambda: all(first_comings().values()))
    cluster.nodes[0].kill()
    await_sales()
    target.is_down = True
    # By then it would have saved any cursor that it had moved too early.
    until(lambda: target.refusals)
    time.sleep(2.5)
    sinks[0].kill()
    sinks[0] = sink(*options, cluster=cluster)
    await_sales()
    target.is_down = False
    done.set()
    for thread in tills:
        thread.join()
    until(lambda: all(sold[shop] in sales for shop, sales in first_comings().items()))
    for shop, sales in first_comings().items():
        assert sales == list(range(1, len(sales) + 1)), shop
    for process in sinks:
        process.terminate()
        ends(process)
