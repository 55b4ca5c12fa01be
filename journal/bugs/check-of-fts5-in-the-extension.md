# An integrity check called a sound FTS5 index corrupt, in the extension

**Found by** an independent test of SQL, by a model.

**How it showed.** From SQLite 3.44, after another connection had changed the index.

**Cause.** FTS5 checks against the structure that it remembers, and drops that only with the schema.

**Fix.** If others have committed since the last check, the schema cookie is raised once, so SQLite connects the table again.

A check in a transaction that has already read takes no lock, so the cookie cannot move. There the extension opens a query on each FTS5 table as the pragma is prepared, as a node does.

**Cost.** A load of the schema for each such check, or a query of each FTS5 table.

**Test.** The last in `crates/sqlite/tests/test_sqlite_node.py`.
