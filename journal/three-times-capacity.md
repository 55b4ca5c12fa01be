# Three times capacity, in SQL

## The target

One shop in any mode, or one node, is offered three times its capacity. It should save 90% of that capacity, and have its usual p99 within 5 s of the end. Beside such a shop, others should keep within 1.25 times their p99.

## Method

`benches/overload.py` ran against one node, which shared three cores with a stand-in bucket of 20-80 ms. Its tills had three more. The builds were optimised, but not at link time. Other work took up to half of those cores, so one case's capacity varied by half between runs. Each figure is one run.

A sale has nine statements, or five on one row. The surge lasts 10 s, between spells at half of the capacity. A shop is back once three seconds in a row are within 1.5 times its usual p99.

| case | capacity, a second | saved | back after, s | other shops' p99, usually; in the surge, ms |
|---|---|---|---|---|
| **Before** | | | | |
| One shop, batches | 4,058 | 84% | 1 | 74; over 1% refused |
| One shop, `BEGIN IMMEDIATE` | 737 | 50% | 1 | 100; 553 |
| One shop, plain `BEGIN` | 295 | 93% | 1 | 101; 120 |
| One shop, one row | 10 | 94% | 13 | 88; 89 |
| One node, batches | 3,966 | 91% | 3 | |
| **After** | | | | |
| One shop, batches, twice | 3,963; 4,118 | 94%; 87% | 1; 1 | 79; 130, and 70; 117 |
| One shop, `BEGIN IMMEDIATE` | 921 | 79% | 1 | 72; 186 |
| One shop, plain `BEGIN` | 317 | 103% | 1 | 93; 209 |
| One shop, one row | 10 | 94% | 7 | 90; 91 |
| The same after a surge of 25 s | 10 | 98% | 3 | 92; 88 |
| One serial shop | 12 | 114% | 8 | 91; 86 |
| One node, batches | 5,769 | 96% | 1 | |
| One node, `BEGIN IMMEDIATE` | 1,160 | 97% | 3 | |

Most runs afterwards got more of their cores, as we raised their priority. Nothing that we changed explains the gain under `BEGIN IMMEDIATE`: two runs without that priority saved 59% and 64%.
With batches, the 6,000 tills were at times all busy, so the node got only 2.1 to 2.7 times its capacity. The largest crowd that measures capacity has 540 tills, which may be too few for a whole node.
No sale was refused after it had begun.
The runs afterwards on one row and on a serial shop had a window that fell to 16 in an overload. It now stays at 64, so expect a slower return, like the 13 s before. We have not measured it again.

## One shop's crowd

[One shop kept the node's queue full](bugs/one-shop-fills-the-nodes-queue.md).

| option | verdict |
|---|---|
| Serve volumes in turn. | When thousands of shops overload a node, a hot one would get one start in each round of 1.5 s. |
| Limit each volume's part of the queue. | Others would not be refused, but would still wait a second behind it. |
| **A queue of its own for any volume with over an eighth of the waiters.** | Built. An even overload is served as before. |

At first such volumes could wait only while a quarter of all room was free. Beside a full queue they then got 15% of the starts, where they had asked for a third. They are now sure of a quarter of the room too.

## What stands in the way

- **On three cores, one fast shop's capacity is the node's.** It used 2.0 to 2.6 of them in a surge under `BEGIN IMMEDIATE`, and its threads waited for a core almost as long. The requests of open transactions wait in no queue of ours, so other shops share that wait. We did not measure a node with cores to spare.
- **A slow shop takes 64 transactions before it refuses any,** so that a shop with so many tills is never refused. At 10 a second those are 6 s of work. We let the window fall to 16 after the first refusal, and took that back, as [the refusals then never ended](bugs/refusals-outlast-the-crowd.md).
  To refuse by the present rate would be sooner, but would also refuse a fast shop's sales whenever one till pauses.
- **Refusals cost CPU,** as [before](sql-waits-and-is-refused.md#what-stands-in-the-way). That of a `BEGIN` is decoded first.

A start on having open transactions use up a round's places, so that fewer begin, is in [a patch](patches/short-rounds.patch). We have no figures for it.

## What judges whether CPU is short

Five mechanisms did, and five still do. We had the pace of late feeds [read the timer of `lateness.rs`](patches/one-measure-of-lateness.patch), in place of its own. Its unit tests passed.
But the simulator's `the_store_hangs_for_30_s` and `rush_on_thin_hubs` then failed, so we took that back. We did not find out why.

| mechanism | its signal | what it decides | why it stays |
|---|---|---|---|
| `engine/src/lateness.rs` | How late a timer fires | Where homes and lanes go, and the patience with peers | It is the figure that nodes compare. |
| `engine/src/feeds/pace.rs` | How long a task waits to run, every 5 ms | The rate of late feeds and long batches | The try above failed. |
| `node/src/bounds/starts.rs` | How long a round of ready tasks takes | When new requests start, and which are refused | It must act within one round. Lateness is known only every 20 ms. |
| `bucket/src/near_loop.rs` | The share of its time that each loop works | Which thread runs a task | One loop can be full on an idle machine. |
| `sql/src/runner/cores.rs` | A long run's share of a core | Which long runs go on | Those run at a low priority, so they starve while timers are on time. |
