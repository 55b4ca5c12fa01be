# An erased customer stayed in statistics and in full-text indexes

- **Found by:** an independent test of erasing, by a model.
- **How it showed:** After `DELETE` and `VACUUM`, an export of the shop's head still held the address.
- **Cause:** `sqlite_stat4` has samples of each index. FTS3 to FTS5 delete a word by writing it once more, with a mark. To SQLite both are live rows, so `VACUUM` copies them.
- **Fix:** A node's `VACUUM` first merges each full-text index and deletes the samples, in the same commit. If it cannot open an index, as with a program's own tokenizer, it fails and names it.
- **Not taken:** `rebuild` fails without content, and changes an index that has only some rows. FTS5's `secure-delete` makes the table unreadable for tills before SQLite 3.42. A new `ANALYZE` would replace statistics that a program has fixed.
- **Test:** `tests/sqlites/test_erasing.py`.
- **Cost:** Queries are planned without samples until the next `ANALYZE`. A feed gets the merge as rows of the index's own tables. The extension's `VACUUM` is SQLite's own, so for a large shop the manual names the two steps.
- **Later:** [The samples of live rows stay](vacuum-undoes-analyze.md), and an index need not be opened.
