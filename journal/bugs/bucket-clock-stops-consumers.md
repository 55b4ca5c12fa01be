# A bucket whose clock was set back counted as put back

- **Found by:** an independent check of clients' records under faults, by a model.
- **How it showed:** The S3 server's clock was 30 s ahead, and was corrected. After two nodes had restarted, every named consumer got `diverged`. Release 0.5 passed.
- **Cause:** [Our fix for a way back with all dates](way-back-with-dates-is-unnoticed.md) ordered witnesses by their dates.
- **Fix:** A witness's key has the nonce of the first in its line, and its own number in that line. Only those are compared. A copying starts a new line, and so does a node of 0.5.
- **Test:** `witnesses_keep_their_order_whatever_the_buckets_clock_does`.
- **Cost:** A node's disk does not show a way back to an earlier line, such as to before the upgrade.
