"""Connections and shells on volumes."""

import sqlite3
import subprocess

import pytest
from volumes import uri


@pytest.fixture
def connect(extension, cluster, volume):
    """Opens this test's volume in autocommit mode, through the node with the given index."""
    opened = []

    def connect(node=0, name=volume, on=cluster, **parameters):
        nodes = ",".join(on.urls) if node is None else on.urls[node]
        options = {"uri": True, "isolation_level": None, "check_same_thread": False}
        opened.append(sqlite3.connect(uri(name, nodes, **parameters), **options))
        return opened[-1]

    yield connect
    for connection in opened:
        connection.close()


@pytest.fixture
def shop(connect):
    """A connection to a volume with one item in stock."""
    db = connect()
    db.executescript(
        "BEGIN; CREATE TABLE stock(item PRIMARY KEY, count);"
        "INSERT INTO stock VALUES('tea', 10); COMMIT"
    )
    return db


@pytest.fixture
def shell(extension, cluster, volume, tmp_path):
    """Runs a script in the `sqlite3` shell, on this test's volume."""

    def shell(script, node=0, **parameters):
        start = f".load {extension}\n.open {uri(volume, cluster.urls[node], **parameters)}\n"
        options = {"text": True, "capture_output": True, "cwd": tmp_path, "env": cluster.env}
        return subprocess.run(["sqlite3"], input=start + script, **options)

    return shell
