# A slow or frozen part of the store

On 400 machines, one of the store's 16 stopped answering, and the cluster made almost no commit for 100 s. The simulator showed a part
of that: with one machine of four frozen for 10 s, two nearly full lanes made 779 commits a second of 2,400, and 28% of the sales failed.

| cause | now |
|---|---|
| Slots carried nothing once links or puts were slow, so one hung key blocked its lane. | At most one slot passes a batch by. |
| A batch with no commit after it had no carrier. An idle lane's lease hung on the key of its next slot. | Slots start with an empty batch, to carry a late one or to get past that key. |
| A write of the manifest that hung for 6 s ended the lane, which nobody could then claim. | The same bytes are sent again while the lane sells. |
| Hung puts took all the places of a flush, and failed it. | Shards start by the clock, and an overdue segment gets a new key. |
| Every call sent a copy each second, whatever the others did. A copy that was dropped closed its connection. | One budget for repeats. Dropped requests run on. |

Figures are single simulated runs of seed 0 on the `tiny` layout, unless they say otherwise. Times are p50; p99 of ordinary volumes, in ms.

## What to carry

One lane of 2,700 commits a second, with relays: `peak steady --scale 0.045 --warmup 9 --seconds 20`, with the planner switched off.
MB/s is all that the sequencer sent.

| a slot carries | usual store | `--tail` | MB/s | slots that hold a hung batch |
|---|---|---|---|---|
| nothing | 69; 104 | 71; 153 | 12.7 | 1 |
| the last batch | 61; 97 | 60; 98 | 13.6 | 2 |
| the last two | 59; 97 | 58; 95 | 15.2 | 3 |
| the last three | 59; 96 | 59; 94 | 15.8 | 4 |
| **all that are not durable** | 60; 95 | 58; 96 | 16.1 | 8 |
| only late ones, with two slots in flight | 79; 138 | not run | 13.2 | 7 |

One carried batch gives nearly all the speed, for 15% fewer bytes. But a put is known to be late only after about 90 ms, and by then
six of the seven slots that can reach it have left. Carrying the young ones and the late ones therefore leaves a hung batch three
holders, and with a quarter of the keys frozen one batch in 64 would stop its lane. A slot holds an unbroken run of batches, so it cannot carry
only the oldest either. The old batches cost little, as most are durable by then. So a slot carries them all.

## On a full link

Copies feed a queue: the longer a batch waits, the more slots carry it. `Room` halved the number carried, which is what let one key block a lane.
Two rules without that flaw replace it.

**While the lane is congested, only late batches are carried.** One slot may pass a batch by, and the next waits until that batch is durable or late.
The same rule covers batches that are too large to carry. On a link of 14 MB/s, of about 54,000 sales:

| | failed |
|---|---|
| Carry all, with longer gaps | 8,416 |
| Three slots may pass a batch | 3,984 |
| **One may** | 997 |

We first let four pass. With a quarter of the keys frozen, a run of them then stopped a lane in one seed of two. So did two.
The price is the last row of the first table, also when the congestion is a false alarm.

**A queue that only puts show lengthens the gap between slots**, by up to 100 ms. That is the case of a thin path to the store beside a quick
local network. We imitated it by hiding the links' delay from a lane on a link of 17 MB/s.

| | time | failed |
|---|---|---|
| No rule | 1,116; 3,477 | 1,760 |
| Count it as congestion | 451; 1,534 | 115 |
| **Lengthen the gap** | 232; 1,346 | 0 |

Our first design had this rule alone. It got 0.74 of a full link's commits through, against the test's 0.9. Adding the links' delay to the gap,
or counting 15 ms of it as congestion, changed the p99 by about a tenth at most on a link of 20 MB/s, and failed more sales on one of 14.

## The gap, the flush and the deletes

| gap | time | commits a write |
|---|---|---|
| 10 ms | 55; 91 | 27.6 |
| 12 ms | 57; 93 | 30.8 |
| **14 ms** | 60; 95 | 34.9 |
| 18 ms | 63; 103 | 42.7 |

That lane flushes 64 shards. With three it would make about 37 commits a write, by arithmetic. So 14 ms is the shortest gap that gives 35 on 22 lanes, and no
rhythm of flushes matters much: they are 3% of the writes. With a tail and quiet hosts, the p99 is 92 at 14 ms and 86 at 10.

400 real nodes on 22 lanes made 32.8. A sixth of their writes were deletes, since a bulk delete goes to each of the stand-in's 32 machines. A lane now gathers its
garbage for 10 s. On S3 that saves little.

A flush that starts all its shards at once gave a p99 of 161, and one that spreads them over 0.5 s gave 95. The simulator charges a flush's bytes, but not
its compression, which real nodes do at a lower priority. With 0.5 s, the p99 five seconds after a freeze was still over 1.25 times the usual one in two seeds of
three, on lanes of 32 shards. A quarter of the time between flushes met that in all three. It was not kept, as it also delays small flushes by up to 2 s.

## One budget for repeats

Lateness and throttling each had a budget, and overdue copies and retries after errors had none. A budget of a tenth of all answers is
three times the whole load of one machine in 32. So now a success earns only a twentieth of a repeat, and a repeat that brings the answer is paid back
with one more. Scattered faults then cost nothing, and a frozen machine gets few repeats. Time earns four a second, or nothing would notice the end of an outage.

At first the overdue calls polled the budget, and 128 dead connections took over 100 ms more to replace. A repaid repeat now wakes them.

Running each request on a task of its own changed their order, and so showed an old flaw. A contender that woke to find its slots collected
fenced the log's new end, and deposed a sequencer that was working. It now gives up.

## Results

| one machine frozen for 10 s | before it | meanwhile | failed |
|---|---|---|---|
| one of 4, `peak frozen-store --warmup 9` | 65; 114 | 72; 144 | 0 |
| one of 4, with `--hub-mb-s 30 --min-lanes 2 --warmup 12`, seeds 0-2 | 60; 95-100 | 64-67; 121-139 | 0 |
| one of 32, 400 real nodes at 60,000 a second: p99 of all but contended volumes | 337 | 375-383 | 0 |

The second row has the load of the run at the top. Relays have since halved its bytes, so its links are no longer nearly full. With full links,
it saved 2,250-2,400 a second in two seeds and under 1% failed, but the p99 of ordinary volumes was 1.1-1.9 s.

## Mechanisms

Removed: `Room`, the budgets for lateness and for throttling, and the limits on a flush's puts in flight.
Added: empty slots, the limit of one pass, the longer gap, the one budget, requests that run on, the spread of a flush, and new keys for segments.

## What is left

- Eight frozen slots in a row stop a lane until they thaw. With a quarter of the keys frozen for 10 s, that is about one lane in 100.
- A lane cannot be taken while its manifest or a slot of its fences is frozen. A move waits for the manifests of both lanes, with its shards closed.
- A page that is in no cache waits for its segment.
- What kept the real machine slow was never found, and the simulator does not show it. The budget and the kept connections are aimed at the suspects.
