# A home went through a whole table for rows that it did not keep

- **Found by:** reading [kept rows](../kept-rows.md). It was never released.
- **How it showed:** After `ALTER TABLE ... ADD`, the home decoded that commit for each follower that asked, and each then decoded it again.
- **Cause:** The home keeps no rows of a change of schema, and saw that change only at the commit's end.
- **Fix:** It first compares the schema's cookie before and after the commits. We dropped a limit of 4,096 pages for each question, which would also have left large pushes to every follower.
- **Test:** `test_the_home_does_not_go_through_a_table_for_rows_that_it_would_not_keep`.
- **Cost:** Two reads of the first page for each question.
