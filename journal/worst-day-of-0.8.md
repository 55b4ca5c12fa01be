# Where the time of the worst day goes

## Method

`fencepost bench --scenario worst-day --seconds 15` has 2,500 shops, of which nine are hot, 10,700 sales a second and eight nodes. All builds were plain `cargo build --release`, on one machine with 32 virtual cores of an AMD EPYC and nothing else running.
In each comparison, the later build's generator drove both sets of nodes. Every shop was audited in every run, and no answer was wrong.

The day has three forms: batches (`--interactive no`), interactive sales under a plain `BEGIN` (`--deferred`), and those under `BEGIN IMMEDIATE`. Times are in milliseconds.

## The limit

A commit is saved by the first of the slots that carry it. With puts of 20-80 ms that gives [a p50 of 51 and a p99 of 84](where-the-time-goes.md#how-the-limit-is-counted), and loopback adds almost nothing.

A hot shop has 40 tills for 300 sales a second, so it keeps up only while a sale keeps its till for under 133 ms. The commit takes about 60 of those.
Ids rise with the commits, so a sale commits after all that drew an id before it. It therefore lasts about as long as the longest basket, which has 17 requests before its `COMMIT`. That leaves **4.3 ms for a request**, and nothing for working off a backlog.

## Before

*0.7* is bd66b6d9, and *before* is eab9980c, which has exact locks and none of the work on speed. Each column is one run.

| | batches, before | plain `BEGIN`, 0.7 | plain `BEGIN`, before |
|---|---|---|---|
| **Sales that failed,** on hot shops; on others | 0; 0 | 832,144; 54,537 | 836,510; 1,323 |
| The hot shops' p50; p99 in the usual phase | 62; 97 | most failed | a third failed |
| The other shops' p50; p99 there | 62; 97 | 72; 236 | 72; 178 |
| The other shops' p99 in the push; the return; the heal | 104; 105; 179 | 1,205; 718; over 1% failed | 229; 312; 1,705 |
| The longest wait at a healthy till in the cut | 6,778 | 90,637 failed | 69,696 failed |
| **A hot sale in the usual phase,** on average | | | |
| In the queue for a free till | 0 | 8,960 | 7,040 |
| In its requests before `COMMIT` | | 82 | 63 |
| In its last request | 62 | 103 | 124 |
| **Transactions that were waiting,** on average, of the hot shops' 360 | | | |
| For the order of their ids | 0 | 94 | 91 |
| For locks; at the gate; for ids | 0 | 7.4; 0.1; 0.1 | 0; 0; 0.1 |
| **Cores** in the usual phase: nodes; generator; bucket | 11.8; 3.2; 0.2 | 21.7; 5.3; 0.3 | 21.6; 5.4; 0.2 |
| The nodes' cores in the push; the return; the cut | 19.5; 20.1; 16.1 | 22.6; 22.7; 25.3 | 22.5; 23.0; 23.3 |
| The machine was busy, over the whole day | 64% | 87% | 87% |
| Seconds of the push; until subscribers were level | 22; 76 | 45; 133 | 44; 153 |

**A hot shop's own chain of waits is the limit, and the full cores are what makes it long.** A request took 7.4 ms where 4.3 are allowed. So a sale kept its till for 187 ms, and a shop made about 215 a second of its 300.
A quarter of the tills were waiting for a longer basket ahead of them, and none for a lock. The rest of the wait is in the shop's own queue for tills, which no node sees. Once that is 10 s long, every sale is saved too late.

Interactive sales add about 10 cores for about 2,750 sales a second, so one costs the nodes about 4.6 ms, against 1.1 for a batch.
With batches the machine has room, and what was left is the tail of the cut and of the zone's return.
