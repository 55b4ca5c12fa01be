# No budget counted a lane's commits, or the threads of SQL

- **Found by:** a reading of the code, by a model.
- **How it showed:** Each lane could hold 192 MiB of commits that waited for compaction, 96 MiB that waited for the bucket, and their segments, whatever the node's size. Four lanes that could not compact took all 300 MiB that a test offered. Each running thread of SQL took 1.6 to 2.4 MiB, and a node of 1 GiB could have 256.
- **Cause:** Those limits were fixed for each lane and each pool, and no budget counted them.
- **Fix for lanes:** They share 192 MiB and half of the cache, in `engine/src/lanes/memory.rs`. Each gets an equal part, and its limits follow from what its table of volumes leaves of that. What they hold past 192 MiB counts in the cache, so pages give way.
- **Fix for threads:** Past 16 in each of the two pools, one starts only while the process is 192 MiB below its limit. Above that they end after their work.
- **Options:** A fixed budget for threads would have cut a node of 4 GiB from 200 writers to about 50, although its memory is mostly free. Charging them to SQL's budget would have refused sales.
- **Tests:** `commits_that_wait_for_compaction` in `fencepost`'s `heap` tests, and `threads_start_only_in_spare_memory_and_end_when_it_is_short` in `sql`.
- **Cost:** A small node, or one with many lanes, compacts sooner in a burst, and refuses sooner while it cannot compact. One lane may have 73 MiB waiting on a node of 1 GiB, and the full 192 from 4 GiB. A node of 16 GiB gives that to three lanes. Near its limit, a node's long SQL waits for a thread.
- **New volumes:** Nothing refused one, so the lanes' tables of volumes could outgrow any node. Once a node's tables take three quarters of its lanes' memory, a commit that would make a volume under a new name gets `overloaded`. Nothing else does: not a takeover, a move, a commit to a volume that exists or once did, or the fence of a failed fork.
  A node of 1 GiB made 978,228 volumes, and then refused more, at a peak of 549 MiB. After a cold restart it served the first of them. The limit is not sharp: in a review by a model, a hub began to refuse near 1.0 million volumes, but went on to 1.2 million, at 726 MiB. The test is `a_hub_without_room_for_more_volumes_refuses_new_ones_and_serves_all_that_exist`. The cost is that limit, which a deletion does not free, as its head stays.
- **What is left:** A hub carries every volume that exists, so one that takes the lanes of several full hubs can still pass its memory. A lane that a small node takes from a large one brings all its commits, and refuses sales until they are compacted.
