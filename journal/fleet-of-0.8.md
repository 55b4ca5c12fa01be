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

## The second visit

*0.8* is 6873648c and *0.7* is bd66b6d9, both as plain release builds, and both driven by 0.8's generator. The runs shared one set of machines, and the columns are in their order. The four of SQL came after the second of pages.
Each had `--scale 1 --patience 10`, a bucket of 20-80 ms, 40 to 45 s of warm-up and 30 timed seconds. SQL had the options of [the earlier table](where-the-time-goes.md#the-table). **No answer was wrong, and every volume was audited.**

**The layout was not the large one.** Its 248 machines could not be had, and that try cost 33 core-hours. So the 400 nodes were 28 hubs and 93 edges with four nodes each, beside 20 machines for the stand-in, all of four cores. They cost 179 core-hours.
A hot shop's home has more room on such an edge, so these runs cannot be compared with the first visit. Traffic goes through tunnels that use the machines' cores, and processors differ between machines by up to a factor of two.

[The limit](where-the-time-goes.md#how-the-limit-is-counted) is a p50 of 55 ms and a p99 of 88 in pages, and 57 and 90 in SQL. The target is no failed sale, and twice that p99.

### Pages

The last column has `--rate 2`, and 20 timed seconds.

| | 0.8 | 0.7 | 0.8 | 0.8, at twice the peak |
|---|---|---|---|---|
| CPU that the hosts withheld, % in all; on the worst machine | 7.7; 58 | 7.2; 59 | 6.9; 68 | 10.1; 63 |
| **Sales that failed;** with the warm-up | 0; 0 | 0; 0 | 0; 0 | 1,486; 14,216 |
| **A sale's p50; p99, ms** | 67; 156 | 67; 286 | 66; **273** | 75; 1,204 |
| The p99 on ordinary; hot; contended volumes | 132; 188; 279 | 220; 264; 1,467 | 180; 419; 694 | 452; 2,996; 5,472 |
| **The middle tenth of sales,** ms | | | | |
| The generator, and the way between its parts | 2.0 | 2.0 | 1.9 | 2.9 |
| Waiting to start, and reading; running again | 1.1; 0.4 | 1.2; 0.5 | 1.1; 0.4 | 2.2; 1.0 |
| Committing | 63 | 64 | 63 | 69 |
| **The slowest 1% of saved sales,** ms | | | | |
| The generator, and the way between its parts | 26 | 15 | 70 | 67 |
| Waiting to start, and reading; running again | 47; 49 | 265; 119 | 189; 260 | 1,362; 912 |
| Committing | 101 | 167 | 154 | 164 |
| Their share on the three worst machines, which have 3% of sales | 51% | 15% | 51% | 56% |
| What the hosts withheld from those, % | 42-58 | 25-59 | 54-68 | 53-63 |
| **Mean waits,** ms on half of the machines; on 90%; on the last | | | | |
| A commit, in its writer's node | 62; 65; 80 | 64; 68; 83 | 62; 64; 148 | 66; 74; 255 |
| Of that, for the bucket | 50; 52; 54 | 50; 54; 77 | 50; 53; 80 | 50; 58; 72 |
| A conflict, until the next turn | 3; 8; 36 | 10; 17; 59 | 8; 11; 292 | 34; 77; 678 |
| **The cores of the idlest 90% of edges; of hubs,** % | | | | |
| Nodes computing | 6; 6 | 6; 6 | 6; 5 | 9; 9 |
| Nodes in the kernel, mostly sending and waking | 4; 3 | 4; 3 | 4; 3 | 6; 5 |
| The generator | 6; 2 | 6; 2 | 6; 1 | 9; 2 |
| Other programs, mostly the tunnels | 17; 19 | 16; 19 | 17; 18 | 21; 28 |
| On disk | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Withheld | 5; 5 | 5; 6 | 5; 5 | 8; 6 |
| Idle, waiting for the bucket or for sales | 63; 65 | 63; 65 | 63; 67 | 46; 50 |
| **The other 10% of edges:** withheld, % | 38 | 32 | 40 | 41 |
| Lanes that changed hubs; shards that moved | 0; 0 | 1; 10 | 1; 0 | 0; 0 |
| **Steps,** s until half; 90%; the last machine | | | | |
| Starting the edges | 1.4; 2.6; 3.0 | 1.1; 1.8; 1.9 | 1.1; 1.4; 3.2 | 1.2; 1.5; 2.2 |
| Loading the volumes | 24; 25; 25 | 28; 28; 29 | 25; 27; 28 | 27; 28; 29 |
| The audit | 3.5; 4.6; 5.2 | 6.1; 7.2; 7.5 | 8.5; 9.7; 10.4 | 5.3; 7.3; 9.5 |

### SQL in batches

An edge counts as *starved* here if its host withheld 30% or more of its CPU.

| | 0.8 | 0.7 | 0.8 | 0.7 |
|---|---|---|---|---|
| CPU that the hosts withheld, %; starved edges, of 93 | 4.4; 1 | 6.9; 4 | 9.2; 9 | 7.8; 6 |
| **Sales that failed;** with the warm-up | 0; 0 | 226; 226 | 0; 0 | 767; 960 |
| **A sale's p50; p99, ms** | 69; 166 | 71; 1,309 | 75; **1,890** | 72; 442 |
| The p99 in ordinary; hot shops | 143; 508 | 441; 6,758 | 991; 4,370 | 470; 347 |
| **The middle tenth:** for a free till; in its request, ms | 0; 68 | 0; 71 | 0; 74 | 0; 72 |
| **The slowest 1%:** for a free till; in its last request, ms | 344; 193 | 4,046; 236 | 3,479; 515 | 1,454; 643 |
| Their share in hot shops, which have a quarter of sales | 49% | 87% | 58% | 21% |
| Their share on the three worst tills' machines | 15% | 12% | 10% | 55% |
| **Mean waits,** ms on half of the machines; on 90%; on the last | | | | |
| For the shop's turn | 5; 11; 36 | 8; 17; 82 | 4; 20; 106 | 4; 8; 356 |
| Running the SQL | 0.4; 0.5; 1.7 | 0.5; 2.1; 10 | 0.8; 2.9; 8.9 | 0.5; 1.3; 21 |
| A commit, in its node | 69; 71; 104 | 73; 82; 151 | 73; 83; 151 | 71; 81; 487 |
| Of that, for the bucket | 51; 53; 59 | 51; 55; 90 | 52; 55; 66 | 51; 54; 61 |
| A commit's mean on edges that lost under 10%; on starved ones | 69; 104 | 73; 120 | 76; 116 | 71; 146 |
| **The cores of the idlest 90% of edges; of hubs,** % | | | | |
| Nodes computing | 15; 12 | 15; 11 | 16; 11 | 15; 11 |
| Nodes in the kernel | 4; 4 | 4; 4 | 5; 4 | 4; 4 |
| The generator | 7; 2 | 7; 2 | 7; 2 | 7; 2 |
| Other programs, mostly the tunnels | 18; 21 | 18; 21 | 17; 20 | 18; 21 |
| On disk | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Withheld | 4; 3 | 6; 3 | 8; 6 | 6; 4 |
| Idle | 52; 59 | 50; 60 | 47; 56 | 49; 58 |
| **The other 10% of edges:** withheld; nodes' threads ready without a core, % of the cores | 19; 45 | 29; 78 | 43; 128 | 40; 152 |
| Shops whose home moved, in the whole run | 32 | 383 | 42 | 315 |
| **Steps,** s until half; 90%; the last machine | | | | |
| Loading the shops | 13; 14; 16 | 12; 13; 14 | 13; 14; 15 | 11; 13; 17 |
| The audit | 7; 12; 14 | 6; 12; 15 | 9; 13; 21 | 12; 18; 42 |

## The answers

1. **0.8 failed no sale at the peak in four runs, but met the p99 in only two of them,** one in pages and one in SQL. The typical sale is within 1.2 to 1.3 times the limit, and most machines are half idle.
2. **The slowest sales waited for machines whose hosts withheld their CPU.** In 0.8's runs of pages, half of them began on three such machines.
   In SQL they were spread over the tills' machines, and waited for a free till. A hot shop needs a sale to take under 133 ms, and a commit alone took 116 on the starved edges. We read that as shops whose homes were there. The reports do not name a slow sale's home.
3. **Beyond the peak, hot volumes' turns give way first.** At twice the peak 99% of the failed sales were on hot volumes, while hubs and edges were about half idle. The count is too low for a lasting load, as the sales of the last 10 s could still be saved after the load had ended. SQL was not run beyond the peak.
4. **In SQL, 0.7 failed sales in both runs and 0.8 in neither. No gain in the p99 is shown.** It follows the hosts, which changed more between runs than the builds do, and 0.8 had both the best run and the worst. A batch costs the nodes the same CPU in both builds.

## What stands in the way

**In pages, the tills on starved machines.** Each edge has 1% of the sales, so three starved ones can fill the slowest 1% by themselves. The generator shares their cores.

**In SQL, homes that stay on starved machines.** In 0.8's second run the nine starved edges still ran 393 requests a second each, against 587 on those that lost under 10%. Those of their nodes that gave a shop away in or just before the timed part reported only 7 to 25% of lateness.
[Only a hot shop has a standby now](lost-zone-in-sql.md#changes), so a tenth as many shops move as in 0.7. That may be why ordinary shops had a p99 of 991 ms there, against 441 and 470 in 0.7, but that run also had the most starved edges. The next step is to starve a tenth of the nodes on one machine, and to run both rules in turn.

**Beyond the peak, the round trip to the sequencer.** [A popular page is serial at that round trip](turns.md#a-queue-that-drew-everybody-in), and a node's turn holds the pages of all its waiters. In the simulator too, only hot volumes slow down, and far less with short round trips. It fails no sale.
These are `peak steady --min-lanes 2 --warmup 6 --seconds 8` on 40 nodes and seed 0, with `Pace::rate` set by hand in `sim/src/peak/shops.rs`. No change to turns was tried.

| the rate on each volume | p99 on ordinary; hot; contended volumes, ms |
|---|---|
| The peak's, with `--late-links` | 102; 110; 224 |
| Twice that | 104; 196; 1,098 |
| Three times | 107; 1,038; 4,543 |
| Three times, with round trips of about 1 ms | 122; 180; 460 |
