# A consumer's lag left out a shop that came and went

**Found by** reading, and shown by an independent test of the project's open leads, by a model.

**How it showed.** A shop opened, sold and was deleted while its consumer was stopped. The lag was 0, and the feed had six commits.

**Cause.** Volumes without a cursor were found by a listing that has no deleted ones.

**Fix.** The lag lists what a feed by prefix does.

**Test.** `a_consumers_lag_counts_a_shop_that_came_and_went`.

**Cost.** That listing is longer by the deleted volumes.
