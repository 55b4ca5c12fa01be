# A rebuild in separate requests dropped sales, unless it used drizzle-kit's names (partly open)

- **Found by:** a reading of the project's own records, by a model, which then showed it.
- **How it showed:** A program copied `sales` to `new_sales`, and dropped it in a later request. A sale in between was gone. So was a refund if the copy had the guarded name, and renamed the column.
- **Cause:** [The check](push-drops-sales.md) found the copy by its name, and matched columns by theirs.
- **Fix:** After a statement outside a transaction has copied all rows of a table, the node keeps a digest of the columns that it named. For an hour, and while the copy exists, a lone `DROP` of the table is refused if that digest has changed.
  Only that node's memory has the digest. I had wrongly taken all of a shop's writes to run on one node, and a test through three nodes failed. So a node that lacks it compares the two tables if the newest has the dropped one's name with `new`, `tmp` or `temp`.
- **Tests:** `test_nor_under_other_names`, `test_a_rebuild_drops_no_sale_although_another_node_gets_the_drop` and `test_a_table_is_dropped_if_no_copy_lacks_its_changes`.
- **Not chosen:** Names alone. Comparing the two tables refuses a sound rebuild that converts a value, and cannot match a renamed column.
  A digest for every `INSERT ... SELECT` would make a sale that looks up one price scan all prices. So a copy with a `WHERE` does not count, and no more rows are read than were written.
- **Cost:** Such a copy reads its table twice, and the `DROP` once more. Not measured. A table that was saved in the last hour, and has changed, must be dropped in a transaction. So must one whose copy has such a name and other values, unless the node has made that copy whole.
- **A copy is also known by its rows.** A node that lacks the digest looks through the 16 newest tables that are younger than the dropped one. The first that shares half their columns with it, and one of their first 256 rows, is taken for its copy. That needs no memory, so it also covers a failover, a copy with a `WHERE`, and a table that is renamed before it is dropped (`test_a_copy_is_known_by_its_rows_on_every_node`).
  A copy that has more rows is taken for the table in use, or no old table could be dropped after a finished rebuild.
  Columns alone would refuse to drop one of two lists with `id` and `name`. The price is that an old backup now stops a lone `DROP` for good, and not for an hour.
- **Open:** Such a node misses a copy with an unusual name that has no row alike, as when it was empty or converted every value, a change of only a renamed column, and a deletion that leaves the table shorter than its copy. The case `spare` of the older test is expected to fail.
  A cure would have to find the copy's commit in the volume's history, and compare the table with its state then.
