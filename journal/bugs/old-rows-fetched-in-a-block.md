# A block wrote from rows that were older than it

- **Found by:** An independent test of the fixes to Python, by a model.
- **How it showed:** With `isolation_level=None`, a query started, another till committed, and a `with db:` block fetched the rows and wrote from them. The other till's update was lost.
- **Cause:** An earlier fix sets an overtaken cursor's rows aside, which lifts SQLite's own refusal. The check in its place held only while rows were left, and in this mode no version is noted.
- **Fix:** A transaction that has fetched a row of an overtaken cursor is stale, in either mode.
- **Test:** `test_a_block_does_not_write_after_it_has_fetched_older_rows`. Its case with `None` failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** None beyond the refusal, which a local file gives too.
