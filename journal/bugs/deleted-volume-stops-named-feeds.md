# One deleted volume stopped a feed of several, `sink --once` and `skip --sink`

**Found by** an independent test of the connectors, by a model.

**How it showed.** They failed with `there is no volume`, and nothing of the other volumes came.

**Cause.** A cursor "from now", which snapshots also use, was found by a read that refuses a deleted volume.

**Fix.** Such a cursor starts at the deletion. Only a feed of that volume alone is still refused, and the sink then goes by the head in that error.

**Test.** `a_deleted_volume_among_several_starts_at_its_deletion` in `crates/sim/tests/sim/feeds.rs`, and `test_a_sink_that_runs_once_…` in `python/tests/test_feed_edges.py`.

**Cost.** None.
