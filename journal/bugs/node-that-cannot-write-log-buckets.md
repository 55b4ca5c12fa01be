# A node that could not write to the log buckets was given lanes again and again

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** It got a lane every 4 s, and that lane's sales stalled for 2 s each time.
- **Cause:** Before it took a lane, it tried a put only in the main bucket.
- **Fix:** It also tries a majority of the setting's log buckets.
- **Test:** `a_node_whose_puts_to_the_log_buckets_fail_is_given_no_lane`.
- **Cost:** With log buckets, a few more requests for each hand-over. At first they also [delayed it](slow-log-buckets-miss-the-hand-over.md).
