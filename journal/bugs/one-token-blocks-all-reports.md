# One token could keep all reports out of a node

- **Found by:** a review of the known issues, by a model.
- **How it showed:** With `--report-time`, a read-only token's endless queries took every place, and each other report waited until its time was over.
- **Cause:** There was one queue for all.
- **Fix:** One more place, in the queue and among those that run, is kept for a subject that has no other report.
  A limit for each subject would have slowed head office's reports on an idle node. Ending the longest would have thrown sound work away.
- **Test:** `test_one_tokens_endless_reports_do_not_keep_anothers_out`.
- **Cost:** The memory of one more report. Two subjects together can still take all places, and tokens without a subject count as one.
