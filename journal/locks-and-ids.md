# The locks, ids and waits of concurrent transactions

[The first version](concurrent-transactions.md) missed several of its targets, and [a check](check-of-concurrent-sql.md) found that its locks missed things that clients were told.

Unless a table says otherwise, figures are single runs of `benches/transactions` for 4 or 5 s, on a release build without LTO. They had 8 cores of a machine that other work kept at a load of 50 to 230.
The same binary's rate varied by a tenth there, and its CPU by a third.

## Where the time went

A node now counts what its transactions wait for, and the benchmark prints that for each sale. These are the means on c8d948f0, in ms. *The rest* is the round trips and the commit.

| row | a second | all | gate | locks | ids | order | runs of SQL | the rest | its limit, a second |
|---|---|---|---|---|---|---|---|---|---|
| A | 585 | 69 | 0 | 0 | 0 | 6 | 1.1 | 62 | 785, that of a batch: 40 tills, and a commit of 51 ms |
| C | 500 | 80 | 0 | 0 | 0 | 8 | 1.4 | 71 | the same |
| A, 150 tills | 1,344 | 111 | 0 | 0 | 0 | 24 | 1.2 | 86 | 2,900 by the commit, but the 8 cores were full |
| A, 64 tills at 10 ms | 224 | 380 | 0 | 80 | 0 | 42 | 1.3 | see below | 320: 9.5 round trips of 11 ms, 42 ms for the longest basket ahead, and the commit |
| B | 59 | 698 | 630 | 3 | 0 | 0 | 1.6 | 63 | 135: the best seller is in 14.5% of sales, which are a commit apart |
| B, deferred | 79 | 474 | 0 | 403 | 0 | 0 | 1.2 | 70 | the same |
| B, deferred, at 10 ms | 30 | 990 | 0 | 811 | 2 | 0 | 1.9 | 175 | 40: the best seller is held for about 11 round trips too |
| One of 20 counters | 236 | 167 | 0 | 98 | 0 | 0 | 0.5 | 68 | 265: 40 tills keep 13.6 of 20 counters busy, each for a commit |

Three things stood out.

- **The waits of seconds were a new shop's.** Its first 32 commits lock prices exclusively. Those who had queued by then still asked for exclusive locks, long after the statement had proved harmless, and passed one by one. The sales that end in the measured time bring those waits along, so that row does not add up. Such waiters now ask again.
  What is left is about 2 s at 10 ms, once: a program's first 16 commits draw their ids one after another.
- **B was at the gate,** though sorted baskets cannot deadlock.
- **A commit took 66 ms, and not 51,** in every row under 400 a second.

### The gap between puts

