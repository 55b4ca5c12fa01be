"""The sink, when a broker does what Kafka's do now and then."""

import socket
import ssl
import subprocess
import time
from itertools import pairwise
from pathlib import Path

import pytest
from independent.targets import SASL_AUTHENTICATION_FAILED, SECRET

import fencepost

from .broker import Broker
from .support import ends, numbers, until

OLD = Path(__file__).parents[2] / ".tools/release-0.6/fencepost"
NOT_LEADER, CLUSTER_AUTHORIZATION_FAILED = 6, 31
TOPIC_AUTHORIZATION_FAILED, UNSUPPORTED_FOR_MESSAGE_FORMAT = 29, 43


@pytest.fixture
def broker():
    with Broker() as broker:
        yield broker
        broker.shutdown()


@pytest.fixture
def sink(cluster, spawn, broker, volume):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 0 n")
    return lambda *options, url=f"kafka://127.0.0.1:{broker.port}/rows": spawn(
        "sink", url, "--prefix", volume, "--consumer", volume, *options
    )


def test_a_request_past_the_quota_counts_and_the_next_waits(cluster, broker, sink, volume):
    broker.throttle_ms = 300
    cluster.run("sql", volume, f"INSERT INTO t {numbers(3000)}")
    process = sink("--once")
    until(lambda: process.poll() is not None or broker.records[0] > 3001)
    assert (process.poll(), broker.records[0]) == (0, 3001)
    assert min(later - earlier for earlier, later in pairwise(broker.produced_at)) >= 0.3


def test_partitions_share_a_connection_and_only_one_that_refuses_is_sent_again(
    cluster, broker, sink, volume
):
    broker.partitions, broker.refusals = 128, [0, 0, NOT_LEADER, 0, 0, NOT_LEADER]
    cluster.run("fork", volume, *(f"{volume}-{number}" for number in range(29)))
    assert "NotLeader" in ends(sink("--once"))
    assert broker.records.total() == 30 and len(broker.records) > 10
    assert broker.connections <= 6


def test_a_broker_that_lists_no_topic_as_it_starts_is_waited_for(cluster, broker, sink, volume):
    process = sink()
    until(lambda: broker.records)
    broker.refusals, broker.empty_listings = [NOT_LEADER], 4
    cluster.run("sql", volume, "INSERT INTO t VALUES (1)")
    until(lambda: broker.records[0] == 2 or process.poll() is not None)
    assert (process.poll(), broker.empty_listings) == (None, 0)


def test_it_goes_on_without_the_broker_that_its_url_names(cluster, broker, sink, volume):
    with Broker() as first:
        first.ports.insert(0, broker.port)
        sink(url=f"kafka://127.0.0.1:{first.port}/rows")
        until(lambda: broker.records)
        first.verify_request = lambda *_: False
        broker.refusals = [NOT_LEADER]
        cluster.run("sql", volume, "INSERT INTO t VALUES (1)")
        until(lambda: broker.records[0] == 2, 60)
        first.shutdown()


def test_a_broker_that_hangs_up_on_a_request_gets_smaller_ones(cluster, broker, sink, volume):
    broker.request_bytes_max = 100_000
    cluster.run("sql", volume, f"INSERT INTO t SELECT randomblob(1000) FROM ({numbers(300)})")
    ends(sink("--once"))
    assert broker.records[0] == 301


def test_a_row_at_which_a_broker_hangs_up_is_named(cluster, broker, sink, volume):
    broker.request_bytes_max = 100_000
    cluster.run("sql", volume, "INSERT INTO t VALUES (randomblob(200000))")
    assert any(f"a row of {volume} at LSN 2" in line for line in sink("--once").stderr)


@pytest.mark.parametrize("policy", ["compact", "delete,compact"])
def test_a_compacted_topic_is_refused(cluster, broker, sink, volume, policy):
    broker.policy = policy
    assert "cleanup.policy" in ends(sink("--once"), 1)
    assert not broker.records and volume not in cluster.run("consumers")


