# A large savepoint escapes the guard for `autocommit=False` (open)

- **Found by:** an independent test of [that guard](bug-autocommit-off-ends-with-a-lost-commit.md), by a model. Release 0.3 has no guard, and does the same.
- **How it showed:** After a failed commit on plain `sqlite3`, a savepoint wrote 3 MB, and its `RELEASE` saved that. It did so in 3 runs of 3.
- **Cause:** The guard runs when SQLite asks for a lock. A cache that spills takes the exclusive lock inside the savepoint, so the `RELEASE` asks for none.
- **Fix:** None has been tried, and there is no test. `Database::sync` could ask the guard too.
