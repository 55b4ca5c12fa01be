# Cold nodes filled the sequencer's link with the same commits

- **Found by:** the benchmark's stampede, and a partition of 400 machines. The cause was found by counting the bytes of each kind of reply in the simulator.
- **How it showed:** 40 simulated nodes restarted empty, with hubs of 20 MB/s that the trade fills to about a third. In the next 10 s about half of the sales failed, on 6 seeds of 6, and the cluster had not recovered 4 s later.
  On hubs of 10 MB/s it was the same with the subscribers left away. With hubs of 90 MB/s, the sequencer's link stayed full for 5 s.
- **Cause:** A miss needs the commits that no segment has yet, and only the sequencer has those. Each miss asked for them anew, as did each feed that was behind. On a busy volume that is megabytes for one page.
  No window or ration counted these answers, and they came to twice the bytes of all commits in the run. Many arrived after their askers had given up.
  Compaction gives way on a full link, so the answers kept growing.
- **Fix:** Once the answers since the last compaction have cost more than there is to compact, and over 4 MiB, large ones wait. The lane compacts at once, and they are then next to empty.
  If it cannot, ten a second are answered after 2 s, and the rest are `overloaded` after 5 s. A feed then asks again.
- **Result:** No sale fails on those 6 seeds. On hubs of 90 MB/s the answers fell from 589 to 44 MB, and the slowest sales from 8.5 to 4.8 s, of which the restart takes over 1 s.
- **Tests:** `stampede` in the simulator's `peak.rs`, which failed before, and the sequencer's `locates.rs`, whose two tests fail if no answer waits.
- **Wrong guesses:** [Three on the cold node itself](cold-node-multiplies-its-work.md).
- **Cost:** In such a crowd a miss waits for a compaction, which is not paced, and a lane may compact once a second. Commits take the same path as before.
