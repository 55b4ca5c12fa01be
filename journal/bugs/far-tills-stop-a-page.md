# Four distant tills stopped a contended page (fixed)

- **How it showed:** 40 tills on 10 nodes wrote one page 300 times a second, and one node's tills were 40 ms from it. The other 36 then had a p50 of 510 ms and a p99 of 1,577. In release 0.4 their median was 4.7 s.
- **Cause:** Turns were shared by count. A node ran up to 48 waiting transactions in one, so the slow node held the page for one or two seconds in each round.
- **Fix:** A turn is a slice of time: 20 ms, four round trips to the sequencer, or a quarter of the wait for it, whichever is most. Both queues, the node's and the sequencer's, serve whoever has the highest ratio of wait to expected run.
  That run is the transaction's quickest so far. For one that has not run yet, it is the shorter of the volume's last two seats on that node.
- **Result:** The near tills have a p50 of 80 ms and a p99 of 133, with no failure. Each figure is of one run, on eight cores of a busy machine.

| option | |
|---|---|
| The slice alone | By arithmetic a round still holds one slow run for each slow node, which is 400 ms with ten of them. |
| Fair queueing, with a charge for each writer or link | Not built. The edge knows no writers, and the charges need state and a rate of decay. One stall of a node would be charged to its next sales. |
| **Highest ratio first** | Built. It needs no state, and nobody starves. Runs count as 4 to 64 ms, so noise reorders nothing, and a slow closure waits at most 16 times as long as a quick one. |
| Refuse slow writers once their queue has stood for 2 s | Not built. Three workers whose closures take 3 s would be refused, although their queue never grows. The Rust client already refuses when its queue does grow, and the node's refusal now advises SQL. |

- **The first version went too far.** On 400 nodes, some of whose hosts withheld half of the CPU, 20 to 100 sales a second of remote tills failed on hot volumes. We found three causes, by reading.
  A queue of 40 nodes is over 100 ms long for its round trips alone, and a slow node waited up to 16 times that. It then got a fixed slice, in which nobody sat whose last run would not fit.
  And its client shrank its window for the wait. Now the sequencer adds at most 100 ms, the slice grows with the wait, and the window stays. That has not run on 400 nodes.
  The price is that many slow nodes together can hold quick ones up again.
- **Cost:** A volume with a long queue on one node asks for a turn more often. That is at most one round trip in five.
- **Tests:** `a_turn_has_time_for_one_slow_writer`, `a_quick_writer_passes_a_slow_one_until_that_has_waited_in_proportion` and `a_slow_writer_waits_longer_than_a_quick_one_but_not_for_ever`.
