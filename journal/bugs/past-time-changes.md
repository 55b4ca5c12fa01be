# A read as of a past time changed its answer

- **Found by:** an independent test of the core, by a model.
- **How it showed:** A read as of 10 ms ago gave one LSN, and the same read later the next.
- **Cause:** A commit is dated when it is accepted, but the read was answered from the durable head.
- **Fix:** If a queued commit is dated at or before the time, the sequencer answers once it is durable.
- **Test:** `a_read_as_of_a_time_waits_for_a_commit_that_is_dated_before_it`.
- **Cost:** Such a read waits for one put. A new question in peer protocol 4.
