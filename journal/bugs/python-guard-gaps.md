# Python's guard let updates be lost

**Found by** an independent test of the clients, by a model.

**How it showed.** A stale read was written back after an inner `with` block, on a loop's last row, after an idle `commit()`, after a pragma, in `executescript`, and through a cursor class of the user's own. A blob's failed commit raised nothing.

**Cause.** The guard saw only `execute` on its own cursor, and any block's end forgot all reads.

**Fix.** Inner blocks are savepoints. Fetching a row counts as a read, as do pragmas and blobs. Cursor classes get the guard mixed in. A script that follows a read runs statement by statement. A blob's `close` asks for its commit's error.

**Later fix.** `fencepost.connect` now makes the check with `isolation_level=None` and `autocommit=True` too. A lone write that follows a read shares one transaction with its check.
A write that does not depend on the read is refused as well, as in the default mode, so such a program must call `rollback()` after the read. The test is `test_a_read_outside_any_check_loses_no_update`.

**Still open.** With a plain `sqlite3.connect`, or in autocommit where `fencepost.Connection` is only the factory, as in Django, a read and a later write are two transactions, exactly as on a local file, where the same program turned 10 + 100 - 1 into 9 in both modes. So it is no fault of Fencepost. The extension cannot tell
that one depends on the other, and refusing would fail every autocommit program on a busy volume, Django included. Its test is marked as expected to fail.

That was tried in the extension: a write was refused if the lock before it had only read, and the volume had moved since. The lost update was refused. So were sound programs, in five cases of
`test_sqlite_transactions.py`, such as busy writers that read and then write something else. Both kinds make the same calls, so it was undone.

**Rejected.** Putting a blob in a transaction: programs that rely on its being saved at `close` would lose it.

**Cost.** Such programs now get `database is locked` where they lost an update, and also where the write did not depend on the read. A Python call for each row fetched singly; not measured.

**Test.** `python/tests/test_connect_paths.py`.
