# A STORED column moves behind its index

**Found by** an independent test, by a model, which tried the remedy that the manual gave for an index on `round`.

**How it shows.** A node fills a table with `total AS (round(kg * price, 2)) STORED` and an index on it. A till with SQLite 3.40 runs `UPDATE sales SET paid = 1`. Then 114 of 1,000 rows are missing from the index. It also happens with the roles exchanged.

**Cause.** We took a stored value for a fixed one. But any `UPDATE` works out all generated columns of its row, while SQLite changes an index only if the statement sets a column that the index rests on.

**Options.**

| option | verdict |
|---|---|
| Keep tills off every table with such a column | It refuses a common schema that does no harm without an index. |
| Refuse every such index on a table with rows | It stops shops that have only the nodes' SQLite. |
| Let the index belong to the nodes, and check the rows as it is made | Chosen. |

**Fix.** A `STORED` column counts as its expression. That alone is not enough, as rows may be older than the index, and `REINDEX` copies stored values. So a node looks for a row with another value before `CREATE INDEX`, and names the `UPDATE` that mends it.
It does not run that unasked, since totals would change. `fencepost import` must, as nobody else has the nodes' SQLite then, and it says how many rows changed. `migrate` does not build such an index aside, where tills could add rows after the check.

**Cost.** One more scan of the table for such an index, within a node's time limit. An index that 0.4 made is not checked: the changelog says to make it again.

**Test.** `tests/sqlites/test_stored_columns.py`.
