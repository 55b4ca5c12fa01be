# Guards of SQL over HTTP failed open

**Found by** independent tests of SQL's leads and of the guards, by a model.

| how it showed | cause | fix |
|---|---|---|
| A refused or described pragma turned foreign keys off, or forgave a deferred orphan. | SQLite acts on these pragmas when it prepares them. | They are compiled to do nothing, and run only when their statement is stepped. |
| `BEGIN TRANSACTION READONLY` wrote after a comment, or in a script. | It was matched by spaces, and only as a single statement. | It is matched by tokens, wherever a statement is prepared. |
| `defer_foreign_keys` before `BEGIN` was dropped. | It was reset after each request outside a transaction. | It is in the baton and the transcript. |
| A transaction that changed nothing brought a deleted shop back. | SQLite writes a first page at any write lock, and an id was saved alone. | Neither is committed to a volume that does not exist. |
| So did `VACUUM`, or one in a request that began the next. A test of the fix found these. | `VACUUM` raises the schema's cookie, and an open transaction skipped the check. | The schema's rows are counted, and the page stays with the open transaction. |
| A note from before `BEGIN` was lost by a `ROLLBACK TO` in a later request. | It joined the transaction after its savepoints. | It joins those too. |
| A baton sent to another volume ended its transaction. | The stream was taken before its volume was compared. | It is compared first. |

**Test.** `test_sql_guards.py`. **Cost.** None that is known. Batons of the last release still open.
