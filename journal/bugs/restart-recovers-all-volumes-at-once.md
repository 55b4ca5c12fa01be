# A restart with many cached volumes passed the memory

- **Found by:** an independent test of a node's limits, by a model.
- **How it showed:** A node of 1 GiB restarted with 135,000 volumes on its disk, and took 2 GiB with no client.
- **Cause:** It started a task and a replica for every recent volume at once.
- **Fix:** It recovers 32 at a time, from the newest, and no more than the 32,768 replicas that every node keeps.
- **Test:** `a_node_that_starts_recovers_no_more_volumes_than_it_would_keep`.
- **Cost:** The last are ready later. A client's miss still starts its volume's recovery at once.
