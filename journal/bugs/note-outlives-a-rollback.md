# A rolled-back transaction's note went with the next commit

**Found by** an independent test of the clients, by a model.

**How it showed.** The log called a sale a refund.

**Cause.** The note was dropped if the connection was outside a transaction at a lock or an unlock. After a plain BEGIN it is inside at both.

**Fix.** A note ends when the volume's write lock does, and a note in a transaction takes that lock. `PRAGMA incremental_vacuum(1)` takes it without a table, and keeps running queries alive.
If the lock is refused, as under `query_only`, the note fails.

**Attempts.** A read lock lasts while any query does. Setting `temp.user_version` takes the write lock, but aborts running queries.

A savepoint of the extension's own was tried as the mark, with a `RELEASE` under the next write to see whether it was still there. It cured the case of 0.4 below.
But a program's own `RELEASE` removes it too, so a note that was set in an inner block was dropped from its own commit. That is the more common use, so it was undone.
`test_a_note_outlasts_the_savepoint_that_it_was_set_in` holds it. A rollback hook would replace the application's.

Release 0.4 took the temporary database's write lock, to spare the note a turn. If the next transaction wrote to a temporary table first, that lock looked unbroken and the note stayed.
It also kept `PRAGMA temp_store` from running. The turn was not worth sparing: a transaction with a note is about to write.

**Cost.** The note waits for a turn, and can fail as a write does. `wal_checkpoint` fails after it, as in any write transaction on a file. With `auto_vacuum=INCREMENTAL` it drops one free page, if there is one, so a transaction with only a note makes a commit. In a trial, rows, open cursors and `integrity_check` were unharmed.
That was left, as the other ways to the lock also change the first page, or reset `changes()`.

**Test.** `crates/sqlite/tests/test_sqlite_notes.py`.
