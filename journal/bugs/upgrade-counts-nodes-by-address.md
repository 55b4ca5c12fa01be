# An upgrade missed a running node, and waited for one that was gone

- **Found by:** an independent test of upgrades and keys, by a model.
- **How it showed:** Of two nodes with one address, only one was upgraded. `upgrade --finish` succeeded, and the other exited. And a node that had once crashed was listed again after it had stopped cleanly, so `--finish` failed.
- **Cause:** The newest mark at an address was taken to replace all others there, for as long as it existed.
- **Fix:** Every mark counts, unless its release cannot read the store any more. A node notes its mark in its `--cache-dir`, under a lock, and its next start at the same address deletes that mark.
- **Test:** `test_an_upgrade_waits_for_each_of_two_nodes_with_one_address` and `test_a_node_that_once_crashed_leaves_nothing_behind_when_it_stops`.
- **Rejected:** Deleting all marks of an address at a start, which would hide the other node for good.
- **Cost:** A node that crashed and came back without its disk, or that crashed as 0.5, stays listed with that release. An upgrade to a later format then needs `--gone`.
