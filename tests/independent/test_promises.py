import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def step(*args, python=(), env=None):
    command = [sys.executable, *python, "-m", "tests.independent", *map(str, args)]
    done = subprocess.run(command, cwd=ROOT, env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.long
def test_every_promise_holds_through_every_fault(binary, extension, tmp_path):
    clients = ("--transact", "--bench=0.005", "--extension", extension)
    step("local", tmp_path / "run", "--binary", binary, "--seconds=0", *clients)


@pytest.mark.long
def test_retention_spares_consumers_through_every_fault(binary, extension, tmp_path):
    clients = ("--retention=2", "--serial", "--extension", extension)
    step("local", tmp_path / "run", "--binary", binary, "--seconds=0", *clients)


@pytest.mark.long
@pytest.mark.skipif("FENCEPOST_MINIO" not in os.environ, reason="it needs MinIO")
def test_every_promise_holds_while_log_buckets_fail_with_the_nodes(binary, tmp_path):
    step("local", tmp_path / "run", "--binary", binary, "--seconds=0", "--log-buckets")


def test_a_guarded_cluster_is_checked_with_the_standard_library_alone(guarded, tmp_path):
    folder = tmp_path / "record"
    options = ("--seconds=10", "--processes=2", "--node", *guarded.urls)
    step("record", folder, *options, python=["-S"], env=guarded.env)
    assert "snapshots_are_exact_and_fresh: ok" in step("check", folder, python=["-S"])
