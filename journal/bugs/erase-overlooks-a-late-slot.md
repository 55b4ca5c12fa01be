# `erase` overlooked a slot that landed while it waited

- **Found by:** a review of `fencepost erase` on real processes, by a model.
- **How it showed:** A delayed put of a slot with the customer landed 14 s before the command succeeded, and was still there.
- **Cause:** A busy cluster always has slots, so the command waited only for those of its first listing.
- **Fix:** That look also notes how far each lane has come, plus the seven slots that may repeat a batch. A slot up to there counts whenever it appears.
- **Test:** `a_slot_that_lands_during_an_erasure_is_named`.
- **Cost:** The command may wait for seven more slots of each lane.
- **Left:** Segments and uploads have the same gap. Their names do not tell an old put from a new one of the same tenure, and to count all would keep the command waiting beside a busy shard. No fix was tried. `a_segment_that_lands_during_an_erasure_is_named` is expected to fail.
