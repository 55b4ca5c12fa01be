# Python's `autocommit=False` ends with a lost commit (open)

- **Found by:** An independent test of the extension, by a model.
- **How it showed:** After one `database is locked` at `commit()`, a plain `sqlite3` connection saved each statement at once, and so half a transfer.
- **Cause:** SQLite rolls back by itself when a commit fails. Python begins the next transaction only after a `COMMIT` or `ROLLBACK` that succeeds.
- **Fix:** None in the extension. `fencepost.connect` is not affected, since it begins a transaction before a write.
- **Test:** `test_a_lost_commit_leaves_its_transaction_for_the_driver_to_end`, which is expected to fail.
- **Attempts and wrong guesses:** None in code. SQLite keeps a transaction open only after a plain `SQLITE_BUSY`, which tells a program to send the `COMMIT` again, and that could never succeed. A write that fails would still end it. The extension cannot see the driver's mode, so it cannot refuse the lone statements that follow.
- **Cost:** None.
