# A node that failed as a turn started gave an I/O error

**Found by** an independent test of the clients, by a model.

**How it showed.** A writer behind a large commit got `SQLITE_IOERR` at once, though another node was healthy.

**Cause.** The read of the first page was not counted as part of the turn.

**Fix.** Another turn is taken. SQLite has seen nothing by then.

**Cost.** None.

**Test.** `crates/sqlite/tests/test_sqlite_turn_start.py`.
