# A hub that could not write the bucket got a lane again and again

- **Found by:** an independent test of requests under faults, by a model. 0.5 has it too.
- **How it showed:** One of three hubs could read the bucket, while its puts were denied, reset or slow. A third of the shops stood still for 22 to 46 s of a minute.
- **Cause:** Once it had lost its lane, it was the idle hub. A successor showed only that it can read, so a healthy lane was fenced for it every 9 s.
- **Fix:** A successor makes a trial put before it says that it is ready, and so does a node that has failed to open a lane. If that fails or takes 1.5 s, the node stops offering itself for lanes until a trial passes.
  It still takes a lane that nobody else does, or an outage of the bucket could leave no hub.
- **Test:** `a_hub_that_reads_the_bucket_but_cannot_write_it_gets_no_lane_until_it_can`.
- **Cost:** A put and a read for each hand-over. The status shows such a hub as an edge. One whose puts are only slow can still open a new lane, which then has to leave it.
