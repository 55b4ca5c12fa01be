# A cursor that was used again raised another statement's error

- **Found by:** An independent test of the fixes to the Python client, by a model.
- **How it showed:** On Python 3.12, a sound `SELECT` gave "duplicate column name" after an `ALTER TABLE` had failed. No release has it.
- **Cause:** The guard ended a cursor's last query by running an empty statement. After one, Python 3.12 raises whatever error the connection still holds.
- **Fix:** It runs a pragma that does nothing. The tests of `connect` now also run on Python 3.12.
- **Test:** `test_a_cursor_that_is_used_again_raises_no_earlier_error`.
- **Cost:** None.
