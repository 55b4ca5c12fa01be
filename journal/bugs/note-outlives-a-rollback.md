# A rolled-back transaction's note went with the next commit

**Found by** an independent test of the clients, by a model.

**How it showed.** The log called a sale a refund.

**Cause.** The note was dropped if the connection was outside a transaction at a lock or an unlock. After a plain BEGIN it is inside at both.

**Fix.** A note ends when the write lock does. Without that lock, it takes the temporary database's write lock, which ends with the transaction. `PRAGMA temp.incremental_vacuum` takes it and changes nothing.

**Attempts.** A read lock lasts while any query does. Setting `temp.user_version` takes the write lock, but aborts running queries.

A savepoint of the extension's own was tried as the mark, with a `RELEASE` under the next write to see whether it was still there. It cured the case below.
But a program's own `RELEASE` removes it too, so a note that was set in an inner block was dropped from its own commit. That is the more common use, so it was undone.
`test_a_note_outlasts_the_savepoint_that_it_was_set_in` holds it. A rollback hook would replace the application's, and the volume's own write lock would make a transaction that only reads wait for a turn.

**Still open.** If the next transaction writes to a temporary table before the volume, the lock looks unbroken. The note then stays.
And while the lock is held, `PRAGMA temp_store` and `wal_checkpoint` fail, as they do on a local file once a transaction has read the temporary database. Both cases are expected to fail.

**Cost.** Such a note may load the schema. Not measured.

**Test.** `crates/sqlite/tests/test_sqlite_notes.py`.
