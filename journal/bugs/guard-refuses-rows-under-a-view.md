# The guard of full-text indexes refused ordinary rows, and missed two kinds

- **Found by:** a review of [that guard](full-text-index-keeps-a-word.md), by a model. The model that fixed it found the two gaps.
- **How it showed:** A view with a list of columns or a `UNION` computed a total, and only its name was indexed. The extension refused every row, where 0.5 took them.
  It also refused reals that a trigger only tested in a `CASE`, gave to an `UNINDEXED` column, or left outside the part of a document that `json_each` walks.
  And it let a rare real into `fts4(content=items)`, which takes all of its content's columns, and through `VALUES` in a subquery.
- **Cause:** The trace went by names alone. Where places decide, it took all results, or in those two cases none.
- **Fix:** `dbfile::results` matches each result with its name by its place, from both ends if there is a `*`. Conditions of `CASE`, `iif` and `WHERE` are left out. A path of `json_each` limits the members that count.
- **Tests:** `test_results_count_by_their_places_and_not_by_conditions` and the two after it, in `tests/sqlites/test_full_text.py`. Each form is tried with a text, which must pass, and a rare real, which must not.
- **A review of the fix,** by another model, found that it missed a `UNION` whose first name stands in parentheses or before `COLLATE`, and that a renamed `*` still stood for all columns. Names now pass over both, and a `*` of one table or view is spelled out.
- **Second fix:** A `*` is now also spelled out over joins, subqueries and `WITH`, without the columns that `USING` or `NATURAL` share. `test_each_place_of_a_renamed_star_counts_by_itself` asks SQLite which places hold a real.
- **Cost:** The trace still errs towards refusing, so an untidy real is left to the nodes in these cases. A renamed `*` stands for all columns over a virtual table, a join in parentheses, or a `RIGHT` or `FULL` join that shares columns.
  A path that ends in `[0]` stands for all members. Expected to fail: `test_a_real_beside_the_element_that_is_walked_passes`.
