# A second copy of SQLite crashed the process

**Found by** an independent test of the clients, by a model.

**How it showed.** A program used `fencepost.connect` and `apsw`, and died with SIGFPE.

**Cause.** The extension called the first SQLite's functions on the second's connection.

**Fix.** That load is refused. A copy of the library's file is a separate extension, and can serve the second.

**Cost.** None.

**Test.** The last in `crates/sqlite/tests/test_sqlite_dropped_errors.py`.
