# Credits and cursors

[Thin networks](congestion.md) ended with a collapse that only separate machines could show. This entry is how the simulator
came to show it, and what replaced the valve. All figures are from `crates/sim/tests/load`, on virtual time, for seeds 0 to 2.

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
| half the bytes, by delay | 92-94% | 89-93% | 85-88% → all | 91-122 → 87-90 |
| half the bytes, by loss | 51-58% | 72-74% | 48-58% → all | 1,651 or refused → 87-88 |
| half the packets, by delay | 19-20% | 89-94% | 13% → all | refused → 88-90 |
| half the packets, by loss | 52-61% | 87-95% | 43-48% → all | refused → 86-89 |
| three times the load | 95-100% | 99-103% | 78-82% → all | 85-86 → 87-89 |

The valve refused 3,300 to 11,600 sales in each run after they had read their pages. Credits refuse none so late. Neither lost the
lane. The aim of 80% is missed where bytes are lost: the link stands idle while connections wait to retransmit. Kept can pass 100% because
slots carry no earlier batches on a full link.

With one edge's link at half of what its hot volumes need, 14-16% of its ordinary volumes' sales were saved. With cursors all are,
at a median of 0.6 to 1.4 s.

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

## Wrong guesses

- I expected loss to need a more cautious signal than the median. The upper quartile kept 64-68% where the median kept 74-83%.
- Giving each link its own moment in the 50 ms, so that a slot does not leave in one burst, kept 64-75% against 64-68%, and raised
  ordinary volumes' median from 0.3 s to 0.6-1.7. It was dropped.
- The first limit could fall to 128 KiB. Real processes on a busy machine then rationed a light load, and refused some of it, which
  no simulated run had shown. Now only a load over 4 MB/s is rationed, and a few waiting starts get 2 s.
