# A mended log bucket never counted again

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** One bucket ignored conditions while another was down. After the first was mended, commits were refused until a node was restarted.
- **Cause:** Only a running lane repeated the trial, and no lane could run without that bucket.
- **Fix:** The trial is a task of the node, until the bucket passes or is forgotten.
- **Test:** `a_bucket_that_is_mended_counts_again_though_no_lane_runs`.
- **Cost:** None.
