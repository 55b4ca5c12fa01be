# A wrong clock held up erasing

- **Found by:** an independent test of the record against the promises, by a model.
- **How it showed:** After one erasure under a clock that was a day ahead, no later one in that shard ended. Nor did one while the sequencer's clock was an hour behind.
- **Cause:** A pass stores its horizon, and the next waited until its own had passed that. And a pass takes only segments from before the node's time, although an erasure names an LSN.
- **Fix:** A pass that is dated in the future holds up no other. An erasure goes by the later of the node's clock and the bucket's. Other volumes' periods still need both.
- **Test:** `a_clock_that_was_ahead_in_one_erasure_holds_up_no_later_one`, `nor_does_one_that_is_behind`.
- **Cost:** One early pass after a clock was corrected.
- **Left:** A commit that is dated in the future cannot be erased before that time. Nodes of this release [date none so](future-date-sticks.md).