def test_so_is_one_that_becomes_compacted(cluster, broker, sink, volume):
    process = sink()
    until(lambda: broker.records)
    broker.policy = "compact"
    # The sink trusts the broker's last word for a second.
    time.sleep(1.1)
    cluster.run("sql", volume, "INSERT INTO t VALUES (1)")
    until(lambda: process.poll() is not None or broker.records[0] > 1)
    assert broker.records[0] == 1 and "compacted" in ends(process, 1)
    broker.policy = "delete"
    ends(sink("--once"))
    assert broker.records[0] > 1


def test_so_is_one_whose_policy_the_user_may_not_see(broker, sink):
    broker.policy_code = TOPIC_AUTHORIZATION_FAILED
    assert "DescribeConfigs" in ends(sink("--once"), 1)


def test_a_shop_keeps_its_partition_when_the_topic_gains_more(cluster, broker, sink, volume):
    shops = [volume, *(f"{volume}-{number}" for number in range(11))]
    cluster.run("fork", *shops)

    def sell():
        for shop in shops:
            cluster.run("sql", shop, "INSERT INTO t VALUES (1)")

    broker.partitions, process = 3, sink()
    until(lambda: broker.records.total() == 12)
    first = broker.records.copy()
    broker.partitions, broker.refusals = 16, [NOT_LEADER]
    sell()
    until(lambda: broker.records.total() == 24)
    process.terminate()
    ends(process)
    sell()
    said = ends(sink("--once"))
    assert broker.records == first + first + first and "keeps to the first 3" in said
    cluster.run("consumers", volume, "--remove")
    ends(sink("--once"))
    assert max(broker.records) >= 3


def test_so_it_does_if_the_consumer_is_removed_under_its_sink(cluster, broker, sink, volume):
    broker.partitions, process = 3, sink()
    until(lambda: broker.records)
    cluster.run("consumers", volume, "--remove")
    until(lambda: len(cluster.keys(f"partitions/{volume}/")) == 2)
    process.terminate()
    ends(process)
    broker.partitions = 16
    assert "keeps to the first 3" in ends(sink("--once"))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing else has the count")
def test_and_if_its_count_is_missing_as_from_a_backup_of_0_6(cluster, broker, sink, volume):
    broker.partitions = 3
    ends(sink("--once"))
    [count] = cluster.keys(f"partitions/{volume}/")
    cluster.s3("DELETE", count)
    broker.partitions = 16
    if "keeps to the first 3" not in ends(sink("--once")):
        pytest.fail("the shops move to other partitions")


def test_a_topic_with_fewer_partitions_than_before_gets_no_row(cluster, broker, sink, volume):
    broker.partitions = 3
    ends(sink("--once"))
    broker.partitions = 2
    cluster.run("sql", volume, "INSERT INTO t VALUES (1)")
    assert "has only 2" in ends(sink("--once"), 1)
    assert broker.records.total() == 1


@pytest.mark.parametrize("is_same_cluster", [True, False])
def test_the_highest_epoch_in_the_cluster_names_the_leader(broker, sink, is_same_cluster):
    with Broker() as other:
        broker.ports.append(other.port)
        other.leader_epoch, other.cluster_id = 1, "" if is_same_cluster else "another"
        # A busy machine may delay the other broker's answer, so the old leader takes no row.
        broker.refusals = [NOT_LEADER] * 100 * is_same_cluster
        ends(sink("--once"))
        other.shutdown()
    assert (broker.records[0], other.records[0]) == ((0, 1) if is_same_cluster else (1, 0))


def test_a_connection_that_was_closed_while_idle_blames_no_row(cluster, broker, sink, volume):
    process = sink()
    until(lambda: broker.records)
    until(lambda: '"after":1' in cluster.run("consumers", volume, "--json"))
    broker.hang_up()
    cluster.run("sql", volume, "INSERT INTO t VALUES (randomblob(5000))")
    until(lambda: broker.records[0] == 2)
    process.terminate()
    assert ends(process) == ""


def test_a_broker_that_demands_a_login_ends_a_sink_without_one(broker, sink):
    broker.demands_login = True
    errors = ends(sink("--once"), 1)
    assert "give --sasl" in errors and "still trying" not in errors


