# `log-buckets` advised destroying the only copies of a log

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** After `--main` with no node running, following its advice lost five commits.
- **Cause:** Neither the advice nor `--lost` looked at the lanes.
- **Fix:** A bucket on which a lane has its log is shown as one to keep, and `--lost` refuses it.
- **Test:** `no_bucket_is_given_up_while_a_lane_has_its_log_there`.
- **Cost:** None.
