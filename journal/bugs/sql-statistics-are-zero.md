# A statement's statistics were 0

**Found by** a model that used 0.4 as a new customer would.

**Cause.** `libsql-hrana`'s result has `rows_read`, `rows_written` and `query_duration_ms`, and always sends them. Nothing filled them in.

**Fix.** The last two are measured. SQLite counts no rows that are read: libSQL patches it for that, and `SQLITE_STMTSTATUS_FULLSCAN_STEP` misses every search of an index. So the node writes results with types of its own, which lack that field.
Hrana's own types, and Turso's drivers for JavaScript and Python, do without it.

**Cost.** Two readings of the clock for each statement.

**Test.** `test_a_statements_statistics_are_true_or_absent`.
