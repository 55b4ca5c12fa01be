# A full lane never left its starved hub, and got no help

- **Found by:** a model, in the simulator. It was a known issue of 0.5.
- **How it showed:** In `peak steady --starved-hubs 3 --hub-mb-s 8`, the one lane tried to leave its hub every 3 s until the run ended, and a quarter of the sales failed.
- **Causes:** A successor had 2 s to read the log, and needed 2.1 to 3.2 s over its thin link. Each try also made the planner forget that lanes were short.
- **Fix:** After those 2 s the offer stays open for up to 30 s, while the lane sells and compacts (`engine/src/lanes/hand_over.rs`). The planner keeps its last look. And a lone lane that rations is split, although it refuses nothing yet.
- **Tests:** `a_lane_leaves_a_shunned_hub_although_its_log_takes_seconds_to_read`, `a_lone_lane_that_rations_is_split_before_it_refuses_anything`, and
  `a_hand_over_that_keeps_failing_does_not_keep_lanes_from_being_added`, which is back unchanged. The first passed without its fix, as it delayed no repeat of a read. It now does.

These are the sales that failed in a whole run, of about 100,000. The seeds are four on which the lane begins on a starved hub.

| | seed 0 | 3 | 8 | 9 |
|---|---|---|---|---|
| Before | 23,508, until the end | 1,533 | 7,967 | 2,195 |
| The planner keeps its look, [which had been taken back](planner-prolongs-a-fault.md) | 1,446 | | | |
| That, and the offer stays open | 7,173 | | | |
| Both, and no hand-over while one more look might add lanes | 8,788 | | | |
| Both, with [fewer copies on a full link](full-link-keeps-a-backlog.md) | 8,335 | 8,277 | 6,249 | 4,074 |
| That, and a shunned hub's lane is split if it rations | 8,618 | | | |
| **Or a lone lane is** | 151 | 1,865 | 7,365 | 4,584 |

We expected a hand-over that works to be the cure. But a full lane is as full on the next hub, and its new planner needs 4 to 7 s to split it. So the lane must be split first.
In the last row, the failures ended 21 to 32 s into the run. They are those of [thin hubs](load-tests-that-miss.md), and on three of these seeds they are no fewer than before.

**Cost:** A lone lane that rations for two looks gets a second one for ten minutes, with that lane's puts. A successor that was slow may have to read a newer manifest while sales wait.
