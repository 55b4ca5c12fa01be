# The worst day

`fencepost bench --scenario worst-day` is [in the manual](../docs/benchmark.md#the-worst-day). This entry has the choices behind it, its figures, the causes of its misses, and what an earlier run on 400 nodes had failed from.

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

## Four causes

These runs had 2,500 shops on 32 quiet cores, in release builds without a profile or link-time optimisation. Their phases were shorter, and they were stopped before their audits. Each is one run, and its p99s are those of single seconds.

**The subscribers' return.** [The pace](late-feeds-pace.md) counted a commit as the 8 µs that sending it takes, so its floor alone let eight nodes decode 240,000 commits a second. Decoding took about 250 µs each, with the pages that it needs.
A decoder of old commits now takes turns too. A commit counts eight times, and a new decoder counts by its shop's size. A late feed also goes on asking for rows to be attached, which it had stopped doing.

**The push.** 32 batches of 2,000 statements filled the cores, with the followers' decoding of them. A batch of 256 statements or more now waits for a turn at the same pace, before it takes any lock, and for at most 1 s.
Running it at a low priority was rejected, as its shop's sales wait for it. The push takes 30 to 45 s in place of 10.

**The cut, with small caches.** The shops of the lost zone are cold at their new homes, on full cores. By the threads' waits and by reading, these held them up:

| cause | change |
|---|---|
| Prefetch runs had nice 5, and waited 29 s for a core for each 2.7 that they ran. A miss was decoded at nice 10, and keeps its place in the queue of fetches meanwhile. That queue has an eighth of the cache. | Both run at the usual priority, as sales wait for them. |
| A shop was copied from a sibling only while memory was under 90% full, which a full node never is. So it was rebuilt from segments. | The copy goes to the disk. |
| Subscribers that moved started up to 30 cold decoders a second on each node. | A cold decoder of 2 MiB counts as 3,000 commits, and not 1,000. |

These three went in together, so **what each gains by itself is not known.** Our first guess was that eviction, which wrote one volume at a time, could not keep up. It now writes 32 at once, and memory was full in 3% of the seconds. But the cut collapsed all the same, so that change has no measured gain.

| batches, and the small caches | push | return | cut |
|---|---|---|---|
| Before, but with caches that hold every shop | 205 ms | 3,363 ms | none failed |
| Paced decoding and batches, and quicker eviction | 108 to 126 ms | 240 ms at first, then 101 to 121. It took 83 s after 25 s away. | 3,621 failed in 18 s, and 50,000 waited. 4,900 reads a second. |
| And the three changes, with SQL near the loop | 175 ms at first, then 113 to 138 | 194 ms, after 2 s away | None failed. The p99 was up to 3.7 s for 8 s, and then 100 ms. 1,070 reads a second. |

**Interactive hot shops fall behind for lack of CPU. That is not cured.** No cap on open transactions is met, and it is not only the cold start's backlog.
A shop has 40 tills, so 300 sales a second allow 133 ms for each. The commit takes 55 to 75. A sale has 9.5 requests, and commits after all that began before it, so it waits for the longest basket, of 15. That leaves about 4 ms for a request.
Seven of eight requests are passed to the home, and so cross six sockets, of which two are the generator's proxy.

| interactive sales, in the usual phase | cores of the nodes, and of the generator | the hot shops' sales a second, of 300 |
|---|---|---|
| Two hot shops among 60, on eight cores | 4.2 and 1.3 | 300, at a p99 of 102 to 140 ms |
| Nine among 2,500, with three threads for the tills | 22 and 4 | under 100 |
| The same with `--threads=2` on the nodes; with 4 | 16 and 4; 21 and 5 | under 100; about 170 |
| Six threads for the tills, and SQL near the loop | 23 and 5 | about 100 |
| The same with `--threads=4` | 21 and 5 | about 150 |

The rates of the full runs are estimates, from the growth of the backlog. With batches the nodes take 14 to 15 cores. So an interactive sale costs about 4 ms against a batch's 1.4, and all of them would take about 26 cores, and the generator 6 more.
The profile is flat. SQL is a quarter of the pool's time, and the kernel's sockets and wake-ups are a third. We had suspected the tills' three threads, which were 80% busy. Six gained nothing that we could see.

On those full cores the cut still collapses: 77,539 sales failed in 23 s, the rate fell to 2,000 a second, and 8 s of healing did not end it. Some 1,800 runs were waiting for pages at any time, as each cold sale makes a prefetch run of its own.

**No audited run of the whole day has these changes.** We began one on ad0c32e3, built with a profile, but gave it only 300 s, and its figures were lost. It kept 27 cores busy on average.

The next things to try are that run again, one prefetch run at a time for a small shop, and tills that send a stream's later requests straight to its home, as Hrana's `base_url` allows.

### A whole run with batches

The runs above had short phases. One whole run of a315597e, with `--interactive no --seconds 15` and no profile, **did not hold.** In its last second, 2,447 sales failed and 28,997 waited, while the nodes took 24 cores and read the bucket 3,145 times.
The failures that it listed then were all of hot shops. Its audit found no violation in 20.2 million answers. We lost its figures by phase, as our script expected JSON and had not asked for it.

## Why the day did not recover

The runs of 2,500 shops here are release builds without a profile or link-time optimisation, on 32 quiet cores. Each is one run, and none was audited: we stopped three before their audits, and the fourth's had not ended after 107 s.
A failure counts in the second in which it happened, and not in the phase in which its sale fell due.

With batches, the cut left 1,600 runs a second waiting for pages, on nodes whose memory for pages stood at exactly its limit. [Eviction had fallen behind, and new pages were dropped](bugs/eviction-behind-the-pool.md).
We had blamed the prefetch run that each cold sale makes. With the fix there are under 10 of those a second from the cut's sixth second on, so one run for each shop was not built.

| `--interactive no --seconds 15` | before, bd66b6d9 | after, ff5c6814 |
|---|---|---|
| Failed before the cut | 0 | 0 |
| The worst second's p99, in ms: usual; push; return | 105; 843; 3,912 | 102; 609; 647 |
| Subscribers level within 180 s | no | no |
| Failed in the cut and after it: hot shops | 118,000 | 94,000 |
| The same, other shops | 234,000 | 2,370 |
| Saved a second in the last 15 s, of 10,700 | 1,000 to 2,000 | 6,500 to 9,200 |

**So the day still misses its target.** With interactive sales, and `--behind 1 --cut-for 20`, the hot shops' sales fail in every phase, before and after. The other shops failed none before the cut.
From the cut on they had failed 6,131, and more with each second. They now failed 2,590, and fewer towards the end. The second run also asks the sequencer less often in a concurrent transaction.

**What each change gains** was tried on eight cores, with `--stores 700 --nodes 3 --interactive no --seconds 5 --warmup 10 --behind 1 --cut-for 20`. About 230 shops lose their home there.

| | failed | chunks fetched from the cut on |
|---|---|---|
| Before | 14,800 | 5,500 |
| The disk's queue, the reserve in memory, and writing a page before it leaves | 0 | 265 |
| And a thread for eviction | 0 | 186 |

The three changes of the second row were not tried apart. **The thread has no clear gain on quiet cores.** We added it after a run of the second row in which a compiler took about a third of the cores, and memory filled all the same. That run was not repeated with the thread.

### What stands in the way

**Late feeds of rows take the CPU that the cut needs.** Two minutes into the return, the nodes still decoded 28,000 commits a second, where 10,700 are made, and took 23 cores in place of 14.
Rows are not stored, so a feed that is behind its node's window has to decode them. By that rate, each of the eight nodes was decoding the nine hot shops for itself. A node's 3,500 a second are about what [the pace's floor](late-feeds-pace.md#rows-on-a-core-that-stays-full) allows, and those shops make 2,700.

The cut then moves a third of the subscribers, and their new decoders read past pages. The nodes decoded 14,000 commits a second and read the bucket 8,000 times, on full cores. A batch took 180 ms, where a hot shop's 40 tills allow 133. So those shops' queues grew until their sales came too late.
A till takes the oldest customer first, so about half of what a hot shop then saves is too late, and a node cannot know that.

The next things to try are one node that decodes a late hot shop for all, or rows that are kept on disk for some minutes. Either would leave the cut about 8 more cores.
Holding back a hot shop's new transactions on a late node might spare the other shops. It was not built, as it would also slow a lone hot shop that has a node to itself.

## Why the chain in SQL failed on 400 nodes

[That run](where-the-time-goes.md) failed 140,247 sales in 45 s, and more in its warm-up, most with `sqlite_busy`. We suspected homes on starved nodes, and SQL's threads. Its files bear out neither.

- **The refusals were lanes' rationing.** The benchmark printed `overloaded` as `sqlite_busy`, which it no longer does. Nodes counted 2.7 million such refusals, spread over all of them, and only 429 from their own queues of starts.
  On four hubs that lost 45 to 65% of their CPU, the lanes fell to 100-450 commits a second. The planner took them for light, and left or gave them shards for 25 to 55 s: one went from 10 shards to 13.
- **Homes did leave starved nodes.** 42 of the 50 hot shops moved. In the last 15 s, only two of those had a home whose host withheld over a quarter. Of the 13 hot shops that still failed sales then, 6 had their part of the generator on a machine that lost 35 to 57%. The other 7 are not explained, as the files do not say which lane had which shop.
- **SQL's threads did not starve the loop.** Of 4.7 million runs, 17,000 started again on a thread of their own. We put two nodes on two cores beside three busy loops, with 600 sales a second. Their threads stood ready for 85% of the cores' time, as on the fleet's edges.
  All of that was the loop's and the pool's, and no thread of SQL showed. No sale failed, and the median rose from 57 to 67 ms.
- A sale's mean wait of 86 ms for its turn includes its wait at a rationing lane's gate, which is up to 2 s.
