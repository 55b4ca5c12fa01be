# After a lane was dropped, every `erase` failed

- **Found by:** An independent stress test of erasing, by a model.
- **How it showed:** The cluster dropped the lanes that it no longer needed, and the bucket hung for a second, or turned slow. `erase` of any volume then waited to its end for a slot of such a lane, which no node ever deleted.
- **Cause:** A late probe or put makes a sequencer start further slots, with empty batches and copies. They lie above the floor. A running lane compacts them after a minute, but a lane without shards retires after 15 s. If the bucket hangs, it leaves even sooner, and its manifest goes on naming it.
- **Fix:** The first lane's sweep takes any lane that has such slots and no shards, as a successor would, and leaves it free with its floor past the whole log (`crates/engine/src/lanes/leftovers.rs`). If the manifest still names a node, the sweep first waits until it has not changed for 30 s.
- **Test:** `the_last_slots_of_a_lane_that_has_retired_hold_up_no_erasure` and `nor_do_those_of_a_dropped_lane_that_left_before_it_could_retire`.
- **Attempts and wrong guesses:** Raising the floor as the lane retires cured the slow bucket, but not the hang, nor would it a crash. The sweep covers all three, so it is the only mechanism. Simply deleting the slots is unsafe: the lane's sequencer may be alive and about to adopt shards, and a delete that is cut short leaves a log that reads as damaged.
- **Cost:** `erase` can wait up to 90 s for such a lane. The takeover costs about 200 requests, once for each.
