# Forks

A copy of a shop went through `export` and `import`, and stored every page again. Opening 200 shops from a template uploaded it 200 times. [The manual](../docs/forks.md) has the result, and [the format](../docs/format.md#forks) the bytes.

## What a fork refers to

| option | verdict |
|---|---|
| The parent's objects | A segment mixes about 220 shops, so each fork would keep an old copy of a whole shard. |
| A copy that a node makes, as in a restore | It needs no new format, but it copies. `delete` and `restore` still do that to a fork. |
| **The parent's name and head** | Merges and moves of shards stay as they are. |

**A fork is a cut.** The plan was to keep, for each fork, its smallest size since, so that pages which were cut off do not come back. But a cut already says that older rows end here. So a fork is a cut to 0 pages whose segment's ledger names the parent, and later cuts hide the parent as they hide anything.
The history calls back into the engine for the parent's pages, so no cache and no feed needed a new case. A deleted name can be a fork too, even of its own past.

## Retention

A cursor on the parent would have been the least code. It keeps all of the parent's later history for as long as the fork lives, so one forgotten test copy would block every erasure in a shop.
Retention already folds a volume's rows at its oldest state. Now it folds them at each pinned state too, and drops what lies between.

The plan had the pins in `expiry/NN`, by compare-and-swap. Then 200 forks of one template would queue on one object, and each save of a consumer would read them all. So each pin is an object, and its key says everything.

A pin names its fork's LSN. Once the child's segments have passed that LSN and list no such fork, it has either expired or can never be made. One proof covers both, so a fork needs no tenure.
The price is that a fork which fails between its pin and its commit keeps a state until somebody uses that name. [A node now does](bugs/failed-fork-pins-for-ever.md).

A shard with pins is rewritten once in each period of retention, as one with an old cursor is. Otherwise an idle parent would never find that its fork has gone. [Sweeps](collection-compares.md) have replaced that.

## Backups

Shards are not read at one moment, and a damaged one stays behind. So after each round the shard that is ahead goes back to its earlier entry, until every fork has its parent's state.
The backup copies no pins. A list from another moment could lack one, and retention in the recovered cluster would then drop live pages. `recover` writes them from the forks that it finds.

## What went wrong

- The first build gave the cut the fork's size in place of 0, so a fork read as zeros once it was compacted. The tests through the commands that end before a flush all passed. The model of histories, the simulator and `verify` each caught it.
- In 3 of 6,000 seeds a subscriber did not catch up in time. Those nodes had a cache of 20 KiB, and each generation of forks cost up to five round trips in series. The search for the parent now runs beside the read of the rows. After that, none of 6,200 seeds failed.
- Listing the pins before each step of a pass added a round trip to it, and an old test of retention ran out of time. The listing now runs beside the look at the consumers.

## Measured

Three nodes on eight cores, the stand-in at 20-80 ms, a release build without link-time optimisation. Each ran once, while other work kept the machine's load near 100.

| what | result |
|---|---|
| `fork` of 2 GiB, three times | 0.18-0.20 s. The first left 664 bytes in the bucket. |
| Its export on cold nodes, and its parent's | 6.0 and 5.7 s, both equal to the imported file |
| 200 forks of a template of 15 MiB | 0.84 s |
| 30 s of sales on six forks and six imported shops side by side, from cold nodes | p99 142 and 156 ms. The first sales took 235-310 and 208-312 ms. |
| One page on cold nodes, through 1, 8 and 30 generations | 0.25, 0.74 and 1.69 s. So the depth has no limit. By that rate, a cold read through about 150 would run out of time. |
| `backup --follow` beside sales, dry runs and about 3,000 forks of busy heads, on three lanes, debug build | At most 6.6 s behind. Four recoveries meanwhile passed `verify`. |

Not built: a fork does not share its parent's cached pages, so 200 forks on one node cache a template 200 times. And a fork's first commit in a feed of rows is as large as an import.
