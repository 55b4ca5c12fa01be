# `revert` failed within its limits, and on values that had changed places

- **Found by:** an independent test of connectors and head office's tools, by a model.
- **How it showed:** A push of 60,000 rows met a node's limit on requests. Swapped unique values failed midway. New rows that referred to each other over nine deep were left.
- **Cause:** The undo was SQL in one request, and SQLite checks unique indexes and foreign keys row by row.
- **Fix:** No SQL is sent. Rows that meet a unique index are taken out, updated one at a time, and put in again, while only the triggers on `UPDATE` run. Foreign keys are checked at the end.
- **Test:** `test_a_push_at_the_stated_limit_is_undone_and_a_larger_one_is_refused`, `test_unique_values_change_places_again_and_only_updates_fire` and `test_new_rows_that_refer_to_each_other_go_however_deep`.
- **Cost:** None.
