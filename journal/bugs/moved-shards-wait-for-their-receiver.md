# Moved shards waited for their receiver's tills

- **Found by:** an independent test of the locks across a failover, by a model.
- **How it showed:** A node was stopped cleanly as shards moved to its lane. Their commits and reads of pages got 503 after 8 s. The bug was never released.
- **Cause:** While a lane waited for open transactions, it read no orders and adopted no shards.
- **Fix:** It does both meanwhile, and postpones only orders to give shards or the lane away.
- **Test:** `a_lane_that_waits_for_a_holder_serves_the_shards_that_it_is_given`.
- **Cost:** None.
