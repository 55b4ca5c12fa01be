# Beside a damaged shard, a worker with a waiting volume exited

- **Found by:** an independent test of [the fix for damaged shards](damaged-shard-fails-listings.md), by a model.
- **How it showed:** `follow --worker` exited after 5 s, at each start. A Python worker saw no skip until the mend.
- **Cause:** A worker looks for skips in the consumer's positions. Those have the heads of all its volumes, so the call failed as `damaged`.
- **Fix:** It then starts the consumer's feed of each waiting volume, and takes the saved cursor from that start.
- **Still refused:** `fencepost consumers` and the status's lag name the damage. A position has no way to say that its head is unknown, and a guess would hide lag.
- **Test:** `test_workers_go_on_after_a_skip_beside_a_damaged_shard`.
- **Cost:** During the damage, one short feed for each waiting volume every 5 s.
