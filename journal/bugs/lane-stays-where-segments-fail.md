# A sequencer that could not write segments kept its lane

- **Found by:** an independent test of the core, by a model.
- **How it showed:** From 160 MiB on, every commit was refused, beside idle hubs.
- **Cause:** A failed flush was only tried again.
- **Fix:** After a failed flush with 32 MiB waiting, the lane is offered to the standby. With 96 MiB it is given up if there is a standby.
- **Test:** `a_lane_leaves_a_node_that_cannot_write_segments_before_it_must_refuse_commits`.
- **Cost:** If no node can write segments, a busy lane changes hands after each failed flush.
