# A snapshot that was cut short moved the HTTP cursor past itself

**Found by** an independent test of the connectors, by a model.

**How it showed.** The id of the `aborted` event was the LSN before the snapshot's. A client that resumed from it got no snapshot, and so lacked nearly all rows.

**Cause.** The id was worked out as for a commit.

**Fix.** Before a snapshot the cursor is 0.

**Test.** `test_a_snapshot_that_is_cut_short_leaves_the_cursor_at_0` in `python/tests/test_feed_edges.py`.

**Cost.** None.
