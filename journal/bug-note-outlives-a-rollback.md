# A rolled-back transaction's note went with the next commit

**Found by** an independent test of the clients, by a model.

**How it showed.** The log called a sale a refund.

**Cause.** The note was dropped if the connection was outside a transaction at a lock or an unlock. After a plain BEGIN it is inside at both.

**Fix.** A note ends when the write lock does. Without that lock, it takes the temporary database's write lock, which ends with the transaction. `PRAGMA temp.incremental_vacuum` takes it and changes nothing.

**Attempts.** A read lock lasts while any query does. Setting `temp.user_version` takes the write lock, but aborts running queries.

**Still open.** If a query outlasts the transaction, and the next one writes to a temporary table before the volume, the lock looks unbroken. The note then stays. That case is expected to fail.

**Cost.** Such a note may load the schema. Not measured.

**Test.** `crates/sqlite/tests/test_sqlite_notes.py`.
