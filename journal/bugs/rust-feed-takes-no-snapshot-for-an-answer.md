# The Rust client did not notice that a node of 0.2 sent no snapshot

- **Found by:** an independent test of upgrades, by a model.
- **How it showed:** `follow --snapshot` exited with 0 without the shop's rows. A sink said that the bucket had been put back.
- **Cause:** Such a node ignores the fields for snapshots, and starts from now or from the first commit. The client allowed a snapshot, and did not demand one.
- **Fix:** A feed fails, and says to upgrade the nodes, if a volume without a cursor starts past 0, or a commit comes where a snapshot of a given LSN is due. All commits from the first are still taken, as they give the same rows.
- **Test:** `a_node_that_ignores_a_request_for_a_snapshot_is_refused`.
- **Cost:** None.
