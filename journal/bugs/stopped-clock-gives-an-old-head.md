# A sequencer whose clocks stood still gives an old head

- **Found by:** the design's own notes. It has been shown only in the simulator.
- **How it showed:** A guest is paused with its uptime, as some hypervisors do, and its lane is taken over. When it wakes, it gives its old head as the current one until the bucket has answered once, for 300 ms at most. No commit is lost or misjudged.
- **Cause:** Its lease is a time, and for it none has passed. Nothing within the guest differs from a run without the pause.
- **Tried: no lease.** Every answer then waits for a request to the bucket that was sent after the question. That is the only cure, and the test passed with it.
  But a read of the head took 142 ms in the simulator, and `a_fresh_read_does_not_wait_for_a_frozen_relay` failed. A probe on demand would bring that down to the bucket's 20-80 ms.
  Each transaction that only reads would pay it, in SQL too, on hosts whose clocks are sound. So it was not kept, and a running uptime stays [an assumption](../../docs/guarantees.md#what-clocks-must-do).
- **Fix, in 0.6:** The lease counts only if [a second clock](../second-clock.md) agrees. That entry has the cost.
- **Test:** `a_deposed_sequencer_whose_clock_stood_still_gives_no_old_head`, as it first stood, and `freshness` in `sequencer`.
