# A savepoint emptied a volume after a failed first commit

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** A connection failed to make a volume, and another made it. The first then rolled back to a savepoint, and committed an empty database.

**Cause.** The extension noted that SQLite had pages before the commit was tried. SQLite's rollback forgot them, so it took the volume for empty at its next savepoint.

**Fix.** From a write lock on an empty volume until a commit succeeds, what SQLite believes counts as unknown, so the next transaction's first write starts again.

**Cost.** One more turn after such a transaction; not measured.

**Test.** `test_a_rollback_to_a_savepoint_after_a_first_commit_has_failed` in `crates/sqlite/tests/test_sqlite_empty_volumes.py`.
