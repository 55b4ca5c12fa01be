# A row that a later `UPDATE` tests only in an index is not held (open)

- **Found by:** an independent test of the new locks, by a model, as a lead. We then showed it.
- **How it showed:** Two tills each ran `UPDATE fees SET n = n + 1 WHERE code = ? AND state = 'due'` as their second statement under `BEGIN IMMEDIATE`. With an index on `(code, state)`, both were told at once that it had matched. Without it, the second waited.
- **Cause:** A row that a statement finds and updates counts as only looked up, so that `count = count - 1 WHERE item = ?` holds nothing. The observer does not say whether the search was by a whole unique key, or also tested something.
- **To fix it:** Only a search by a whole key of a unique index with no `WHERE` should count as a lookup.
- **The other half of the lead is no bug:** `INSERT ... ON CONFLICT DO NOTHING` lets a rival read the row that it met. It has read no column, and tells only that the key exists, which stays true (`test_one_that_an_insertion_has_met_is_not_deleted`). To hold that row would queue every sale that makes sure of its day's total.
- **Test:** `test_so_is_one_that_it_tests_only_in_an_index`, which is expected to fail.
