# `erase` passed over an index that a trigger on `UPDATE` fills

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A customer was replaced by `INSERT OR REPLACE`, and later erased by the manual's steps. `erase` exited with 0, and a search found the name. So it did for a column that a contentless index stores without indexing it.
- **Cause:** Only triggers on `INSERT` counted as filling an index, so this one passed for an ordinary table. And only the words of a contentless index are compared.
- **Fix:** Both are named as indexes that cannot be compared, so they need `--trust-index`.
- **Test:** `test_nor_does_it_pass_one_that_inserts_do_not_fill_or_whose_words_hide_a_column`.
- **Cost:** None.
