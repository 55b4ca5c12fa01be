# Go's client lost `PRAGMA foreign_keys = OFF`, and with it rows

**Found by** an independent test of the clients, by a model, from the driver's source. Go itself was not run, then or for the fix.

**How it showed.** A program turned foreign keys off, and then reloaded a parent table in a transaction. The child rows were deleted, with no error.

**Cause.** Go's pool closes a stream before it uses a connection again, in a request of its own whose answer it ignores. The node refused only a request that both set the pragma and closed.

**Fix.** Nothing links the next stream to the last, so the pragma's own request is the only one that can be refused for certain. Under `v2/pipeline`, which that driver uses,
a request that turns foreign keys off and ends outside a transaction gets `FOREIGN_KEYS`. One script, as the manual has always asked, works as before. So does the pragma together with `BEGIN`.

**Rejected.** Remembering the lost pragma for the volume, and refusing cascades for a while. The next stream may reach another node, and other tills' deletions would fail.

**Cost.** A Go program that holds one `sql.Conn` was safe, and is refused too. A node of 0.5 that runs the request does not refuse it.

**Test.** `test_so_must_one_whose_pool_closes_them_in_a_request_of_its_own` in `crates/sql/tests/test_sql_migrations.py`.
