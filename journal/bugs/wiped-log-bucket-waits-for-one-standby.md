# A wiped log bucket waited for one standby

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** The standby alone could not reach a second bucket. After 60 s the lane had not moved, and had no bucket to spare.
- **Cause:** The lane was offered only to the standby.
- **Fix:** The standby and the deputies get the offer in turn.
- **Test:** `a_wiped_bucket_joins_again_though_the_standby_cannot_read_the_log`.
- **Cost:** None.
- **Left:** If no other hub can read the log, the lane stays where it is, and `log-buckets` says so. Leaving it would stop sales while those hubs try to take it.
