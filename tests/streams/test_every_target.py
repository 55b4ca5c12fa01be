"""What `fencepost sink` does alike for a folder, Kafka and a web hook."""

import sqlite3
from contextlib import ExitStack, closing

import pyarrow.parquet as pq
import pytest
from independent.targets import Hook, Kafka

from .support import ends, numbers, until


class Folder(ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.url, self.env = folder / "lake", {"FENCEPOST_EVERY": "0"}

    def messages(self):
        files = sorted(self.url.glob("t/*.parquet"))
        return [{"value": row} for file in files for row in pq.read_table(file).to_pylist()]


@pytest.fixture(params=[Folder, Kafka, Hook])
def target(request, tmp_path):
    with request.param(tmp_path) as target:
        yield target


@pytest.fixture
def sink(spawn, target, volume):
    return lambda *options, **more: spawn(
        "sink", target.url, "--consumer", volume, *options, **target.env, **more
    )


def inserted(target):
    return sorted(it["value"]["after"]["n"] for it in target.messages() if it["value"]["after"])


def unreadable(folder):
    with closing(sqlite3.connect(folder / "large.db")) as db:
        db.executescript("CREATE TABLE t AS SELECT zeroblob(17000000) n")
    return folder / "large.db"


def await_warning(process):
    assert any("Warning" in line for line in process.stderr)


def test_once_fails_if_it_is_stopped(cluster, sink, target, volume):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1 n")
    cluster.run("sql", volume, f"CREATE TABLE bulk AS {numbers(500_000)}")
    cluster.run("fork", volume, *(f"{volume}-{number}" for number in range(20)))
    process = sink("--prefix", volume, "--once")
    until(target.messages)
    process.terminate()
    assert "stopped before every commit was written" in ends(process, 1)


def test_once_sends_the_other_shops_before_it_fails_for_one(
    cluster, sink, target, volume, tmp_path
):
    (tmp_path / "logo").write_bytes(b"x" * 4096)
    cluster.run("import", f"{volume}-logo", tmp_path / "logo")
    cluster.run("sql", volume, f"CREATE TABLE t AS {numbers(10_000)}")
    assert f"(1 waiting): {volume}-logo" in ends(sink("--prefix", volume, "--once"), 1)
    assert inserted(target) == list(range(1, 10_001))


def test_it_never_ends_in_silence_when_its_shop_is_deleted(cluster, sink, target, volume):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1 n")
    process = sink(volume)
    until(target.messages)
    cluster.run("delete", volume)
    if isinstance(target, Folder):
        assert "deleted" in ends(process, 1)
        return
    until(lambda: '"after":2' in cluster.run("consumers", volume, "--json"))
    cluster.run("restore", volume, "--lsn", "1")
    until(lambda: len(target.messages()) == 3 or process.poll() is not None)
    assert inserted(target) == [1, 1]


def test_it_fails_if_its_only_volume_cannot_be_read(cluster, sink, volume, tmp_path):
    (tmp_path / "logo").write_bytes(b"x" * 4096)
    cluster.run("import", volume, tmp_path / "logo")
    until((process := sink(volume)).poll, 60)
    assert "not an SQLite database" in ends(process, 1)


def test_it_goes_on_after_a_skip(cluster, sink, target, volume, tmp_path):
    cluster.run("import", volume, unreadable(tmp_path))
    await_warning(sink("--prefix", volume))
    cluster.run("sql", volume, "DELETE FROM t")
    cluster.run("sql", volume, "INSERT INTO t VALUES (7)")
    whose = ["--sink", target.url] if isinstance(target, Folder) else ["--consumer", volume]
    cluster.run("skip", volume, "1-2", *whose)
    until(lambda: inserted(target) == [7], 60)


@pytest.mark.parametrize("target", [Hook], indirect=True)
def test_it_goes_on_after_a_skip_of_its_snapshot(cluster, sink, target, volume, tmp_path):
    cluster.run("import", volume, unreadable(tmp_path))
    await_warning(sink("--prefix", volume, "--snapshot"))
    cluster.run("sql", volume, "DELETE FROM t")
    cluster.run("sql", volume, "INSERT INTO t VALUES (7)")
    cluster.run("skip", volume, "1-3", "--consumer", volume)
    until(lambda: inserted(target) == [7], 60)


@pytest.mark.parametrize("scheme", ["https://", "kafka://", "htps://", "https:/", "s3://"])
def test_no_message_shows_a_password(cluster, spawn, volume, scheme):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1 n")
    url = f"{scheme}erp:sesame@127.0.0.1:{cluster.store.port}/rows"
    for command in (
        ["skip", volume, "1", "--sink", url],
        ["sink", url, volume, "--consumer", volume, "--once"],
    ):
        assert "sesame" not in ends(spawn(*command), 1)
