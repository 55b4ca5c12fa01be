# Homes that move, threads that grow, and the most on one machine

This follows [a sale's threads and turns](sale-threads-and-turns.md), and uses its *shops*. Each figure is one run. No answer was wrong.

## What went wrong on 400 nodes

We had blamed starved homes for both faults of [the second run in SQL](fleet-of-0.5.md#the-chain-in-sql-again). Its raw files bear out only one.

- **Ordinary shops' p99 of 2 s was not their homes.** It was long on machines with time to spare too. One hub, whose host withheld a third of its cores, fell behind for 20 s. Its lane rationed at second 22, and the hub was shunned at 28.
  At 33 the lane gave two shards away and adopted two others, and only at 37 did it leave. All nine slow parts of the generator that we read had their long waits then.
- **Hot shops' homes were on full machines.** The three whose turns took longest, 73 to 85 ms on average, had 1.8 of their two cores busy or withheld. The quickest took 4 to 5 ms, with 1.1 to 1.3.
  The files do not name each shop's home, so the link to the failed sales is inferred. Some failing shops also had their generator on a starved machine, which no home can cure.

## A home gives way to its standby

Each node already measures for what share of the time its tasks cannot run. A busy shop's home and its warm standby now add that to the question that renews their seats every 10 s.
If the home's is 4 points higher, the sequencer swaps them. In that run healthy hubs had 0 or 1%, and the slowest 4 to 16%. The old home declines one request of each guest, which then asks again. No rule for outcomes changed.

A node that has given way has time again, so its old figure fades by only an eighth at each renewal. Otherwise it would take the shop straight back.

| not built | why |
|---|---|
| The home answers that it has no room | Its own tills would go on selling there, and its guests would return after 10 s. |
| Replace a late standby by the best of all guests | Each step warms a whole shop, and on a cluster that is late everywhere that would never end. So a shop whose two nodes are both starved stays slow. |
| More spare seats, kept for longer | By arithmetic it saves 2 ms of a turn's wait at a round trip of 15 ms. |

One hot shop of 64 MiB ran on eight nodes. Its home was pinned to one core beside seven busy loops, for 37 of 40 s.

| | p50; p99, ms | |
|---|---|---|
| before | 72; 143 | With four loops, 72; 178. |
| after | 58; 103 | The home gave way after 8 s, at 16%. |

No sale failed in either, so that starved it less than the fleet did.

## A home that is cut off

The target is that a hot shop sells again within 2 s, and that no outcome stays unknown. No sale failed or stayed unknown.

- The home of a shop of 300 MiB, one of six nodes, was frozen for 8 s. The next second had 231 sales, with a p99 of 0.6 s. Sales at the frozen node itself waited for it.
- With `--scenario cut --stores 1 --nodes 2`, the sequencer is cut off, and in turn the home with it. Sales paused for **2.3 to 2.6 s** in four trials, which misses the target.
  That is the takeover on two nodes: pages paused for 2.5 s there too. With six nodes the shop paused for 0.7 and 1.0 s, but where its home was is not known.

## Threads

A node had four threads at most. Idle ones turned out to cost little, so it now has one for each core, up to 16. Past four it needs 2 GiB of memory for each.

| µs a sale or commit | 4 threads | more |
|---|---|---|
| 150 shops on three nodes, side by side | 1,413 | 1,459 with 32 |
| 1,400 small shops on one node, on eight cores | 552 | 544 with 16 |
| Pages, 12,000 a second on two nodes, with the eight cores to themselves; shared | 158; 182 | 168; 182 with 16 |

Where they are needed, they do cost more, as the next table shows. One thread stays an option: side by side it saved only 5%, at 1,050 µs for 1,109. The whole peak in pages was not run with 16.

## The most on one machine

32 quiet cores, a release build, eight nodes, and 8 timed seconds after 14 to 28 of warming. No sale failed.

| shops | sales a second | p99, ms | nodes' µs a sale | |
|---|---|---|---|---|
| 1,500 | 6,312 | 93.5 | 1,264 | Four threads took 1,150 to 1,340 on other days. The target is 550. |
| 1,500 with `--at-home` | 6,331 | 99.6 | 1,274 | The machine's first run, of which the host withheld 11%. The target is 450. |
| 2,800 | 11,980 | 95.5 | 1,141 | |
| **4,200** | **17,974** | 98.9 | 1,148 | The machine was 77% busy, and more was not tried. 0.4 reached 9,500, and the target is 40,000. |
| 3,000 on two nodes | 12,886 | 123 | 966 | |
| The same with four threads | 11,652 of 12,989 | 3,410 | 752 | |

A new profile was as flat as the last, and gave no gain. The same code takes half as long on one busy node, which passes nothing on and seldom sleeps.

## Likely pages are back

Their deletion was what slowed a cold interactive sale. In three shops of 89 MiB the first took 1.4 to 1.6 s without them, and 0.8 to 0.9 s with them. It holds its turn for 0.4 to 0.5 s, in place of 1.3 to 1.6.
They had three triggers, and now have one: a prefetch run that leaves a transaction open.
