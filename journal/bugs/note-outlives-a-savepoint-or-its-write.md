# The extension's note outlived a savepoint, or a write that saved nothing

- **Found by:** independent tests of head office's tools and of the clients, by models.
- **How it showed:** A sale got the note of a discount that `ROLLBACK TO` had taken back, and `revert` deleted it. With Python's default mode, so did the sale after a push that was rolled back or matched no row.
- **Cause:** SQLite tells a VFS nothing of savepoints. And a note from before `BEGIN` was kept until some commit took it.
- **Fix:** Every note ends with the next write lock, unless the statement is run again. Within a transaction, a note first deletes from an empty virtual table, which SQLite then tells of each savepoint. [Earlier attempts](note-outlives-a-rollback.md) had failed. The authorizer alone cannot do it, as it does not hear a statement that is run from a cache.
- **Test:** `test_a_rollback_to_a_savepoint_brings_back_the_note_before_it` and `test_a_note_from_before_a_write_ends_with_that_write`, in `test_sqlite_notes.py`.
- **Cost:** That `DELETE` sets `changes()` to 0, so it runs only on a connection that has used a savepoint or has its own authorizer. In an attached volume `ROLLBACK TO` still keeps the note: such a virtual table belongs to the main database, whose write lock the note must not take.
