"""A node of the last release and a new one take each other's batons, in each state of a stream."""

from contextlib import suppress
from itertools import product
from pathlib import Path

import pytest
from hrana import RICE, SELL, SHOP, TEA, SqlError, Stream, metrics

OLD = Path(__file__).parents[3] / ".tools/release-0.6/fencepost"
INFINITE = "SELECT 9e999"

pytestmark = pytest.mark.skipif(not OLD.exists(), reason="needs scripts/build-last-release")


def send(till, *statements, **changes):
    """Goes on with the baton of a refusal, which `changes` to the stream may bring about."""
    other = Stream(till.node, till.volume)
    vars(other).update(baton=till.baton, **changes)
    try:
        other.run(*statements)
    except SqlError as error:
        other.baton = error.body.get("baton", other.baton)
        raise
    finally:
        till.baton = other.baton


def refuse(till, *statements, **changes):
    with pytest.raises(SqlError):
        send(till, *statements, **changes)


def refused(till):
    refuse(till, "BEGIN", SELL, INFINITE)


def reopened(till):
    refused(till)
    send(till, "BEGIN")


def ended(till):
    send(till, "BEGIN", SELL)
    refuse(till, INFINITE)


def spent_and_given_up(till):
    send(till, "BEGIN", SELL)
    refuse(till, "ROLLBACK", volume="another-shop")


def given_up(till):
    spent_and_given_up(till)
    refuse(till, "BEGIN", INFINITE, "COMMIT")


def in_doubt(till):
    send(till, "BEGIN", "CREATE TABLE t(x)")
    baton = till.baton
    send(till, "COMMIT")
    till.baton = baton
    refuse(till, "COMMIT")


def aborted(till):
    """The last release gets there only under v2."""
    till.version = "v2"
    with suppress(SqlError):
        till.run("BEGIN", SELL, "INSERT OR ROLLBACK INTO stock VALUES ('tea', 1)")


def test_a_failed_stream_saves_nothing_through_either_until_its_rollback(start_cluster, binary):
    cluster = start_cluster(nodes=1, release=OLD)
    cluster.release = binary
    cluster.add_node()
    states = [refused, reopened, ended, spent_and_given_up, given_up, in_doubt, aborted]
    for number, (fail, urls) in enumerate(product(states, [cluster.urls, cluster.urls[::-1]])):
        till = Stream(urls[0], f"shop-{number}").script(SHOP)
        fail(till)
        till.node = urls[1]
        refuse(till, RICE)
        refuse(till, "COMMIT")
        send(till, "ROLLBACK")
        send(till, "BEGIN", SELL)
        till.node = urls[0]
        send(till, "COMMIT")
        assert till.run(TEA, "SELECT count(*) FROM stock") == [[(9,)], [(1,)]], fail.__name__


def test_transactions_are_serial_until_an_upgrade_is_finished(start_cluster):
    cluster = start_cluster(nodes=1, release=OLD)
    [node] = cluster.nodes
    node.stop()
    node.binary = cluster.store.binary
    node.start()
    with pytest.raises(AssertionError, match="upgrade --finish"):
        cluster.run("transactions", "concurrent")
    assert "serial until" in cluster.run("transactions", "serial", "--prefix", "bank-")

    def has_been_concurrent():
        cluster.make_busy("shop")
        Stream(node.url, "shop").run("BEGIN IMMEDIATE", TEA)
        return metrics(node.url)["reservations_total"] > 0

    Stream(node.url, "shop").script(SHOP)
    assert not has_been_concurrent()
    cluster.run("upgrade", "--finish")
    while not has_been_concurrent():
        pass
