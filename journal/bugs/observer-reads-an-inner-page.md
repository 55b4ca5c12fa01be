# With an observer, a change of rowids called the database malformed

- **Found by:** [SQLite's own tests](../sqlites-own-tests.md), run with an observer on each connection. No release had it.
- **How it showed:** `UPDATE t SET id = id - 1` on a table of several pages failed with `SQLITE_CORRUPT`. The database was whole.
- **Cause:** The observer took an update for one in place if the cursor had the row's key. A change of rowid deletes the row first, which can leave the cursor on the root page. If the first key there was the new rowid, the observer read a record that an inner page does not have.
- **Fix:** The cursor must be on a leaf.
- **Test:** `a_row_that_moves_is_not_taken_for_one_on_an_inner_page`. The random tests of the observer had too few rows for a second page.
