# A feed ended though one of its volumes existed

**Found by** an independent test of the core, by a model.

**How it showed.** A feed of two volumes ended when one had been made again and the other was then deleted. A node that had been paused ended a feed at an old deletion.

**Cause.** The feed counted deletions by its replicas, which may be stale or not yet looked at.

**Fix.** When every cursor is at a deletion, the feed asks for fresh heads, and ends only if each is that deletion.

**Test.** `a_feed_goes_on_if_one_volume_is_back_…` and `a_node_that_missed_a_new_volume_…` in `crates/sim/tests/sim/feeds.rs`.

**Cost.** One question for each volume before a feed ends.
