# A sweep called a segment damaged that a merge had replaced

- **Found by:** an independent test of the record against the promises, by a model.
- **How it showed:** Under a short retention, a node three times logged that a segment was missing, though `verify` passed. That shard's leftovers stayed until its next sequencer.
- **Cause:** A sweep works on the history that it began with, and a merge can delete one of its segments meanwhile.
- **Fix:** A sweep that fails for good is made again at the shard's next flush, if the history has changed. Only otherwise is the failure logged.
- **Test:** `a_sweep_whose_segment_is_merged_away_is_made_again`, which failed before. Its first form passed, as a sweep reads only segments that have uploads.
- **Cost:** One more listing in that case.
