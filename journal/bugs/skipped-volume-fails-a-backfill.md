# A skipped volume that was no database failed every `sink --once`

- **Found by:** an independent test of upgrades, by a model.
- **How it showed:** After the upgrade from 0.4, each run exited with "1 volumes lack the added tables". Adding a table did the same.
- **Cause:** Such a volume needs a snapshot at its cursor, which the skip had put at a state that has no rows to read.
- **Fix:** A state that is no database has no table, so its snapshot counts as empty.
- **Test:** `test_a_skipped_volume_that_is_no_database_lacks_no_table`.
- **Cost:** None. A state that is malformed, or has a row that is too large, still fails the run, as rows are then really missing.
