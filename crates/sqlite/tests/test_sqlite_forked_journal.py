"""A forked child leaves its parent's journal and sockets alone."""

import os
import subprocess
import sys
from pathlib import Path

from volumes import assert_sound, fill, one, tea, uri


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


READS_AND_FORKS = """
import os, sqlite3, sys, threading, volumes
volumes.load(sys.argv[1])
db = sqlite3.connect(sys.argv[2], uri=True, isolation_level=None)
db.execute("BEGIN")
volumes.tea(db)
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
# This thread gets the stack of the extension's, and fills it.
threading.stack_size(2 << 20)
thread = threading.Thread(target=eval, args=["repr(" + "[" * 150 + "]" * 150 + ")"])
thread.start()
thread.join()
with volumes.fails("SQLITE_IOERR"):
    volumes.sell(db)
"""


def test_a_child_that_writes_in_its_parents_read_crashes_nothing(extension, cluster, volume, shop):
    command = [sys.executable, "-c", READS_AND_FORKS, extension, uri(volume, cluster.urls[0])]
    subprocess.run(command, cwd=Path(__file__).parent, check=True, timeout=60)
    assert tea(shop) == 10


def test_the_extension_is_built_without_tokios_signals():
    """Their socket is global, so a daemon that has closed it could start no runtime."""
    tree = "cargo tree --locked -p fencepost-sqlite -e normal -i tokio --depth 0 --format {f}"
    features = subprocess.check_output(tree.split(), cwd=Path(__file__).parent, text=True)
    assert "net" in features and "signal" not in features
