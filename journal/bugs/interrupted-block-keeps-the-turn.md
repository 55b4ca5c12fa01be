# A signal left a connection holding the turn

- **Found by:** An independent test of the Python connection, by a model.
- **How it showed:** A time limit ran out while `with db:` waited for its turn. The block never ran, but other writers waited until the turn ended, and the connection then read an old state.
- **Cause:** Python runs a signal's handler once `BEGIN IMMEDIATE` returns. Its exception left `__enter__` with the transaction open. A write outside a block began in the same way.
- **Fix:** The connection rolls back if an exception that is not SQLite's comes out of that statement.
- **Test:** `test_a_signal_during_the_wait_for_a_turn_leaves_no_transaction`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** None. The handler still runs only when the wait is over.
