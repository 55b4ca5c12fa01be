# `revert` left a search index wrong

- **Found by:** an independent test of connectors and head office's tools, by a model.
- **How it showed:** Products came back, and no search found them. An undone notice's words stayed, and found the next notice with its id. A trigger that only checks a parent failed the undo.
- **Cause:** Children were inserted before their parents, and any trigger on a table was trusted to put its index back.
- **Fix:** Parents come back first. If the commit changed a virtual table, the whole undo is first tried on the state that the commit made. The table must then have the entries and words that it had before.
- **Test:** `test_parents_come_back_before_the_triggers_of_their_children_run`, `test_an_index_of_words_must_be_put_back_by_its_triggers` and `test_an_r_tree_that_only_triggers_changed_goes_back`.
- **Cost:** A full-text index that does not store its texts is read whole, twice, before the write lock is taken.
