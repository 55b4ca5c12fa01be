"""How the fixture `format-6-settings` was written. pytest runs this only if it is named.

Copy it for the next format. Never write the fixture of a released format again.
"""

import json

import pytest
from old_data import SALE
from test_data_of_0_7 import FIXTURE, LOGS, fix_partitions, give_log_access

import fencepost

CENTURY = "36500d"


@pytest.mark.timeout(600)
def test_write(start_cluster):
    FIXTURE.mkdir()
    cluster = start_cluster(nodes=0)
    give_log_access(cluster)
    cluster.add_node()
    [node] = cluster.nodes
    cluster.run("log-buckets", *LOGS.values())
    for sql in "CREATE TABLE sales(id)", SALE, "UPDATE sales SET id = 2", "VACUUM":
        cluster.run("sql", "shop", sql)
    cluster.run("erase", "shop")
    cluster.run("sql", "large", "CREATE TABLE t AS SELECT 7 n, printf('%.1500000c', 'b') b")
    for volume in "due", "erasing":
        cluster.run("sql", volume, "CREATE TABLE sales AS SELECT 1 id")
    with fencepost.Client(cluster.urls) as client:
        client.follow(prefix="due", consumer="copy", snapshot=True, worker=True).close()
        client.save_cursors("holds", {"erasing": 1})
    for volume in "due", "erasing":
        cluster.run("sql", volume, "INSERT INTO sales VALUES (2)")
    with pytest.raises(AssertionError, match="holds"):
        cluster.run("erase", "erasing", "--without-vacuum", "--wait", "1s")
    cluster.run("time-zone", "Asia/Kolkata")
    cluster.run("transactions", "serial", "--prefix", "bank-")
    cluster.run("transactions", "concurrent", "--volume", "bank-test")
    cluster.run("lanes", "--lane-rate", "4321")

    issue = ["token", "--all", "--write", "--expires", CENTURY]
    tokens = {"good": cluster.run(*issue), "revoked": cluster.run(*issue, "--subject", "ann")}
    tokens = {name: token.strip() for name, token in tokens.items()}
    cluster.env["FENCEPOST_TOKEN"] = tokens["good"]
    cluster.run("token", "--revoke-subject", "ann")
    cluster.run("token", "--rotate", "--overlap", CENTURY)
    fix_partitions(cluster, 3)

    # These sales are only on the log buckets, in an epoch that has ended and in its successor.
    cluster.set_store_faults({"kind": "outage", "path": ".young"})
    cluster.run("sql", "late", "CREATE TABLE sales AS SELECT 1 id")
    node.kill()
    node.start()
    cluster.run("sql", "late", "INSERT INTO sales VALUES (2)")
    node.kill()
    cluster.set_store_faults()
    cluster.run("backup", "--to", "s3://test/backup", "--keep", CENTURY)

    places = {"bucket": cluster.store_url, "backup": "s3://test/backup", **LOGS}
    for name, cluster.store_url in places.items():
        for key in cluster.keys(""):
            (FIXTURE / name / key).parent.mkdir(parents=True, exist_ok=True)
            (FIXTURE / name / key).write_bytes(cluster.s3("GET", key))
    (FIXTURE / "tokens.json").write_text(json.dumps(tokens, indent=2) + "\n")
