# A lane went on refusing sales because its nodes were late

- **Found by:** [runs on 400 nodes](lanes-stay-on-starved-hubs.md#what-is-left), and then in the simulator, by a model.
- **How it showed:** A hub's link was full for one second, and its nodes then answered about 25 ms late, as those that are short of CPU do. From 8 to 14 s later, with room on the link, the lane still refused 25 to 33% of its sales, on three seeds.
- **Cause:** A lane learns its links' own delay only while it does not ration. So a delay that began with the rationing counted as a queue for good. No cut shortened it, so the limit fell to its least, and the refusals kept the lane rationing.
- **Fix:** If cuts have gone on for 4 s and taken 30% off the limit, a queue would have drained. The median delay of the last 20 ticks then counts as the links' own, and the limit rises again. A delay of over 120 ms never does, as it may be the queue of a link that carries still less.
- **Tests:** `late_edges_do_not_keep_a_lane_rationing` and `nor_does_a_late_hub`, which refuse none on six seeds, and `late_nodes_do_not_keep_the_limit_down_once_the_link_has_room`.
- **Cost:** A link that narrows steadily for 4 s can have up to 120 ms of its queue taken for its own delay, until the rationing ends. That was not measured.
