# A shop in UTF-16 got other results on a node than on a file

**Found by** an independent test of SQL, by a model.

**How it showed.** `instr('green tea', CAST('tea' AS BLOB))` was 0 and not 7, so a `DELETE` removed a row that the file kept.

**Cause.** Six functions have stand-ins that bound their work. Those ran the real function in a second database, which was always UTF-8.

**Fix.** A stand-in calls the built-in function itself, in the same statement. The second database is gone.

**Cost.** None.

**Test.** `test_a_search_reads_a_blob_in_its_volumes_encoding` in `crates/sql/tests/test_sql_connections.py`.
