# A full-text index kept a word of a deleted row (partly open)

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A till with SQLite 3.40 added tea at `1.1 * 1.1` under an FTS5 index, and a node deleted it. A search for 21 then found the next item with that rowid.
- **Cause:** The index prints a real to add its words, and again to remove them. The till printed 1.21 and the node 1.2100000000000002. The guard knew no virtual table.
- **Fix:** [The rule for conversions](../one-rule-for-conversions.md) covers FTS3, FTS4 and FTS5. The extension looks at the tables that feed the index: its content, and those that its views and triggers name.
  Texts and tidy reals pass, as does a change to another column of a rare row. An import rebuilds an index that has such a real.
- **Test:** `tests/sqlites/test_full_text.py`. Its case for FTS4 first passed without the fix, as FTS4 drops all words with its last row.
- **Cost:** A till looks at the changed rows of those tables, unless all indexed columns are `TEXT`. If a trigger or a view computes a real for the index, no row shows it, so those rows are the nodes'.
- **Attempt:** My first version counted every word of a view. So `price * 1.2` in a column that the index does not have stopped all of a till's writes. Now only the indexed results are traced, [also by their places](guard-refuses-rows-under-a-view.md).
- **Open:** A program may bind a real straight to an index with `content=''`, or to a `'delete'` command. No table holds it then, and the pages are those that the text `'1.21'` gives, which must pass.
  So no check of pages can tell. Nor can the statement: SQLite shows a bound value only as expanded SQL, which 3.40 prints as `1.21` for the tidy real too. `contentless_delete=1` is safe. Expected to fail: `test_a_real_that_no_table_holds_leaves_no_word_behind`.
