# The worst day

`fencepost bench --scenario worst-day` is [in the manual](../docs/benchmark.md#the-worst-day). This entry has the choices behind it, its first figures, and what an earlier run on 400 nodes had failed from.

## Choices

| choice | why |
|---|---|
| A till gives a sending up after a third of its 10 s. | A node that is cut off answers only after 8.5 s, which leaves no time for another. |
| The lost zone's nodes still reach each other, and their clients still reach them. | They then look alive to a till, which is harder than a dead host. |
| The lost zone is that of the busiest sequencer. | With few lanes, another zone might have none. |
| A sale counts for its till's own node, wherever it was saved. | A customer goes to any free till. So a sale at a healthy till may still have queued behind the lost zone's tills. |
| The push is one batch of 2,000 statements for each shop. | That is what a plain program sends. One statement with a list would be cheaper. |
| The caches in memory hold three quarters of the shops. | Each shop is needed at its home and at its subscribers' node, so about a third of what is wanted fits. |

The audit has two new checks. The rows of a commit must be exactly those of one sale or of the price update, with the prices of its place in the feed. And an update that head office was told of must be in the shop once, between the right sales.

The interactive sale first wrote each line with `INSERT ... SELECT` from the table of items. With concurrent transactions that ran at 15 sales a second, and did not get better in 55 s: the probe of the line's own key made the statement's reads exclusive.
The sale now inserts the values that its till holds, as style A of `benches/transactions` does.

## Why the chain in SQL failed on 400 nodes

[That run](where-the-time-goes.md) failed 140,247 sales in 45 s, and more in its warm-up, most with `sqlite_busy`. We suspected homes on starved nodes, and SQL's threads. Its files bear out neither.

- **The refusals were lanes' rationing.** The benchmark printed `overloaded` as `sqlite_busy`, which it no longer does. Nodes counted 2.7 million such refusals, spread over all of them, and only 429 from their own queues of starts.
  On four hubs that lost 45 to 65% of their CPU, the lanes fell to 100-450 commits a second. The planner took them for light, and left or gave them shards for 25 to 55 s: one went from 10 shards to 13.
- **Homes did leave starved nodes.** 42 of the 50 hot shops moved. In the last 15 s, only two of those had a home whose host withheld over a quarter. Of the 13 hot shops that still failed sales then, 6 had their part of the generator on a machine that lost 35 to 57%. The other 7 are not explained, as the files do not say which lane had which shop.
- **SQL's threads did not starve the loop.** Of 4.7 million runs, 17,000 started again on a thread of their own. We put two nodes on two cores beside three busy loops, with 600 sales a second. Their threads stood ready for 85% of the cores' time, as on the fleet's edges.
  All of that was the loop's and the pool's, and no thread of SQL showed. No sale failed, and the median rose from 57 to 67 ms.
- A sale's mean wait of 86 ms for its turn includes its wait at a rationing lane's gate, which is up to 2 s.
