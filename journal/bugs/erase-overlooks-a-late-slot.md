# `erase` overlooked a slot that landed while it waited

- **Found by:** a review of `fencepost erase` on real processes, by a model.
- **How it showed:** A delayed put of a slot with the customer landed 14 s before the command succeeded, and was still there.
- **Cause:** A busy cluster always has slots, so the command waited only for those of its first listing.
- **Fix:** That look also notes how far each lane has come, plus the seven slots that may repeat a batch. A slot up to there counts whenever it appears.
- **Test:** `a_slot_that_lands_during_an_erasure_is_named`.
- **Cost:** The command may wait for seven more slots of each lane.

## Segments and uploads

- **Cause:** They had the same gap. Their names did not tell an old put from a new one, and to count all would keep the command waiting beside a busy shard.
- **Fix:** The last look reads the index of each segment that nothing names, and waits for one that has an erased volume's early LSNs. An upload has no index, so its nonce now begins with a byte of its volume's hash.
- **Test:** `a_segment_that_lands_during_an_erasure_is_named`, `so_is_an_upload_but_not_a_neighbours`.
- **Cost:** An upload's nonce has 56 random bits. The command needs a moment in which the volume has no upload under way, as do one in 256 of its neighbours.
- **What no look can see:** A put that lands after the last one. Sweeps delete that.

## Endless uploads starved it

- **Found by:** an independent test, by a model, which saw `erase` take longer beside large commits. The simulator then showed that it never ended beside one a second.
- **Cause:** An upload is a stray until its commit is in a segment, and each look found newer ones.
- **Fix:** If all that a look could not clear has since become a part of the history, it was of later commits. The bucket was then clean at that look, and the command ends.
- **Test:** `endless_large_commits_do_not_keep_an_erasure_from_its_end`.
- **Cost:** The last look can be one compaction older than the command's end. An upload that is never committed still needs another look.
