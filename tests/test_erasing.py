"""The manual's way to erase one customer."""

import json
import re
import secrets
import sqlite3
import subprocess
import time
from contextlib import closing, suppress
from urllib.error import HTTPError
from urllib.request import urlopen

import pyarrow
import pytest

import fencepost

ZSTANDARD_MAGIC = re.escape(bytes.fromhex("28b52ffd"))
BACKUP = "s3://test/vault"


def unpacked(content):
    """The bytes, and those of each Zstandard frame among them. LZ4 leaves random text as it is."""
    plain = bytearray(content)
    for start in re.finditer(ZSTANDARD_MAGIC, content):
        frame = pyarrow.input_stream(memoryview(content)[start.start() :], compression="zstd")
        with suppress(OSError):
            while piece := frame.read(64):
                plain += piece
    return plain


def holders(cluster, store_url, text):
    """The keys of the objects that have the text."""
    live_url, cluster.store_url, found = cluster.store_url, store_url, []
    for key in cluster.keys(""):
        with suppress(HTTPError):
            found += [key] * (text.encode() in unpacked(cluster.s3("GET", key)))
    cluster.store_url = live_url
    return found


def test_a_customer_leaves_the_head_the_bucket_and_the_backup(start_cluster, tmp_path):
    cluster, file, address = start_cluster(nodes=1), tmp_path / "shop.db", secrets.token_urlsafe()
    with closing(sqlite3.connect(file)) as db, db:
        db.execute("CREATE TABLE customers(email)")
        emails = (address if number == 500 else secrets.token_hex(30) for number in range(30_000))
        db.executemany("INSERT INTO customers VALUES (?)", ((email,) for email in emails))
    cluster.run("import", "shop", file)
    cluster.run("sql", "shop", f"INSERT INTO customers VALUES ('{address}'), ('another')")
    for sql in ("CREATE TABLE audit(entry)", "INSERT INTO audit VALUES (1)"):
        cluster.run("sql", "other", sql)
    cluster.run("backup", "--to", BACKUP)
    for store_url in (cluster.store_url, BACKUP):
        assert {".upload" in key for key in holders(cluster, store_url, address)} == {True, False}

    for sql in (f"DELETE FROM customers WHERE email = '{address}'", "VACUUM"):
        cluster.run("sql", "shop", sql)
        cluster.run("export", "shop", file)
        assert address.encode() not in file.read_bytes()

    # A node that starts looks at the setting at once.
    cluster.nodes[0].stop()
    assert "shop* is kept for 1s" in cluster.run("retention", "--prefix", "shop", "1s", "--short")
    cluster.nodes[0].start()
    deadline = time.monotonic() + 180
    while left := holders(cluster, cluster.store_url, address):
        assert time.monotonic() < deadline, left
        cluster.run("sql", "shop", "UPDATE customers SET email = random() WHERE rowid = 1")
        time.sleep(0.5)
    assert "shop*" not in cluster.run("retention", "--prefix", "shop", "default")
    cluster.run("verify")

    for pause_s in (2, 0):
        cluster.run("backup", "--to", BACKUP, "--keep", "1s")
        time.sleep(pause_s)
    assert holders(cluster, BACKUP, address) == []
    cluster.store_url = "s3://test/second"
    cluster.run("recover", "--from", BACKUP)
    cluster.add_node()
    count = "SELECT count(*) FROM customers"
    assert "30000" in cluster.run("sql", "--node", cluster.urls[1], "shop", count)
    with fencepost.Client(cluster.urls[1]) as client:
        assert [event.lsn for event in client.log("other")] == [1, 2]


