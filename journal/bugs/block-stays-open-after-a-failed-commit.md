# A block stayed open after its commit had failed

- **Found by:** A review of the fixes to Python, by a model.
- **How it showed:** With `isolation_level=None`, a block's `COMMIT` failed on a deferred foreign key. Later statements joined that transaction, and `close` dropped them.
- **Cause:** In that mode the block ran `COMMIT` itself, and its error skipped the rollback.
- **Fix:** Blocks and checked scripts end through one method, which rolls back after a failed commit.
- **Test:** `test_a_block_whose_commit_fails_is_over` and `python/tests/test_connect_random.py`, which both failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** None.
