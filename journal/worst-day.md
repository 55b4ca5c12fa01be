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
| The caches in memory hold three quarters of the shops. | Each shop is needed at its home and at its subscribers' node, so by estimate a third of what is wanted fits. |

The audit has two new checks. The rows of a commit must be exactly those of one sale or of the price update, with the prices of its place in the feed. And an update that head office was told of must be in the shop once, between the right sales.

The interactive sale first wrote each line with `INSERT ... SELECT` from the table of items. With concurrent transactions that ran at 15 sales a second, and did not get better in 55 s: the probe of the line's own key made the statement's reads exclusive.
The sale now inserts the values that its till holds, as style A of `benches/transactions` does.

## The first full runs

2,500 shops of 6 GiB in all, 10,700 sales a second, and eight nodes, with `--seconds 15`. Each is one run of a release build of 0d6f81bf, without a profile, on 32 quiet cores. Three nodes were cut off.
Every shop was audited, and no answer was wrong, of 16.0 and 7.6 million. Every price update was saved.

**With batches, and caches that hold every shop** (`--interactive no --node-arg=--cache-size=4GiB`), no sale failed. A sale took the nodes 1.4 ms.

| phase | seconds | p99, ms | longest, ms | the bucket's reads a second |
|---|---|---|---|---|
| usual | 15 | 94 | 292 | 129 |
| push | 9.6 | **205** | 373 | 342 |
| away | 60 | 94 | 395 | 119 |
| return, 3.7 million events behind | 32 | **3,363** | **4,004** | 639 |
| cut | 41 | 2,834 | 4,975 | 542 |
| the same, at healthy tills | | 1,251 | 2,906 | |
| heal | 15 | **206** | 1,048 | 336 |

The bold figures miss the targets, which are a p99 of 150 ms without the cut, and no wait over 3 s at a healthy node. In the return's first seconds the nodes took 27 cores. The zone's return brought 2,300 reads in a second.

**The whole day, with interactive sales and the small caches, fails.** It ran with concurrent transactions, which are off by default (`--transactions concurrent`). 762,103 sales failed, of about 1.9 million.

| phase | failed | the bucket's reads a second |
|---|---|---|
| usual | 40,447 | 153 |
| push | 54,081 | 569 |
| away | 164,319 | 179 |
| return | 72,689 | 4,005 |
| cut | 309,838, of which 185,939 at healthy tills | 5,903 |
| heal | 120,546 | 6,131 |

- **About 2,700 sales a second failed from the start,** which is the rate of the nine hot shops. Their backlog grew through the warm-up, so even the sales that they saved came too late. The nodes took 21 cores, where batches take 12. We did not keep the failures by class of shop, nor the nodes' metrics.
  One hot shop among 60 did keep up, in a debug build on six nodes: its sales had a p99 of 100 to 130 ms in each usual second, and none failed in a cut of 14 s, where the longest took 5.4 s.
- **The cut ended in a collapse,** to 1,400-2,600 sales a second with 6,000 reads of the bucket, and 15 s of healing did not end it. The generator was short of CPU then too, and it carries the nodes' links.
  The reads suggest the small caches. But the two runs differ in both the sales and the caches, so the next run should have batches with the small caches.

## Why the chain in SQL failed on 400 nodes

[That run](where-the-time-goes.md) failed 140,247 sales in 45 s, and more in its warm-up, most with `sqlite_busy`. We suspected homes on starved nodes, and SQL's threads. Its files bear out neither.

- **The refusals were lanes' rationing.** The benchmark printed `overloaded` as `sqlite_busy`, which it no longer does. Nodes counted 2.7 million such refusals, spread over all of them, and only 429 from their own queues of starts.
  On four hubs that lost 45 to 65% of their CPU, the lanes fell to 100-450 commits a second. The planner took them for light, and left or gave them shards for 25 to 55 s: one went from 10 shards to 13.
- **Homes did leave starved nodes.** 42 of the 50 hot shops moved. In the last 15 s, only two of those had a home whose host withheld over a quarter. Of the 13 hot shops that still failed sales then, 6 had their part of the generator on a machine that lost 35 to 57%. The other 7 are not explained, as the files do not say which lane had which shop.
- **SQL's threads did not starve the loop.** Of 4.7 million runs, 17,000 started again on a thread of their own. We put two nodes on two cores beside three busy loops, with 600 sales a second. Their threads stood ready for 85% of the cores' time, as on the fleet's edges.
  All of that was the loop's and the pool's, and no thread of SQL showed. No sale failed, and the median rose from 57 to 67 ms.
- A sale's mean wait of 86 ms for its turn includes its wait at a rationing lane's gate, which is up to 2 s.
