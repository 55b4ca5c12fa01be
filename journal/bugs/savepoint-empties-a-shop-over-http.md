# A rollback to a savepoint emptied a shop over HTTP

**Found by** an independent test of SQL, by a model.

**How it showed.** `SAVEPOINT; PRAGMA user_version = 2; ROLLBACK TO; RELEASE` on a new connection committed a database without tables.

**Cause.** SQLite decides that a transaction began on an empty database by the size that the connection saw last, before it reads the header.
A node opens each connection on an empty disk, and that pragma needs no schema, so nothing had looked at the real one.

**Fix.** Whenever a connection forgets its schema, which includes every move to or from an empty volume, SQLite reads the header at once.

**Test.** `test_sql_connections.py`, the trial runs.

**Cost.** One pragma for each new connection or changed schema. Not measured.
