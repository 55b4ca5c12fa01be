"""Runs the client commands as a user's script does."""

import json
import subprocess
from pathlib import Path
from typing import IO, Any

import pytest


class Commands:
    """The binary, pointed at a cluster, and one volume of it."""

    # `values` passes over lines that start so, and fails at any other that is no row.
    expected_warnings: tuple[str, ...] = ()

    def __init__(self, binary: Path, env: dict[str, str], volume: str, folder: Path) -> None:
        self.binary, self.env, self.volume, self.folder = binary, env, volume, folder

    def start(self, *args: str | Path, **streams: Any) -> "subprocess.Popen[str]":
        pipes: dict[str, Any] = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        command = [self.binary, *args]
        return subprocess.Popen(command, env=self.env, text=True, **pipes | streams)

    def run(
        self, *args: str | Path, typed: str = "", stdout: int | IO[str] = subprocess.PIPE
    ) -> tuple[int, str]:
        """The exit code, and all that it printed."""
        with self.start(*args, stdout=stdout) as process:
            try:
                printed, errors = process.communicate(typed, timeout=60)
            finally:
                process.kill()
        return process.returncode, (printed or "") + errors

    def values(self, sql: str) -> list[Any]:
        """The values of all rows, one after another."""
        code, printed = self.run("sql", self.volume, "--json", typed=sql)
        assert code == 0, printed
        rows = [
            line for line in printed.splitlines() if not line.startswith(self.expected_warnings)
        ]
        return [value for line in rows for value in json.loads(line).values()]

    def migrate(self, scripts: dict[str, str], *options: str) -> tuple[int, str]:
        """Runs a folder that has just these files."""
        folder = self.folder / "scripts"
        folder.mkdir(exist_ok=True)
        for old in folder.iterdir():
            old.unlink()
        for name, text in scripts.items():
            (folder / name).write_bytes(text.encode())
        return self.run("migrate", folder, "--volume", self.volume, *options)


@pytest.fixture
def commands(binary: Path, cluster: Any, volume: str, tmp_path: Path) -> Commands:
    env = cluster.env | {"FENCEPOST_NODE": ",".join(cluster.urls)}
    return Commands(binary, env, volume, tmp_path)
