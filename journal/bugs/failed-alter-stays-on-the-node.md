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

## In the extension

**How it showed.** A program caught a failed `ALTER` inside `with db:`. After another connection had changed the schema, its writes went into the wrong columns.

**Cause.** SQLite keeps the unsaved schema under the next cookie, which the other's change then made the real one.

**Fix.** Before it shows a new cookie, the extension reads the one that SQLite has parsed from an `EXPLAIN`, and shows a higher one.

**Attempt.** A large step after any write also worked, but `PRAGMA schema_version` then differed from a file's in plain use.

**Cost.** One more statement at each foreign change of the schema.

**Test.** `test_no_row_is_written_by_the_schema_of_a_failed_alter`.