def test_erase_names_a_fork_and_succeeds_only_once_no_object_has_the_row(start_cluster, binary):
    cluster, address = start_cluster(nodes=1), secrets.token_urlsafe()
    env = cluster.env | {"FENCEPOST_STORE": cluster.store_url, "FENCEPOST_NODE": cluster.urls[0]}

    def erase(*volumes):
        command = [binary, "erase", *volumes]
        return subprocess.Popen(command, env=env, text=True, stderr=subprocess.PIPE)

    def restore_twice():
        url, strict = f"{cluster.urls[0]}/v1/volumes/shop/restore", {"base": 3, "lsn": 2}
        requests = [strict | {"id": address}, strict | {"id": "later", "undo_later": True}]
        return [json.load(urlopen(url, json.dumps(it).encode()))["lsn"] for it in requests]

    cluster.run("sql", "shop", f"CREATE TABLE customers AS SELECT '{address}' email")
    cluster.run("fork", "shop", "copy")
    cluster.run("delete", "copy")
    sale = f"BEGIN; SELECT fencepost_id('1-{address}'); DELETE FROM customers; COMMIT"
    for sql in (sale, "VACUUM"):
        cluster.run("sql", "shop", sql)
    assert restore_twice() == [4, 5]
    with erase("shop") as refused:
        assert "copy is or was a fork of shop" in refused.stderr.read()
    assert refused.returncode == 1
    assert holders(cluster, cluster.store_url, address)

    # A node that starts looks at the setting at its first flush.
    cluster.nodes[0].stop()
    with erase("copy", "shop") as erasing:
        assert erasing.stderr.readline().startswith("Waiting")
        cluster.nodes[0].start()
        for volume in ("copy", "shop"):
            cluster.run("sql", volume, "CREATE TABLE sales(item)")
        erasing.communicate()
    assert erasing.returncode == 0
    assert holders(cluster, cluster.store_url, address) == []
    assert cluster.run("retention") == "Retention is off: all history is kept.\n"
    with pytest.raises(AssertionError, match="LSN 2"):
        cluster.run("sql", "shop", sale)
    assert restore_twice() == [4, 5]


@pytest.mark.parametrize("end", ["kill", "terminate"])
def test_erase_does_not_promise_a_state_that_an_interrupted_one_will_drop(
    start_cluster, binary, end
):
    cluster = start_cluster(nodes=1)
    for table in "abc":
        cluster.run("sql", "shop", f"CREATE TABLE {table}(x)")
    cluster.nodes[0].stop()
    env = cluster.env | {"FENCEPOST_STORE": cluster.store_url}
    with subprocess.Popen([binary, "erase", "shop"], env=env, stderr=subprocess.PIPE) as first:
        assert first.stderr.readline().startswith(b"Waiting")
        getattr(first, end)()
        assert (b"the nodes may go on erasing" in first.stderr.read()) == (end == "terminate")
    with pytest.raises(AssertionError, match="already erasing all of shop before LSN 3"):
        cluster.run("erase", "shop", "--lsn", "2", "--wait", "1s")


def test_erase_drops_nothing_while_a_fork_would_keep_the_row(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.run("sql", "shop", "CREATE TABLE customers AS SELECT 'ann' name")
    cluster.run("fork", "shop", "copy")
    for volume in ("shop", "copy"):
        cluster.run("sql", volume, "DELETE FROM customers")
    for volumes in (["shop"], ["copy", "shop"]):
        with pytest.raises(AssertionError, match="nothing was erased: copy is or was a fork"):
            cluster.run("erase", *volumes, "--wait", "1s")


def test_erase_waits_for_a_silent_node_until_it_answers_or_is_named_as_gone(start_cluster, binary):
    cluster = start_cluster(nodes=1)
    for _ in range(2):
        cluster.add_node("--no-lanes")
    hub, paused, dead = cluster.nodes
    for sql in "CREATE TABLE customers AS SELECT 'ann' name", "DELETE FROM customers":
        cluster.run("sql", "shop", sql, "--node", paused.url)
    paused.pause()
    dead.kill()
    command = [binary, "erase", "shop", "--store", cluster.store_url, "--gone", dead.url]
    with subprocess.Popen(command, env=cluster.env, stderr=subprocess.PIPE, text=True) as erase:
        waiting = next(line for line in erase.stderr if "have not confirmed" in line)
        assert f"memory: 127.0.0.1:{paused.port};" in waiting
        paused.resume()
        erase.communicate()
    assert erase.returncode == 0
    for node in hub, paused:
        with pytest.raises(HTTPError, match="410"):
            urlopen(f"{node.url}/v1/volumes/shop/export?lsn=1")
    assert f":{dead.port} " not in cluster.run("upgrade")
