# A failed `ALTER TABLE` left its schema on a node's connection

**Found by** an independent test of SQL beside a local file, by a model. Release 0.5 has it too.

**How it showed.** An `ALTER TABLE` failed inside a transaction. Other clients then got errors by the schema that was never saved.
After a `VACUUM` through another node, their acknowledged writes went into the wrong columns, and an index lost rows.

**Cause.** SQLite parses the new schema before the statement's last checks, and the rollback of one statement does not undo that. Where it does parse again, it forgets that the transaction has changed the schema, so a later rollback keeps the earlier changes.
On a file that hits one program. A node gives the connection to all of a volume's clients.

**Fix.** The connection drops its parsed schema when an `ALTER`, `CREATE` or `DROP` fails. If that was inside a transaction, it does so again at each `ROLLBACK TO` and at the transaction's end.
It does not after other statements that fail, since a full-text table may then have words that are not written yet.

**Cost.** One test of a flag for each statement.

**Test.** `crates/sql/tests/test_sql_failed_schemas.py`. All six cases failed before.
