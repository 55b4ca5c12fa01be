# A new consumer whose first feed failed stayed, and held history (partly open)

- **Found by:** an independent test of erasing, by a model.
- **How it showed:** The first feed failed with `expired` on an erased shop. The consumer was listed all the same, and held retention back in every other shop. So it was after a misspelt name beside a prefix.
- **Cause:** A node stored the prefix before it started the feed. Python's first save also kept its cursors when one of them had expired, unlike Rust's.
- **Fix:** A consumer without cursors gets its prefix once its feed has started. A feed that an expired volume would end is refused first. Python's first save is all or none.
- **Not changed:** Feeds of rows save their other cursors and report that volume, so that it can be skipped.
- **Open:** A worker without rows ends at such a volume too, and leaves its consumer, as a review by a model found. A check of all shares as it joins was built, and undone when CI showed that it refused a new sink to files. That is such a worker, but takes its own snapshots. `test_a_first_worker_that_fails_leaves_no_consumer` is expected to fail.
- **Test:** `test_an_expired_and_a_malformed_volume_wait_while_another_delivers`, whose new part failed before.
- **Cost:** A new consumer's first feed by prefix reads the consumer once more, and one object for each of its volumes' shards.
