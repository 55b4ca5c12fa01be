# Python's `autocommit=False` ended with a lost commit (partly open)

- **Found by:** An independent test of the extension, by a model.
- **How it showed:** After one `database is locked` at `commit()`, a plain `sqlite3` connection saved each statement at once, and so half a transfer.
- **Cause:** SQLite rolls back by itself when a commit fails. Python begins the next transaction only after a `COMMIT` or `ROLLBACK` that succeeds.
- **On a local file:** With Python 3.12, a commit that meets a reader keeps its transaction. One that meets an I/O error does as here: `rollback()` raises, and the next statement is saved by itself.
- **Fix:** The extension refuses such a connection's writes outside a transaction, once a failure has ended one. SQLite does not know the mode, so the extension reads it from Python's object, which an audit hook
  shows it at `connect`. `BEGIN` of any kind and `VACUUM` are never refused, and nothing is in another mode.
  An independent test of that fix found three gaps, each now with a test that failed before: a `RELEASE` still committed, so did a write to another volume of the connection, and the load failed in a program that allows no audit hook.
  `fencepost.connect` was affected too, against what this entry said. Its `rollback()` and its blocks raised "cannot rollback", and a script was saved statement by statement. It now begins the transaction for both.
  A later test found that a change of the schema or the header was still saved at once, and so were a blob and a released savepoint. It now begins one for these too.
  It does not for every statement, since programs run `COMMIT` and then `BEGIN IMMEDIATE`, `VACUUM` or `PRAGMA foreign_keys`.
- **Test:** `python/tests/test_connect_autocommit.py`, on Python 3.12. The independent test's scripts also pass on 3.13, 3.14 and 3.15.
- **Second fix:** A connection that was opened before the extension was loaded was not known, and may attach a volume. The load now has Python show the hook all open connections, which takes one walk of its objects.
  `test_nor_on_the_connection_that_loaded_the_extension` failed without that.
- **Third fix:** A load from within SQL comes without Python's lock, so it made no such walk. It now leaves that to Python's main thread, as a pending call. That test's case `SQL` failed before.
  Taking the lock there was rejected: SQLite holds the connection's mutex, for which a thread that has the lock may be waiting.
- **Fourth fix:** The main thread runs no pending call while it waits for the thread that loads. A thread of the extension now takes Python's lock and makes the walk, and the load waits up to 2 s for it. The case `SQL in a thread` failed before.
- **Fifth fix:** The mode cannot be read in a program that refuses the hook or that walk, nor in a release after 3.15. Every unknown connection there now counts as having `autocommit=False`.
  `test_such_a_program_saves_no_half_of_a_transaction` failed before. No later release exists to try, but it takes the same path.
  The price is that there, in any mode, lone writes are refused from a failure that ends a transaction until the connection has committed another.
- **Left:** Plain `sqlite3` [does not go on by itself](traps-of-a-file.md).
- **Attempts and wrong guesses:** A lost `COMMIT` was made to give plain `SQLITE_BUSY`, the only code after which SQLite keeps the transaction. It did stay open. But the manual promises `SQLITE_BUSY_SNAPSHOT`, and says that
  a statement may be tried again after the plain code: this one never succeeded. A program that does not roll back also runs its next lone statements inside the dead transaction. That was undone.
  Beginning a transaction in the driver's place was not tried, since a second `commit()` would then succeed with nothing saved.
  The first fix [guessed the mode](autocommit-mode-was-guessed.md).
- **Cost:** An audit hook in the process, which compares each event's name. It slowed `copy.deepcopy` by 15-25% on a busy machine. The extension relies on the layout of a private struct, so it knows the mode only in Python 3.12 to 3.15.
  Each later release needs a check, and then a change of `VERSIONS` in `ffi/python.rs`.

## In 0.7: one rule for all drivers

The extension no longer looks into Python. It refuses lone writes [after any failed transaction](../extension-rules.md#after-a-failed-transaction-no-lone-write).
