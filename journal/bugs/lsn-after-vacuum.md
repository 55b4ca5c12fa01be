# `fencepost_lsn()` after VACUUM gave another writer's LSN

**Found by** an independent test of the clients, by a model.

**How it showed.** On SQLite 3.53 and later, as a connection's first statement.

**Cause.** Preparing the query loaded the schema, and that lock moved the LSN.

**Fix.** A commit's LSN stays until a statement or a backup reads again.

**Cost.** None.

**Test.** `test_the_lsn_after_a_vacuum_is_its_own` in `crates/sqlite/tests/test_sqlite_node.py`.
