"""A forked child leaves its parent's journal and sockets alone."""

import os
import subprocess
from pathlib import Path

from volumes import assert_sound, fill, one


def test_a_child_that_closes_the_connection_does_not_spoil_a_rollback(connect):
    db = connect()
    db.execute("CREATE TABLE t(x)")
    # The journal moves to a file, and in this mode a rollback ends by cutting that off.
    fill(db, "t", 100, size=100_000)
    db.executescript("PRAGMA journal_mode = TRUNCATE; BEGIN; CREATE TABLE u(x); SAVEPOINT s")
    db.execute("UPDATE t SET x = zeroblob(100000)")
    if (child := os.fork()) == 0:
        try:
            db.close()
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    db.execute("ROLLBACK TO s")
    db.execute("COMMIT")
    assert one(connect(1), "SELECT count(DISTINCT substr(x, -16)) FROM t") == 100
    assert_sound(db)


def test_the_extension_is_built_without_tokios_signals():
    """Their socket is global, so a daemon that has closed it could start no runtime."""
    tree = "cargo tree --locked -p fencepost-sqlite -e normal -i tokio --depth 0 --format {f}"
    features = subprocess.check_output(tree.split(), cwd=Path(__file__).parent, text=True)
    assert "net" in features and "signal" not in features
