# A salvage dropped 200 commits after one missing slot

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** They were of another volume, and it said nothing of them.
- **Cause:** It cut the lane's log, though volumes have no order among them.
- **Fix:** It cuts each volume's history at its own first gap, names what it drops, and has `--dry-run`.
- **Test:** `a_salvage_ends_only_the_histories_that_have_a_gap_and_no_epoch_past_its_end`.
- **Cost:** It reads every shard's heads.
