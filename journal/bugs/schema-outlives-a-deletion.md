# A connection kept its schema across a deletion

**Found by** an independent test of the clients, by a model.

**How it showed.** A volume was deleted, an open connection ran a transaction that named no table, and the volume was made again with
its tables in another order. The connection then read and wrote the wrong table.

**Cause.** When SQLite made a first page, the extension dropped the shift of the schema cookie, as if SQLite had dropped its schema.
SQLite does that only when a statement checks the cookie. The new database then reached the old cookie.

**Fix.** The shift is dropped only once that commit is saved, and the next lock raises the cookie past all that were shown before.
Also, a blank first page alone is no longer committed, so VACUUM or a transaction that changes nothing does not bring a deleted volume back.

**Cost.** One more load of the schema after such a commit. `BEGIN IMMEDIATE; COMMIT` no longer makes a volume.

**Tests.** `test_no_schema_outlives_a_deletion` and the one after it, in `crates/sqlite/tests/test_sqlite_empty_volumes.py`.
