# Beside a damaged shard, `sink --snapshot` could not start again

- **Found by:** a reading of [the fix for damaged shards](damaged-shard-fails-listings.md), by a model.
- **How it showed:** It exited with `damaged`, although its target had every volume. A worker opens its feed in the same way for each new share.
- **Cause:** A snapshot by prefix needs every shard's heads.
- **Fix:** If that is refused and the target has cursors, the sink lists the other shards, and asks for each snapshot by name.
- **Test:** `test_a_sink_with_snapshots_starts_again_beside_a_damaged_shard`.
- **Cost:** Volumes that the target lacks and the listing leaves out come with their whole history, as those do that are made while the sink runs.
