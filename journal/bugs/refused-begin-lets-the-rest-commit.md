# After a refused `BEGIN`, the rest of a sale committed by itself

**Found by** an independent test of SQL and a check of clients' records, both by models.

**How it showed.** A request had `BEGIN` and a sale's first statements, and was refused, as with `ALREADY_SAVED`. The next statement, sent with the refusal's baton, was saved alone.

**Cause.** The baton recorded what the node had open, which was nothing, and not what the client believed.

**Fix.** If a refused request's SQL would have left a transaction open with work in it, its baton comes back spent. Writes, `SAVEPOINT` and `COMMIT` then get `STREAM_EXPIRED` until a `ROLLBACK` or a request that begins a new transaction and goes on with it.
The SQL is taken from the raw body, so this holds for a request that is never decoded, and needs no key.

**Why not the baton of an ended transaction,** under which only `ROLLBACK` works. Drivers send none after a `BEGIN` that failed, so their connections would fail for ever. Reads go on for the same reason.
No baton at all would not do either: Turso's drivers then start a new stream.

**A first try went too far,** as a review by a model found. It also spent the baton of a lone `BEGIN`, and of any unread body with that word in it. A driver's `rollback()` sends nothing then,
so after an outage a till's lone writes failed for good. A lone `BEGIN` that fails now begins nothing, as on a file. `test_a_refusal_that_cuts_no_transaction_needs_no_rollback` holds that.

It also fell short: any `BEGIN` ended the guard, and Python's drivers send one unasked before a write. Having `get_autocommit` show a transaction did not cure that, as they do not ask again.
Now a lone `BEGIN` succeeds and the write fails, after which the driver does send its `ROLLBACK`. `test_a_drivers_own_begin_does_not_save_the_rest_of_a_refused_script` has both real drivers.

A later check of clients' records found that a `ROLLBACK` with a condition, and stored SQL, passed it by. Such a `ROLLBACK` now ends nothing, and a request with stored SQL counts as open if any of its texts begins a transaction.

**Left.** Of a body that is too large to read, only the first statement is looked at. If it is a stream's first, it gets no baton.

**Cost.** If a driver's `rollback()` sent nothing after such a refusal, the program's next write fails too. Requests that succeed pay nothing.

**Test.** `test_nothing_commits_by_itself_after_a_refused_begin` in `crates/sql/tests/test_sql_gaps.py`.
