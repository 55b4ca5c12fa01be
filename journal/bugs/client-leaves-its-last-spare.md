# One slow shop drove a client from its last live node

- **Found by:** [a lost zone on 400 nodes](../fleet-of-0.5.md#the-release), run by a model.
- **How it showed:** The zone's tills failed 85 sales a second for the whole cut, which is about the trade of one client.
- **Wrong guess:** That all eight of its nodes were in the zone. That happens in one such run of 17. But one client with a single live spare is more likely than not.
- **Cause:** A spare that failed one call, even by running out of time on one slow shop, lost all volumes. The client then tried each dead node for 3 s before it came back.
  In the simulator, with one shop whose pages hang, 567 of another shop's 1,200 sales failed. That the real run had this cause is inferred.
- **Fix:** A spare that is saving other commits loses only that shard, as the first node does. If the last spare that connects fails a call, a probe asks it again at once.
- **Tests:** `crates/sim/tests/load/spares.rs`, for a busy client and a quiet one. No sale fails now.
- **A flaw in it:** An independent test of the fix, by a model, kept a client on a spare that had just stopped, for up to 0.8 s. A refused connection now cancels a node's last commit. The test is `a_spare_that_has_just_stopped_is_left_at_once`.
- **Not built:** Learning further spares from the cluster. A node's advertised address need not be one that its clients can reach, so a client with all its nodes in one zone still fails with it.
- **Cost:** The probe after a failed call of the last spare. Nothing was measured.
