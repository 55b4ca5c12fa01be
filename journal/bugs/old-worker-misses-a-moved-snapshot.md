# A worker of 0.5 did not notice that a skip had moved its snapshot

- **Found by:** an independent review of the sinks' fixes, by a model. No release has it.
- **How it showed:** With new nodes, a shop whose snapshot could not be read went on waiting after `fencepost skip`, until the worker was started again.
- **Cause:** Such a skip now moves the snapshot, and a worker of 0.5 looks only at saved cursors.
- **Fix:** While a worker's snapshot cannot be read, its node reads the consumer every 5 s. After a skip it ends the feed as `unavailable`. The worker reconnects, and gets a later snapshot.
- **Not chosen:** To show it a cursor at the skip's end, as 0.5 did. It would go on without the shop's rows.
- **Test:** `test_a_sink_of_0_6_gets_the_snapshot_that_a_skip_has_moved`.
- **Missed at first:** The Rust client of 0.5 names no consumer when it reconnects, so after that the shop still waited. For such a feed the node now heeds a skip by any consumer whose snapshot of the shop is due. Another's skip only makes it try the head once. This release's client sets `resumes`, and is left to look for itself. The test's second case failed without that.
- **Cost:** That read, and one more reconnection for workers of this release too. For a feed without a name it is a listing of all consumers, also for a sink's worker whose snapshot of one shop cannot be read.
- **Since 0.7:** The watch for feeds without a name [is gone](../old-programs.md).
