# Credits and cursors

[Thin networks](congestion.md) ended with a collapse that only separate machines could show. This entry is how the simulator
came to show it, and what replaced the valve. All figures are from `crates/sim/tests/load`, on virtual time, for three or four seeds.

## Seeing it

Each machine got an interface with a capacity in bytes and packets, shared with its puts. A long buffer makes a full one delay
traffic, and one of 20 ms makes it lose some. Senders retransmit after 10 ms and then after 200, 400 and so on. That is harsher than
Linux, which often repairs a second loss without a timeout. As a check of the counts: one lane of eight at the peak, on 400
nodes, sends 61 MB/s in 22,000 packets in the simulator. Release 0.1's busiest VM had sent 102 MB/s in 19,400.

The trade is 380 sales a second of 3 KB on 20 nodes, four of whose 64 volumes are written from 16 nodes each. Its clients behave
like those of 0.1, so each refused sale is tried eight times. The link is limited for 12 s. *Kept* is the share of what the link could
carry that went into acknowledged sales, with each sale counted once for each node that needs it.

| the sequencer's link | kept, valve | kept, credits | ordinary volumes' sales saved | p99 2 s after, in ms (usually 85) |
|---|---|---|---|---|
| half the bytes, by delay | 92-94% | 91-93% | 85-88% → all | 91-122 → 90 |
| half the bytes, by loss | 51-58% | 71-81% | 48-58% → all | 1,651 or more → 89-91 |
| half the packets, by delay | 19-20% | 105-107% | 13% → all | refused → 87-90 |
| half the packets, by loss | 52-61% | 96-99% | 43-48% → all | refused → 89-90 |
| three times the load | 95-100% | 97-100% | 78-82% → all | 85-86 → 89-90 |

The valve refused 3,300 to 11,600 sales in each run after they had read their pages. Credits refuse none so late. Neither lost the
lane. The aim of 80% is missed in two runs of four where bytes are lost: the link stands idle while connections wait to retransmit. Kept can pass 100% because
slots carry no earlier batches on a full link, and packets are fuller.

With one edge's link at half of what its hot volumes need, 14-16% of its ordinary volumes' sales were saved. With cursors all are,
at a median of 0.5 to 1.1 s.

## Where the credits are

| option | |
|---|---|
| Each link holds a stock of bytes, and its node deals them out | Not built. A hot volume is written from 40 nodes, and would get 40 shares. At 400 nodes a link's stock is less than one commit. |
| A rate, set from what links deliver | Not built. A start that turns out to be read-only costs nothing, so the rate is in other units than the measurement. |
| **Ask the sequencer, while it rations** | Built. It costs a round trip only then. One queue sees all volumes, and a window clocks itself. |

## What each step gained

Seed 0, each row on top of the one before. The columns are *kept*.

| step | bytes, delay | bytes, loss | packets, delay | packets, loss |
|---|---|---|---|---|
| Cursors, and a window of credits that follows the median delay | 85% | 78% | 43% | 98% |
| Bytes that have not arrived count as delay; the upper quartile; packets 25 ms apart | 81% | 43% | 62% | 51% |
| One cut for each cycle, a rise like CUBIC's, and pacing | 97% | 47% | 62% | 46% |
| Flushes give way; packets 50 ms apart; jitter in the simulator's timeouts | 102% | 70% | 87% | 80% |
| A slower rise, and the median again | | 80% | | 97% |
| Pongs are measured too, and the lowest limit is 1 MiB | 93% | 74% | 94% | 93% |

The first row looks good under loss only because it never rationed. Links that waited to retransmit gave no sample, and the others
showed no delay. The median sale took 2.7 s, and hot ones up to 13.

Without pacing, credits came back a slot at a time and left in convoys: the delay swung between 2 and 90 ms, and the link idled
in between.

Sharing packets also helps a healthy cluster. One lane at the peak on 400 nodes went from 23,700 packets a second to 17,500, with
a p99 of 77-81 ms. The price is up to 40 ms more on a feed at that size.

## At 400 nodes

The same test with one lane at 2,400 sales a second, for seed 0. It was not run with the valve.

| | half the bytes, by loss | half the packets, by delay |
|---|---|---|
| As above | 75% | 10% |
| Packets 133 ms apart, pongs among them; rationing lasts while links are slow | 85% | 106% |

