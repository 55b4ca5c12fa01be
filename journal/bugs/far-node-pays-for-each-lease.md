# A far node's transaction expired on its leases

- **Found by:** an independent test of the locks across a failover, by a model.
- **How it showed:** With no fault, at 250 ms from the leader, a transaction of 40 statements got `STREAM_EXPIRED` after 6.4 s. Release 0.7 saved it in 1.2 s. The bug was never released.
- **Cause:** A lease is at most 270 ms from the asking, so there it was out on arrival, and each answer waited for the next.
- **Fix:** From a round trip of 50 ms on, a node asks for a grace beyond the lease, and renews both in the background. The first try went by the link's quickest ping, which takes up to a minute to follow a route that has grown longer, so it goes by the last. See [the decision](../locks-across-failover.md#far-nodes).
- **Test:** `a_far_node_waits_for_its_first_lease_only`. `nobody_gets_in_during_a_far_nodes_grace` checks the grace against a kill, a reset, a cut and an isolated sequencer.
- **Cost:** A far transaction still waits one round trip for its first lease. If its node dies, others wait up to 1 s longer. A successor does not wait the grace out.
