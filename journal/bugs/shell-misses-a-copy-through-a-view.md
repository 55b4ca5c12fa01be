# The shell lost sales after a copy through a view, a reset or a `DROP COLUMN`

- **Found by:** a reading of the project's own records, and an independent test of the operator's tools, both by models.
- **How it showed:** A script copied rows through a view, paused, and deleted them. Or it reset the copied counts by `UPDATE`. A sale in the pause was in neither table, and the shell exited with 0.
  With `ALTER TABLE ... DROP COLUMN` it took no pause: the node refused the mixed request, and the shell sent the two statements apart.
- **Cause:** Only a `DELETE` was tied to a copy, and only if the copy's text named its table.
- **Fix:** At a script's first copy the shell reads the schema, and it follows the script's own definitions too. A copy counts as reading all that its views, virtual tables and generated columns name. An `UPDATE` that fills one column from another is a copy too.
  These must share its request: a `DELETE`, also by a trigger or a cascade; a `REPLACE`; an `UPDATE` or upsert that sets a copied column without using its old value; and `DROP COLUMN`.
- **Tests:** `test_nor_if_the_statements_do_not_name_the_same_table_or_delete`, `test_a_copy_is_not_parted_from_the_drop_of_its_column` and `test_a_write_that_clears_nothing_that_was_copied_may_follow_a_pause`.
- **Not chosen:** SQLite's authorizer. The shell decides where to cut before the earlier statements have run, so it would need a second database that follows the script's schema, and a rule for each statement that does not compile there. The authorizer also does not tell a column that chooses rows from one that is copied.
  Tying every `UPDATE` to every copy would stop each long script that has one `INSERT ... SELECT`.
- **Cost:** One query for a script that copies. A script of over 1 MiB, or one that pauses, now stops if it saves a table and then overwrites its values. A copy and its `DROP COLUMN` need a transaction.
- **Open:** A copy that a trigger makes, as the shell takes only the script's own statements for copies. Expected to fail: `test_nor_if_a_trigger_has_made_the_copy`. By reading, so is one through a view that somebody else makes while the script runs.
