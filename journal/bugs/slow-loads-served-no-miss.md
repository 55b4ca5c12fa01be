# A slow load served none of the misses that waited for it

- **Found by:** counting a cold node's reads in the benchmark's stampede. About 2,000 small volumes were loaded, and yet 4,855 misses on them read the bucket alone.
- **Cause:** A replica forgets after a second how to undo a commit, unless its state is being read. A miss read it once, and then waited. If other nodes committed meanwhile, its chunk entered the cache at the head and could not be taken back to the miss's state. So the busier the node, the more work it did.
- **Wrong guess:** that the load was only of too new a state. Loading at the oldest miss's state was needed too, but alone it changed next to nothing.
- **Fix:** A waiting miss tells the replica twice a second that its state is in use.
- **Test:** `a_slow_load_serves_its_miss_though_commits_have_gone_on`, in the simulator.
- **Cost:** A timer for each miss, and undo records for as long as it waits.
