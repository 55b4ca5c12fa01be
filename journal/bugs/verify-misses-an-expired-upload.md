# `verify` demanded an upload that retention had dropped

- **Found by:** an independent test of the core, by a model.
- **How it showed:** After two faults of the bucket in a row, `verify` called a sound bucket damaged.
- **Cause:** A quarantine stays listed until a flush succeeds for every shard. Its uploads counted as needed, also for commits that segments had and retention had dropped.
- **Fix:** Only the uploads of commits beyond the segments count.
- **Test:** `verify_needs_no_expired_upload_of_a_quarantine_that_has_been_flushed`.
- **Cost:** None.
