# A query went on answering from a view that was gone

- **Found by:** a review of 0.6's fixes, by a model, which saw it once.
- **How it showed:** A view held a rate as `WITH rates(percent) AS (VALUES (20)) SELECT * FROM rates`. After it was replaced, a node still answered 20, in that transaction and after it.
  A transaction that had read the old rate could also commit after the change.
- **Cause:** SQLite checks the schema of each database in a query's plan. Such a view reads no table, and is flattened away, so its query takes no lock and is never prepared again. A plain `SELECT 20` is not flattened, which is why my first test passed.
- **Fix:** The nodes' SQLite counts each use of a view as a read of the schema. Dropping the cached statements at a `DROP` would have left the transaction unchecked.
- **Tests:** `test_a_view_of_no_table_follows_the_schema` and `test_a_sale_that_has_read_such_a_view_meets_its_change`.
- **Cost:** One more edit to SQLite's source.

## In the extension

- **Fix:** We cannot edit a program's SQLite, but can turn off its merging of views for one connection. The view then stays in the plan, which locks its database.
  The extension does that once the schema has a view whose query may come to no table. That includes a table which is only on the right of a `LEFT JOIN`, or in a result that may go unused.
- **Test:** `test_a_kept_query_follows_a_view_of_no_table`, and the one after it with SQLite 3.38 to 3.54.
- **Rejected:** An authorizer could confine that to single statements, but may hear of a view only as it is merged, and a program can replace it.
- **Cost:** None in other shops. In one that has such a view, a join with another view or subquery may compute all of that. With 100,000 rows one went from 0.25 to 39 ms of CPU (debug build).
  A search of that view by its key stayed at 0.3 ms. A plain `CREATE VIEW vat(percent) AS VALUES (20)` never had the bug, and costs nothing.
- **Left, by reading:** A transaction that itself makes the shop's first such view, queries it, and replaces it. It is as on a file until its commit.
