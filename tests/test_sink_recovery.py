"""`fencepost sink` when it is stopped, moved, slow or silenced, and after retention and skips."""

import json
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from test_sink import BucketSink, Sink, sell, sold
from test_sink_workers import skip, until


@pytest.fixture
def sink(cluster, binary, volume, tmp_path):
    return Sink(cluster, binary, volume, tmp_path)


@pytest.fixture
def lone(start_cluster, binary, tmp_path):
    """Its node and its store are its own."""
    return Sink(start_cluster(nodes=1), binary, "shop", tmp_path)


@contextmanager
def slow_replies(url, bytes_per_s):
    """Gives a URL that passes bytes on to `url`, and its replies at this rate."""

    def carry(source, drain, is_reply):
        with suppress(OSError):
            while piece := source.recv(1 << 16):
                time.sleep(is_reply * len(piece) / bytes_per_s)
                drain.sendall(piece)
        with suppress(OSError):
            drain.shutdown(socket.SHUT_RDWR)

    def serve():
        with ExitStack() as sockets, suppress(OSError):
            while near := sockets.enter_context(server.accept()[0]):
                far = socket.create_connection((urlsplit(url).hostname, urlsplit(url).port))
                sockets.enter_context(far)
                for way in (near, far, False), (far, near, True):
                    threading.Thread(target=carry, args=way, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.getsockname()[1]}"
        finally:
            server.shutdown(socket.SHUT_RDWR)


def test_once_fails_if_it_is_stopped_early(lone):
    sell(lone, "shop", 1)
    lone.cluster.nodes[0].pause()
    with lone.start("--once", stderr=subprocess.PIPE) as process:
        # By then it handles signals.
        until((lone.folder / "checkpoint.json").exists, process)
        process.terminate()
        time.sleep(0.5)
        lone.cluster.nodes[0].resume()
        assert (process.wait() == 0) == bool(lone.files())
    assert lone.once().returncode == 0 and sold(lone) == [1]


def test_it_goes_on_when_it_cannot_print(lone):
    sell(lone, "shop", 1)
    lone.cluster.nodes[0].kill()
    command = [*lone.command, "--every", "0", "--timeout", "1"]
    with Path("/dev/full").open("w") as full:
        process = subprocess.Popen(command, env=lone.cluster.env, stdout=full, stderr=full)
    with process, ExitStack() as stack:
        stack.callback(process.kill)
        time.sleep(1.5)
        lone.cluster.nodes[0].start()
        until(lone.files, process)
        sell(lone, "shop", 2)
        until(lambda: sold(lone) == [1, 2], process)


def test_a_folder_may_hold_a_trial_from_its_time_in_a_bucket(sink, volume):
    sell(sink, volume, 1)
    assert sink.once().returncode == 0
    (trial := sink.folder / ".pending/1-trial").mkdir()
    (trial / "left").touch()
    sell(sink, volume, 2)
    assert sink.once().returncode == 0
    assert sold(sink) == [1, 2] and not trial.exists()


def test_a_large_file_gets_the_time_to_come_back_from_the_bucket(lone, binary, tmp_path):
    bucket = BucketSink(lone.cluster, binary, "shop", tmp_path)
    scans = "SELECT randomblob(3000000) AS image FROM (VALUES (1), (2), (3))"
    bucket.cluster.run("sql", "shop", f"CREATE TABLE scans AS {scans}")
    # A small object has 6.4 s.
    with slow_replies(bucket.cluster.store.url, 1.3e6) as url:
        env = bucket.cluster.env | {"AWS_ENDPOINT_URL": url}
        subprocess.run([*bucket.command, "--once"], env=env, check=True)
    assert bucket.query("scans", "sum(octet_length(after.image))") == [(9_000_000,)]


