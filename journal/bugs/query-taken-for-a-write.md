# A query was taken for a write, held the turn, and went stale

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** A query that began with `WITH` and had a parameter `:update` kept a till waiting for 30 s, and every later poll gave the old price. A write that failed with "no such table" did the same.
- **Cause:** A pattern looked for the four verbs anywhere after `WITH`. The connection then ran `BEGIN IMMEDIATE`, before SQLite had seen the statement, and nobody ended that.
- **Fix:** The verb is the token after the clause's last parenthesis, as in SQLite's grammar. A first write that fails with nothing changed leaves no transaction, except for a constraint, where `sqlite3` keeps it too.
- **Test:** `test_only_a_write_begins_a_transaction` and `test_a_write_that_cannot_run_begins_none` in `python/tests/test_connect_statements.py`, which failed without the fix.
- **Attempts and wrong guesses:** Asking SQLite for the verb does not work for a cursor class that rewrites its text, as with `%s`.
  An independent test of the fix, by a model, found three new faults, each now with a test that failed. The rollback of a failed first write gave the turn up after the check had forgotten the read, which lost an update; the read now counts again.
  `PRAGMA max_page_count = N` passed for a read. And a script with a column `temp` was parsed again at each semicolon in its texts.
- **Cost:** None.
