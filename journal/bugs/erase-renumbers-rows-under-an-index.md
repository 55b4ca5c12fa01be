# The `VACUUM` of `erase` pointed a search at other customers

- **Found by:** an independent test of the reworked `erase`, by a model.
- **How it showed:** After `erase`, a search for bob gave eve. The FTS5 index had a table without a key as its `content`.
- **Cause:** `VACUUM` renumbers a table that has neither a primary key nor an index. The indexes were checked only before it.
- **First fix, replaced:** `erase` refused if the schema's words hinted that something used such a table's rowids. That missed rowids which only a program had stored, and refused harmless triggers.
- **Fix:** The nodes' `VACUUM` keeps every rowid, as SQLite's `VACUUM INTO` does. That is one line, in `8-vacuum-keeps-rowids.patch`, and the search through the schema is gone. While a node of 0.7 runs, `erase` refuses to vacuum any shop that has such a table.
- **Tests:** `test_it_does_not_renumber_rows_under_an_index`, `test_nor_rows_whose_rowids_only_a_program_knows` and `test_erase_has_none_of_its_nodes_renumber_a_table`. The tests in which `revert` meets renumbered rows now vacuum through the extension.
- **Cost:** Such a table keeps its gaps. SQLite's own suite has not run with this patch. We expect `e_vacuum-3.1.2` to differ, and have listed it from memory.
