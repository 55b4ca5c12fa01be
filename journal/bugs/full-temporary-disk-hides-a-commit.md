# A full temporary disk made a saved commit look failed

**Found by** an independent test of the clients, by a model.

**How it showed.** COMMIT gave `SQLITE_IOERR_WRITE`, and the row was in the volume.

**Cause.** SQLite writes out a large temporary database after the volume has committed.

**Fix.** The extension has it do so just before the commit is sent.

**Cost.** Those writes now happen inside the turn, and only if a temporary file is already open. Not measured.

**Test.** `test_a_commit_that_fails_for_a_temporary_file_is_not_saved` in `crates/sqlite/tests/test_sqlite_other_databases.py`.
