# An erased customer stayed in a full-text index

- **Found by:** a reading of other projects' bug reports, by a model.
- **How it showed:** A till corrected a customer with `INSERT OR REPLACE`. The customer was later erased by the manual, every step succeeded, and the index's vocabulary still had the old name.
- **Cause:** A replacement runs no trigger for the old row, so the index is never told to remove its words. A node's `VACUUM` only merged segments, which drops the words that have been removed.
- **Fix:** `VACUUM` first compares each index with its `content` table, by SQLite's own check. An index of FTS5 without content is compared with itself: a row that was added twice leaves its count of rows above the number that it lists.
  If they differ, or the node cannot open the index, `VACUUM` fails with the statement that mends it.
- **Why not rebuild it unasked:** A program may index only some rows. A rebuild would make the others turn up in its searches.
- **Tests:** `test_it_names_an_index_that_has_outlived_a_replaced_row` and `test_it_names_an_index_that_has_outlived_its_table`.
  The second takes over one case of `test_nor_does_one_that_only_its_program_can_open`, an index whose content table is gone. That case used to expect success, although such an index has outlived all its rows.
- **What it cannot see:** An index with its own copy of the text is a table like any other, and so is an R-tree. An index without content that still lists the old row under another id is consistent in itself, and so is one that lists no rows. The manual says to search those.
- **Cost:** `VACUUM` reads each indexed table once more, within a transaction's limits.
