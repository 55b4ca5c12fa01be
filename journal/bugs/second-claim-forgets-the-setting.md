# A claim that was sent again forgot the new log buckets

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** After a wipe, a lane under load went five epochs without a bucket to spare.
- **Cause:** The first try of a claim used the setting up.
- **Fix:** Every try has it.
- **Test:** `a_claim_that_is_sent_again_still_follows_the_setting`.
- **Cost:** None.
