# Writes after a failed `RELEASE` were not saved (partly open)

- **Found by:** a review of the fix for changesets, by a model.
- **How it showed:** The commit of an outermost `RELEASE`, or of a changeset, failed in an outage. Later lone writes and `close` succeeded, and nothing was saved.
- **Cause:** SQLite rolls back, but then stays in a transaction that nobody began. The review saw that in `sqlite3_get_autocommit`.
- **Fix:** `fencepost.connect` rolls back after a `RELEASE`, or a script with one, that fails as a commit does. A plain `SQLITE_BUSY` can still be tried again.
- **Test:** `test_a_write_after_a_failed_release_is_saved` in `python/tests/test_connect_dropped_errors.py`.
- **Cost:** Such a script is also rolled back if another of its statements has that error. Python 3.10 tells no code, so there `SQLITE_BUSY` rolls back too.
- **Open:** Plain drivers must run `ROLLBACK` after that error. No fix in the extension has been tried. The test's case `plain` is expected to fail.
