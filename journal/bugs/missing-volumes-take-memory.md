# Reads of volumes that do not exist took memory without bound

- **Found by:** an independent test of guards and limits, by a model.
- **How it showed:** 1.4 million reads of different names took 1.4 GiB.
- **Cause:** Each left a replica, and a follower at the sequencer, for 10 s.
- **Fix:** An unused replica of an absent volume goes once its shard has 64 newer replicas.
- **Test:** `reads_of_volumes_that_do_not_exist_leave_few_replicas`.
- **Cost:** A list of 64 names for each shard.
