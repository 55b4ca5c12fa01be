# Late feeds go at the pace that sales allow

## The problem

When 6,000 subscribers return at the peak, sales wait for a core. [The last attempt](spare-cores.md) paced work by estimates of its cost, and either let too much through or starved the feeds.

All full runs here are `fencepost bench --scenario stampede --scale 1 --warmup 15 --seconds 4` on 32 quiet cores of an AMD EPYC, without link-time optimisation. Each figure is one run.
The subscribers, the tills and the store share those cores with the nodes. No sale failed, and every run that reached its audit had no wrong answer.

## Where the time goes

Sales alone take about 17 cores. Subscribers have missed 21 million events, and 350,000 more come each second.
A study put the least cost of an event at 1.6 µs on the nodes and 1.6 in the subscriber. Unpaced, catching up took about 12 more cores for 20 s, or 8 to 9 µs an event. The subscribers' own threads were 3.5 of those cores.

Profiles at a fifth of the scale, and reading the code, showed three costs that no feed needs:

| cost | change |
|---|---|
| The log was read ahead for each hot volume, by up to 42 MB and outside any pace. The decoded blocks filled the block cache, and clearing new memory was 30% of the background threads' time. | While feeds queue, nothing is read ahead, and young blocks pass through the small cache. Clearing was then 4%, in a profile on fewer nodes. |
| A quiet volume's minute lies in many tiny blocks, and each woke a background thread. Waking and sleeping were a fifth of the pool's time. | Such a feed decodes up to 16 KiB on its own task. We did not measure that by itself. |
| The first reads each bring a chunk of 4 MiB into new memory, 24 at once on a node. That is over before any control can act. | Six at once. The first second's p99 fell from 406 ms to 107. |

## The design

`engine/src/feeds/pace.rs` gives turns at a rate in commits a second. Every 5 ms it measures how late its timer was, and how long a task takes to the loop and back. The rate rises while that is under 1.3 ms, and falls while it is over.
A feed pays before it reads, so nothing that was fetched has to wait. No thread changes its class, so no sale waits for a lock that a demoted thread holds. The simulator runs the same code.

