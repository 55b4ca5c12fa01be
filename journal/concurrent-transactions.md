# Interactive transactions side by side

A sale as an ORM sends it (BEGIN, a few statements, COMMIT) held its shop's turn through every round trip, and its results waited for the
commits under it. So one shop made 16 sales a second with a bucket of 20-80 ms, whatever the number of tills. PostgreSQL, with a commit as slow, makes about 115.

## The design

This is the first version. Its rules for blocks, told reads, untold times and the gate [have changed since](locks-and-ids.md).

**An open transaction runs on a saved snapshot, with no turn. Its COMMIT replays it on the tip, as a batch.** SQLite keeps changed pages in its own cache until
COMMIT, so the private copy is free. The replay commits only if every result is the same. Serializability rests on that alone, and no answer rests on an unsaved commit.

All else only makes the replay succeed, so a fault there costs a failed sale and never a wrong one. Those rules are pure machines, in `crates/concurrency`.

### Ids that a poller never misses

A program that polls `WHERE id > last` needs ids to rise with commits, in every table. SQLite's `max(rowid) + 1` would give all open transactions the same id.

- **The check.** A generated id is *pinned*: the replay gets it back, but only if it is above the table's largest. Otherwise the result differs, and the transaction fails. That holds through a takeover and beside any other writer, as it needs no memory of the home.
- **The order.** A transaction takes a *place* with its first id, and commits go by place.
- **Blocks.** A transaction may come to a table after one that is behind it. So whoever draws there first leaves a block for each place ahead. A block is twice the most that a recent transaction took, and at most three times the mean. A table that always gets the same number of rows has blocks of just that size, and no gaps.
- **Credit.** Each committed row earns its table four ids, and each block is paid for in advance. So ids never grow more than four times as fast as rows, even if most transactions roll back.
- **Where no block fits,** as in a new table, a rarely used one, or one with a few very large transactions, a transaction waits until one does, or until it is at the front of the order. It does not fail.
- **A transaction that outgrows its block** cannot commit: its first table puts it before its neighbour, and this one after. It fails, and the table has no blocks for the next 512 to 1,024 commits, so that its next try succeeds.

| option | why not |
|---|---|
| One counter for each table, and the order by first id, as in the prototype | Only the first table's ids rise with commits. |
| Ids in any order, as PostgreSQL has | 66-77% of the prototype's sales committed after a higher id. SQLite's programs count on the order. |
| Always draw at the front | A sale then holds its shop from its first insert to its COMMIT: about 16 a second from 10 ms away. |
| Fail those behind when a block overflows | One large sale would fail dozens. |

### Times

A poller of `WHERE updated_at > last` needs the same of times. A statement that writes and asks for the time takes a place. It gets the clock's time,
but none later than a place behind it has been told. A writer without a place counts as ahead of all. Equal times become more common than before, so a poller needs `>=`, as it always did within one millisecond.

The first version stopped there, and the random test caught it: while a sequencer or a home failed, a poller of times missed one to four rows in three runs of four.
Two nodes then both run the shop, each with an order of its own. Ids were safe, as their check needs no memory, but times had no such check.
Now the home remembers the states that its own commits made. Any other tip has a commit from elsewhere, and each transaction that was told a time before that is *overtaken*, and fails.
That is strict: a writer of any table fails them. It is the price until the home holds the turn.

A time that the client was not told could be taken at the replay, and need no place. But a later statement may read it back, and the replay would then differ.
So it needs the reads of each cell, and until then every time is pinned. Times that an application makes itself are beyond any of this.

### Locks

Hooks tell which cells a statement returned or tested, which keys it looked for, and which trees it scanned. Before its results leave, it *claims* those.
A commit claims what it changes. Two writes never clash, since `count = count - 1` is simply made again in the replay.
A statement that would tell of a change after its snapshot moves to a later one, by a replay, and runs again.

