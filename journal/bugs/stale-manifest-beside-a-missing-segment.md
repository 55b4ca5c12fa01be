# A stale manifest passed the audit if its segments had been merged away

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** The shard was `damaged` for a missing segment. Once that was put back, as the manual says, the shop was served at LSN 1 of 73, and LSNs were given out again.
- **Cause:** Without its heads the audit could not judge a shard, and passed it. Later takeovers of a running lane make no audit.
- **Fix:** Such a shard is put [in doubt](audit-waits-for-everything.md), so it is checked before it is first served.
- **Test:** `an_older_manifest_is_not_served_once_a_segment_that_it_lacked_is_put_back`.
- **Cost:** One listing after a repair. The lane is still taken, as one missing segment must not stop its other shards.
