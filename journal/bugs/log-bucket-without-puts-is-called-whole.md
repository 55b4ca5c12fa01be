# A log bucket that took no puts was called whole

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** With failing puts or ignored conditions in one bucket, `log-buckets` exited with 0 and no node warned. Sales stopped when another went down.
- **Cause:** Both only read the identity.
- **Fix:** The command replaces an object there, and probes the conditions. Each lane replaces one every 10 s. Creating a key that exists would not do, as a full bucket can refuse that in the usual way.
- **Test:** `a_log_bucket_whose_puts_fail_or_ignore_conditions_is_not_whole`, `a_bucket_that_answers_reads_and_takes_no_puts_gets_a_warning`.
- **Cost:** One small put and one read in 10 s, for each lane and log bucket. The command needs keys that can put there.
