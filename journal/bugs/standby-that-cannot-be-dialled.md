# A node that could not be dialled became a standby

- **Found by:** the project's own work on wrong addresses.
- **How it showed:** When the sequencer died, such a standby took the lane, and other nodes reached it only through the bucket. Nothing was lost.
- **Cause:** A sequencer chose its watchers among the nodes that had dialled it, and never dialled back.
- **Fix:** It dials each watcher once, a second after its link opens. One that does not answer is no deputy or witness, and is the standby only if no other hub can be. It is tried again every 10 s.
- **Test:** `a_lane_goes_to_a_standby_that_can_be_dialled`.
- **Attempts:** Checking only the heirs was not enough. Witnesses that cannot be dialled cannot vote, so no heir had a majority, and any node took the lane through the inbox.
- **Cost:** Six calls for each lane and takeover. For the first second of a link, and at a start of all nodes, such a node can still get a lane.
