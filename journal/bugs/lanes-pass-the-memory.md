# No budget counts a lane's commits (open)

- **Found by:** a reading of the code, by a model.
- **How it shows:** A lane holds up to 192 MiB of commits that wait for compaction, the segments that it makes of them, and about 150 bytes for each volume. Running threads of SQL take 2 MiB each. All of that must fit in the node's own 512 MiB, and nothing sees to it.
- **What we tried:** 200 writers sent commits of 512 KiB for 15 s, about 1 GiB in all, to a hub with `--memory 1GiB`. It peaked at 759 MiB, and at 666 with `--min-lanes 8`: one run each, of a debug build on a busy machine. So the burst alone stayed within the limit. Beside full budgets, of 384 MiB, it would not.
- **Options,** none of which was built:
  - Have the cache of pages give way. On such a node it has only 56 MiB.
  - Lower a lane's limits on a small node. That refuses more commits in every outage of the bucket.
  - Take the lane's bytes from the budgets for requests. Those of feeds and sessions cannot be had back without closing clients.
- **Test:** `commits_that_wait_for_compaction` in `fencepost`'s `heap` tests is expected to fail.
