# The new guards of copies stopped sound scripts, and a backup blinded one

- **Found by:** an independent test of those fixes, by a model, before their release.
- **How it showed:** The shell stopped a list of 20,000 `UPDATE p SET price = 7 WHERE id = (SELECT ...)` after 12,788. It put two noted transactions in one request, which the node refused, because the second emptied an unrelated table.
  On a node, a backup by `CREATE TABLE AS` just before a rebuild's `DROP` hid a sale that the copy lacked. An earlier backup stopped a safe rebuild, and the `DROP` of a later table of that name.
- **Cause:** [The shell](shell-misses-a-copy-through-a-view.md) counted the columns that a statement sets among those that it copies, and tied a `DELETE` without `WHERE` to every copy. [The node](rebuild-under-other-names-drops-sales.md) kept only a table's latest copy, of whichever kind, and kept it past the table's end.
- **Fix:** The shell counts only what a copy reads, which now includes what its table's triggers read. So the rule for a bare `DELETE` is gone. On a node a copy by `CREATE TABLE AS` does not replace one by `INSERT`, and stops no request that has written. Making the table anew forgets its copy.
- **Tests:** Two cases of `test_a_write_that_clears_nothing_that_was_copied_may_follow_a_pause`, `test_a_backup_does_not_stand_in_for_the_copy_that_lacks_a_sale` and `test_nor_does_it_stop_a_rebuild_in_one_request_or_the_drop_of_a_later_table`.
- **Left:** In a table with a generated column, the shell still takes every column for copied. A backup by `INSERT ... SELECT` still replaces the rebuild's copy. Two noted transactions that the shell must keep together are refused, with nothing saved.
- **Cost:** None.
