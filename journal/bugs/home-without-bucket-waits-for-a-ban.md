# A home that was also the sequencer, and lost only the bucket, stopped its shop for 8.6 s

- **Found by:** [an independent check of SQL under faults](../check-of-concurrent-sql-under-faults.md), by a model.
- **How it showed:** Six tills on healthy nodes saved nothing for 8.6 s, and each got `UNAVAILABLE` or `OUTCOME_UNKNOWN`.
- **Cause:** The lane moved after a second. An open transaction that meets a new sequencer must look in the bucket for a ban of its id, and the home waited for that read until the request's deadline.
- **Fix:** After 250 ms, or an error, the home also asks a sequencer to read the ban. A sequencer of 0.6 is not asked. In the check's script the shop now stops for 2.1 s and a till for 3.8 s at most, with no error, in a debug build on a busy machine.
- **Test:** `a_home_without_its_store_has_a_peer_read_a_ban`.
- **Cost:** A second read of a ban when the first is slow.
