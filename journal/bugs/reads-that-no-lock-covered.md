# Some reads took no lock, or kept no writer out

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** After a read of `sqlite_sequence`, `PRAGMA page_count` or `dbstat`, another's write failed the reader's `COMMIT`. A query that began with one of Fencepost's functions locked nothing.
- **Cause:** Only a generated id counted as a write of `sqlite_sequence`. Nothing stood for the file's pages. Such a query was taken for one that only frames its transaction.
- **Fix:** Every new row, and every statement that writes that table, claims it. Under `BEGIN IMMEDIATE` a look at the pages locks the whole volume. Every query's reads count.
- **Test:** `test_what_sqlite_keeps_for_itself_is_locked_too`, and `test_a_row_is_one_tills_alone_however_it_and_its_rival_come_to_it`.
- **Cost:** A reader of `sqlite_sequence` keeps out all inserts.
