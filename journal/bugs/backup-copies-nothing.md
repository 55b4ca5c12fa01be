# A backup into a busy volume resolved, and copied nothing

**Found by** an independent test of the clients, by a model.

**How it showed.** better-sqlite3's `backup()` reported success in 15 of 15 loads, and none took effect.

**Cause.** A backup has no statement, so it began as a reader and lost the race to write. The driver takes a busy code with no pages left for the end. It would do the same with a turn that is lost at the commit.

**Fix.** A backup that loses the race starts again inside the same step, as a writer. A turn that it loses later gives `SQLITE_IOERR`.

**Cost.** Such a restart replaces a busy handler of the application's own by its busy timeout.

**Test.** The two on backups in `crates/sqlite/tests/test_sqlite_node.py`.
