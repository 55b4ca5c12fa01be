# The removal of a lane's newest slots goes unnoticed

- **Found by:** a review of earlier records, by a model.
- **How it showed:** With the slots removed and all nodes killed, acknowledged commits were gone, and `verify` said whole.
- **Cause:** Until a flush, a commit is only in its slots.
- **Fix:** Narrowed, not cured. A lane that nobody takes over is compacted before its node stops. A node that still has the lost commits gets their shard refused as damaged, where it used to forget them.
- **Test:** `a_stopped_cluster_has_no_commits_only_in_slots`, `a_node_that_saw_the_removed_commits_has_their_shard_refused`. The rest is [an assumption](../../docs/guarantees.md#what-the-promises-assume).
- **Attempts:** No cure exists. The bucket is then the same as one to which the commits never came, and that one must be served. A second object for each commit would be among the newest objects too, and so would any marker of the log's end. A marker that is written ahead, such as "this epoch may have more commits", is there after every crash, and refusing on it would refuse them all. Refusing the shard under the lease alone was wrong: a deposed sequencer whose clock had stood still called a sound bucket damaged, so it now waits for a new proof. A disk cache is no witness, as a rightful put-back looks the same to it.
- **Cost:** The last node's stop takes one flush longer, at most 2 s.

It is open, with `removed_slots_are_noticed_although_no_node_outlives_them` as an expected failure. Take two runs: in one the last put is lost on its way, and in the other it lands and is deleted. If all nodes then lose their memory and disks, the next ones see the same bytes in both. They must serve the first, and so serve the second.
