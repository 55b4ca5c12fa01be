# SQL waits, and is then refused cheaply

## The problem

A node that was short of CPU refused whoever had waited 0.2 s. Tills came straight back, and each refusal cost about 70 µs, so the node spent over half of its core on them.
One node on one core saved 41% of its capacity for 3,000 tills that tried again after 100 ms, and 40% when it was offered three times its capacity. That was a release build, and [the earlier entry](bugs/sql-overload.md) has like figures.

## The design

- **All work may wait for 2 s.** A till that waits costs nothing and sends nothing. The test for a standing queue is gone, and so is the shorter patience for new work.
- **Work that is passed on has a queue of its own,** with three quarters of each round if it wants them. The short patience had been what kept its wait short. In one queue it would have waited 2 s at each of two nodes, and its home declines a request that old. Sessions share that queue.
- **At most 4,096 new requests wait,** and fewer where their connections would take over a quarter of the room for those. Others are refused as they arrive.
- **A batch is then refused before it is routed,** with bytes that were made once. That is only for a request with no baton that closes its stream, whose refusal was already a plain 429. Every other request takes the usual way, so no driver sees a new answer.
- **That refusal is held back for 0.5 s.**

## What each part gains

One node on one core, 200 shops, and a sale of about 0.4 ms. Each figure is one run of a debug build on a shared machine, as a share of the capacity that was measured before and after it. That capacity moved by up to a third within a run.

| | 3,000 tills that retry after 100 ms | 8,000 such tills | three times capacity, from up to 12,000 tills |
|---|---|---|---|
| Before | 62% | 12% | 54%; 25% |
| The wait, and a fixed refusal at once | 103% | 22% | 64%; 70% |
| **The same, with the refusal held back** | **92%** | **76%** | 56%; 70% |
| That, with a sale of 1 ms | 107% | | 87% |

The 3,000 tills met no refusal at all, so that column is the gain of the wait alone.

A release build of the whole design then ran three times for each of two sales, six runs side by side on 32 cores. The capacity again differed by up to two thirds between a run's start and its end, so shares pass 100%.

| a sale takes | 3,000 tills that retry; the target is 90% | three times capacity; the target is 80% |
|---|---|---|
| 0.4 ms | 103%; 123%; 105% | 54%; 79%; 49% |
| 1 ms | 84%; 115%; 80% | 68%; 91%; 112% |

Against the higher of a run's two capacities, the rows are 89-101% and 46-65%, and 73-92% and 64-103%. So the target for tills that retry holds for the cheap sale, and that for an open loop does not.
With the dearer sale, 3,000 tills are more than 2 s of work, and about 600 a second are refused after their wait.

**A wrong guess:** we expected a refusal at once to be best, as it is the cheapest. It is only while clients do not come back. 8,000 tills drew 22,000 refusals a second from it.

## What stands in the way

If a sale costs S and a refusal R, a node that is offered three times its capacity can save (S − 3R) / (S − R) of it. So 80% needs a sale of 11 refusals, and 90% one of 21.
A refusal that does nothing but read and write was measured at 28 µs. For a sale of 0.35 ms that allows 83%.

`test_a_node_saves_nine_tenths_of_its_capacity_when_offered_three_times_that` has such a sale, and still fails: a debug build saved 72%. It would need a refusal of 17 µs, which is less than the kernel's part.

The price of the design is that a saved sale waits up to 2 s in a lasting overload, where it waited 0.2 s, and that this backlog must be worked off when the load falls.
