# After an outage, an idle node left a lane to a busy one

- **Found by:** `the_store_hangs_for_30_s`, once other changes had shifted its dice.
- **How it showed:** One node took two lanes. One of them moved three seconds later, and the p99 was 110 ms against the usual 86.
- **Cause:** A node that is taking one lane leaves the next to others for 700 ms. It went on waiting after it had lost the first.
- **Fix:** The wait ends once the node has no lane.
- **Test:** The same. It failed on 3 of 16 seeds, and now on none of them. On a later tree without the fix, only seed 8 failed, and so not the one that CI runs. Two scripted outages did not show the bug either.
  `a_node_that_has_lost_the_race_for_one_lane_no_longer_leaves_another_to_idle_nodes` therefore scripts the race itself. On each of 30 seeds it passed, and failed without the fix.
- **Cost:** None.
