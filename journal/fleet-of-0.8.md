# 0.8 on 400 nodes

## The questions

The [last runs at full size](where-the-time-goes.md) had a p99 of 618 to 652 ms in pages, against a limit of 88, and failed 140,247 sales in SQL. They are older than several fixes.
One machine cannot run 400 nodes at the peak. Its loopback has no delay, and no host withholds CPU from a part of it. The simulator has both, but [does not reach 620 ms](busy-volumes-and-starved-nodes.md#a-starved-node-holds-a-turn). So these are left for many machines:

1. Does this build hold the peak on 400 nodes, in pages and in SQL? That is: no sale fails, every volume is audited, and the p99 is within twice the limit.
2. What did the slowest 1% wait for, and on which machine: their till's, their sequencer's, their home, or another writer's?
3. What gives way first beyond the peak?
4. After the worst cause is fixed: is the new build better on the same machines, in turn with the old?

The smallest fleet that answers them is the one in the requirements: [the large layout](../docs/benchmark.md#a-fleet-of-machines).

## The first visit

It ran eab9980c, which has none of this release's work on speed, once in each case. It cost about 156 core-hours. **Its reports were lost, and these figures are from notes.** No answer was wrong, and every volume was audited.

| case | sales that failed | p50; p99, ms | the tail |
|---|---|---|---|
| Pages at the peak | none | 65; 114 | |
| Pages at three times the peak | 150,000 of 180,000 a second were saved | | Hot volumes collapsed in the queue for their turn. |
| SQL in batches | none, but 159 in the warm-up | 70; 204 | Hot shops had a p99 of 960. Their homes were on full machines of two cores. |
| The same, with a tenth of the machines paused | not noted | p99 364 | |

[Homes now give way sooner, and are spread](lost-zone-in-sql.md#uneven-homes), and a request costs less. So question 4 is left, with repeats of 1 to 3.
