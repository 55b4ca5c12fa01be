# The rule for `RETURNING` refused writes that had none

- **Found by:** an independent test of the extension, by a model, before the rule was released.
- **How it showed:** A lone `ALTER TABLE ... ADD COLUMN` with a `CHECK`, or on a `STRICT` table, was refused as "a lone write with RETURNING". So was every write under `PRAGMA count_changes`.
- **Cause:** The rule took any write with a result column for one with `RETURNING`. SQLite also gives a column to the check that those statements run.
- **Fix:** The statement must also change rows, and have that word.
- **Test:** `test_a_lone_write_without_returning_passes_although_it_has_a_column`.
