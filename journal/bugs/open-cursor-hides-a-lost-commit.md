# An open cursor hid that a transaction's reads were lost

- **Found by:** An independent test of the Python connection, by a model.
- **How it showed:** A till saw a sale with `fetchone()` and rolled back. That sale's commit died with its node, and neither `rollback()`, the block nor `close()` raised.
- **Cause:** The extension interrupts a cursor that is on lost commits. `PRAGMA fencepost_confirm` then failed with "interrupted", which the connection took for the program's own interrupt and dropped.
- **Fix:** It then asks again in words that have no space. The pragma acts as it is parsed, and SQLite's parser heeds an interrupt only at a space. A blob's `close` asks in the same way.
- **Test:** `test_an_open_cursor_hides_no_loss`, which failed without the fix. It passes on the SQLite of both Pythons that CI has.
- **Attempts and wrong guesses:** None. Confirming before the rollback would keep the turn for the length of a put.
- **Cost:** None without an interrupt.