The floor is 30,000 commits a second. At the peak a node's feeds get 44,000 new ones, so over the first minute of a queue the floor grows by what the waiting feeds' volumes commit.
[An early release](catch-up-reads.md#a-cheaper-cold-node) had such a pace, with a floor of 64,000.
Turns go by their finish times, as in self-clocked fair queueing, and each waits only for its own cost. A volume that lacks at most four commits needs none.
[Decoding rows and long batches](worst-day.md#four-causes) take turns too.

## Measurements

With `--no-restart`. The usual p99 is 84 to 100 ms. The targets are twice that, and 30 s.

| design | chained turns | p99 while catching up, ms | level after, s |
|---|---|---|---|
| No pace | no | 6,500 to 9,000, [earlier](bounded-queue.md#measurements) | 11 to 12 |
| No pace | yes | 3,224 | 19.7 |
| A limit on the commits being read at once, for a delay of 2 ms | yes | 1,485 | 20.3 |
| A rate, for 2 ms | yes | 429 | 34.5 |
| A rate, for 1 ms | no | 324 | 47.5 |
| A rate, for 1 ms | yes | 152 | 54.2 |
| That, and the first two changes above | no | 647 | 44.3 |
| The same | yes | 353; 152 | 56.9; 42.4 |
| The same, for 1.3 ms | yes | 200 | 29.0 |
| **That, and six chunks at once** | yes | **132** | **32.9** |

The last row made all large reads of feeds count four times, where the product does so only for chunks. The product's very commit has not run at this scale.
In the runs for 1 ms with chained turns, only the first two or three seconds had a p99 over 170 ms. Without chained turns, the five contended pages are 2.5% of all sales, and their wait is the p99. The longest was 3.4 s.

**The limit on reads at once lost.** Once the segments are in memory a read takes milliseconds, so even its floor let 4 cores' worth through to the subscribers. A floor that is safe then would crawl on a cold bucket.
[The patch](patches/late-reads-at-once.patch) applies to 4e8c2c22. `X_WINDOW=0.1 X_FLOOR=20000` chooses that design in it. Threads of the idle class were not built again.

**Under a quota.** One node had 1.5 cores in a cgroup, at `--scale 0.1 --behind 40`, with chained turns and a delay of 1 ms. The p99 was 85 ms against the usual 82, and subscribers were level in 5.8 s. Without the pace it was 489 ms and 4.1 s.

**In the simulator,** a node with a quarter of a core has a longest sale of 0.4 s while subscribers catch up. A node that is always late brought them level in 11 s, but the test saw that only after 60 s.
A feed counted as current only if no commit was waiting at the very moment of its tick. It now delivers what has just come, and looks again.

## A restart of all nodes

| with chained turns | the longest wait | the backlog ends | level |
|---|---|---|---|
| A rate for 2 ms, without the three changes | 11.4 s | 69 s | 71 s |
| For 1 ms with a floor of 10,000, and the first two changes | the worst second's p99 was 10.1 s | about 35 s | not in the 100 s until it was stopped |

The host withheld much CPU late in the second run. **The target of 30 s for the backlog is missed.** For the first 9 s the nodes take their lanes and load their pages on full cores, and save a third of what comes.
The rest then drains at 70,000 to 87,000 sales a second against 60,000 new ones, even with feeds nearly stopped. So the start has to get cheaper. A node cannot see its clients' backlog, and so feeds do not give way to that as such.

Two later runs had chained turns, the present pace and `--warmup 15 --seconds 3`. They were stopped about 30 s after the kill, with no sale failed. Each saved 74,000 to 86,000 sales a second from the twelfth second on, with 25 cores busy.

| the client's lead | the worst second's p99 | sales that still waited |
|---|---|---|
| 150 ms | 9.3 s | 76,000 after 29 s, and 38,000 after 32 |
| 200 ms | 10.8 s | 59,000 after 29 s, and draining more slowly |

So a longer lead (`client/src/starts/replay.rs`) gains little, and lengthens the longest wait. It stays at 150 ms.

## Pages past capacity

`--scenario overload --scale 0.15 --pages 64 --nodes 2 --threads 4 --patience 10 --warmup 4 --seconds 60`, pinned to two cores for each part, ran only on a crowded machine. Capacity was not measured there.
At 54,800 sales a second it saved 15,800, with a worst second of 11,700. At 109,800 it saved 11,300, and some seconds next to nothing, while the tills' two threads were full. Feeds' p99 was 24 and 31 ms.
[On quiet cores](bounded-queue.md#measurements) neither happened. So a client whose own thread is full with refusing can still starve its sales.

## What it costs

A lone replay begins at the floor, and its rate doubles about every half second. On a full machine it stays slow: 30,000 commits a second, or about 900 quiet volumes.

## Rows on a core that stays full

An independent record of the promises, by a model, kept an edge's one core full with 300 tills that never paused, at 2,500 sales a second on four shops. Current subscribers stayed current, and late feeds of pages became level.
Twelve late subscribers of rows never waited over 18 s for a commit, but their backlog grew from 254,000 commits to 980,000 in 180 s. Their decoder ran for under 8% of the time.
So the floor of the rate is not enough there. By the code, it grows only by the feeds that wait at that moment, and starts again whenever none does. A feed waits in turn for its read and for its decoder, so the two are seldom counted together.
[The worst day](worst-day.md#what-stands-in-the-way) seemed to meet the same.

The floor now remembers for 4 s how fast the backlogs grow, and the time for which feeds have queued runs down in place of starting again. A test on a paused clock holds that. The run above was not repeated.

## What rows and batches count as

The floor is meant to take a quarter of a core, at 8 µs for each commit that it counts. With [kept rows](kept-rows.md), a profile of the worst day at 280 shops gave about 20 µs for an event of rows, which counted as 1.4 commits.
A batch of 2,000 prices took the nodes 36 ms there, and 68 ms at full size, and counted as 32. So on full cores the floor took two to three times its share from the sales. Both now count twice as much.

A lower floor for all feeds was rejected by arithmetic. A node that is late for other reasons would take over 45 s for the backlog that the simulator's test allows 40.
