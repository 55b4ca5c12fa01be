# With `autocommit=False`, an open cursor kept the next transaction in the past

- **Found by:** A model, by reading, and then shown by a test.
- **How it showed:** After `commit()`, `rollback()` or a block, `fencepost.connect` read an old balance while an earlier cursor had rows left or a blob was open.
- **Cause:** Such readers were set aside only outside a transaction. In this mode Python begins the next one at once, and it takes over their snapshot.
- **Fix:** If any are open, the connection ends that empty transaction, sets them aside and begins again.
- **Test:** `test_an_open_reader_keeps_no_later_transaction_in_the_past` and `test_a_cursor_outlasts_the_commits_and_rollbacks_of_its_loop`.
- **Failed attempt:** Always ending it with `COMMIT`. That fails after a rollback that left an `UPDATE ... RETURNING` unread.
- **Cost:** In this mode, the end of a transaction fetches the remaining rows of its cursors into memory, even if the volume has not changed.
