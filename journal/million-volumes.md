# Listings and cold reads among a million volumes

## The problem

A measurement of 0.6 with a million volumes found two costs that grow with the cluster, and not with the request:

- A page of a listing walked every head of every shard, on the loop, even for one name. Sales beside it waited.
- A feed took 18-21 s over 10,000 cold volumes, and 70% of its CPU went into decoding the same leaves again and again. A decoded leaf takes some 200 bytes for each run, so the leaves of 64 shards did not fit the cache of blocks.

## Heads in order

A sequencer now has all of a shard's heads in a B-tree, and a listing is a range of it. The hash table of volumes that are awake stays in front, so a commit looks up no more than before.
A prototype ordered only the resting volumes. That still scans all that are awake, and under a consumer of all shops every one is.

## Leaves that are searched as they are

| option | verdict |
|---|---|
| More fetches at once, so that more reads share a decoding | A prototype reached 5.4 s with it. It hides the cost, and a lone read still pays it. |
| A new leaf in format 6, with a table of offsets | It saves one pass over the leaf when that is loaded. But old segments, which hold the idle shops, would stay slow for good, and two decoders would stay too. |
| **Keep the stored bytes, and note a signpost at every eighth run as the leaf is loaded** | Chosen. It needs no new format, so it also helps before an upgrade is finished. |

A run of more than 8 blocks is kept decoded. Otherwise each read of a large volume would decode thousands of entries.

## Measurements

Two nodes with `--memory 3GiB` held a million volumes of one small commit each. The feeds ran one after the other, after a restart on empty disks.
Each column is one run, on a machine with a load of 50 to 80 on 32 cores, so go by the CPU. **0.6 was a release build, and the new code a development build** at `opt-level = 1`, so the gains are understated.

| | 0.6 | now |
|---|---|---|
| A page of 1,000 names: median; CPU of both nodes | 314 ms; 617 ms | 15 ms; 13 ms |
| A page of one name | 356 ms; 477 ms | 6 ms; 9 ms |
| CPU for each cold volume, in three feeds of 10,000 | 7.7; 8.0; 8.0 ms | 0.73; 0.30; 0.21 ms |
| Time of those feeds | 16; 21; 28 s | 12; 4.3; 4.1 s |

The two changes meet in no request but a feed's first listing, so the first two rows are the B-tree's gain and the others the leaves'.

The first feed then mostly waited for the bucket, with 2,514 reads and at most 8 fetches at once.

## A million shops under one consumer

With [cursors by shard](cursors-by-shard.md) and [quiet volumes](quiet-volumes.md), this runs:

`fencepost bench --scenario many-shops --nodes 2 --node-arg=--memory=4GiB --seconds 8 --warmup 12 --behind 20`

Each shop is an SQLite database of three pages, and all open alike, so their history is far smaller than a real chain's. Tills send 2,000 sales a second as SQL over HTTP, by Zipf's law. One consumer takes all rows and saves each second.
It is stopped without a last save, and resumed through the other node. The audit holds each till's answer against the consumer's rows, and replays each shop's stock.

These are single runs of a release build without link-time optimisation. Nodes, store and clients shared 8 cores of a busy machine, and the bucket took 20-80 ms. The smaller one had `--scale 0.1 --node-arg=--many-volumes=16384`. No sale failed, and no answer was wrong.

| | 100,000 shops | 1,000,000 | an earlier build, 1,000,000 | target |
|---|---|---|---|---|
| The consumer's first start, at the heads | 1.8 s | 5.3 s | 7.7 s | |
| Its start from saved cursors | 0.6 s | 3.9 s | 4.8 s | |
| Current again after 20 s away, with that start | 3.0 s | 11.8 s | 13.4 s | 60 s |
| Sales' p99; while it catches up | 130; 143 ms | 130; 218 ms | 146; 237 ms | 400 ms |
| The same in the first seconds after a restart of all | | 359 ms | 1,115 ms | |
| A page of 1,000 names at the client, p50; p99 | 3.7; 19 ms | 5.1; 33 ms | 5.4; 30 ms | 5 ms |
| Sales' p99 beside the listing, against the usual | 0.91 | 1.13 | 0.91 | 1.1 |
| Three feeds of 10,000 cold shops | 1.4; 0.7; 0.7 s | 1.9; 1.0; 0.9 s | | 4 s |
| The larger node's memory: idle; at most | 281; 1,408 MiB | 747; 2,064 MiB | 465; 2,206 MiB | |

The earlier build filled a million-entry map one search at a time, in four places, and its client's table grew by doubling. Its run also did not wait for compaction before the restart. The starts' profile is now mostly first touches of memory and comparisons of names.
The cold feeds needed no more fetches at once, as a block holds many of these small shops.

### What stands in the way

- **A start is one request, and has 10 s.** In one run beside a build, with nodes that were late 80% of the time, the consumer could not follow on within its 30 s, and some sales were refused. A start should come shard by shard, in both directions. That also lifts the limit of 1,048,576 volumes in a feed.
- **The lag of such a consumer is not shown.** `fencepost consumers NAME` is `too_large` on a node of 4 GiB. On a loaded machine the list of all consumers and the metrics of their lag ran out of time, which hides the small consumers too. They should be summed shard by shard.
- **Each generation of a backup holds all spills,** about 25 MB for a million cursors. By arithmetic that is 70 GB at the default times. They never change, so they could lie beside the segments.
- **Retention builds one map of all cursors for each look,** and a sink's checkpoint has all cursors in one file. Neither was measured at a million, nor were snapshots or workers.

### By hand, just past the old limit

These ran once on 101,000 shops with a development build, beside 40 sales a second, and with no hidden option.

- A sink with `--snapshot` wrote the shops' 2,020,000 rows of stock and some updates in 52 s. So did one with `--worker`, under a retention of 5 s. Only the counts were compared.
- Under that retention the benchmark's consumer stayed away for 20 s and missed nothing, and the busiest shop's history was trimmed.
- Python started such a consumer, as a plain feed and as a worker. `verify` and `consumers` worked, the latter in under 3 s.

At a million shops, a backup and a recovery with all 64 spills ran to their ends. No node was started on the result.