A lane [starts puts four times as often](overlap.md#one-hot-volume) for volumes with 400 commits a second, since their writers wait for each commit. Writers that wait for each other's locks are as bound by it, and never reach 400.
With 14 tills even batches made only 213 a second, and with 66 ms the limit of the counters is 205. So we first lowered the threshold to 40.

| a second | at 400 | at 40 |
|---|---|---|
| One of 20 counters | 212, 230, 236 | 284 |
| B, deferred | 74, 79 | 118 |
| B, deferred, at 10 ms | 30, 36 | 48 |
| A, 64 tills at 10 ms | 289, 290 | 304, 306 |

That failed two of the simulator's tests of load, whose hot shops make 50 a second. With the short gap, the shops of a node on a thin link had a p90 of over 3 s, and 3 s after an outage of the bucket the p99 was twice the usual one.
We did not trace either. They may hold for any lane with the short gap. And shops whose writers never wait for each other would have paid for nothing.

**So the threshold stays, and a volume that is [reserved](concurrent-by-default.md) counts as hot at any rate.** Only concurrent transactions reserve one, so the benchmark's peak is as it was.
A lane that mostly serves such volumes made at most 77 puts a second, and now makes up to one for each commit, and at most 320. At $5 a million, a small chain whose one busy shop makes 300 sales a second pays up to $4 more for each such hour.

## Ids

A block was twice the most that a table had recently given to one transaction. So the first large basket always failed, and so did any rare program that added more than a sale.

**A transaction that outgrows its block cannot be saved.** Its first table puts it before its neighbour, and this one after, and both were told their ids. Only a commit that made both visible at once could do that, and the sequencer has none.
So all that can be done is to leave no block in doubt.

- **Demand is learnt for each program,** which is a transaction's first statement and the one that takes its place. Nobody draws behind a program with fewer than 16 commits. That covers imports, stock-takes, and a transaction that is too large to replay.
- **If a program nearly always comes to a table, those behind wait until it has.** It commits first anyway. If it never comes back there, its block is then exact. So a basket of any size is safe if its lines come in one statement, and A and C now leave no gaps at all.
- **One that must wait says how many rows it has.** Its dropped run has counted them, so those behind it need not wait for it in turn.
- **Lines that come one by one** get a block of up to three times the mean, if the largest basket of the last 16,384 to 32,768 fits. Otherwise they wait for the commit ahead.

| option | A with 150 tills | why not |
|---|---|---|
| Blocks for all who are ahead, as before | 1,344 | The first large basket fails, and ids grow three times as fast as rows. |
| Wait until those ahead have come | 611 | Each waiter comes only after the one before it has run again, so a convoy forms. |
| **That, and waiters say what they want** | 953 | Chosen. Its reruns took about 6% of the nodes' CPU. The machine was busier than for the first row. |
| Forecast a basket's size from the rows that it has read | | Not built. Most programs that insert line by line also read line by line. |

**What stands in the way.** Baskets that come line by line, and are very uneven, run one at a time from their first line to their `COMMIT`: 65 a second for `--uneven D`, against 380 for D.
The first such basket may also fail, if at least 16 even ones came before it. Ids that rise with commits, at most four for a row, leave no third way.

## What a statement tells

| rule | what it mends or gains |
|---|---|
| Every read is told, but for those of a row that the statement updates, and those inside triggers and virtual tables. A statement that fails or can `RAISE` tells all. | Upserts' conditions, `HAVING` and guards in triggers now lock. A trigger's counter under `RETURNING`, FTS and R-trees no longer do: in the check's load they went from 16 a second to 143-164, with 12 tills. |
| If a later statement tells of what a blind one wrote, that one's reads are locked then. | A number that a trigger has copied is not given out twice. |
| A `CHECK` that compares sums has a *margin*. A blind change goes on if it fits after all that its snapshot lacks, and otherwise waits for those. Any other `CHECK` tells what it reads. | The last item goes to one till, and the other gets the constraint's error. With stock to spare, nobody waits. To lock every count under a `CHECK` would have made A as slow as B. |
| A search by an index's first fields locks that key, and not the index. | A sale may read its own lines back: 16 a second became 92. |
| Two programs exclude each other if each writes what the other asks, by tree and column. | "Is it marked as paid?" and "has it a payment?" are one lock. |
| A time that is not told is taken at the replay, until anything that is told could rest on it. | `SET updated_at = ...` takes no place, so it waits for no distant till, and its later locks are in order. |

The model caught two faults in that last rule before any node ran it, both after a lost tip. A commit without a place passed commits that were in doubt, and one that was made again ignored the times of those that were lost behind it.

A blind write then locked nothing, which [latches](latches.md) have changed. `UPDATE mutex SET n = n + 1` cannot be told from `count = count - 1`, and `SET updated_at = CURRENT_TIMESTAMP` on a busy row mostly changes nothing either.

## The gate

- **Only locks that are taken out of order are a risk.** Trees rank as they were first locked, rows by their keys, and a place comes last. Sorted baskets so leave the gate after 8 commits: B went from 59 a second to 96.
- **Every writer takes the gate, and most share it.** So one that takes it alone is really alone.
- **The gate hides the waits that it prevents.** A distant till's rival is saved before it needs the row, so unsorted baskets left the gate, and 15 deadlocked at once. A lock now counts as a wait if its row has changed within as many commits as there are open transactions.
- **One that must wait for a lock gives up a place** of which its client has not been told.
- **Two programs that have deadlocked are kept apart** for 16,384 transactions. So the first deadlock of a pair fails a transaction, or a few that were under way, and the rate stays under 1 in 10,000.

An insert's search for its own key at first counted as a read that leads to a write. So `INSERT ... SELECT` locked its prices exclusively for good, and stayed at the gate.

A wrong guess: that a program's risks are gone once its first lock becomes shared. Its second may then need what they all share, and ten tills of twelve deadlocked. Such a program now goes back to the gate.

## CPU

`perf` on the three nodes, for A with 40 tills and no pollers, at 2.5 ms a sale on c8d948f0:

| part | share |
|---|---|
| Runs of SQL, with the replay and the locks | 22% |
| System calls on the home: 9.5 answers, and waking threads | 22% |
| The sequencer's node, the disk cache and the home's loop | 25% |
| Decoding JSON, and asking SQLite whether a text writes | 6% |
| HTTP, routing, batons and the runtime | 25% |

The pollers add up to 0.5 ms. No single function of ours has more than 2%. Each thread now remembers which texts write, which had taken 2.6%.
With 150 tills on 8 cores, reads behind the head take 12%, half of it in waits for the replica's lock, and the scheduler's lock 10%. SQLite drops its cache with each new snapshot, so every sale reads its pages again.

## Beside PostgreSQL

PostgreSQL 15 ran at read committed, with commits of 50 ms, and with `FOR UPDATE` where a row is read and then written. Its pollers missed hundreds of rows in most runs, and ours none.
*Mixed* is `--rtt 10 --near 30 --stalling 2`: ten of the 40 tills are distant, and two of those are silent for 2 s before one `COMMIT` in ten. The first stall failed in each of our runs.

| a second | near | PostgreSQL | mixed | PostgreSQL |
|---|---|---|---|---|
| A | 555 | 108 | 57 | 51 |
| D, line by line | 380 | 125 | **7** | 53 |
| A and B in one shop | **81** | 103 | | |
| `bank` | **622** | 697 | **159** | 427 |
| `forum` | 652 | 154 | 228 | 138 |
| `tickets` | 689 | 117 | 234 | 73 |
| `wholesale` | 248 | 36 | 78 | 30 |
| `jobs` | **16** | 720 | | |

We win where writers share a row blindly, as PostgreSQL holds that through its commit. We lose in four ways.

- **Where rows rarely collide,** both are bound by 40 tills and one commit, so twice the rate cannot be had. Our order and our longer commit cost a tenth.
- **A stall with a place holds up all who are behind it.** PostgreSQL holds up only those who want its rows. While every stall was evicted after 0.5 s, mixed A made 199, and the stalled sales failed. Now the shop [learns to wait for them](concurrent-by-default.md#silent-and-slow-clients), and makes 57.
- **D spent that whole run at the gate.** It locks prices after it has its place, so its first 40 commits go one at a time, which takes 9 s from 10 ms away.
- **Workers that each take the oldest job** read what the last one wrote, so they are a commit apart in any serial order. PostgreSQL's `SKIP LOCKED` is not serializable.

## On a release build

`--mode concurrent --seconds 5` on 9c9ed823, with 32 quiet cores of an AMD EPYC, three runs each. No audit was wrong, no poller missed a row, and none of the runs' 80,000 transactions under `BEGIN IMMEDIATE` failed.

| workload | target | a second | p99, ms | the nodes' CPU for each, ms |
|---|---|---|---|---|
| A | 550 | 604; 574; 578 | 103; 109; 106 | 2.9 to 3.2 |
| A, with no pollers | | 599; 590; 590 | 100; 106; 110 | **2.5 to 2.9** |
| C | 550 | 589; **520**; 567 | 111; 118; 118 | 3.2 to 3.5 |
| A, 150 tills | 1,200 | 1,402; 1,413; 1,374 | 189; 176; 183 | 3.4 to 3.6 |
| A, 64 tills at 10 ms | 300 | 305; **295**; 307 | 2,099; 822; 2,135 | 3.2 to 3.4 |
| B | 60 | 114; 96; 105 | 2,707; 3,451; 2,797 | 5.0 to 6.0 |
| B, unsorted | 60 | 60; 65; 68 | 883; 934; 830 | 5.5 to 7.1 |
| B, deferred | 90 | **85; 79; 59** | 5,456; 5,390; 6,761 | 5.3 to 5.7 |
| B, deferred, at 10 ms | 35 | **18; 16; 19** | 6,868; 6,554; 6,580 | 8.5 to 12 |
| Rows that rarely collide | 450 | 701; 690; 721 | 98; 93; 94 | 0.9 |
| One of 20 counters | 250 | 285; 278; 283 | 453; 518; 506 | 1.4 to 1.5 |

**The CPU has risen,** from 2.3-2.7 ms with the pollers, against a target of 1.5. With 150 tills the rate fell from about 1,650. The reruns for ids, the richer footprint and the reservation all came in between, and were not timed apart.
`batch-and-trips` is there to show the least that A's requests can cost. We have no figure for it yet.

**Deferred B is slower than under the old URL,** where it made 118 and 48 with the short gap. From 10 ms, 14 to 21 tries in a run got `OVERLOADED`. On a busy machine, a sale there waited 0.6 s for the turn, and only 20 ms for locks.
That began with the reservation. The cause, [since confirmed and mended](bugs/concurrent-sql-before-the-default.md): tills that begin by reading show no writer under way, so all 40 begin as serial ones, and the concurrent ones then queue behind those.

SQLite's own tests were run again with the new observer. They fail none but the 56 that [were known](sqlites-own-tests.md).

## What is left

- `PRAGMA page_count` and `dbstat` fail their transaction if a commit comes between.
- A long batch that draws an id behind open sales runs twice.
- Two programs can deadlock once, when one of them first takes its locks in a new order.
