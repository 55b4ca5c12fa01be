# `COMMIT` and `CREATE VIRTUAL TABLE` reported an affected row

**Found by** an independent test of SQL, by a model, as a lead.

**How it showed.** With an FTS5 table, those two statements had an `affected_row_count` above 0.

**Cause.** A statement got a count whenever SQLite's total had moved. FTS5 moves that when it writes to its own tables.

**Fix.** Only `INSERT`, `UPDATE`, `DELETE` and `REPLACE` get a count and a row id.

**Cost.** A look at each write's first word.

**Test.** `test_the_own_writes_of_a_virtual_table_are_no_statements_rows` in `crates/sql/tests/test_sql_connections.py`.
