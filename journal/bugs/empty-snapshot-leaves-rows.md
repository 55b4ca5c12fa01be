# A snapshot without rows left old rows in a copy

- **Found by:** the project's own notes, and shown by an independent test of the connectors, by a model.
- **How it showed:** A sink to a web hook was stopped inside a snapshot, and the table was emptied. The copy kept 2,980 rows for good.
- **Cause:** A reader empties its copy at a snapshot's first row, and the new snapshot had none.
- **Fix:** A snapshot that was cut short now [comes again as it was](workers-void-each-others-snapshots.md), and the deletes follow it. A consumer that is removed still gets a new one, so a snapshot without rows is one message, with Debezium's `op` for a truncation, `t`.
- **Test:** `test_a_shop_that_is_emptied_after_half_a_snapshot_leaves_no_row`.
- **Cost:** A reader must accept a message without a row. Other snapshots have no such mark, so that readers of 0.5 meet it as seldom as possible.