The 10% was a collapse of the old kind, which 20 nodes had hidden. Packets 50 ms apart are 8,000 a second on 400 links, and every node
that is kept waiting pings eight times a second. No limit on bytes reduces either. On 20 nodes the same change took the packet rows to 107% and 96%.

## Wrong guesses

- I expected loss to need a more cautious signal than the median. The upper quartile kept 64-68% where the median kept 74-83%.
- Giving each link its own moment in the 50 ms, so that a slot does not leave in one burst, kept 64-75% against 64-68%, and raised
  ordinary volumes' median from 0.3 s to 0.6-1.7. It was dropped.
- The first limit could fall to 128 KiB. Real processes on a busy machine then rationed a light load, and refused some of it, which
  no simulated run had shown. Now only a load over 4 MB/s is rationed, and a few waiting starts get 2 s.

## On real processes

`fencepost bench --scenario thin --scale 0.05 --warmup 8 --seconds 30`, with debug builds, one run each, side by side on a machine whose load
was over 100. So only the counts mean much. The proxy delays and never loses, which is the one case that the valve handled.

| | link | offered | acknowledged | usual again after | takeovers |
|---|---|---|---|---|---|
| valve | 5.35 MB/s | 3,144/s | 2,013/s | 2 s | 0 |
| credits | 5.17 MB/s | 3,153/s | 1,931/s | 1 s | 0 |

Both clients had the retry budget (`client/src/retries.rs`), whose own effect was not measured. Loss, and a limit on packets, have not been run on real processes.

## Failures

In the simulator, a sequencer that is killed, frozen, cut off or stopped did not raise other lanes' p99 by more than 6 ms, before
these changes or after. What raises it on real machines is a lack of CPU, which the simulator does not have.

The rows below are 400 nodes with ten lanes at 3,000 sales a second, of which 4 sequencers and 36 edges are cut off for 12 s. Each
figure is one run. Usually the nodes send the store 92 reads a second.

| | before | after |
|---|---|---|
| Cut off from everything: reads in the first second | 2,659 | 1,007 |
| The same, each second of the cut. This counts requests of cut-off nodes that never arrive. | 743 | 559 |
| The same: dials and calls in all | 6,854 | 9,197 |
| The same: the longest sale on a healthy node | 1.2 s | 1.3 s |
| Cut off from peers only: reads each second | 6,464 | 6,568 |
| 20 nodes while the store hangs: dials and calls each second | 2,000 | 390 |

Most nodes now hear of a new sequencer from its standby before they read the manifest, and a search that finds nobody backs off. Why
the dials rose at 400 nodes was not found out. The reads of nodes that reach only the bucket are their mailboxes' polls, and were left alone.

When the store came back after 30 s, the quickest node often took two lanes, and the planner moved one just as the backlog cleared. A node that
has a lane now lets others go first, and lanes choose different standbys. The p99 3 s later was the usual one in five seeds of six, where it had been in
two of three, so that proves little. The other seed shows about 200 ms.

## Not done

- The failure detector is still one for each link, with its slack and tolerance. No simulated run deposed a sequencer for a full link, so
  there was no failing case to judge a new one by.
- Relayed reads still stop at 64 nodes, and neither they nor copies between siblings count against a window.
- Each commit still leaves the sequencer once for each follower.

## A paced flush slowed bulk loads

Putting 16 shards at a time, or 3 on a full link, made each flush of 200 MB take 2.5 s. Commits were refused meanwhile, so a load of 7 GB ran at 80 MB/s. That was too
little for the planner to add lanes, and it took 82-88 s. A flush with 96 MiB behind it now puts all shards at once (71a1e17), and the same load took 16 s.

## A timer that spun

One seed in 100,000 never ended (62474 at 96011c1). A new sequencer may not speak until the old lease is out, so replies that were due stayed due, and its timer woke at once,
for ever on virtual time. On a real clock it would have spun until the lease was out. The simulator's check for busy loops did not see it.
A rest of 1 ms hid it, but the cause was that the driver knew of the silence and `Sequencer::due_at` did not. Now the sequencer holds its own replies back, and names the end of the silence as their time.
