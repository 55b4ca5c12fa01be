# `migrate` saved what a script's own transactions would not have

**Found by.** An independent test of `migrate`, and one of SQL, by a model.

**How it showed.** A script that was cut off inside a `SAVEPOINT` was committed. One that turned `defer_foreign_keys`
off after its `COMMIT` saved orphans.

**Cause.** A script's transactions are joined into one. Savepoints were not followed. Without the `COMMIT`, the pragma
ran inside the transaction, where SQLite forgets the violations so far.

**Fix.** `migrate/transactions.rs` follows savepoints, and turns that pragma into a read once one of the script's
commits would have checked the keys.

**Test.** `tests/commands/test_migration_scripts.py`: `test_a_script_that_cannot_run_as_written_saves_nothing`.

**Tried and left.** Dropping the pragma would renumber the steps of scripts that have run, and so run an index again.

**Cost.** None.
