# `revert` put rows under a name that meant something else by then

- **Found by:** an independent test of ordinary use, by a model.
- **How it showed:** One later commit renamed `price` and added a new `price` in pence. A deleted row came back with its pounds in that column. Swapped tables, and one that was dropped and made again, passed too.
- **Cause:** The undo trusted the feed's account of a change of schema, which goes by names.
- **Fix:** It finds each later change of schema by bisection on the schema's version, and compares the states on both sides. A table keeps its first page and the places of its columns, or its rows came along in a rebuild. No old value goes into a column whose values a rebuild changed.
- **Test:** `test_a_name_that_one_commit_has_used_again_is_refused` and `test_no_old_value_goes_into_a_column_that_a_rebuild_has_converted`.
- **Cost:** Two states are opened for each later change of schema. One commit that rebuilds two tables with the same columns may cause a needless refusal.
