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

