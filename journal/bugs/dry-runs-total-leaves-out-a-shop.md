# A dry run's total left a shop out

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** With a row of 17 MB in one of two shops, the last line said that 1,001 rows were deleted, where 2,002 were.
- **Cause:** The error from reading that shop's rows was dropped.
- **Fix:** The command prints the error, and gives no total. The shop still counts as migrated, since its scripts did run.
- **Test:** `test_it_gives_no_total_that_leaves_a_shop_out`.
- **Cost:** None.