- **`BEGIN IMMEDIATE` is a lock.** Two tills must not both read "unpaid". So what it is told is exclusive, until that statement has led to 32 commits in a row that wrote nothing which it read. One such write makes it exclusive for the next 100,000.
- **A deferred transaction** locks exclusively only with a statement that has led to such a write.
- **Row locks and the gate.** Row locks let transactions on different rows pass each other, but can deadlock. One gate for the shop cannot deadlock, but serializes all. A deadlock needs two transactions that each wait while they hold something. So the home counts such waits, by a transaction's first statement. If more than one transaction in 16 has one, those transactions take the gate before all else. A new statement starts at the gate, and leaves it after 8 transactions that took their locks in one step, or 64 others. A deferred transaction that reads first never takes it. Twenty counters never wait while holding, rows that rarely collide seldom do, and unsorted baskets of best sellers do all the time.
- **One wait-for graph** has the waits for locks, for earlier askers and for the order. The prototype kept the order apart, and so deadlocked with the gate until a timeout. A cycle through a queue is cured by letting one pass. Otherwise the victim is a batch, or else a deferred transaction, or else the youngest.
- **A client that is silent** for 0.5 s while another waits for it loses its locks and its place. With a place it must not commit its ids after those behind it, so it [goes on as a serial one](concurrent-by-default.md#silent-and-slow-clients). Without one it goes on at its own risk.
- **Memory.** A set of claims widens to whole trees at 2,048 items. Recent changes are kept in two generations, and a snapshot that is older than both counts as outdated.

### A lost tip

Commits that were sent may be lost with their sequencer. They keep their places until they are saved, and are replayed in the same order.
One that has not been sent could overtake them before they learn of the loss. So it compares its tip's tenure with theirs, and waits again if they differ.

### The rest

| matter | rule |
|---|---|
| Resends | `fencepost_id` is looked for on the snapshot, so that a resend is refused early, and again in the replay's turn, which decides. |
| Notes, savepoints, triggers | The replay runs the same statements, so they come out the same. |
| Feeds' origins | The replay counts as the request's own statements, so a sale still cannot share a migration's commit. |
| Batches | While a shop has concurrent transactions, each batch takes a place and claims its writes too. |
| A change of the schema, or a transaction too large to replay | It moves to the turn before that statement, and goes on as a serial one. |
| Writers on other nodes, and the extension | They take `max(rowid) + 1` and know of no claims. So the home [reserves the volume](concurrent-by-default.md), and hands it over between its transactions. |
| A quiet shop | It keeps the serial path, until writers queue. |

## The model

`crates/concurrency/tests/scheduler/` runs seeded clients against the scheduler and a plain volume, with stalls, rollbacks, a clock that steps back, writers from elsewhere and lost tips.
Twelve planted faults are each caught by it.

## On real nodes

At first only a URL that ended in `/sql/concurrent/` began such transactions. [A setting](concurrent-by-default.md) has replaced it, and the benchmark's `--mode concurrent` its `--suffix`. No run waits inside SQLite: it is dropped, and its request starts again after the wait, with a replay.

`test_sql_concurrent_random.py` runs all saved transactions again on a local SQLite, in the order of their LSNs, and matches each other one to a saved state. Pollers of ids and times run beside it,
also with serial tills, and the extension, and while a home or a sequencer is killed, paused or cut off. With the replay's comparison taken out, five of its six cases failed. With locks and the gate taken out, all passed.
One case now always runs so, by `FENCEPOST_TEST_NO_LOCKS`, which only a debug build reads.

The older tests of SQL were run once under the new URL too. That found [a stale read](bugs/stale-read-after-a-concurrent-reader.md). Of the 18 other failures one lacked the extension.
The rest expect an error at the write that now comes at COMMIT, or a wait or a time limit that is gone, or show a needless `SQLITE_BUSY` that is listed below.

### What each part gains

`node benches/transactions/main.js --suffix concurrent/ --seconds 4`, with 40 tills, three nodes and a bucket of 20-80 ms. **These are a debug build on 32 cores that other work kept at a load of 40-80,**
so rates are rough: the same binary made 158 and 661 within a minute. Each figure is one run, as sales a second. No run had a wrong audit or a row missed by polling.
The parts were switched off with [this patch](patches/concurrent-parts.patch).

| style A | rate | failures for each saved |
|---|---|---|
| Serial | 12 | 0 |
| The replay, with times pinned but not ids | 9 | 75 |
| With ids pinned but not times | 0 | all |
| With both, and no locks | 530 | 0 |
| With locks, but no blocks of ids | 66; 14 with 64 tills at 10 ms, where 4 timed out | 0 |
| All parts | 158, 261, 298, 661; 216 with 64 tills at 10 ms; 949 with 150 tills | 0 |

| rate, and failures | no locks | row locks alone | the gate for all | combined |
|---|---|---|---|---|
| Rows that rarely collide | | | 269 | 594 |
| One of 20 counters | | 209 | 77 | 170, 197, 198, 226 |
| B, sorted | 79, with 2,983 | 97, with 1 | | 30, 30, 51; deferred 91, with 1 |
| B, unsorted | | 50, with 37 | 54 | 56 |
| Transfers in any order | | 26, with 52 | | 44 |

So the combination gets the better of the two everywhere but on sorted baskets. Those wait while they hold locks, yet never deadlock, and counting waits cannot tell that.

### Wrong guesses

- A holder that only passed the queue for its own row counted as having waited. That kept the counters at the gate, at 82 a second.
- Those who waited for ids waited for the front, even once blocks could be had. With 64 tills at 10 ms, a new shop took over 4 s to drain that queue, and now takes 2.
- A transaction's 5 s included its waits, so those at the end of that queue were evicted.
- Eight transactions without a wait were taken as proof that the gate is needless. Transfers left it by luck, and 19 of them deadlocked.

## What was left

[A reservation](concurrent-by-default.md) and [later rules](locks-and-ids.md) have mended most of these.

- A transaction that outgrows its block of ids fails once, unless that is its first statement. So a large one can fail before it moves to the turn.
- Reads inside a trigger count as told if the statement has `RETURNING`, and so do those of FTS5's own statements. Those idioms run at the serial rate, 18 a second.
- Claims and pins are bounded, but do not count as a node's memory for SQL.
- Commits in the order each wait for the one before to be sent, and a sale took 3-4 ms of a debug build's CPU. Neither has been measured on a quiet machine.

## On a release build

`benches/transactions` with `--seconds 5`, on da21a0c4 and 32 quiet cores of an AMD EPYC, three runs each. Rows have 40 tills unless they say otherwise. No audit was wrong, and no poller missed a row.

| workload | sales a second | p99, ms | the nodes' CPU a sale, ms |
|---|---|---|---|
| A on the default URL, in 0.6 | 15; 15; 14 | 2,778; 2,684; 2,944 | 11 to 13 |
| A on the default URL | 15; 15; 16 | 2,841; 2,839; 2,683 | 11 to 13 |
| A batch, in 0.6 | 755; 748; 744 | 85; 89; 88 | 0.58 to 0.66 |
| A batch | 785; 772; 752 | 85; 84; 87 | 0.60 to 0.67 |
| A | 564; 553; 598 | 110; 129; 110 | 2.3 to 2.7 |
| C | 557; 528; 554 | 117; 129; 114 | 2.6 to 2.9 |
| A, 150 tills | 1,615; 1,748; 1,615 | 877; 273; 805 | 2.6 to 2.8 |
| A, 64 tills that are 10 ms away | 175; 259; 209 | 2,955; 2,248; 3,169 | 3.2 to 3.7 |
| B | 69; 56; 56 | 894; 877; 1,082 | 6.1 to 6.6 |
| B, deferred | 95; 75; 92 | 2,556; 2,910; 3,173 | 5.4 to 5.9 |
| B, deferred, from 10 ms | 45; 27; 27 | 4,463; 6,319; 5,161 | 8.2 to 9.4 |
| Rows that rarely collide | 720; 714; 690 | 91; 92; 90 | 0.9 to 1.0 |
| One of 20 counters | 216; 237; 234 | 578; 630; 590 | 1.3 to 1.4 |

Only deferred transactions failed, two to eight in a run, with `SQLITE_BUSY`. The CPU of A and of batches includes that of the two pollers. The waits of seconds with distant tills [were those of a new shop](locks-and-ids.md#where-the-time-went).
