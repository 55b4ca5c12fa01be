# A worker of 0.5 did not notice that a skip had moved its snapshot

- **Found by:** an independent review of the sinks' fixes, by a model. No release has it.
- **How it showed:** With new nodes, a shop whose snapshot could not be read went on waiting after `fencepost skip`, until the worker was started again.
- **Cause:** Such a skip now moves the snapshot, and a worker of 0.5 looks only at saved cursors.
- **Fix:** While a worker's snapshot cannot be read, its node reads the consumer every 5 s. After a skip it ends the feed as `unavailable`. The worker reconnects, and gets a later snapshot.
- **Not chosen:** To show it a cursor at the skip's end, as 0.5 did. It would go on without the shop's rows.
- **Test:** `test_a_sink_of_0_5_gets_the_snapshot_that_a_skip_has_moved`.
- **What is left:** The Rust client of 0.5 names no consumer when it reconnects. If it has done so before the shop is mended, no node can tell whose skip is meant, and the shop waits until the next reconnection or start.
- **Cost:** That read, and one more reconnection for workers of this release too.
