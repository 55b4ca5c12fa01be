"""A shop that a node, a till and files of other SQLites take turns on."""

import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from commands.conftest import Commands
from commands.conftest import commands as strict_commands

import fencepost

__all__ = ["strict_commands"]


@pytest.fixture
def commands(strict_commands: Commands) -> Commands:
    """These tests make indexes that only the nodes may use."""
    strict_commands.expected_warnings = ("Warning: the index",)
    return strict_commands


@pytest.fixture
def till(extension: Path, cluster: Any, volume: str) -> Iterator[sqlite3.Connection]:
    uri = fencepost.sqlite_uri(volume, cluster.urls)
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as db:
        yield db


@pytest.fixture
def refusal(till: sqlite3.Connection) -> Callable[..., str]:
    """Runs what must fail on the till, and gives the extension's reason."""

    def refusal(work: str | Callable[[], object]) -> str:
        with pytest.raises(sqlite3.Error):
            till.executescript(work) if isinstance(work, str) else work()
        till.rollback()
        till.execute("PRAGMA fencepost_resume")
        return str(till.execute("SELECT fencepost_error()").fetchone()[0])

    return refusal


@pytest.fixture
def file(tmp_path: Path) -> Callable[[str], Path]:
    """Makes a database with an SQLite for which `round` always gives 9, and that has `own`."""

    def file(script: str) -> Path:
        with closing(sqlite3.connect(tmp_path / "shop.db")) as db:
            db.create_function("round", 2, lambda *_: 9.0, deterministic=True)
            db.create_function("own", 1, str, deterministic=True)
            db.executescript(script)
        return tmp_path / "shop.db"

    return file


@pytest.fixture
def plant(cluster: Any, volume: str) -> Callable[[Path], None]:
    """Commits a file as plain pages, which no node looks into."""

    def plant(path: Path) -> None:
        def write(transaction: fencepost.Transaction) -> None:
            with path.open("rb") as pages:
                for page in range(path.stat().st_size // 4096):
                    transaction.write(page, pages.read(4096))

        with fencepost.Client(cluster.urls) as client:
            client.transact(volume, write)

    return plant
