# The shape of the tiers

## The problem

Each shard gets a new segment every 2 to 8 s. Objects, the manifest and the cost of a cold read must
stay flat for years. At 3,000 commits/s merges may make only about 3 store writes a second.

## Fanout

`targets chain --scale 0.05 --flush-seconds 8 --seconds 1200 --fanout N`, an example of
`fencepost-history`: 3.75 million commits, one run each. Flushes are 8 writes a second of the total.

| fanout | writes/s for merges and their deletes | cores | objects at the end | most segments in a shard |
|---|---|---|---|---|
| 4 | 4.6 | 0.05 | 548 | 11 |
| **8** | 2.2 | 0.04 | 724 | 11 |
| 16 | 1.0 | 0.03 | 1,479 | 23 |

4 is over the budget for writes. 16 doubles the segments that a read consults. The last two columns
swing with the moment at which they are taken.

At full scale, 10.3 million commits left 1,114 objects and at most 873 bytes of state for a shard, and
compaction took 0.87 cores. That run reached only level 1. Each further level rewrites the pages again,
so a cluster at peak for years would need more. That was not measured.

## A merge is many small steps

A level-7 merge at peak is about a terabyte. Run whole, it would hold up the small merges for hours,
and a takeover would lose it. Capping a segment's size instead would make the list of segments, and a
read's fan-out, grow without limit.

So a step reads 64 MiB, writes one part, and records in the manifest where it stopped. The lowest level
that is due always goes first. This also made the code simpler: a step loads its input, computes with
no I/O, and puts once. Retention is the same merge, with rows dropped.

## Cold reads

`targets volume`: 1,000 reads, each on a new node, at a random LSN of a 2 GiB volume, with requests of
20-80 ms. The 32-core machine had a load of 50 to 100 from other work.

| history | segments | p50 | p99 | requests | replay |
|---|---|---|---|---|---|
| 1 million commits | 18 | 213 ms | 291 ms | 31 | 93,000 commits/s; 249,000 to 485,000 in three earlier runs |
| 10 million | 17 | 181 ms | 280 ms | 26 | 512,000 commits/s |

These reads made four requests in series, which have a p99 of 277 ms by themselves. When each segment's
blocks waited for the newer segments' indexes, to bound memory, p50 was 235 ms and p99 301 ms. Small
reads now search every segment on its own. Decoding for a replay runs at low priority, which is why its
rate falls on a busy machine.

Smaller blocks did not make a cold read smaller, as the index grows: 0.85 MiB at 8 KiB, 0.35 MiB at
32 KiB and 0.42 MiB at 128 KiB.

## Through nodes

`fencepost bench --scenario history --nodes 1` on 8 cores. Both nodes restart empty before each ten reads. With
1 million commits the p99 of 200 reads was 308 ms, and the median first read took 266.

The fourth request is the uploaded page, which only a row could name.

| way to three requests | |
|---|---|
| Roots in the manifest | Not built. They grow with the history, and travel with every miss. |
| Merges copy uploaded pages in | Not built. Every tier would write the whole volume again. |
| **The leaf names the uploaded blocks** | Chosen. It holds at any size of segment, and a wrong hint costs only time. |

We expected that to be enough, but the median first read still took 258 ms. The ranges of young segments went to their
reader in one call, so each step waited for the slowest of about twenty requests. The reader now declines a lone read that
it has no bytes for. The median fell to 176-182 ms, and the p99 of all reads to 215-221 (two runs of 1,000).

## Exports and replays

An export had made 86 MiB/s in `targets volume`. Reading ahead kept decoded blocks, several times the size that it
had allowed for, and did each batch's work twice. It now keeps them packed, and asks each segment for a whole stretch.

It also went through the reader of young segments, which kept all that passed. Going to the bucket instead made it
wait for its volume's 24 reads in flight: 13.1 s after 3 million commits, against 6.0 s with a queue that allows 64.

A replay waited for the bucket at the start of each of the 64 uploads that load the volume. Reading ahead from one into
the next took it from 93,000 commits a second to 112,000-167,000 (three runs).
