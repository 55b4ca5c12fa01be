# A program behind `follow --consumer` missed commits after a crash

- **Found by:** a trial of the product as a user, by a model.
- **How it showed:** A bridge crashed after 30 of 100 commits, and never got the other 70.
- **Cause:** A cursor was saved once its line was in the pipe. The manual called that "after printing", and promised that nothing is skipped.
- **Fix:** A pipe saves nothing unless `--save-printed` says so. [`--exec`](../follow-handlers.md) runs a handler, and saves after it has succeeded.
- **Test:** `tests/commands/test_follow_handlers.py`, and `test_a_handler_gets_no_part_of_a_commit_that_was_cut_short`.
- **Cost:** A pipeline that worked repeats its commits at each start, with a warning, until it is changed. A file is synced once for each batch.
