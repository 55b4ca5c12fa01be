# A cached statement kept a schema across a deletion

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** A connection made a volume, which was deleted, and ran its first `CREATE` again. It got "malformed database schema", or wrote to the wrong table.

**Cause.** That statement was prepared under schema cookie 0. An empty volume has no page in which to shift the cookie, so the statement passed SQLite's check.

**Fix.** After a commit that began at cookie 0, the extension has SQLite expire the connection's statements. It waits for the unlock, when none is reading.

**Rejected.** A decoy at the first lock: `BEGIN IMMEDIATE` checks no cookie.

**Cost.** Statements are prepared once more after the first tables are made; not measured.

**Test.** `test_a_cached_statement_keeps_no_schema_after_a_deletion` in `crates/sqlite/tests/test_sqlite_empty_volumes.py`.
