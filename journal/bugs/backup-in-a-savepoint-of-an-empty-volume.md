# A backup into an empty volume could fail inside a savepoint

- **Found by:** Random sequences on empty volumes against a local file, by a model.
- **How it showed:** After `VACUUM` and `SAVEPOINT` on an empty volume, a backup into it failed with "database schema has changed". That was 8 of 1,500 sequences. Nothing was written.
- **Cause:** SQLite's note of whether the database is empty may be wrong then, and [a `ROLLBACK TO` would go by it](savepoint-empties-a-volume-in-the-extension.md). The error makes a statement run again, but not a backup.
- **Fix:** A backup does not get that error. It commits or rolls back by itself, so no `ROLLBACK TO` can go by its note.
- **Test:** `test_a_backup_inside_a_savepoint_fills_an_empty_volume`.
- **Attempts and wrong guesses:** A busy handler would not help, as SQLite takes that note before its loop of tries. In 7 other sequences `journal_mode` stayed as it was inside a write transaction. The pragma says so, and the mode has no effect on a volume.
- **Cost:** None.
