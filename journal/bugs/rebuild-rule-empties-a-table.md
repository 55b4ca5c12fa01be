# The shell's new rule for rebuilds left a table empty, and missed a `DROP` that was undone

- **Found by:** an independent test of the shell, by a model, before the rule was released.
- **How it showed:** A piped script renamed `sales` to `old`, made a new `sales`, and paused. Its copy back and its `DROP` were then refused, so tills went on with an empty table. 0.6 had finished that script.
  In another script a `DROP` was rolled back. The real one, after a pause, then succeeded and lost a sale, as it did in 0.6.
- **Cause:** The rule put the copy and the `DROP` in one request, which a node refuses as a mix of a sale and a migration. And a copy stopped counting at a `DROP`, whether or not that was kept.
- **Fix:** A copy from a table whose name the script has made up need not share the request of its `DROP`. A rollback makes the copies of its transaction's dropped tables count again.
- **Tests:** `test_a_table_that_was_set_aside_is_filled_again_after_a_pause` and `test_a_drop_that_was_rolled_back_ends_no_copy`.
- **What is left, as in 0.6:** A script that pauses between taking a table's name away and making it anew fails with the rows under the other name. A transaction around the script cures that. A `DELETE` after a pause [is now refused](paused-move-loses-sales.md).
