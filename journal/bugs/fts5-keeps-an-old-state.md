# FTS5 kept what it knew of an earlier state

**Found by** an independent test of SQL, by a model.

**How it showed.** After an import, searches were ranked by the old file's settings, in the node, the extension and a replica's readers.
And `integrity_check` called a sound shop corrupt, if its connection had searched before another wrote.

**Cause.** FTS5 reloads its settings only if its own counter differs, and two files can have the same count. Its integrity check also skips the test for
a changed database that its queries make.

**Fix.** `Schema` holds the pages of FTS5's settings too, so a change to them makes SQLite forget the schema. It knows those tables by their statement,
so that a user's own `shop_config` does not count. Before an integrity check, the node opens a query on each FTS5 table.

**Rejected.** Forgetting the schema before the check. Inside a transaction that has written to the table, a second instance would miss the first's pending terms.

**Test.** `test_sql_connections.py`, and `a_schema_ends_with_a_setting_of_fts5_but_not_with_a_row`.

**Cost.** One more page for each FTS5 table whenever a connection moves. Not measured.
