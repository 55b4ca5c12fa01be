# 0.8 on 400 nodes

## The questions

The [last runs at full size](where-the-time-goes.md) had a p99 of 618 to 652 ms in pages, against a limit of 88, and failed 140,247 sales in SQL. They are older than several fixes.
One machine cannot run 400 nodes at the peak. Its loopback has no delay, and no host withholds CPU from a part of it. The simulator has both, but [does not reach 620 ms](busy-volumes-and-starved-nodes.md#a-starved-node-holds-a-turn). So these are left for many machines:

1. Does this build hold the peak on 400 nodes, in pages and in SQL? That is: no sale fails, every volume is audited, and the p99 is within twice the limit.
2. What did the slowest 1% wait for, and on which machine: their till's, their sequencer's, their home, or another writer's?
3. What gives way first beyond the peak?
4. After the worst cause is fixed: is the new build better on the same machines, in turn with the old?

The smallest fleet that answers them is the one in the requirements: [the large layout](../docs/benchmark.md#a-fleet-of-machines).
