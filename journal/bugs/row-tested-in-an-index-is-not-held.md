# A row that a later `UPDATE` tested only in an index was not held

- **Found by:** an independent test of the new locks, by a model, as a lead. We then showed it.
- **How it showed:** Two tills each ran `UPDATE fees SET n = n + 1 WHERE code = ? AND state = 'due'` as their second statement under `BEGIN IMMEDIATE`. With an index on `(code, state)`, both were told at once that it had matched. Without it, the second waited.
- **Cause:** A row that a statement finds and updates counted as only looked up, so that `count = count - 1 WHERE item = ?` holds nothing. The observer did not say by which index it was found.
- **Fix:** Only a rowid, or a unique index with no `WHERE`, makes a lookup. Its columns say who the row is. Any other index has tested the row, which is then held.
- **What that fix missed:** A second test, also by a model, searched only the first columns of a unique index, or a unique index that is wider than another. So a lookup must now give a whole key, of which no part is unique.
- **And a third:** In a table `WITHOUT ROWID`, a unique index also has the primary key's columns, and an `UPDATE` could test those there. In such a table only the primary key now makes a lookup (`test_a_row_is_held_if_a_later_update_tests_its_primary_key_in_a_unique_index`).
- **The other half of the lead is no bug:** `INSERT ... ON CONFLICT DO NOTHING` lets a rival read the row that it met. It has read no column, and tells only that the key exists, which stays true (`test_one_that_an_insertion_has_met_is_not_deleted`). To hold that row would queue every sale that makes sure of its day's total.
- **Test:** `test_a_row_that_a_later_update_tests_is_held`, and `test_one_that_it_only_looks_up_by_a_unique_key_is_not`.
- **Cost:** Under `BEGIN IMMEDIATE`, a program that lowers counts through an index that is not unique now holds those rows, as it does with no index.
