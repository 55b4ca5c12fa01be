# A rollback to a savepoint emptied a volume, in the extension

**Found by** an independent test of SQL, by a model.

**How it showed.** A transaction began with `SAVEPOINT`, and ended with `ROLLBACK TO` and `RELEASE`. It committed a database with no tables.
The connection had to be new, or to have last seen the volume empty: two tills that set up one shop were enough.

**Cause.** SQLite notes whether a database is empty before it takes the lock, from the size that it saw last. A rollback to the outermost
savepoint then makes a new first page. It does the same to a local file.

**Fix.** The extension knows whether SQLite last saw pages. If a lock changes that, the write lock that follows inside a transaction fails once
with `SQLITE_SCHEMA`, and SQLite runs the statement again with the right size.

**Rejected.** Refusing a commit whose schema cookie is 0: a `CREATE TABLE` after the rollback gets past that.

**Cost.** One more turn, once for such a connection. Not measured.

**Test.** `test_a_rollback_to_a_savepoint_keeps_the_tables` in `crates/sqlite/tests/test_sqlite_empty_volumes.py`.
