# An outage was reported as "no such table"

**Found by** an independent test of the clients, by a model.

**How it showed.** A query of a new table, while no node answered.

**Cause.** After a failed parse SQLite checks the schema cookie, and ignores a lock that fails.

**Fix.** That lock succeeds, on a decoy first page with another cookie. SQLite drops its schema, and loading it again gives the kept error. The decoy has a second page that cannot be read, so a backup fails too.

**Cost.** None.

**Test.** `test_an_outage_is_not_called_a_missing_table` in `crates/sqlite/tests/test_sqlite_dropped_errors.py`.
