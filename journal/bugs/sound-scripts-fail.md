# `migrate` failed or stalled on sound scripts

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** It failed on a last comment without a line end, a byte order mark before a trigger, a file of only
comments, a blob in an index, `ADD COLUMN` with foreign keys off, and 90,000 statements. One statement with many
semicolons in its texts took minutes.

**Cause.** `sqlite3_complete` was asked about blank text, and at every semicolon. The rows of `EXPLAIN` were fetched.
`ALTER` did not count for the setting of foreign keys. Each statement was a step of one batch.

**Fix.** `Splitter` reads the text once. An index that exists is found by its name. `ALTER` counts where no rows change.
Over 50,000 statements go as short texts, chained by savepoints.

**Test.** `tests/commands/test_migration_scripts.py`: `test_a_sound_script_runs_once` and the tests after it.

**Tried and left.** One long `sequence` ran into the limit of 5 s: the node copies the rest of the text for each
statement.

**Cost.** An error in a script of over 50,000 statements does not name its statement.
