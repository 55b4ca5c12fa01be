"""The real release 0.7 beside this one: a rolling upgrade, the way back, and what each stores."""

import secrets
from concurrent.futures import ThreadPoolExecutor

import pytest
from selling import SALE, Selling
from test_last_release import LATER as OLD
from test_last_release import replace, run

pytestmark = pytest.mark.skipif(not OLD.exists(), reason="needs scripts/build-last-release")


class SellingAgain(Selling):
    """A node of 0.7 can fail an open transaction as it stops, and its manual has tills sell again.

    The audit at the end shows that such a sale was not saved.
    """

    def _sales_by_http(self, volume, access):
        while True:
            sale = secrets.token_hex(8)
            insert = SALE.replace("?", f"'{sale}'")
            baton, _ = access.sql(secrets.choice(self.ready), volume, "BEGIN IMMEDIATE", insert)
            try:
                access.sql(secrets.choice(self.ready), volume, "COMMIT", baton=baton)
            except AssertionError as refusal:
                if "SQLITE_BUSY" in str(refusal):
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
                replace(node, release)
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
