# A large savepoint escaped the guard for `autocommit=False`

- **Found by:** an independent test of [that guard](autocommit-off-ends-with-a-lost-commit.md), by a model. Release 0.3 has no guard, and does the same.
- **How it showed:** After a failed commit on plain `sqlite3`, a savepoint wrote 3 MB, and its `RELEASE` saved that. It did so in 3 runs of 3.
- **Cause:** The guard ran only when SQLite asked for a lock. A cache that spills takes the exclusive lock inside the savepoint, so the `RELEASE` asks for none.
- **Fix:** `Database::sync` asks the guard too. Every commit that changes a page passes there, whatever `synchronous` and the journal mode say.
  The check at the lock stays, since a statement with `RETURNING` gives its rows before it commits.
- **Test:** `test_nor_does_one_that_has_outgrown_the_cache`, under seven settings, and `test_nor_on_an_attached_volume`. All failed before the fix, and pass with SQLite 3.40 and 3.54.
- **Attempts and wrong guesses:** None.
- **Cost:** One call to SQLite and a look at a flag for each commit. Not measured.
