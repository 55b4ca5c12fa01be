# A damaged shard ended the feeds of workers that did not have it

**Found by** a reading of the code in a test of the core, by a model.

**How it showed.** In the simulator, after a takeover, a prefix feed whose share left the shard out ended with `damaged`.

**Cause.** To find new volumes after a change of link, the node listed the prefix in all shards, once for all its feeds.

**Fix.** Feeds share a listing only if they have the same share, and it asks only those shards.

**Test.** `a_damaged_shard_does_not_end_the_feed_of_a_share_without_it` in `crates/sim/tests/sim/damage.rs`.

**Cost.** A node keeps the names of new volumes once for each share of a prefix.
