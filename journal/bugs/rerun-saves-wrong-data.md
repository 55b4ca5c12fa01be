# A statement that ran again saved wrong data

**Found by** an independent test of the clients, by a model.

**How it showed.** After a lost turn, `last_insert_rowid()` gave the lost run's row and `changes()` gave 0. A line went to another customer's order.

**Cause.** SQLite's rollback restores neither.

**Fix.** The rowid is put back before the next run. `changes()` cannot be set, so a statement fails in place of running again if its text, the volume's schema or a temporary trigger has such a call.

**Cost.** Those statements get `SQLITE_BUSY_SNAPSHOT` when their turn is lost.

**Test.** `crates/sqlite/tests/test_sqlite_reruns.py`.
