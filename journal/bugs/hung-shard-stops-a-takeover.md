# One shard's hung segments stopped a takeover

- **Found by:** an independent test of the core, by a model.
- **How it showed:** All 64 shards of the lane were away for as long as one could not be read.
- **Cause:** A takeover needed every shard's heads.
- **Fix:** A shard that cannot be read is carried closed, and its commits are kept as a damaged shard's are. Once it can be read, here or at the standby, the lane changes hands again.
- **Test:** `a_shard_that_hangs_keeps_only_its_own_volumes_away_after_a_takeover`.
- **Cost:** That takeover still takes about 6 s, and a second one follows. A start of all nodes has [its own entry](audit-waits-for-everything.md).