@pytest.mark.parametrize(("codec", "number"), [("none", 0), ("gzip", 1), ("zstd", 4)])
def test_a_refused_codec_names_the_option_for_another(broker, sink, codec, number):
    broker.refusals = [UNSUPPORTED_FOR_MESSAGE_FORMAT]
    assert "--compression" in ends(sink("--once"), 1)
    ends(sink("--once", "--compression", codec))
    assert broker.codecs == {number}


def test_a_lasting_refusal_ends_the_sink(broker, sink):
    broker.refusals = [CLUSTER_AUTHORIZATION_FAILED]
    assert "ClusterAuthorizationFailed" in ends(sink("--once"), 1)


def test_a_silent_broker_in_the_url_delays_nothing(broker, sink):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"kafka://127.0.0.1:{silent.getsockname()[1]},127.0.0.1:{broker.port}/rows"
        process = sink(url=url)
        until(lambda: broker.records, 60)
        process.terminate()
        assert ends(process) == ""


@pytest.mark.parametrize("mechanism", ["scram-sha-256", "scram-sha-512"])
def test_scram_logs_in_and_a_wrong_password_ends_the_sink(broker, sink, mechanism):
    login = ["--once", "--sasl", mechanism, "--sasl-user", "sink", "--sasl-password"]
    for broker.wrong_password_code in (SASL_AUTHENTICATION_FAILED, 0):
        assert "still trying" not in ends(sink(*login, "wrong"), 1)
    ends(sink(*login, SECRET))
    assert broker.records[0] == 1


def test_tls_reaches_an_ipv6_address(sink, tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    make = "openssl req -x509 -newkey ed25519 -noenc -subj /CN=broker -addext subjectAltName=IP:::1"
    options = ["-addext", "basicConstraints=CA:FALSE", "-keyout", key, "-out", certificate]
    subprocess.run([*make.split(), *options], check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    try:
        broker = Broker("::1", tls)
    except OSError:
        pytest.skip("this machine has no IPv6")
    with broker:
        url = f"kafka+tls://[::1]:{broker.port}/rows"
        ends(sink("--once", "--target-ca-file", certificate, url=url))
        broker.shutdown()
    assert broker.records[0] == 1


@pytest.mark.skipif(not OLD.exists(), reason="needs scripts/build-last-release")
def test_the_count_of_partitions_outlasts_a_node_of_0_6_and_a_recovery_but_no_removal(
    start_cluster, spawn, broker, binary
):
    cluster = start_cluster(nodes=1, release=OLD)
    [node], shops = cluster.nodes, [f"shop-{number}" for number in range(12)]
    cluster.run("sql", shops[0], "CREATE TABLE t AS SELECT 0 n")
    cluster.run("fork", *shops)

    def switch_to(release):
        node.stop()
        node.binary = release
        node.start()

    def partitions_of_new_sales():
        for shop in shops:
            cluster.run("sql", shop, "INSERT INTO t VALUES (1)")
        broker.records.clear()
        url, options = f"kafka://127.0.0.1:{broker.port}/rows", ["--consumer", "k", "--once"]
        ends(spawn("sink", url, "--prefix", "shop-", *options, cluster=cluster))
        return set(broker.records)

    switch_to(binary)
    broker.partitions = 3
    assert partitions_of_new_sales() == {0, 1, 2}
    broker.partitions = 16
    switch_to(OLD)
    cluster.run("sql", shops[0], "INSERT INTO t VALUES (1)")
    with fencepost.Client(cluster.urls) as client:
        client.save_cursors("k", {shops[0]: 3})
        assert list(client.consumers()) == ["k"]
    ends(spawn("verify", "--store", cluster.store_url, cluster=cluster, binary=OLD))
    switch_to(binary)
    assert partitions_of_new_sales() == {0, 1, 2}

    cluster.run("backup", "--to", "s3://test/vault")
    switch_to(OLD)
    cluster.run("consumers", "k", "--remove")
    switch_to(binary)
    assert max(partitions_of_new_sales()) >= 3

    node.stop()
    cluster.release, cluster.store_url = binary, "s3://test/recovered"
    cluster.run("recover", "--from", "s3://test/vault")
    cluster.add_node()
    cluster.nodes.remove(node)
    cluster.run("consumers", "--confirm-all")
    assert partitions_of_new_sales() == {0, 1, 2}
