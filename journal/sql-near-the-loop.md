# SQL near the loop, and side loops

## The problem

A sale in SQL put a thread to sleep five times, and the sleeps and the cold caches after them were the largest item of its CPU. An interactive sale has 9.5 requests, and took 2.5-2.9 ms.

## The roofline of an interactive sale

With a plain release build of `fa57f144` on eight cores, the sale A took 2.95 ms. The same sale in one request took 0.68. That, after A's other requests with nothing to do, took 2.49, though at 252 sales a second and not 586.
So the requests are most of the cost, and not their SQL. A request cannot do without a read, a write and a share of a sleep, which the profile puts at about 50 µs. Its statements run twice, once more in the replay.
That makes about 0.68 + 9.5 x 0.05 + 0.15 = **1.3 ms**, with HTTP, JSON and batons for free.

The same build showed where the rest goes:

| `--threads` | ms a sale | of which runs of SQL | sales a second |
|---|---|---|---|
| 8 | 2.69 | 0.97 | 633 |
| 2 | 1.80 | 0.53 | 614 |
| 1 | 1.66 | 0.46 | 549 |

Even the SQL itself takes twice as long when it is spread over eight threads. Tokio's pool spreads by design, and cannot be told to keep only two threads at work.

## The options

| design | result |
|---|---|
| All HTTP on the loop while it has time, as in a prototype | 0.85 for shops. But exports, feeds and large bodies ran there too, SQL could hold it for 0.2 s, and cold starts were slower. |
| Only short SQL on the loop, and the pool for what does not fit | It helps while all fits. A hot shop needs more than the loop has, so 60% of its work went to the pool, where each request now cost two wake-ups. |
| **The same, with side loops for what does not fit** | Kept. |
| Fewer threads by default | Not tried: feeds, exports and misses need them. |

## The design

A connection has a place on one of the node's loops, which also watches its socket. When a loop is over 80% busy, one connection in each 4 ms moves to the first loop that is under 65%. One moves back whenever an earlier loop is under that.
So a quiet node runs everything on one thread, and a busy one on as few as it needs. The pool takes over in bursts.

A task comes to a loop only by asking, anew for each request. These keep a loop from stalling:

| what | how |
|---|---|
| Anything but a pipeline of up to 32 KiB in HTTP/1 | never asks |
| A run that is long | is dropped after 2 ms, and starts again on a thread of its own |
| A missing page, a large value, a long search | drops the run at once, as before |
| A wait for a turn or a lock | is not made inside a run, as before |
| One row with slow matches, which neither loops nor allocates | SQLite now asks the clock at every 64th instruction or step of a match. The watchdog alone let it hold the loop for 123 ms. |
| A shop's first run, and the four after a slow one | stay on the pool, so a cold start opens its connections and parses its schemas there |
| A burst | After 3 ms of one round, further requests go to the pool. |
| Large answers, handshakes, requests to the bucket, searches of ids | leave the loop first |

Two things can still take some milliseconds there, once each: parsing a very large schema that has just changed, and freeing a large open transaction whose client has broken off. Neither was measured.

## A wrong guess

The first test of stalls passed even without the guards. It sent the long statement after the first short one that had run on the loop, and that run had usually been dropped there, which kept the next on the pool.

## Results

These are from a quiet machine of 32 cores. The build is `scripts/build-release` of `6ce7495b`, with the three shares read from the environment, so all its rows are one program. 0.6 is a plain release build.
**Each figure is one run.** No sale failed, and no audit found a wrong answer.

Shops are `--scenario stores --sql-over-http --rows --median-mib 2 --largest-mib 16 --hot-mib 32 --patience 10 --stores 3500 --warmup 25 --seconds 15`. A is `benches/transactions/main.js --unpolled --seconds 5 A`.

| | shops: µs; p99 | A: ms; a second; p99 | A with 150 tills: ms; a second |
|---|---|---|---|
| Target | 820; 94 | 1.5; 550; 120 | |
| 0.6 | 1,195; 101.5 | | |
| The profile alone, with no SQL on any loop | 994; 92.9 | 2.04; 616; 100 | 2.67; 1,468 |
| Moving from 60% to 45% | | 1.54; 626; 100 | |
| **From 80% to 65%, as released** | **859; 95.0** | **1.50; 592; 105** | **2.37; 1,371** |
| From 92% to 82%, with the pool at 99% | 820; 97.2 | 1.21; 622; 106 | 1.94; 1,409 |
| No side loops, with the pool at 80% | | 1.29; 598; 108 | |

So the loops by themselves gain 14% for shops and 26% for A, and add 2 ms to the shops' p99. Tighter packing trades 2 ms more for another 5%. No row meets both of the shops' targets.
The row without loops used a profile that was trained with them. During the released row, the machine's cores waited 68 s for their host, against 3-8 s in the others.

**Side loops have not shown their worth on this build.** With 40 tills, A nearly fits the loop, and did better without them. They are for larger loads, on which [later runs](cpu-of-an-interactive-sale.md#the-loops-shares) gave mixed results.
With `batch` at 0.39 ms, A's roofline on this build is about 1.0 ms, and `batch-and-trips` took 1.42 at 212 sales a second.

| pages, on the same build | µs | a second | p99 |
|---|---|---|---|
| `--scale 1 --warmup 30 --seconds 15` | 167, against 155 | 59,897 | 79.2 |
| `--scale 1.75 --pages 64`, with the same times | 169 | 93,572 of 105,000 | 14 s |

The second came into its timed part with a backlog, and the longest waits fell from 19 s to 8 s there. Its cores waited 118 s for their host. What made that backlog was not traced, and 0.6 was not run beside either.

Cold starts were compared only in two pairs on a busy machine, with a slower build of this design beside a plain one without it. The longest waits were 3.4 s against 3.1, and 2.3 s against 2.9.

## What stands in the way

The rest is flat. These shares are from `perf`, on a build without link-time optimisation or a profile:

| | A | shops |
|---|---|---|
| Runs of SQLite, with the replay | 30% | 26% |
| Writes to sockets | 11% | 6% |
| The lock and the work of the scheduler of transactions | 8% | |
| Decoding the rows of a commit | | 12% |
| Decoding requests | 5% | 3% |
| Reading pages again after a new snapshot | 2.5% | 2% |
| Compiling statements | 2% | |

So keeping SQLite's cache across snapshots could gain 2.5% at most, and was not built. With 150 tills, runs of SQL take three times as long as with 40. That points to the locks that they share, and is the next thing to measure.

