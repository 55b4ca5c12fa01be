"""The real release 0.7 beside this one: a rolling upgrade, the way back, and what each stores."""

import math
import secrets
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from selling import SALE, Selling
from test_last_release import LATER as OLD
from test_last_release import replace, run

pytestmark = pytest.mark.skipif(not OLD.exists(), reason="needs scripts/build-last-release")


class SellingAgain(Selling):
    """A node of 0.7 can fail an open transaction as it stops, and its manual has tills sell again.

    The audit at the end shows that such a sale was not saved. A node of this release fails none.
    """

    # A sale that has begun before this may have met an old node as it stopped.
    excused_until = 0.0

    def replace(self, node, release):
        is_old = node.binary == OLD
        if is_old:
            self.excused_until = math.inf
        replace(node, release)
        if is_old:
            self.excused_until = time.monotonic()

    def _sales_by_http(self, volume, access):
        while True:
            sale, began = secrets.token_hex(8), time.monotonic()
            insert = SALE.replace("?", f"'{sale}'")
            baton, _ = access.sql(secrets.choice(self.ready), volume, "BEGIN IMMEDIATE", insert)
            try:
                access.sql(secrets.choice(self.ready), volume, "COMMIT", baton=baton)
            except AssertionError as refusal:
                is_excused = began < self.excused_until or self._pauses.any_since(began)
                if "SQLITE_BUSY" in str(refusal) and is_excused:
                    continue
                raise
            yield sale


def test_no_sale_is_lost_or_doubled_in_the_upgrade_or_on_the_way_back(
    start_cluster, extension, eventually, binary
):
    node_args = ["--drain", "1s", "--min-lanes", "2"]
    cluster = start_cluster(latency="20-80", node_args=node_args, release=OLD)
    with SellingAgain(cluster.urls) as selling:
        for release in binary, OLD, binary:
            for node in cluster.nodes:
                selling.replace(node, release)
                eventually(lambda: selling.ready == cluster.urls)
                selling.await_sales(f"{node.log.stem} to {release.parent.name}")
            run(cluster, OLD, "verify")
    cluster.run("verify")


def test_it_reads_the_settings_that_this_release_stores(start_cluster, binary):
    cluster = start_cluster(nodes=1, release=OLD)
    changes = [
        ["time-zone", "Asia/Tokyo"],
        ["transactions", "serial", "--volume", "bank"],
        ["token", "--revoke", leaked := run(cluster, binary, "token", "--all").strip()],
    ]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda change: run(cluster, binary, *change), changes))
    run(cluster, binary, "token", "--rotate", "--overlap", "30d")
    token = run(cluster, binary, "token", "--all", "--write", "--subject", "ann").strip()
    replace(cluster.nodes[0], OLD)

    assert "bank: serial" in run(cluster, OLD, "transactions")
    noon = "SELECT time('2027-01-10 12:00', 'localtime')"
    assert "21:00:00" in run(cluster, OLD, "sql", "bank", noon, "--token", token)
    with pytest.raises(AssertionError, match="revoked"):
        run(cluster, OLD, "volumes", "--token", leaked)
    run(cluster, OLD, "verify")
    run(cluster, OLD, "backup", "--to", "s3://test/vault")


def test_erase_has_none_of_its_nodes_renumber_a_table(start_cluster, binary):
    cluster, erase = start_cluster(nodes=1, release=OLD), ["erase", "shop", "--wait", "1ms"]
    fill = "INSERT INTO t VALUES (randomblob(9000)), ('bob')"
    cluster.run("sql", "shop", f"CREATE TABLE t(name); {fill}")
    cluster.run("sql", "shop", "DELETE FROM t WHERE rowid = 1")
    for release, outcome in [(OLD, 'would renumber the rows of "t"'), (binary, "nodes go on")]:
        replace(cluster.nodes[0], release)
        with pytest.raises(AssertionError, match=outcome):
            cluster.run(*erase)
        assert "bob" in cluster.run("sql", "shop", "SELECT name FROM t WHERE rowid = 2")
