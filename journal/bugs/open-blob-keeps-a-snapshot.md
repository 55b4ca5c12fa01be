# An open blob kept a whole connection in the past

- **Found by:** An independent test of the Python connection, by a model.
- **How it showed:** While a blob was open for reading, every query gave old rows.
- **Cause:** A blob holds SQLite's snapshot as [an unfinished cursor](unfinished-cursor-keeps-a-snapshot.md) does, and the connection knew only of cursors.
- **Fix:** Such a blob is treated as a cursor is. Once the volume has moved on, it is copied to a database in memory and read from there. Writes are refused until it is closed, as they were.
- **Test:** `test_an_open_blob_keeps_only_itself_in_the_past` and `test_a_blob_whose_row_has_changed_fails_only_itself`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** A round trip for each statement while a blob is open, and the memory for its copy. It is no longer an `sqlite3.Blob`.
