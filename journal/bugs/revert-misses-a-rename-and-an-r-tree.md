# `revert` wrote to a table that had taken another's name, and passed over a change of an R-tree

- **Found by:** an independent test of head office's tools, by a model, as [its finds 19 and 23](../check-of-head-office-and-deploying.md#the-rebuilt-revert).
- **How it showed:** One later commit renamed a table and made a new one with the old name. The undo put deleted rows into the new table. And a commit's direct change of an R-tree that triggers also fill was neither undone nor listed. Both ended with exit code 0.
- **Cause:** The feed compares tables by name, so it showed that rename as deleted rows. An R-tree's stored rows are its nodes, which do not say who changed an entry.
- **Fix:** Both are refused. A table counts as renamed if its first page now belongs to a table whose name is new. The usual rebuild drops the old table, and so still passes. For an R-tree, the user names the other tables with `--table`.
- **Tests:** `test_rows_do_not_go_into_a_new_table_that_has_taken_the_name` and `test_a_direct_change_of_an_r_tree_is_not_passed_over`, which both failed before.
- **What is left:** A `VACUUM` after the rename can hide it. A new table that was given a rebuilt table's old first page causes a needless refusal.
