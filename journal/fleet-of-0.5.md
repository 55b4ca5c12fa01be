# 0.5 on 400 nodes

## The questions

One machine cannot run the large layout: 400 nodes at the peak need more than its 32 cores, and its loopback has no delay, loss or slow hosts. The simulator has those, but no cost of CPU. So these are left:

1. What do a commit's wait and CPU come to on the new path, when each node has only 150 commits a second and 20 links?
2. Do the cures for a lost zone hold on real machines? They were found in the simulator.
3. Can the whole chain sell in SQL, and if not, what gives way first?

## The first runs, of f9af61ce

Both used [the large layout](../docs/benchmark.md), with `--memory 3GiB` for each node and a patience of 10 s. Traffic between these virtual machines goes through tunnels that use their cores, about as much as the nodes do in pages.
Each is one run. Nodes' CPU is that of the median hub and the median edge, multiplied out.

### Pages, and a lost zone

11 hubs and 61 edges were cut off for 40 s. Their tills ran on other machines.

| | 0.4 | f9af61ce | target |
|---|---|---|---|
| CPU that the hosts withheld | 6.4% | 6.3% | under 2% |
| puts' p99, ms | 407 | 81 | |
| nodes' CPU a commit, µs | 1,100 | 820 | 300 |
| before the cut: sales that failed | up to 240 a second | none | none |
| each second's p99 without contended volumes, ms | 120-520 | 120-410 | 100 |
| after the cut, on healthy nodes: the worst second's p99, s | 9.0 | 3.0 | |
| seconds until the p99 was usual | 23 | 17 | 5 |
| the longest sale, s | 24 | 10 | 3 |
| sales that failed, in the whole run | 8,945 | 570 | none |
| sales of the zone's tills that failed | 7,801 | 5,734 | |
| the most reads of the bucket, against the usual | 40 times | 25 times | 10 times |

None of 71 million answers was wrong, and every volume was checked.

- Eight takeovers came in one second, 2 s after the cut, so they no longer wait for each other. The long hump began after that, when the zone's tills reached other nodes. Waits of 3 to 9 s also went on for 35 s after the healing.
- An edge's loop woke 1,180 times a second for its 150 commits, and ran for 94 µs each time. The kernel had 41% of that, and no function of ours had 1%. A node sent about ten packets for each of its commits.
- Without any fault, a lane moved about every 9 s.

### The chain in SQL

14,000 shops had a median of 8 MiB, and the hot ones 300 MiB. They sold over HTTP for 45 s, after 45 s of warming, with subscribers of rows. The hosts withheld 6.5%.

It saved 58,310 of 59,989 sales a second, at about 2,450 µs each. Ordinary shops had a p50 of 91 ms and a p99 of 814. **Hot shops gave way first**: the slowest saved 127 of its 300 a second, and 67,580 sales found no free till.
The nodes were still loading pages at the end, at 2 GB a second, and had twice the chain's size on their disks. In the warm-up, 381 sales failed in other ways, 95 of them because SQLite was interrupted.

The audit was stopped after 60 s. It had found no wrong answer in 2,025 shops, and the other 11,975 are unchecked.

## The second runs, of 5081400e

The cures for the zone's second hump and for hot shops were found on one machine. Do they hold here? And is twice the peak held, now that pages pass the nodes' admission?
