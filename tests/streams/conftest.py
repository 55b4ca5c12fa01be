import subprocess
from contextlib import ExitStack

import pytest

from .support import ScriptedHook


@pytest.fixture
def hook():
    with ScriptedHook() as hook:
        yield hook
        hook.shutdown()


@pytest.fixture
def spawn(binary, cluster):
    """Starts the binary, and kills it after the test."""

    def start(*args, cluster=cluster, **variables):
        env = cluster.env | {"FENCEPOST_NODE": ",".join(cluster.urls), "NO_PROXY": "*"} | variables
        process = subprocess.Popen([binary, *args], env=env, stderr=subprocess.PIPE, text=True)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    with ExitStack() as stack:
        yield start


@pytest.fixture
def post(spawn, hook, volume):
    """Starts a sink to `hook` of the volumes that start with `volume`."""
    return lambda *options, path="": spawn(
        "sink", hook.url + path, "--prefix", volume, "--consumer", volume, *options
    )
