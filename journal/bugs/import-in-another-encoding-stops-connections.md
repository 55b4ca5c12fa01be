# After an import in another text encoding, open connections fail

**Found by** an independent test of the clients, by a model.

**How it showed.** Every statement fails with a message about attached databases, until the connection is opened again.

**Cause.** SQLite fixes a connection's encoding at its first schema. No pragma, reset of the schema or VACUUM clears that.

A local file does the same: after a backup in another encoding into it, its open connections fail with the same words (SQLite 3.40).

**Fix.** None is possible in the extension, short of rewriting every page's text. It names the cause in `fencepost_error()` and on standard error. Refusing such imports would miss restores, and volumes that are deleted and made again.

**Attempts.** On such a connection to a local file, with SQLite 3.54: `PRAGMA writable_schema = RESET`, `PRAGMA encoding`, `VACUUM`, `SQLITE_DBCONFIG_RESET_DATABASE` and `deserialize`. After each, the next query failed as before.

**Cost.** None. Nothing wrong is read or written.

**Test.** The two on encodings in `crates/sqlite/tests/test_sqlite_dropped_errors.py`. One is expected to fail.
