# Concurrent transactions beside other writers, and by default

## The problem

[Concurrent transactions](concurrent-transactions.md) keep their locks and their order in one node's memory. Any other writer ignores them: a serial transaction, a migration, the extension, or a second node.
No answer was wrong for that, but sales failed. [A check](check-of-concurrent-sql.md) saw 10% to 88% of them fail in a small shop whose tills used three nodes, where 0.6 fails none. So they could not be the default.

## A reservation

The node *reserves* the volume at its sequencer. That keeps all other writers waiting, as a turn on all pages does. The node's own commits take turns inside it, which pass the queue.

| option | why not |
|---|---|
| Hold one ordinary turn, and seat each commit in it | A turn keeps all its commits in memory, on the node and in the sequencer, and its durable LSN never moves. Exchanging it for a new one needs a new message anyway, or another writer gets in between. |
| Have the sequencer tell the node when somebody waits | The node must renew its reservation anyway, so the answer to that says it. At one question in 20 ms, another writer waits 10 ms longer on average. |
| Ids 64 apart, as the prototype tried | The extension would still ignore locks and times. |
| Send all SQL to one home, however small the shop | That is done too, once a node reserves. But it does nothing for the extension, or while a home moves. |

Safety still rests on the replay alone. When a reservation is lost, or 0.5 s pass without news of it, each transaction's next statement waits for a new one.

`Admission`, in `crates/concurrency`, has the rules:

- **A transaction is admitted before its first lock or place,** and no sooner. So a reader or a lone `BEGIN IMMEDIATE` keeps nobody waiting.
- **When another writer waits,** the node admits no more. It releases the volume once each admitted transaction has sent its commit, ended or fallen silent. It then queues again, and admits all who came meanwhile, even if somebody waits again. So each side gets one go in each round.
- **A new reservation opens only when the tip under it is saved,** and a transaction on an older snapshot moves on. Otherwise it would draw an id that the other writer has just used.
- **One that was admitted before gets in even while the node hands over.** It may hold a lock that the others wait for, and they are what it would wait for.
- **Batches join while an interactive transaction is there.** As other writers they would cause one handover after another. Alone they keep no reservation alive, and run as before.
- **A change of the schema steps out,** as does a batch that leaves a transaction open. It waits as another writer, if it has been told nothing under a lock. One that has stays inside, and can fail open sales whose results it changes.

## When a shop goes concurrent

A transaction is concurrent if another writer of its shop is under way on the node, or two were in the last 2 s, or a transaction's turn then found unsaved commits. The last shows rivals on other nodes. A writer counts from its first request to its last answer. So one till alone never leaves the serial path, and of 40 that start at once only the first takes it.
Waiting for a queue at the turn would have come too late: a lone `BEGIN IMMEDIATE` gives its turn back at once, so all 40 would have begun as serial ones.

The setting is one object, with rules for volumes and prefixes. Nodes read the time zone every 5 s, but this only while writers queue, so an idle cluster pays nothing. A node whose read is 8 s old is serial, and the command waits that long when it may take concurrency away.

## Silent and slow clients

- Locks, places and the reservation all wait for the volume's [patience](patience.md), which concurrent writers now teach too. So a client with pauses of 0.7 s fails once at most, as on the serial path. A silence of over 5 s teaches nothing.
- A transaction that has lost its place used to fail. So did every program that logs through a second connection inside a transaction. It now goes on as a serial one that has given way: it steps out, and is replayed without pins. After 5 s it fails at once, so that a stalled session does not delay the others twice.
- A `BEGIN IMMEDIATE` that loses a deadlock, outgrows its ids or is overtaken does the same. Twelve tills that copy a counter with `INSERT ... SELECT` lost ten sales at their start before that, and none after.

## What it gains and costs

These are single runs of a debug build on eight quiet cores, with three nodes and a bucket of 20-80 ms. For 5 s, 24 tills in one Python process sell through all three nodes, beside one other writer of the same rows. No sale failed.

| the other writer | sales a second, serial | concurrent | its median time in ms, serial | concurrent |
|---|---|---|---|---|
| None | 16 | 181 | | |
| The extension, twice a second | 16 | 158 | 1,121 | 145 |
| The extension, without a pause | 15 | 116 | 429 | 181 |
| A till on `unsaved/`, without a pause | 15 | 138 | 1,643 | 216 |

- Three tills on three nodes of a small shop, which had lost up to 88% of their sales, lost none of 866.
- One till alone made 15 sales a second before and after, at 11.5 and 12.0 ms of CPU before, and 13.1 and 11.9 after. Batches made 750 before, and 745 and 753 after, at 0.89 and 0.93 ms before, and 0.91 and 1.07 after. So a cost of some percent would not have shown.
- A session that stalled for 12 s, with a place, a lock or both, delayed twelve tills once, by 0.6 s.

## How it was tested

`tests/admission.rs` runs seeded tills and another writer against the machine, with stalls, lost tips and lost reservations. It catches eight planted faults. It first missed two, as its sales asked again without being woken, and as its tills left gaps in which the other writer got through anyway.
The sequencer's rules have tests of their own. The simulator's seeds from 3,000,000,000 on make reservations under every fault, and check that no other writer's commit gets into one.

