# A cold node under load multiplied its own work

- **Found by:** the benchmark's stampede, which kills every node at the peak.
- **How it showed:** At scale 0.2 on 8 shared cores, sales were refused for about 12 s. That happened also when the subscribers came 15 s later, so most of it is the writers' cold start.
  In one run the two nodes that were up first had most clients. They read some 3,000 pages alone each, against about 200 on the others, and answered 25,000 requests with `unavailable` after 8 s.
- **Causes:** Small volumes filled the window for misses. Each miss of a busy volume then read alone, without bound, and had the sequencer search its recent commits.
  A miss that timed out in the node's own queue was `unavailable`, which sends clients to a node that must fetch the same. Feeds caught up beside all that.
- **Fix:** Past 16 lone reads, a volume's misses wait for their chunks. A miss that has queued for 5 s while others were served is `overloaded`. A feed that is behind waits behind the queued misses.
- **Tests:** `cold_start.rs` in the simulator. Of 400 misses, 272 read alone before.
- **Cost:** A miss that would have been served between 5 and 8 s is refused. Feeds catch up later on a cold node. The effect on the benchmark is not measured:
  three pairs of runs on a machine at load 80-90, with unoptimised nodes, had 63,000-87,000 refusals before and 69,000-89,000 after. They show no gain, and are too noisy to rule one out. A pair of release builds at load 106 had 230,000 and 219,000.
- **What is left:** A cluster that starts empty at its peak still refuses what it has no processor for.
