# After a refused `BEGIN`, the rest of a sale committed by itself

**Found by** an independent test of SQL and a check of clients' records, both by models.

**How it showed.** A request had `BEGIN` and a sale's first statements, and was refused, as with `ALREADY_SAVED`. The next statement, sent with the refusal's baton, was saved alone.

**Cause.** The baton recorded what the node had open, which was nothing, and not what the client believed.

**Fix.** If a refused request's SQL would have left a transaction open, its baton comes back spent. Writes, `SAVEPOINT` and `COMMIT` then get `STREAM_EXPIRED` until a `ROLLBACK` or a new `BEGIN`.
The SQL is taken from the raw body, so this holds for a request that is never decoded, and needs no key.

**Why not the baton of an ended transaction,** under which only `ROLLBACK` works. Drivers send none after a `BEGIN` that failed, so their connections would fail for ever. Reads go on for the same reason.
No baton at all would not do either: Turso's drivers then start a new stream.

**Left.** Of a body that is too large to read, only the part that came with the baton is searched for `BEGIN`. If it is a stream's first, it gets no baton.

**Cost.** A program that ignores a refused `BEGIN`, and then writes outside a transaction, now gets an error. Requests that succeed pay nothing.

**Test.** `test_nothing_commits_by_itself_after_a_refused_begin` in `crates/sql/tests/test_sql_gaps.py`.
