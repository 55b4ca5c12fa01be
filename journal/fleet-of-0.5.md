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

The zone failed more sales than before, on busier hosts. Does the earlier build do as badly on these same machines?

All four runs had the same machines, and it was a bad day: some edges lost over half of their two cores to their hosts. None had a wrong answer or an unchecked volume.

### The zone again

The two runs had one seed, and 105 timed seconds. The earlier build ran last, when the hosts were busier still, so this overstates the gain.

| | f9af61ce | 5081400e | target |
|---|---|---|---|
| CPU that the hosts withheld; from the worst machine | 10.9%; 61% | 8.3%; 56% | under 2% |
| puts' p99, ms | 81 | 81 | |
| nodes' CPU a commit, µs | 1,000 | 930 | 300 |
| sales that failed | 48,454 | 16,841 | |
| on healthy nodes | 21,470 | 3,464 | none |
| on ordinary, hot and contended volumes | 4,501; 10,981; 32,972 | 777; 12,143; 3,921 | |
| contended volumes' p50, ms | 2,867 | 320 | |
| healthy nodes' p99 over the whole run, ms | 5,198 | 1,109 | |

With 5081400e the zone's tills sold again after 3 s, and the second hump was gone: healthy nodes' p99 fell from 3.2 s to 1.1 s in 5 s. But it never came back to the 0.3-0.5 s from before the cut, and the longest sales took their whole 10 s.
The healing still brought 25 times the usual reads, for a second.

Healthy nodes failed nothing before the cut, but the remote tills already lost 10 to 170 sales a second. Five parts of the generator had over half of all failures. Each owns a hot volume, and their hosts withheld 14 to 42%.
We first took the rise from the first run's 6,304 failures for a fault of the new turns or of admission. The run of the earlier build does not bear that out.

### The chain in SQL again

It ran for 60 s after 60 s of warming, and the hosts withheld 8.1%. The audit took 74 s, and checked 49 million answers.

| | f9af61ce, on other machines | 5081400e | target |
|---|---|---|---|
| sales saved a second | 58,310 | 59,089 | 60,000 |
| nodes' CPU a sale, µs | 2,450 | 1,770 | |
| ordinary shops' p50; p99, ms | 91; 814 | 80; 2,038 | p99 120 |
| hot shops' p50, ms | 6,943 | 173 | |
| sales that failed a second | 1,505 | 1,164 | none |
| the slowest hot shop's sales a second | 127 | 153 | 300 |
| rows' p99 after the acknowledgement, ms | 96 | 896 | 100 |

Followers decoded only 0.3% of their commits' rows from pages. Most hot shops now keep up, but not all. A shop's 40 tills each wait for their sale, so it falls behind as soon as a sale takes 133 ms on average.
A commit alone averaged 105 ms at its node. A home is the node that needed the shop first, and it stays the home however short of CPU it is. That is the likely cause, and it was not traced.

### Twice the peak

`--scale 2` rose from idle in 30 s, and ran for 45 s more. The hosts withheld 9.8%. It reached 120,000 commits a second on 29 lanes, where 0.4 collapsed at 77,000. It held that for 33 s, with a p99 of 0.4 to 1.8 s, while up to 155 sales a second failed.
Then one hub's lane began to ration, and refused about 3,000 a second until the end. 28,467 sales failed in all.

The planner shunned that hub only 28 s later. It was the fifth, and each past the third needs more evidence. That rule had been added to end the first runs' needless moves, so it has this cost.

## Five minutes at the peak

Every run so far was short, and had a fault or remote tills. Does the plain peak run for five minutes, through its merges, without a failed sale?

Turns have changed since the last run of the zone, by reading alone, so that runs again too.

Both runs are of 97deb773 with default settings, on a third set of machines. Neither had a wrong answer or an unchecked volume. [Another entry](earlier-figures.md#on-400-nodes) has their figures.

**No sale failed in the five minutes**, while the hosts withheld 5.7%. The p99 without contended volumes was 134 ms, and 437 on those. Only three lanes changed hubs. One second had a p99 of 1.8 s, which was not traced.
The last five-minute run, of 33aa509, had 241 and 1,101 ms on hosts that withheld 2.5%. The best earlier run, 62e382f9 for 30 s at 1.0%, had 125 and 497.

**The zone failed 562 sales, against the first run's 6,304**, and the hosts withheld 6.3% in both. The zone's own tills lost 208 in place of 5,734, and healthy nodes 354 in place of 570.
A smaller second hump was there again, with a p99 of 1.9 s in place of 3.0. The time until the p99 is usual has not shortened.

## The release

Three changes since then were made for what these machines showed, and were tried only on one. So the release's runs ask:

1. Does [a planner that moves lanes in one step](bugs/planner-prolongs-a-fault.md) end a lost zone's bad seconds sooner, and do returning nodes read less?
2. Does a lane that refuses sales now leave its hub in time at twice the peak?
3. Do hot shops keep up for five minutes of SQL, now that a home can give way to its standby?

Three runs of a2ec354d shared one set of machines, and [another entry](figures-of-0.5.md#on-400-nodes) has their figures. Twice the peak was not run again, so the second question is open.
The hosts withheld less than before, 4.2 to 5.9%, so no gain below is the code's alone.

**The peak** had a p99 of 102 ms without contended volumes and 182 on them, against 134 and 437.

**The zone** failed no sale on healthy nodes, and had no second hump. But only one lane had to be taken, so this hardly tried the planner. Two things were worse than we expected.

- Returning nodes made 10,760 reads in one second, 27 times the usual. The simulator had shown a fall to a fifth once they ask their peers first, and we had already taken that row out of the known issues. It is back.
- The zone's own tills failed about 85 sales a second for the whole cut, 2,924 in all, against 208 last time. A client knows eight nodes, and our guess is that some had all eight in the zone. That was not traced.

| | result | target |
|---|---|---|
| On healthy nodes: sales that failed; the longest | 0; **5.9 s** | 0; 3 s |
| Their p99 was usual, after the cut; after the healing | **9 s**; 3 s | 5 s |
| The zone's own tills | Most sold again after 3 s. **2,924** of their sales failed, spread over the whole cut. | 5 s |
| Reads of the bucket in the second of the healing | **27 times** the usual | 10 |

**SQL** failed 172 sales in five minutes, against 69,856 in one. All were on hot shops, for want of a free till. The saved logs show 582 swaps of a home with its standby, among 50 hot shops, so homes probably move too readily.
The warm-up failed 8,323, and two of those stayed unknown to their tills. The audit could not check 34 shops. The 18 parts that had such a shop each logged one: in 16 the feed fell silent, and in two a node did not answer in time. The cause was not traced.
