# `revert` could not undo a push by `REPLACE`, or one before a rebuild

- **Found by:** an independent test of connectors and head office's tools, by a model.
- **How it showed:** The shop failed with "UNIQUE constraint failed". After a rebuild, every price was left as changed, and the commit counted as undone.
- **Cause:** A feed shows a new hidden rowid as a delete and an insert of one key.
- **Fix:** Those are joined into an update, in the commit and in later ones.
- **Test:** `test_a_push_by_replace_is_an_update` and `test_a_later_rebuild_that_keeps_the_values_is_no_change`.
- **Cost:** For a later change of schema, it holds a digest of each value in the rows that the feed shows.
