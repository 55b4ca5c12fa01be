# A script's later writes were not committed

- **Found by:** The full test suite, on a build that was never released.
- **How it showed:** After a read, `executescript` saved its first write and left the others in an open transaction, which `close` then dropped. A sink's total and an example's LSN were wrong.
- **Cause:** An earlier fix ran a write unchecked once no read was left to check. `sqlite3` begins a transaction for such a statement, and nothing ended it.
- **Fix:** Every write of a checked script that is outside a transaction commits by itself.
- **Test:** `test_a_checked_script_saves_its_later_writes_too`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** None.
