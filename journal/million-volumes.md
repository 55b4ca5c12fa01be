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

The targets are 5 ms and 4 s, and neither is shown yet. The first feed now mostly waits for the bucket, with 2,514 reads and at most 8 fetches at once.
