# A feed on a damaged shard sent heartbeats for ever

**Found by** an independent test of the core, by a model.

**How it showed.** A subscriber that was behind got neither its commits nor an error, while reads on the same node said `damaged`.

**Cause.** The sequencer of a damaged shard does not answer a request to follow. Its proofs still count for that shard, and the node's old replica looked current.

**Fix.** A replica knows whether its request has been answered. Before a heartbeat, the feed asks for the head of such a volume, which gives the error.

**Test.** `a_feed_from_a_copy_that_outlived_its_shard_ends_with_the_damage` in `crates/sim/tests/sim/damage.rs`.

**Cost.** None in ordinary use. One damaged volume ends a feed of several, as damage in the archive already did.
