# A takeover lost commits while a log bucket was being emptied

- **Found by:** a comparison with Amazon's documents, by a model.
- **How it showed:** One bucket had missed five commits, a tool had emptied another but for its identity, and the third took 500 ms. Ten acknowledged commits became five, and `verify` passed.
- **Cause:** A wipe is noticed by the identity, which sorts first. A directory bucket lists in no order, so two buckets with their identities could both deny a batch.
- **Fix:** Once a successor has found the end, it reads that batch's slots in the third bucket, beside its wait for the old lease. If one holds the batch, the walk goes on, and then waits for all three. [The options](../salvage.md#a-half-emptied-bucket).
- **Test:** `a_slow_third_bucket_gives_the_batches_that_a_half_emptied_one_has_lost`, and the model `majority::Emptied`.
- **Cost:** Eight more reads in a takeover. If a log bucket does not answer, a takeover from a dead sequencer waits 1 s in place of 0.3 s. Hand-overs and commits are as before.
- **Left:** The loss remains if the only bucket that has the commits takes over a second. That is two failed buckets at once, and no successor can tell it from one that is down. A backup that reads meanwhile may stop early, until its next round.