With the reservation left out, seven of the twelve tests that `test_sql_reservations.py` then had failed. The older tests of SQL were also run with every transaction forced to be concurrent.
That showed one needless `SQLITE_BUSY`, for a request that reads, commits and then writes. Nine other tests expect a wait, a limit or an error that only the serial path has. They now ask for that mode, or run in both.

## Wrong guesses

- **"Without a reservation, transactions can run at their own risk."** The replay keeps that serializable, but `BEGIN IMMEDIATE` is also a lock. An independent check under faults held the extension's transaction for 12 s. The request for the reservation timed out, and a till was told "unpaid" too.
  Now nobody is admitted without one. The test is `test_no_sale_is_told_anything_while_another_writer_keeps_the_volume`.
- **"Writers queue on one node."** Six tills on six nodes of a small shop never met each other there, and stayed at 16 sales a second.

## As the default

This is the profiled release build of d79ad595, with default settings, on 32 quiet cores of an AMD EPYC, three runs each. Rows have 40 tills unless they say otherwise, and were timed for 4 or 5 s, or for 10 s from 10 ms away.
A is not among the workloads that train the profile, but B and C are. No audit was wrong, no poller missed a row, and no transaction under `BEGIN IMMEDIATE` failed in this table.

| workload | target | a second | p99, ms | the nodes' CPU for each, ms |
|---|---|---|---|---|
| A | 550, at a p99 of 120 | 581; 556; 610 | 104; 108; 99 | 1.4 to 1.6 |
| A, with no pollers | 1.5 ms of CPU | 576; 570; 587 | 109; 106; 100 | **1.52**; 1.43; **1.61** |
| A, with Node's own transport | | 371; 368; 373 | 161; 152; 168 | 1.7 to 1.9 |
| C | 550, at a p99 of 120 | **549**; 555; **544** | 118; 112; 118 | 1.8 to 1.9 |
| A, 150 tills | 1,200 | 1,328; 1,344; 1,350 | 179; 166; 165 | 2.3 to 2.4 |
| A, 64 tills at 10 ms | 300 | **298**; 323; 316 | 862; 1,998; 357 | 1.6 to 2.0 |
| B | 60 | 96; 113; 100 | 3,746; 3,870; 2,371 | 2.8 to 3.6 |
| B, deferred | 90 | 101; 102; 107 | 3,666; 4,004; 2,671 | 3.1 to 3.3 |
| B, deferred, at 10 ms | 35 | 46; 38; 36 | 6,913; 8,350; 5,054 | 4.5 to 5.4 |
| Rows that rarely collide | 450 | 734; 754; 728 | 87; 86; 89 | 0.6 |
| One of 20 counters | 250 | 266; 270; 285 | 544; 442; 534 | 0.9 |
| The Django sale | 500 | 571; 575; 594 | 113; 105; 108 | 1.2 to 1.5 |
| The same from 20 ms | 200 | 240; 234; 244 | 226; 253; 230 | 1.3 to 1.9 |
| A, beside a session that stalls for 12 s | a delay of 1 s | 501; 507; 522 | the longest took 607; 574; 624 | |

Deferred B got up to four `SQLITE_BUSY` in a run. From 10 ms, up to three tries also got `UNAVAILABLE`, probably as the queue for the best seller comes near a request's 8.5 s.
The idioms were not timed again, and neither was a quiet shop.

PostgreSQL 15 ran alternately on the same machine. *Mixed* is `--rtt 10 --near 30 --stalling 2 --seconds 8`. Its pollers missed 16 to 4,096 rows in each run. Ours missed none, but two to six tries in a mixed run got `SQLITE_BUSY`, which is about as many as stalled.

| a second | ours | PostgreSQL | ours before, in one run |
|---|---|---|---|
| A and B in one shop | 145; 151; 125 | 113; 107; 92 | 81 |
| `bank` | **689; 680; 683** | 729; 737; 724 | 622 |
| A, mixed | 212; 210; 174 | 105; 102; 64 | 57 |
| D, mixed | 68; 112; 83 | 33; 84; 61 | 7 |
| `bank`, mixed | **249; 319; 422** | 577; 621; 588 | 159 |

So only mixed A makes twice PostgreSQL's rate, and `bank` makes less. [Each stall stops all who are behind it](patience.md#what-stands-in-the-way) for 0.5 s. In its two slower mixed runs the p99 was 2 s, so the shop once waited for a whole stall.
We traced that in one later run of 62 s, which had 36 stalls and five such waits. In four, the next try of a failed transfer stalled too, and a next try is waited for by design. The fifth came 0.1 s after one of those, while the shop still expected long silences at that statement.
So the shop stood still for about 31 x 0.5 + 5 x 2 = 25 s, which explains its 330 a second against 680. Without the five whole waits it would make about 450, which is still below PostgreSQL. What remains is the price of saving ids in their order.

## What is left

- Patience [has since become each client's](patience.md), and a change of the schema [waits for open sales](latches.md#being-the-only-one-open).
- The first transactions under a new reservation wait for the commits before it to be saved, even if they read other pages.
