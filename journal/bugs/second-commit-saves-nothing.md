# A second `commit()` succeeded, and saved nothing

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** A node died under a transaction. `commit()` raised "database is locked", and the usual loop for a file called it again. That call returned.
- **Cause:** `SQLITE_BUSY_SNAPSHOT` has the words of `SQLITE_BUSY`, but rolls back. With no transaction, `commit()` does nothing.
- **Fix:** `fencepost.connect` keeps the failure until a rollback or the next statement that is no query, and `commit()` raises meanwhile. It avoids the words that such a loop looks for. So does an `executescript` that is repeated after its opening commit failed. An unknown outcome is raised again as it was.
- **Test:** `test_a_commit_that_failed_does_not_succeed_when_it_is_tried_again` in `python/tests/test_connect_statements.py`, which failed without the fix.
- **Attempts and wrong guesses:** Plain `sqlite3` makes no call into SQLite for the second commit. Keeping its transaction open [was tried](autocommit-off-ends-with-a-lost-commit.md).
- **Cost:** None.
