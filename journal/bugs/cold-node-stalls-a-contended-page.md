# A cold node stalled a contended page

**Found by.** The simulator's `peak::power_loss`, when [more chained turns](../restart-of-0.8.md) changed its schedule.

**How it showed.** With `power-loss --scale 0.01 --warmup 6 --seconds 9 --seed 22`, the p99 after the fault was 143 ms, against a limit of 121. Only the contended volume was slow, with 179 ms.
Without those changes seed 22 passed. But seed 51 then had 149 ms against 126, the only miss among 39 further seeds. We did not trace that one.

**Cause.** A node that has restarted starts its replica at the sequencer's head, and knows no earlier state. A busy volume's other writers get their commits from a relay, up to 40 ms later.
In seed 22 the node asked for pages as of LSN 8918. All three siblings had them, but as of 8907, which the node could not check or roll forward.
It took that for a failure, and asked no sibling for 5 s. So it read from the bucket six times in two seconds, and some of those reads held a turn. A second node did the same.

**Fix.** For a second after they are listed, siblings that have the pages but are behind stay on the list (`engine/src/pages/siblings.rs`). The miss that finds them all behind still goes to the bucket.
It is one of the replica's first, which seldom hold a turn. The excuse ends so that a sibling that is stuck does not cost every miss a call.

| Seed 22, after the fault | Before | After |
|---|---|---|
| p99 of all sales, ms | 143 | 109 |
| p99 of the contended volume, ms | 179 | 117 |
| Lone reads from the bucket | 8 | 2 |

Seeds 1 to 24 have 93 to 113 ms.

**Not tried.** Our first idea was to fetch a transaction's pages before asking for their turn. That would have hidden the wait from other nodes, and left the needless reads.
So a node whose siblings all lack a page still reads it from the bucket inside a turn.

**Tests.** `warming::a_writer_that_was_a_moment_behind_a_cold_node_is_asked_again` and `peak::power_loss`.
