import random
import sqlite3
from contextlib import closing
from datetime import datetime

import pytest

import fencepost
from fencepost import PAGE_BYTES, Write


def test_plain_commits_conflict_and_apply_once(client, other, volume):
    first = [Write(0, b"a", 0), Write(1, b"b" * PAGE_BYTES)]
    assert client.commit(volume, 0, first, id="first") == 1
    assert client.commit(volume, 1, [Write(0, b"c", 0)]) == 2
    assert other.commit(volume, 0, first, id="first") == 1
    for reads in (None, [0]):
        with pytest.raises(fencepost.Conflict) as conflict:
            other.commit(volume, 1, [Write(1, b"d", 0)], reads=reads)
        assert conflict.value.head == 2
    assert other.commit(volume, 1, [Write(1, b"d", 0)], reads=[]) == 3


def test_snapshots_log_diff_restore_and_delete(client, other, volume):
    for lsn, page in enumerate([0, 2, 0]):
        client.commit(volume, lsn, [Write(page, bytes([lsn + 1]), 0)], note=f"step {lsn}")
    log = list(other.log(volume))
    assert [(e.lsn, e.note, e.pages) for e in log[1:]] == [(2, "step 1", [2]), (3, "step 2", [0])]
    assert other.snapshot(volume, 1).read(0)[0] == 1
    assert other.snapshot(volume, log[1].time).lsn == 2
    assert other.diff(volume, 2, 3) == [0]
    assert client.restore(volume, 1) == 4
    assert (other.head(volume).page_count, other.snapshot(volume).read(0)[0]) == (1, 1)
    assert [(name, state.lsn) for name, state in other.volumes(volume)] == [(volume, 4)]

    assert client.delete(volume) == 5
    with pytest.raises(fencepost.NoSuchVolume) as gone:
        other.head(volume)
    assert gone.value.head == 5
    assert other.transact(volume, lambda tx: tx.write(0, b"again")).lsn == 6


def test_errors_carry_their_facts(client, volume):
    client.commit(volume, 0, page_count=3)
    with pytest.raises(fencepost.NoSuchPage) as page:
        client.snapshot(volume).read(3)
    with pytest.raises(fencepost.NoSuchLsn) as lsn:
        client.snapshot(volume, 9)
    assert (page.value.page_count, lsn.value.head) == (3, 1)
    with pytest.raises(fencepost.Invalid, match="time zone"):
        client.snapshot(volume, datetime(2027, 1, 1))
    with pytest.raises(fencepost.Invalid, match="a name is"):
        client.commit("no spaces", 0)


def test_a_file_survives_import_and_export(client, other, volume, tmp_path):
    source, copy = tmp_path / "source", tmp_path / "copy"
    source.write_bytes(random.Random(1).randbytes(1300 * PAGE_BYTES))
    assert client.import_file(volume, source) == 1
    other.snapshot(volume).export(copy)
    assert copy.read_bytes() == source.read_bytes()

    source.write_bytes(b"x" * PAGE_BYTES)
    with pytest.raises(fencepost.Invalid, match="replace=True"):
        client.import_file(volume, source)
    assert client.import_file(volume, source, replace=True) == 2
    other.snapshot(volume).export(copy)
    assert copy.read_bytes() == source.read_bytes()
    assert sorted(tmp_path.iterdir()) == [copy, source]

    source.write_bytes(b"short")
    with pytest.raises(fencepost.Invalid, match="whole 4096-byte pages"):
        client.import_file(volume, source, replace=True)


@pytest.mark.parametrize(
    "script",
    [
        "PRAGMA journal_mode=WAL; CREATE TABLE t(x)",
        "PRAGMA page_size=8192; CREATE TABLE t(x)",
        "CREATE TABLE t(x); PRAGMA cache_size=1; BEGIN; INSERT INTO t VALUES(zeroblob(9000000))",
    ],
)
def test_a_database_that_is_more_than_its_pages_is_refused(client, volume, tmp_path, script):
    with closing(sqlite3.connect(tmp_path / "unfit.db")) as db:
        db.executescript(script)
        with pytest.raises(fencepost.Invalid, match="fencepost import"):
            client.import_file(volume, tmp_path / "unfit.db")
    with closing(sqlite3.connect(tmp_path / "fit.db")) as db:
        db.executescript("PRAGMA journal_mode=PERSIST; CREATE TABLE t(x)")
    assert client.import_file(volume, tmp_path / "fit.db") == 1


@pytest.mark.parametrize("size", [20, PAGE_BYTES, 10_000, 10 * PAGE_BYTES])
def test_a_truncated_database_is_refused(client, volume, tmp_path, size):
    path = tmp_path / "cut.db"
    with closing(sqlite3.connect(path)) as db:
        db.executescript("CREATE TABLE t(x); INSERT INTO t VALUES(zeroblob(40000))")
    path.write_bytes(path.read_bytes()[:size])
    with pytest.raises(fencepost.Invalid, match="truncated"):
        client.import_file(volume, path)


def test_a_refused_export_leaves_the_file_as_it_was(client, volume, tmp_path):
    backup = tmp_path / "backup.db"
    backup.write_bytes(b"old")
    backup.chmod(0o600)
    client.commit(volume, 0, [Write(0, b"a" * PAGE_BYTES)])
    client.delete(volume)
    (tmp_path / "backup.db-wal").write_bytes(b"stale")
    before = datetime.fromisoformat("2001-01-01T00:00:00+00:00")
    for at, cause in (before, "no commit yet"), (2, "deleted"), (1, "backup.db-wal"):
        with pytest.raises(fencepost.Invalid, match=cause):
            client.snapshot(volume, at).export(backup)
        assert backup.read_bytes() == b"old"
    (tmp_path / "backup.db-wal").unlink()
    client.snapshot(volume, 1).export(backup)
    assert (backup.read_bytes(), backup.stat().st_mode & 0o777) == (b"a" * PAGE_BYTES, 0o600)


def test_a_restore_can_insist_on_its_base(client, volume):
    for base in range(3):
        client.commit(volume, base, [Write(0, bytes([base]), 0)])
    with pytest.raises(fencepost.Conflict):
        client.restore(volume, 1, base=2)
    assert client.restore(volume, 1, base=3) == 4


@pytest.mark.parametrize("spelling", ["{}", "HTTP://{}/", " http://{0} , http://{0}\r\n"])
def test_a_node_is_found_however_it_is_spelled(cluster, volume, spelling, monkeypatch):
    monkeypatch.setenv("FENCEPOST_NODE", spelling.format(f"127.0.0.1:{cluster.nodes[0].port}"))
    assert fencepost.Client().commit(volume, 0) == 1


@pytest.mark.parametrize("url", ["", "s3://bucket", "http://127.0.0.1:1/v1", "127.0.0.1:port"])
def test_a_bad_url_is_refused(url):
    with pytest.raises(fencepost.Invalid):
        fencepost.Client(url)
