# Python's `autocommit=False` ended with a lost commit (partly open)

- **Found by:** An independent test of the extension, by a model.
- **How it showed:** After one `database is locked` at `commit()`, a plain `sqlite3` connection saved each statement at once, and so half a transfer.
- **Cause:** SQLite rolls back by itself when a commit fails. Python begins the next transaction only after a `COMMIT` or `ROLLBACK` that succeeds.
- **On a local file:** With Python 3.12, a commit that meets a reader keeps its transaction. One that meets an I/O error does as here: `rollback()` raises, and the next statement is saved by itself.
- **Fix:** The extension refuses such a connection's writes outside a transaction, once a failure has ended one. It knows the mode by its marks, and only in Python 3.12 or later:
  the first lock comes inside a transaction, with no `BEGIN` among the statements, and none comes outside one but for `COMMIT`. In the default mode, Python loads the schema before it begins.
  `fencepost.connect` was affected too, against what this entry said. Its `rollback()` and its blocks raised "cannot rollback", and a script was saved statement by statement. It now begins the transaction for both.
  A later tester found that a change of the schema or the header was still saved at once, and so were a blob and a released savepoint. It now begins one for these too.
  It does not for every statement, since programs run `COMMIT` and then `BEGIN IMMEDIATE`, `VACUUM` or `PRAGMA foreign_keys`.
- **Test:** `python/tests/test_connect_autocommit.py`, on Python 3.12.
- **Still open:** A connection lacks the marks if it starts with a `SAVEPOINT`, or was used before the mode was set: `test_nor_if_the_mode_was_set_late`. And plain `sqlite3` does not go on by itself:
  `test_a_lost_commit_leaves_its_transaction_for_the_driver_to_end`. Both are expected to fail.
- **Attempts and wrong guesses:** A lost `COMMIT` was made to give plain `SQLITE_BUSY`, the only code after which SQLite keeps the transaction. It did stay open. But the manual promises `SQLITE_BUSY_SNAPSHOT`, and says that
  a statement may be tried again after the plain code: this one never succeeded. A program that does not roll back also runs its next lone statements inside the dead transaction. That was undone.
  Beginning a transaction in the driver's place was not tried, since a second `commit()` would then succeed with nothing saved.
- **Cost:** One comparison for each lock. A program in another mode has the marks if it has only ever begun deferred transactions from a script, or without a cache of statements.
  After a failure its lone writes are refused, until its next transaction.
