# Busy volumes, and starved nodes

Figures from real nodes are of release builds without link-time optimisation, on 32 quiet cores. Each is one run.

## One volume whose writers do not conflict

Each proposal was held against all commits that were on their way to the bucket, so the work grew with the square of the rate. [The budget for that](bugs/burst-on-one-base-stops-the-lane.md) then refused most of them.
An index had been rejected, as every commit would pay for it. Now a volume gets one only once its long scans have cost as much in a tick, and loses it at the tick's end (`sequencer/src/touches.rs`).
It names the few commits that can matter, and the usual scan judges those. A property test holds the two against each other.

| writers, each on a page of its own, over HTTP | 400 | 600 | 1,200 | 2,400 |
|---|---|---|---|---|
| Before: saved a second | 7,387 | 9,258 | 8,402 | 6,812 |
| Refused a second | 16 | 2,280 | 7,939 | 13,194 |
| After: saved a second, and none refused | 8,048 | 12,184 | 17,576 | 17,947 |

The generator was one Python process, and may be the limit of the last two. Commits that grow the volume are still all looked at, so a burst of appends is rationed as before.

## One volume on which every sale writes one page

This is the volume that was offered 12,000 commits a second and saved 2,000: `bench --scale 0.0003 --hot-volumes 1 --rate 40 --nodes 2`. The benchmark's first hot volume is a contended one.
Without [chained turns](chained-turns.md) it makes one sale in each round trip to the client, which is why the cores idle.

With them it saved 2,200 to 4,300 of 6,000, and still only 1,900 to 2,200 of 12,000. **That is not fixed.** What stands in the way is the client's window for the volume (`client/src/starts.rs`), which stays small.
These tries were offered 12,000, with chained turns. All but the first are single runs of a debug build on eight quiet cores, where the present rule saves 1,400.

| the window | saved a second |
|---|---|
| A burst of refusals halves it once, and not once for each. | No gain in two runs of a release build. Refusals were few. |
| A conflict shrinks it by one, or not at all, in place of two. | 1,545; 2,452 |
| **The same, and it never passes 200,** which is below the 256 waiters that a node takes. | **3,978; 4,692** |
| In place of that cap, it shrinks while 128 starts are unanswered. The timeout was 3 s here, and 4 above. | 1,193; 1,277 |

So the volume has two states. With 200 in flight, nearly all sales queue for a turn, chains are long, and a sale takes 1.05 attempts. With few in flight it takes 1.35, and those conflicts keep the window small.
The cap was not kept, since it would hold a volume without conflicts to about 4,000 commits a second from one client. The next try should apply it only while the volume's starts are given turns.

**It does so alone.** On three nodes with one lane, one generator offered such a volume 60,000 sales a second, of which it saved 1,500, with chained turns. A second generator sold at `--scale 0.02`.
Its ordinary volumes had a p99 of 87.4 ms without the flood and 87.8 with it, and none failed. The build before these changes did as well. A flood in SQL was not measured.

## Busy volumes in a client's overload

Two volumes that were offered a quarter of a client's starts got over 30% in 0.6, and [then 25%](bounded-queue.md). Their line now gets every third start while the client refuses any. The other volumes pay for that, with 67% in place of 75%.
We first gave it that share always. A young start then let its shard's whole backlog go at once, and a test had 3,918 commits in flight where 400 are allowed.

## A starved node holds a turn

[On 400 machines](where-the-time-goes.md#what-stands-in-the-way) we had read the p99 of 620 ms as starved edges holding turns. `peak steady --starved-edges` puts one edge in ten on a host that withholds a third of its time, and leaves out the sales that begin there.
These are on 40 nodes, with `--scale 0.04 --min-lanes 2` and seed 0.

| p99, ms | hot volumes | the contended one |
|---|---|---|
| Round trips of about 1 ms: no edge starved; a tenth | 93; 97 | 100; 104 |
| `--late-links`, no edge starved | 113 | 213 |
| A tenth starved | 110 | 332 |
| **A starved node has a sixth of its lapse in which to use a turn** | 113 | **246** |
| A twelfth | 108 | 236 |

So the reading holds only where turns queue, which takes a contended page and slow round trips. Other hot volumes peek, and hold nothing. The simulator does not reach 620 ms, so that figure is explained in part at best.

The sequencer decides who is starved, by comparing each node's lateness with the median. A node that judged itself would lose its turns on a machine where all are late, and nobody would gain.
A turn on a whole volume keeps its time, so SQL is not affected. What the rule costs the starved node's own sales was not measured.
