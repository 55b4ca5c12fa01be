"""SQLite's session module, which Python does not wrap, commits a changeset by itself."""

import ctypes
import sqlite3

from volumes import uri

# An insert of 7 into `sales`, whose one column is its key.
CHANGESET = b"T\1\1sales\0" + bytes([sqlite3.SQLITE_INSERT, 0, 1]) + (7).to_bytes(8, "big")
READ_WRITE_URI = 0x42


def test_an_unknown_outcome_keeps_its_code(extension, start_cluster):
    cluster = start_cluster(nodes=1, latency="0")
    cluster.run("sql", "shop", "CREATE TABLE sales(id INTEGER PRIMARY KEY)")
    library, db = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
    name = uri("shop", cluster.urls[0], timeout=2).encode()
    assert library.sqlite3_open_v2(name, ctypes.byref(db), READ_WRITE_URI, None) == 0
    # The bucket stops once the changeset has its turn, and has read all that it needs.
    stop = ctypes.CFUNCTYPE(ctypes.c_int)(lambda: cluster.set_store_faults({"kind": "hang"}) or 0)
    try:
        library.sqlite3_commit_hook(db, stop, None)
        code = library.sqlite3changeset_apply(db, len(CHANGESET), CHANGESET, None, None, None)
        assert code == sqlite3.SQLITE_IOERR_COMMIT_ATOMIC
        cluster.set_store_faults()
        # Some releases of SQLite are in a transaction again after that.
        if not library.sqlite3_get_autocommit(db):
            sale = b"INSERT INTO sales VALUES (8)"
            assert library.sqlite3_exec(db, sale, None, None, None) == sqlite3.SQLITE_IOERR
            assert library.sqlite3_get_autocommit(db)
            library.sqlite3_exec(db, b"PRAGMA fencepost_resume", None, None, None)
        # It has not asked for extended codes.
        clash = b"INSERT INTO sales VALUES (1), (1)"
        assert library.sqlite3_exec(db, clash, None, None, None) == sqlite3.SQLITE_CONSTRAINT
    finally:
        library.sqlite3_close(db)
