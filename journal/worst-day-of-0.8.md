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

## After

These are of ca407a42, on another machine of the same kind. They ran in this order: batches, plain `BEGIN`, batches twice, `BEGIN IMMEDIATE`. A run of one minute came first, and was stopped before the push.
The host withheld 1.2% of the CPU in the last run, and none in the others. Semicolons separate the three runs with batches.

| | batches | plain `BEGIN` | `BEGIN IMMEDIATE` |
|---|---|---|---|
| **Sales that failed** on hot shops | 0; 0; 0 | 658,692 | 539,095 |
| On the others | 0; 0; 0 | 0 | 0 |
| **The hot shops' p99** in the usual phase | 98; 98; 97 | a tenth failed | all failed |
| In the push | 107; 106; 106 | most failed | all failed |
| While subscribers are away | 99; 96; 97 | most failed | most failed |
| In their return | 109; 104; 104 | most failed | most failed |
| In the cut | 3,670; 2,388; 2,351 | most failed | most failed |
| In the heal | 163; 321; 187 | two fifths failed | most failed |
| **The other shops' p99** in the usual phase | 97; 97; 97 | 171 | 145 |
| In the push | 104; 103; 103 | 194 | 157 |
| While subscribers are away | 97; 96; 96 | 165 | 131 |
| In their return | 104; 101; 101 | 205 | 162 |
| In the cut | 3,424; 2,760; 2,572 | 3,483 | 3,412 |
| In the heal | 140; 124; 117 | 336 | 199 |
| **All shops' p99** in the usual phase | 97; 97; 97 | | |
| In the push | 105; 103; 104 | | |
| While subscribers are away | 98; 96; 96 | | |
| In their return | 106; 102; 102 | | |
| In the heal | 149; 151; 130 | | |
| **Healthy tills in the cut:** p99 | 3,133; 1,911; 1,696 | 69,730 failed | 69,007 failed |
| Their longest wait | 4,487; 3,045; 3,138 | | |
| The longest wait at any till | 5,990; 4,629; 4,560 | | |
| **A hot sale in the usual phase,** on average | | | none was saved in time |
| In the queue for a free till | 0; 0; 0 | 6,675 | |
| In its requests before `COMMIT` | | 59 | |
| In its last request | 64; 64; 63 | 117 | |
| **Transactions that were waiting,** on average, of the hot shops' 360 | | | |
| For the order of their ids | 0; 0; 0 | 92 | 18 |
| For locks | 0; 0; 0 | 0 | 217 |
| **Cores** in the usual phase: nodes | 11.4; 11.7; 10.9 | 21.2 | 18.2 |
| The generator | 3.2; 3.2; 3.0 | 5.6 | 4.9 |
| The nodes' cores in the push | 18.4; 17.3; 17.3 | 22.2 | 19.3 |
| In the return | 17.5; 17.0; 17.5 | 21.7 | 19.8 |
| In the cut | 15.1; 14.7; 14.7 | 22.7 | 20.4 |
| The machine was busy, over the whole day | 56%; 55%; 55% | 87% | 75% |
| Seconds of the push | 20; 17; 18 | 62 | 53 |
| Seconds until subscribers were level | 28; 30; 28 | 74 | 18 |

Hot shops' failures count the six phases, whose length varies. So their fall from 836,510 is no gain: the day was shorter.

One run with batches on the earlier af82fe8a failed no sale either. Its p99 was 95 to 104 before the cut, and 201 in the heal, where the hot shops' was 275. Its longest wait at a healthy till was 4,296.
Under a plain `BEGIN`, that build failed nearly all hot sales, and 79 others, all in the cut.

### The targets

| target | batches | interactive sales |
|---|---|---|
| No sale fails | Met in three runs of three | **Missed** in both forms. Only hot shops failed sales. |
| A p99 of 150 ms in each phase without the cut | Met in two runs. **Missed** by 1 ms in one heal. Taken alone, hot shops miss it in all three heals. | **Missed.** Under a plain `BEGIN`, the other shops miss it too. |
| No wait over 3 s at a healthy till | **Missed** in all three, by 45 ms to 1.5 s | **Missed** |
| 2 ms of the nodes' CPU for an interactive sale | | **Missed,** at about 4.5 ms |

The last figure charges a batch 1.05 ms, and the rest of the 21.2 cores to about 3,100 interactive sales a second.
The other targets have their own entries: [three times capacity](three-times-capacity.md), [untuned applications](untuned-applications.md#after-the-work-on-speed), [a restart of all nodes](restart-of-0.8.md), [the peak on one machine](cost-of-0.8.md), and [400 nodes](fleet-of-0.8.md).

### What stands in the way

- **Under a plain `BEGIN`, the machine is full.** A hot sale keeps its till for 176 ms, where it kept it for 187 and may for 133. [Over nine tenths of a request is spent in queues](cost-of-a-sale.md), most of it between the nodes, and the profile has nothing large left.
  That entry also has a build with a profile, which about keeps up in the usual phase, and a later change that gains 2-5%. Neither has run the whole day.
- **Under `BEGIN IMMEDIATE`, the best seller's row is the limit.** Three fifths of the hot shops' tills wait for a lock, while a quarter of the machine is idle.
- **With batches, it is the first seconds of the cut.** In those that we sampled, the nodes took 22 to 25 cores, and read the bucket over 3,000 times a second. So they were loading the lost zone's shops. The backlog was gone within about 12 s.
  The heal's slow sales come in its first seconds. We did not trace them.
