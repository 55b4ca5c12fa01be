# Where the time goes at full size

## The questions

One machine cannot run 400 nodes at the peak, and its loopback has no delay. Earlier runs on 400 nodes gave a p99 and the busy cores, but not what a sale waited for. So these are left for many machines:

1. At the peak, where does the time of a typical sale go, and that of the slowest 1%? How far is each from the least that the bucket and the network allow?
2. Which machines have the slow sales, and why?
3. What gives way first past the peak, and when the whole chain sells in SQL?

The smallest fleet that answers them is the one in the requirements: [the large layout](../docs/benchmark.md#a-fleet-of-machines).

## The table

These are three runs of c8d948f0 with the counters of 360d34c9, as a plain release build, on one set of 248 virtual machines with 624 cores. They cost 138 core-hours. `scripts/fleet report --breakdown` gives the figures.
Each run had `--scale 1 --patience 10`, a bucket of 20-80 ms, and 45 to 50 s of warm-up. No answer was wrong, and every volume was audited.

**It was a bad day, and that made it a hard test.** The hosts withheld 11 to 15% of the CPU, where 0.5's figures had 4 to 6%. So these runs cannot be compared with those.
The second run left out the ten hubs that had lost most in the first. Five of them served as edges, so it still had 400 nodes. The third had `--scenario stores --sql-over-http --rows --median-mib 2 --largest-mib 16 --hot-mib 32`.

| | pages, 60 s | pages on 22 chosen hubs, 45 s | SQL in batches, 45 s |
|---|---|---|---|
| **How long a sale took,** p50; p99, ms | 76; 3,512 | 79; 1,510 | 119; over 1% failed |
| The limit, p50; p99 | 55; 88 | 55; 88 | 57; 90 |
| Sales that failed | 18,398 | 14,371 | 140,247 |
| **The middle tenth of sales,** ms | | | |
| The generator, and the way between its parts | 3.0 | 3.8 | 1.2, and the way is not told apart |
| Waiting to start, and reading | 1.7 | 1.9 | |
| Running again after conflicts | 0.7 | 0.8 | |
| Committing | 70.5 | 72.4 | 112 for all |
| **The slowest 1% of saved sales,** ms | | | |
| The generator, and the way between its parts | 10 | 27 | 3 |
| Waiting to start, and reading | 2,604 | 1,112 | |
| Running again after conflicts | 1,167 | 456 | |
| Committing | 232 | 182 | 11,038 for all |
| On hot volumes, which have a quarter of all sales | 62% | 71% | 26% |
| **A commit's mean wait,** ms | | | |
| For its slot to start | 7.8 | 7.2 | 9.4 |
| For the bucket | 56.4 | 53.9 | 62.7 |
| Between its node and the sequencer, and for earlier commits | 15.4 | 12.0 | 108 |
| The mean for the bucket on half of the sequencers; on 90%; on the last | 53; 109; 219 | 53; 55; 69 | 56; 109; 147 |
| The mean for a whole commit on half of the machines; 90%; the last | 78; 86; 149 | 70; 81; 135 | 171; 217; 740 |
| **The cores of the idlest 90% of edges; of hubs,** % | | | |
| Nodes computing | 7; 6 | 7; 8 | 19; 13 |
| Nodes in the kernel, which is mostly sending and waking | 5; 4 | 5; 4 | 7; 5 |
| The generator | 7; 2 | 7; 2 | 9; 2 |
| Other programs, which is mostly the network's tunnels | 22; 21 | 21; 25 | 25; 22 |
| On disk | 0; 0 | 0; 0 | 0; 0 |
| Withheld by the host | 8; 11 | 13; 11 | 11; 13 |
| Idle, waiting for the bucket or for sales | 51; 56 | 48; 51 | 30; 45 |
| **The other 10%:** withheld, of edges; of hubs | 42; 49 | 49; 15 | 43; 50 |
| **The steps of a run,** s until half; 90%; the last machine | | | |
| Starting the edges | 1.3; 2.0; 2.6 | 1.3; 2.2; 2.4 | 1.4; 2.0; 2.6 |
| Loading the volumes | 35; 37; 39 | 30; 33; 34 | 17; 18; 27 |
| The audit | 7.6; 8.7; 12.3 | 4.5; 5.6; 8.0 | 13; 24; 63 |

### How the limit is counted

A commit needs two round trips of the network, of 2 ms each, and one put. The lanes started a slot every 13.8 ms, and a commit is saved by the first of eight slots that carry it.
Drawing puts evenly from 20-80 ms under that rule gives a p50 of 51 ms and a p99 of 84. SQL adds a hop to the shop's home.
That limit is the bill's, and not the hardware's. A slot every 7 ms would give 43 and 71, and one every 2 ms would give 33 and 55, for twice and seven times the puts.

## What it shows

**The typical sale is within 1.45 times the limit, and the machines mostly wait for the bucket.** Fencepost's own computing is 12% of an edge's cores, so making it faster would not shorten a sale in pages.
What is left above the limit is two hops of 6 to 7 ms each, through tunnels on busy hosts.

**The tail is 17 to 40 times the limit, and that is where to work.** The slowest sales spent two thirds of their time waiting to start, and at most a tenth committing. They were spread over nearly all tills' machines, as the worst of those had only 2 to 6% of them. So they mostly waited for other machines.

- In the first run, three lanes sat on hubs that lost 36 to 48% of their CPU. Each rationed, and so refused sales. They stayed for 27 to 37 s, while four hubs that lost under 7% had no lane. New lanes go to hubs in the order of their names, and each hub past the third that is shunned needs 8 s more evidence.
- One of those four had been shunned in the warm-up, which lasts for six hours.
- Choosing the hubs by hand did not cure it. Slow spells go round: in the second run one hub began to ration at second 34, and its lane refused 14,371 sales in the 10 s until its shards were moved.

So the remedy for the failures is to move a slow hub's work sooner, and to where there is time for it.

That is not the whole tail. Before its lane rationed, the second run already had a p99 of 0.5 to 1.9 s in each second without the contended volumes. Hot volumes had most of those sales.
Their writers take turns, and each turn is a round trip to one of 40 nodes, so one starved edge holds up the rest. That is our reading, and no run has set it apart.

**In SQL the edges were busy.** Nodes' threads stood ready without a core for 89% of the cores' time, and a commit took 180 ms in its node against 72 at the sequencer. There each machine needs less to do, and a home must not stay on a starved one.

We did not go past the peak. These machines already failed sales at it, so a higher load would have shown their hosts' limit and not Fencepost's.

## After the change to the planner

[Lanes now leave a starved hub in three looks](bugs/lanes-stay-on-starved-hubs.md). The simulator's starved hub is our own guess at one, and no process on one machine loses its CPU to a host.
So one question is left for the same layout: on the same machines, in turn with the old build, does the peak now fail fewer sales?

It does. These four runs of 60 s were made in this order, on another set of machines, for 155 core-hours. *Before* is the build of the first table, and *after* is 6a10b517, which also has unrelated changes to SQL.
Both had the later build's generator. No answer was wrong, and every volume was audited. The hosts withheld 1 to 2 points less in each later run of a pair, which favours the change.

| | before | after | before | after |
|---|---|---|---|---|
| CPU that the hosts withheld, % | 13.5 | 12.3 | 16.0 | 13.9 |
| **Sales that failed** | 23,687 | 0 | 19,534 | 191 |
| The same with the warm-up of 40 s | 85,327 | 280 | 124,993 | 193 |
| **A sale's p50; p99, ms,** against a limit of 55; 88 | 79; 2,165 | 75; 618 | 80; 1,609 | 77; 652 |
| The slowest 1%: waiting to start and reading; running again; committing, ms | 1,345; 608; 212 | 624; 282; 180 | 1,102; 517; 202 | 665; 321; 173 |
| The mean wait for the bucket on half of the sequencers; 90%; the last, ms | 54; 81; 95 | 52; 62; 80 | 54; 89; 162 | 54; 69; 91 |
| The idlest 90% of edges: nodes computing; in the kernel; idle, % | 7; 5; 49 | 7; 5; 51 | 7; 5; 47 | 7; 5; 49 |
| Lanes that changed hubs; shards that moved | 6; 9 | 3; 12 | 5; 15 | 6; 0 |

### What stands in the way

The p99 is still seven times the limit. The slowest sales still wait mostly to start, and half to two thirds of them are on hot volumes.
A transaction that had lost a conflict waited 25 to 31 ms for its next turn on average, and about 200 ms on the worst machine. In both runs the two worst machines had 11 to 16% of the slowest sales, and had lost 30 to 64% of their CPU.

So a tenth of the edges are starved, and each hot volume has writers on 40 nodes. We read that as a starved edge holding a turn that the others wait for.
The next step is to measure how long each node holds its turns, and to let a slow holder give way. Rationing on a starved hub is [the other thing left](bugs/lanes-stay-on-starved-hubs.md#what-is-left). SQL was not run again.
