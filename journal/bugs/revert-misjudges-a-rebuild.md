# `revert` missed some rebuilds, and took others for renames

- **Found by:** an independent test of the rewritten `revert`, by a model.
- **How it showed:** A deleted row came back in pounds among prices in pence, with exit code 0. Other rebuilds made it fail for good, saying that the table was renamed.
- **Cause:** It knew a rebuild only by the table's first page. That stays under `auto_vacuum`, after two rebuilds, after a copy out and back, and when a column is replaced. And a rebuild frees the page for any new table.
- **Fix:** Any change of schema may be a rebuild, unless new names and wider tables account for each step of the schema's version. Changed values then count as converted, also in a table without a key, where they are compared as a whole. A table or column counts as renamed only if the one in its old place holds its values.
  Counting every change of schema was simpler, but a script that adds an index and corrects one price would then have kept all prices from going back.
- **Test:** `test_a_conversion_counts_although_the_table_keeps_its_first_page`, `test_a_rebuild_is_not_taken_for_a_rename`, and the tests after each.
- **Cost:** A script that drops or renames anything, and also corrects one price, leaves that whole column. A rebuild that keeps the first page and moves a column is still refused if the table is empty, as a rename looks the same.
  A conversion by a plain `UPDATE`, or one that changes no value, is not seen: the first looks like any change of prices, and the second like any rebuild. `test_a_conversion_that_looks_like_a_price_rise_or_changes_no_value_counts` is expected to fail.
