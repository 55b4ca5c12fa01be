# A query went on answering from a view that was gone (open in the extension)

- **Found by:** a review of 0.6's fixes, by a model, which saw it once.
- **How it showed:** A view held a rate as `WITH rates(percent) AS (VALUES (20)) SELECT * FROM rates`. After it was replaced, a node still answered 20, in that transaction and after it.
  A transaction that had read the old rate could also commit after the change.
- **Cause:** SQLite checks the schema of each database in a query's plan. Such a view reads no table, and is flattened away, so its query takes no lock and is never prepared again. A plain `SELECT 20` is not flattened, which is why my first test passed.
- **Fix:** The nodes' SQLite counts each use of a view as a read of the schema. Dropping the cached statements at a `DROP` would have left the transaction unchecked.
- **Tests:** `test_a_view_of_no_table_follows_the_schema` and `test_a_sale_that_has_read_such_a_view_meets_its_change`.
- **Cost:** One more edit to SQLite's source.

## In `fencepost.connect`

- **Fix:** A query that names a table, but whose program reads no database, must name only such views. The connection then loads the current schema, and puts its version in a comment before the query, so that Python prepares it anew. It also counts as a read.
  To tell a name from a subquery or a function without asking a node, it prepares the text once on an empty database.
- **Test:** `test_a_kept_query_follows_a_view_of_no_table` in `python/tests/test_connect_schemas.py`.
- **Cost:** SQLite parses each query once more. A query of only such views asks a node.
- **Open:** A query that joins such a view with a temporary table or a local file, and with no table of the volume.

## In the extension

- **Open:** A program's own SQLite does the same on a local file, in 3.38 to 3.54. Its statement calls no VFS. Expected to fail: `test_a_kept_query_follows_a_view_of_no_table`.
- **Attempt, undone:** Once a schema had such a view, the extension turned off SQLite's merging of views for that connection. The view then stayed in the plan, and the test passed with four builds.
  But a review, by another model, showed that one calendar view which nobody queried took a join through another view from 3 to 490 ms. And 3.55 still answered `count(*)` of a `UNION ALL` of constants with no lock.
- **Why not for single statements:** An authorizer may hear of a view only once its merging is decided, and a program can replace it.
