# libSQL's clients closed a stream whose transaction was to go on

**Found by** an independent test of SQL beside a local file, by a model.

**How it showed.** With Python's `libsql`, the statements after an outermost `SAVEPOINT` each committed alone. So did those after a `COMMIT` that a deferred key had failed, and the earlier ones were lost.
`client.execute("BEGIN")` in JavaScript sends the same request as that `SAVEPOINT`.

**Cause.** The driver goes by a statement's words, and closes its stream in the same request. The node rolled back without a word.

**Fix.** A request that closes its stream right after opening a transaction is refused. After a failed `COMMIT`, the close rolls back and fails with the same error.
Its baton is that of [a refused `BEGIN`](refused-begin-lets-the-rest-commit.md), so nothing is saved until a rollback. The node holds nothing for it.

**A first try** gave that baton with a close that succeeded. The driver then drops it.
A review by a model then found two flaws. A whole script whose `COMMIT` failed got that baton too, and its driver never sends a `ROLLBACK`, so it could write no more.
And a script with work after its `SAVEPOINT` still passed. Both are mended, and tested in the same file.

**Test.** `test_a_savepoint_whose_stream_the_python_client_closes_is_refused` and `test_the_python_client_saves_no_rest_of_a_transaction_whose_commit_failed` in `crates/sql/tests/test_sql_gaps.py`.

**Cost.** A request that opens a transaction and closes its stream used to succeed, and is now refused.
