# A cold node stalls a contended page

**This is open.**

**Found by.** The simulator's `peak::power_loss`, when [more chained turns](../restart-of-0.8.md) changed its schedule.

**How it showed.** With `power-loss --scale 0.01 --warmup 6 --seconds 9 --seed 22`, the p99 after the fault was 143 ms, against a limit of 121. Only the contended volume was slow, with 179 ms.
Without those changes seed 22 passes. But seed 51 then has 149 ms against 126, and it was the only miss among 39 further seeds. We did not trace that one.

**Cause, by seed 22's log.** Tills return to nodes that have restarted with nothing. One such node read the contended volume's pages from the bucket alone, six times in two seconds, although other nodes had them.
After four of its grants, no node got a turn for 32 to 52 ms. So it seems to wait for the bucket while it holds the turn. Why no sibling answered was not traced.

**Not tried.** A node could fetch a transaction's pages before it asks for their turn.

**Test.** `peak::power_loss`, on a schedule that shows it.
