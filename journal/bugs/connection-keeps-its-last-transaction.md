# A pooled connection kept parts of its last transaction

- **Found by:** two independent tests of SQL, by models.
- **How it showed:** Beside one reader with `BEGIN READONLY`, up to a third of a busy shop's sales got `SQLITE_READONLY` or `SQLITE_BUSY`. And after a till closed its stream, the next till waited for its locks as for a silent client's.
- **Cause:** The pool kept the whole session, and each of its flags was cleared at a place of its own. The mark of a reader was cleared before a client's next statement, but not before a replay. A stream's `close` did not clear the locks at all.
- **Fix:** All that belongs to a transaction is one value, which one function ends. The pool keeps another type, which has no room for it.
- **Test:** `test_a_reader_leaves_no_connection_read_only` and `test_closing_a_stream_frees_its_locks`.
- **Cost:** None.