@pytest.mark.parametrize("is_put_back_first", [False, True])
def test_a_skip_does_not_hide_that_the_bucket_was_put_back(lone, is_put_back_first):
    def put_back():
        for process in (*lone.cluster.nodes, lone.cluster.store):
            process.kill()
        for process in (lone.cluster.store, *lone.cluster.nodes):
            process.start()
        lone.cluster.run("sql", "shop", "CREATE TABLE sales AS SELECT 7 AS id")
        for id in 8, 9:
            sell(lone, "shop", id)

    lone.cluster.run("sql", "shop", "CREATE TABLE sales AS SELECT 1 AS id")
    assert lone.once().returncode == 0
    sell(lone, "shop", 2)
    if is_put_back_first:
        put_back()
    skipped = skip(lone, "shop", "2", "--sink", lone.folder)
    assert (skipped.returncode != 0) == is_put_back_first
    if not is_put_back_first:
        put_back()
    assert '"diverged"' in lone.once("--json").stderr
    assert sold(lone) == [1]


@pytest.mark.xfail(
    strict=True,
    raises=FileExistsError,
    reason="a file that was moved away looks like one that was never copied into place",
)
def test_a_file_that_was_moved_away_is_not_written_again(lone, binary, tmp_path):
    bucket = BucketSink(lone.cluster, binary, "shop", tmp_path)
    sell(bucket, "shop", 1)
    bucket.cluster.set_store_faults({"kind": "lose_reply", "client": "sink", "path": "/sales/"})
    with bucket.start("--every", "0") as process:
        until(bucket.files, process)
    bucket.cluster.set_store_faults()
    [file] = bucket.files()
    bucket.s3.delete_file(file)
    assert file not in bucket.paths()
    assert bucket.once().returncode == 0
    if file in bucket.paths():
        raise FileExistsError(file)


def test_a_file_that_was_moved_away_leaves_the_bucket_as_before_its_copy(lone, binary, tmp_path):
    """So no next start can both write a file that is due and leave out one that was moved."""

    def objects():
        return {path: bucket.s3.open_input_stream(path).read() for path in bucket.paths()}

    def is_committed():
        checkpoint = f"{bucket.prefix}/checkpoint.json"
        # A read fails if the checkpoint is replaced under it.
        with suppress(OSError, ValueError):
            return json.loads(bucket.s3.open_input_stream(checkpoint).read())["files"]

    bucket = BucketSink(lone.cluster, binary, "shop", tmp_path)
    sell(bucket, "shop", 1)
    copy = {"client": "sink", "path": "/sales/"}
    bucket.cluster.set_store_faults(copy | {"kind": "outage"})
    with bucket.start("--every", "0") as process:
        until(is_committed, process)
        before = objects()
        bucket.cluster.set_store_faults(copy | {"kind": "lose_reply"})
        until(bucket.files, process)
    [file] = bucket.files()
    bucket.s3.delete_file(file)
    assert file not in before and objects() == before


def test_a_file_may_be_moved_away_while_the_rest_of_its_batch_is_on_its_way(lone, binary, tmp_path):
    bucket = BucketSink(lone.cluster, binary, "shop", tmp_path)
    both = "BEGIN; CREATE TABLE a AS SELECT 1 n; CREATE TABLE b AS SELECT 2 n; COMMIT"
    bucket.cluster.run("sql", "shop", both)
    bucket.cluster.set_store_faults({"kind": "outage", "client": "sink", "path": "/shop/b/"})
    with bucket.start("--every", "0") as process:
        until(lambda: bucket.files() and len(bucket.paths("/.pending")) == 1, process)
    bucket.cluster.set_store_faults()
    [file] = bucket.files()
    bucket.s3.delete_file(file)
    assert bucket.once().returncode == 0
    assert [Path(it).parent.name for it in bucket.paths() if it.endswith(".parquet")] == ["b"]


def test_a_sink_says_why_it_stops_when_its_only_volume_is_deleted(sink, binary, volume):
    sell(sink, volume, 1)
    sink.command = [binary, "sink", sink.folder, volume, "--node", sink.cluster.urls[0]]
    with sink.start("--every", "0", stderr=subprocess.PIPE) as process:
        until(sink.files, process)
        sink.cluster.run("delete", volume)
        assert b"deleted" in process.communicate(timeout=60)[1]
    assert process.returncode == 1
    assert sink.query("sales", "op", "WHERE op = 'delete'") == [("delete",)]
    assert sink.once().returncode == 0
