"""`localtime` goes by the cluster's setting, and never by a node's machine."""

import json
import struct
import subprocess
import time

import pytest

TIMES = """SELECT datetime('2027-01-05 20:00', 'localtime') winter,
    datetime('2027-07-05 20:00', 'localtime') summer, datetime('2027-07-05 20:00', 'utc') back"""
IN_UTC = {
    "winter": "2027-01-05 20:00:00",
    "summer": "2027-07-05 20:00:00",
    "back": "2027-07-05 20:00:00",
}
IN_NEW_YORK = {
    "winter": "2027-01-05 15:00:00",
    "summer": "2027-07-05 16:00:00",
    "back": "2027-07-06 00:00:00",
}


@pytest.fixture
def in_three_zones(start_cluster):
    """The last zone is level with UTC in winter."""
    cluster = start_cluster(nodes=0)
    for zone in "UTC0", "JST-9", "GMT0BST,M3.5.0/1,M10.5.0":
        cluster.env["TZ"] = zone
        cluster.add_node()
    cluster.run("sql", "shop", "CREATE TABLE t(a)")
    return cluster


def run(cluster, *args):
    env = cluster.env | {"FENCEPOST_STORE": cluster.store_url}
    return subprocess.run([cluster.release, *args], env=env, capture_output=True, text=True)


def times(cluster, node):
    """At an LSN, which each node reads by itself."""
    done = run(cluster, "sql", "shop", TIMES, "--lsn", "1", "--json", "--node", node.url)
    return json.loads(done.stdout) if done.returncode == 0 else done.stdout + done.stderr


def stamps(cluster, nodes):
    """By how many hours the default that each node's sale got is ahead of UTC, or its refusal."""
    times = "local DEFAULT (datetime('now', 'localtime')), utc DEFAULT (datetime('now'))"
    cluster.run("sql", "stamps", f"CREATE TABLE t(node, {times})")
    sales = [(f"INSERT INTO t(node) VALUES ({it.port})", "--node", it.url) for it in nodes]
    refusals = [run(cluster, "sql", "stamps", *sale).stderr for sale in sales]
    query = "SELECT node, (unixepoch(local) - unixepoch(utc)) / 3600.0 AS hours FROM t"
    rows = map(json.loads, cluster.run("sql", "stamps", query, "--json").splitlines())
    hours = {row["node"]: row["hours"] for row in rows}
    return [hours.get(it.port, refusal) for it, refusal in zip(nodes, refusals, strict=True)]


def test_without_the_setting_only_a_node_in_utc_answers(in_three_zones):
    cluster = in_three_zones
    first, *others = (times(cluster, node) for node in cluster.nodes)
    assert first == IN_UTC
    assert all("fencepost time-zone NAME" in refusal for refusal in others), others
    # A sale may be passed on to another node.
    for stamp in stamps(cluster, cluster.nodes):
        assert stamp == 0 or "fencepost time-zone NAME" in stamp, stamp
    mistyped = run(cluster, "time-zone", "Europe/Lodnon")
    assert mistyped.returncode == 1 and "such as Europe/London" in mistyped.stderr
    assert "not set" in cluster.run("time-zone")


@pytest.mark.long
def test_every_node_goes_by_the_setting_and_one_that_missed_it_refuses(in_three_zones):
    cluster = in_three_zones
    cut_off = cluster.nodes[0]
    assert times(cluster, cut_off) == IN_UTC
    cut_off.pause()
    assert cluster.run("time-zone", "america/new york") == "time zone: America/New_York\n"
    assert [times(cluster, node) for node in cluster.nodes[1:]] == [IN_NEW_YORK] * 2

    cluster.set_store_faults({"kind": "hang", "path": "time-zone"})
    cut_off.resume()
    assert "cannot read the cluster's time zone" in times(cluster, cut_off)
    cluster.set_store_faults()
    deadline = time.monotonic() + 60
    while (answer := times(cluster, cut_off)) != IN_NEW_YORK and time.monotonic() < deadline:
        assert answer != IN_UTC
        time.sleep(0.2)
    assert answer == IN_NEW_YORK
    assert stamps(cluster, cluster.nodes) in ([-5] * 3, [-4] * 3)

    cluster.run("backup", "--to", "s3://test/backup")
    cluster.store_url = "s3://test/recovered"
    cluster.run("recover", "--from", "s3://test/backup")
    cluster.add_node()
    assert times(cluster, cluster.nodes[-1]) == IN_NEW_YORK


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="each reads it in its own time"
)
def test_no_two_nodes_differ_while_the_zone_changes(start_cluster):
    cluster = start_cluster(nodes=0)
    cluster.env |= {"TZ": "UTC0", "AWS_ACCESS_KEY_ID": "late"}
    cluster.add_node()
    cluster.env["AWS_ACCESS_KEY_ID"] = "prompt"
    cluster.run("sql", "shop", "CREATE TABLE t(a)")
    assert times(cluster, cluster.nodes[0]) == IN_UTC
    cluster.set_store_faults({"kind": "hang", "client": "late", "path": "time-zone"})
    change = [cluster.release, "time-zone", "America/New_York", "--store", cluster.store_url]
    with subprocess.Popen(change, env=cluster.env, stderr=subprocess.PIPE) as command:
        command.stderr.readline()
        command.kill()
    cluster.add_node()
    if [times(cluster, node) for node in cluster.nodes] == [IN_UTC, IN_NEW_YORK]:
        pytest.fail("one state has two local times")


def test_a_machine_that_counts_leap_seconds_gives_the_same_times(start_cluster, tmp_path):
    """The C library would take those seconds off even a time in UTC."""
    counts = struct.pack(">6I", 0, 0, 1, 0, 1, 4)
    one_leap_second = struct.pack(">iBB4sii", 0, 0, 0, b"UTC", 78_796_800, 1)
    (zone := tmp_path / "right").write_bytes(b"TZif" + bytes(16) + counts + one_leap_second)
    cluster = start_cluster(nodes=0)
    cluster.env["TZ"] = str(zone)
    cluster.add_node()
    cluster.run("sql", "shop", "CREATE TABLE t(a)")
    assert times(cluster, cluster.nodes[0]) == IN_UTC
