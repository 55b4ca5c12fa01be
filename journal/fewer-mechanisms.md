# Fewer mechanisms

The table [What steers load](../docs/load.md#what-steers-load) had grown from 50 rows to 66. We switched candidates off one at a time, to delete each
that gains nothing by itself. We expected that relays and the shaper had made several needless. That was mostly wrong: one row went, and one half of another.

All new figures are from the simulator. Times are in ms, and a list has one figure for each seed from 0 on.

## Removed

**Ticks** were off by default, so every default run already shows the node without them. They saved [a quarter of a busy node's CPU](cpu.md#threads-and-ticks), and that
is lost to whoever turned them on. They cost 2-8 ms at p99, and failed commits on starved hosts. The simulator has no threads, so there is no new trial.

**The longer gap for an overdue batch** was meant for the moment at which a link fills. It came too late for that, and [an earlier sign](#a-thin-link-that-loses-packets) replaces it.

## Tried and kept

| mechanism | trial | with it | without it |
|---|---|---|---|
| Longer gap, by the puts' median | `steady --scale 0.045 --hub-mb-s 14`, with the links' delay hidden from the lane: p99 of ordinary volumes | 1,318; 1,197 | 2,509; 3,183 |
| Its overdue half, now removed | the same | 1,318; 1,197 | 1,429; 1,242 |
| Nodes far behind | An edge with a thin link: p90 of its ordinary shops | 830; 692; 896; 2,665 | 1,057; 692; 896; 1,442 |
| | the same without relays | 747; 899; 10,914 | 15,915; 16,154; 15,512 |
| Loans | `steady`: the busiest node's MB/s | 17.9; 17.7 | 19.9; 20.7 |
| | the same: p99 of contended volumes | 109; 108 | 130; 114 |
| Slow start | `steady --scale 0.01 --hub-mb-s 0.1`: seeds on which a subscriber never caught up | 0 of 30 | 1 of 30 |
| New keys | `frozen-store`: p99 of ordinary volumes meanwhile. No sale failed. | 131; 125 | 150; 112 |
| Backlog order | A killed sequencer: p99 of other lanes | 88; 85; 85; 86 | 86; 85; 86; 85 |
| | A frozen one | 86; 87; 84; 85 | 85; 87; 86; 85 |

Relays cover *nodes far behind* only where there are relays, and a volume with ten followers or fewer has none. One of those three seeds misses the test's 3 s even with it.

The last two mechanisms gained nothing here, but these trials cannot show their gain:

- **New keys** let a flush end during a freeze. The floor rises only once every shard's segment is stored, so without them the log grows and the shard cannot move.
  Ten seconds are too short for that to reach a sale.
- **Backlog order** spares the nodes' processors, which these tests do not limit. It was part of [what helped on a real machine](failover.md) at 70% of its CPU.

These were not switched off, as each had gained by itself in real processes:

| mechanism | gain |
|---|---|
| Hot gap | [548 to 690 sales a second](overlap.md#one-hot-volume) on one hot volume |
| Kept places | [The slowest transaction after a cut](bugs-found.md), from 1.98 to 1.47 s together with another change. Alone in the simulator, its p99 went from 1,679 to 1,523. |
| Foresight | [1.31 to 1.18 attempts for a commit](bottlenecks.md), and [1.44 to 1.20](turns.md) in the simulator with peeks |
| Gathered deletes | Deletes were [a sixth of the writes](frozen-store.md#the-gap-the-flush-and-the-deletes) of 400 nodes before it |

## A thin link that loses packets

`half_the_bytes_by_loss` had missed on about one seed in twelve. At the start of this work it missed on one of 72. A trace of that seed's puts and lost segments showed why.

1. The lane took 0.3 s to be sure that its link was full. Meanwhile it started about 20 slots with up to eight batches each, which is a second of that link.
2. Those puts went on for long after their batches were durable. Replies that met them were lost again and again, and one connection's timeout doubled to 3.2 s.
3. Its node changed links after 4 s, fetched its backlogs, and got no turn within its transactions' 8 s. Each connection that came back sent its whole window at once, and made others lose.

Misses are too rare to compare by, so the table also has the worst second's p99 of ordinary volumes. Each row is by itself, unless it says otherwise.

| change | seeds | missed | kept, mean | segments lost | worst p99, median | seeds with over 6 s |
|---|---|---|---|---|---|---|
| none | 72 | 1 | 1.11 | 613 | 4,326 | 9 |
| Congested slots every 30 ms, not 50 | 18 | 0 | 1.11 | 655 | 3,915 | 3 |
| Carry late batches later: 0.1 MB/s, not 0.3 | 18 | 0 | 1.10 | 607 | 4,921 | 3 |
| Leave a silent link after 1.2 s, not 4 | 18 | 0 | 1.04 | 664 | 4,165 | 1 |
| No longer gap at all | 18 | 0 | 1.12 | 620 | 3,654 | 2 |
| Stop carrying after one tick with a queue of 60 ms | 16 | 0 | 1.11 | 568 | 3,957 | 4 |
| A: the same at 30 ms | 16 | 0 | 1.12 | 590 | 4,123 | 3 |
| A least window of 32 KiB while packets are spaced, not 64 | 18 | 0 | 1.14 | 645 | 4,768 | 3 |
| That and A | 18 | 0 | 1.21 | 555 | 3,452 | 1 |
| B: the same with 16 KiB | 18 | 0 | 1.24 | 574 | 3,614 | 2 |
| A and B | 34 | 0 | 1.25 | 513 | 2,737 | 1 |
| A and B, with no longer gap for an overdue batch | 20 | 0 | 1.23 | 518 | 3,433 | 1 |
| **The same as it was kept, on the seed that missed and 72 new ones** | 73 | 0 | 1.24 | 531 | 3,158 | 1 |

Neither A nor B shortened the long waits by itself. Together they made them rarer, but did not end them: the one seed of the last row had a p99 of 11 s.

A false alarm makes the lane carry nothing for a tick. With lanes on starved hubs (`steady --starved-hubs 5 --min-lanes 4`), the p99 of ordinary volumes was
244 and 416 before, and 281 and 278 after. Under `capped-hubs` it was 2,764 and 3,142 before, and 2,834 and 2,979 after, and no sale failed.

A node sends a receipt of its own only after 32 KiB. So while packets are spaced, one that only follows may now wait for its next ping to open its window.
Its feeds' delay was not measured, and none of this has run on real machines.
