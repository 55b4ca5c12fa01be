# An unfinished cursor kept a whole connection in the past

**Found by** an independent test of the clients, by a model.

**How it showed.** A loop that polled with `fetchone()` read the same price for ever.

**Cause.** SQLite keeps its read lock while any statement has rows left, and the old cursor lived until the next had begun.

**Fix.** Before a statement outside a transaction, `fencepost.connect` asks whether the head has moved. If so it fetches the rest of each unfinished cursor into memory. A cursor class that overrides fetching may go straight to `sqlite3`. For such a class, a query of no table takes the place of the old one, and the row factory gives the rows. That factory also counts each row as a read: before, a write from such a cursor's last row lost an update.

**Cost.** A round trip for each such statement, and the memory for those rows.

**Test.** `test_an_unfinished_cursor_keeps_only_itself_in_the_past`, and those that use the class `Lists`, in `python/tests/test_connect_paths.py`.
