# `revert` changed later sales, and `--then` gave partial totals

- **Found by:** an independent test of head office's tools, by a model, before either was released.
- **How it showed:** Each of these ended with exit code 0.
  - Undoing a new product fired a trigger that deleted its later sale, and `ON UPDATE SET NULL` emptied another's column.
  - A later row that got a deleted row's id was changed back, or given that row's lines. So was a count that a stock-take had set to the same value.
  - After a column was renamed, prices went into the column that had its name. A row whose key the commit had put in capitals was deleted for good.
  - A commit that had expired counted as none.
  - A token for part of the prefix gave that part's total. So `sum(volume)` added up the volumes' names, and a misspelt name in double quotes gave 0.
  - After the first fix, a count that a sale had moved back to its old value was not listed, a foreign key came back to a row that had taken its parent's id, and an insert that a trigger ignored was counted.
- **Cause:** The undo knew rows by their keys, values and names as they are now, and trusted the schema's triggers and actions.
- **Fix:** It reads the later commits' rows, and changes only the commit's own. [The design](../revert.md) has both choices. The others are refused, with their cause.
- **Tests:** Those in `test_revert.py` from `test_no_trigger_and_no_action_of_a_key_touches_a_later_sale` to `test_rows_whose_keys_are_null_come_back`, and `test_a_token_for_only_some_shops_gives_no_total_and_reverts_nothing`.
- **Cost:** The command decodes every later commit of the tables, and a total that has moved since is listed and no longer mended.
