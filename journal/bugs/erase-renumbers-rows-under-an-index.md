# The `VACUUM` of `erase` pointed a search at other customers

- **Found by:** an independent test of the reworked `erase`, by a model.
- **How it showed:** After `erase`, a search for bob gave eve. The FTS5 index had a table without a key as its `content`.
- **Cause:** `VACUUM` renumbers a table that has neither a primary key nor an index. The indexes were checked only before it.
- **Fix:** `erase` refuses before it vacuums any shop, if a virtual table names such a table, or a view or a trigger names both it and a rowid. The table need not have a gap yet, as a sale could leave one meanwhile. A virtual table that nothing ties to a table counts against each such table that has a gap. The message advises an index, with which SQLite keeps the rowids.
- **Not covered:** Rowids that only a program copies into an ordinary table, or into a virtual one that is tied to another table. The manual says so.
- **Test:** `test_it_does_not_renumber_rows_under_an_index`.
- **Cost:** The check goes by words, so it also refuses a trigger that uses a rowid harmlessly.
