# A `with` block saved only its second half

- **Found by:** An independent test of the Python connection, by a model.
- **How it showed:** A trigger's `RAISE(ROLLBACK)` ended the transaction, and the program caught the error around an inner block. The outer block saved its later writes and raised nothing.
  The same held with no inner block, and after a full volume, a failed fetch, a stale read's refusal or a `commit()` that had lost its turn.
- **Cause:** Nothing told a block that its transaction was gone. The next write began another, and the block's end committed that.
- **Fix:** The connection notes when a block's transaction has ended and the program did not end it. It looks before each call, since even a fetch can roll back.
  From then on all but queries raise `SQLITE_ABORT_ROLLBACK`, and so does the end of each block up to the one that began the transaction.
  `rollback()` in that block starts afresh, as it did. In an inner block it undoes the outer one's work too, so that one fails.
- **Test:** `python/tests/test_connect_blocks.py`, which failed without the fix. The model in `test_connect_random.py` has the same rule.
- **Attempts and wrong guesses:** None. The error does not say `database is locked`, since a loop inside the block would retry that for ever.
- **Cost:** A loop that retries inside a block must call `rollback()`. No round trip is added.
- **Not changed:** A `rollback()` from another thread counts as the block's own, since frameworks run one block in several threads.
