# A row that was read through an index was not locked

- **Found by:** an independent test of the release, by a model. A later test of the fix found the second case.
- **How it showed:** One program read an order by its id, and another through an index that had all its columns. Both held it at once, in 10 of 10 shops. After the first fix, two tills were still both given a job by `INSERT ... SELECT id ... WHERE id = ? RETURNING`, and `count(*)` held only an index.
- **Cause:** The observer reported a row only when a column of the table was read, and latches went by column. A rowid that a writing statement had found counted as a foreign key's.
- **Fix:** SQLite reports a *visit* of the table's row for each entry of an index that a query comes to, and for each rowid that a query seeks. A constraint's search is no visit. Rows are held whole, and a pass over a table holds all of it.
- **Test:** `test_a_row_is_one_tills_alone_however_it_and_its_rival_come_to_it`, `an_index_shows_just_the_rows_that_a_query_comes_to`, `test_a_row_that_an_insert_copies_by_its_id_is_held` and `test_a_row_that_is_only_counted_or_found_in_an_index_is_held`.
- **Cost:** One more call of the observer for each such row. A search of a range may also hold the row after it.
