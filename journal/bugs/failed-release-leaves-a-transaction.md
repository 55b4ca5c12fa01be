# Writes after a failed `RELEASE` were not saved

- **Found by:** a review of the fix for changesets, by a model.
- **How it showed:** The commit of an outermost `RELEASE`, or of a changeset, failed in an outage. Later lone writes and `close` succeeded, and nothing was saved.
- **Cause:** SQLite rolls back, but then stays in a transaction that nobody began. The review saw that in `sqlite3_get_autocommit`.
- **Fix:** `fencepost.connect` rolls back after a `RELEASE` that fails as a commit does, so that a second commit raises too. A plain `SQLITE_BUSY` can still be tried again.
- **Test:** `test_a_write_after_a_failed_release_is_saved` in `python/tests/test_connect_dropped_errors.py`.
- **Attempt, undone:** It also rolled back after a script with a `RELEASE`. A review showed that a full disk at any other statement then undid the transaction: `test_a_script_is_not_undone_for_a_release_that_never_ran`.
  Scripts are left to the extension's guard below, so the case `script` of the first test expects its one error.
- **Cost:** Python 3.10 tells no code, so there `SQLITE_BUSY` rolls back too.

## In the extension

- **Fix:** The first write to a volume in that transaction gets `SQLITE_IOERR`, at which SQLite ends it. Later lone writes are saved.
  A program that has ended it, or has gone back to its savepoint with `ROLLBACK TO`, gets no error. No volume hears those statements, so the extension's authorizer does, as for [a lock that is left over](failed-write-keeps-a-read-lock.md).
- **Not chosen:** The refusal for [`autocommit=False`](autocommit-off-ends-with-a-lost-commit.md) lasts while no transaction is open, which each lock can see. It cannot tell this transaction from the one after `ROLLBACK; BEGIN`.
- **Attempt:** My first version also refused with `autocommit=False`, where the program takes that transaction for its next one. `test_nor_does_one_that_has_outgrown_the_cache` failed.
  So that mode is left alone, and with it a Python whose mode the extension cannot read.
- **Test:** `crates/sqlite/tests/test_sqlite_releases.py`, and `test_sqlite_changesets.py` beside it. Both failed before. The case `plain` of the test above now expects the one error.
- **Second fix:** In a plain driver a second `RELEASE`, or a `COMMIT`, ended the empty transaction and succeeded. SQLite calls no volume for it, so the authorizer refuses both with `SQLITE_AUTH`, until a `ROLLBACK`, or a `ROLLBACK TO` of the old savepoint. A program's own authorizer is called after ours.
  The test is `test_a_second_release_does_not_succeed_with_nothing_saved`. A program that ended the transaction by `COMMIT` must now roll back.
- **Limits, by reading:** The authorizer hears a statement as it is prepared. So a `ROLLBACK` that is prepared after the failure, and not run, lifts the guard.
  A program that sets an authorizer between the failure and its rollback is not refused a `COMMIT`, and can get the error once, at the first write of its next transaction. Writes to other databases than volumes are not guarded.
- **Cost:** After such a failure, all of the connection's statements are prepared again. A program that went on writing in that transaction, and committed it, now gets one error.
- **A review of the fixes,** by another model, saw no silent loss, and three loud costs after such a failure. They stay, as each takes the place of a silent loss. In `fencepost.connect`, `ROLLBACK TO` and SQL's `ROLLBACK` now raise, as the transaction has ended. In plain `sqlite3`, the next block is refused once. An open query with a subquery ends with "abort due to ROLLBACK".
