import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from .support import ScriptedHook

Start = Callable[..., subprocess.Popen[str]]


@pytest.fixture
def hook() -> Iterator[ScriptedHook]:
    with ScriptedHook() as hook:
        yield hook
        hook.shutdown()


@pytest.fixture
def spawn(binary: Path, cluster: Any) -> Iterator[Start]:
    """Starts the binary, and kills it after the test."""

    def start(
        *args: str, cluster: Any = cluster, binary: Path = binary, **variables: str
    ) -> subprocess.Popen[str]:
        env = cluster.env | {"FENCEPOST_NODE": ",".join(cluster.urls), "NO_PROXY": "*"} | variables
        process = subprocess.Popen([binary, *args], env=env, stderr=subprocess.PIPE, text=True)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    with ExitStack() as stack:
        yield start


@pytest.fixture
def post(spawn: Start, hook: ScriptedHook, volume: str) -> Start:
    """Starts a sink to `hook` of the volumes that start with `volume`."""
    return lambda *options, path="": spawn(
        "sink", hook.url + path, "--prefix", volume, "--consumer", volume, *options
    )
