# An independent check of concurrent transactions under faults

A model that had written none of the code tried to break [concurrent transactions](concurrent-by-default.md) and [the Python driver](python-driver.md), while nodes, links and the bucket failed. It had the manual, the promises and the source.
It ran three to six nodes as separate processes, with a bucket of 20-80 ms and up to 12 clients. Other work kept the 32 cores at a load of 30 to 270, so rates and times are rough.

It used three development builds, which others made: one from soon after e48e6385, one of abd278ce with the default turned on, and one of about 9c9ed823. Each find was tried with the serial setting too.

**No acknowledged transaction was lost, no history was unserializable, and no poller missed a row.** But some programs that are right on the serial path still fail or go wrong with no fault, so it should not be the default yet.

## What it found

### Fixed since

| find | how it showed | after abd278ce |
|---|---|---|
| A node that failed to get its reservation admitted transactions anyway, so `BEGIN IMMEDIATE` was no lock. | The extension held a transaction for 12 s, and had read "unpaid". After 8 s a till was told "unpaid" too. The serial path refused that till. | It gets `UNAVAILABLE`. |
| A small shop whose tills each use their own node never went concurrent, as no node saw two writers. | Six tills on six nodes made 16 sales a second, and 85 on one node. | They make 71. |

### Open, only with concurrent transactions

All four need no fault, and showed on the last build. The scripts of [the first check](check-of-concurrent-sql.md) found them.

| find | how it showed |
|---|---|
| `UPDATE mutex SET n = n + 1` under `BEGIN IMMEDIATE` excludes nobody. | Both tills were inside, and neither got an error. That is by design, but an unchanged program loses its lock. |
| Two `BEGIN IMMEDIATE` transactions that read two rows in opposite orders fail one of them. | It got `SQLITE_BUSY` at their first race. Under a mixed load, such deadlocks also failed a sale now and then between faults. |
| A high id that its own transaction deletes again is not forgotten. | The next row got 3,000,000,001, where the serial path gives 2. So ids can grow more than four times as fast as rows. |
| A deferred reader whose first statement is a sale's keeps a writer waiting for 0.5 s. | The manual says that a reader keeps nobody waiting. |

### Open, with either setting

| find | how it showed |
|---|---|
| **A home that is also the sequencer, and loses only the bucket, stops its shop for up to 10 s.** [The guarantees](../docs/guarantees.md#what-a-failure-costs) give 2 s for a commit, and no error at other nodes. | Six tills on healthy nodes saved nothing for 8.6 s in four runs of four, and each got `UNAVAILABLE` or `OUTCOME_UNKNOWN`. The serial path stopped for 2 to 10 s, and for about 10 in eight runs of ten. Release 0.6 stopped for 2 to 10 s in eight runs. A home that is not the sequencer cost 0.2 s. [Fixed since](bugs/home-without-bucket-waits-for-a-ban.md). |
| **A stall of 12 s often delays the others by 5 s,** where the target is one. | One pause of 3 s by an earlier writer teaches the shop patience, and the stall then stopped it for 5.1 s. So did a stall with over 256 KiB of statements, and a client that sent `SELECT 1` every 0.3 s. Eight that stalled on one row cost 4.1 s. Two clients that often stalled and one that vanished took a shop to 1-5 sales a second. |
| `BEGIN IMMEDIATE` is no lock across a failover, and the manual does not say so. | Two tills were both told "unpaid" when the sequencer was killed or stopped cleanly, and when the home was cut off. Only one committed. A program that charges a card between the two needs a key of its own. |
| A frozen or cut-off home costs its open transactions over 3 s. The manual says that a takeover usually takes one. | With concurrent transactions all six tills had one open, so the shop stopped for 3.1 s. On the serial path it stopped for 0.6 to 3.4 s. |

The driver leaves a transaction behind when one of its requests is lost. Behind a balancer that spoiled a quarter of the commits, a shop made 5 to 11 sales a second, and stopped for up to 5 s. Learnt patience is the likely cause, but that was not traced.

## What held

Each client recorded its statements and their results. The checker took the order from the notes in the log, and ran the saved transactions again on a local SQLite.
The table sums 15 runs with concurrent transactions, over all three builds, with 164 faults and operator's commands. Five runs with the serial setting, of 3,390 saved transactions, were clean too.

| promise | record |
|---|---|
| Transactions are serializable in the order of their LSNs, which agrees with real time. | All 40,892 saved ones gave the results that their clients were told. |
| Nothing acknowledged is lost, and nothing refused is saved. | None was. That includes each `STREAM_EXPIRED` for a repeated `COMMIT`. |
| No answer rests on an unsaved commit. | Each of 6,013 that only read, rolled back or failed matched a saved state, no older than any commit acknowledged before it began. |
| A transaction with an id is saved once. | None of 15,914 ids was saved twice, and all 265 `ALREADY_SAVED` had the right LSN. |
| Pollers of ids and times miss no row. | No commit had an id or a time below an earlier one's. Live pollers of ids got 63,923 rows with no hole. Ids grew at most 2.8 times as fast as rows. |
| `BEGIN IMMEDIATE` is a lock. | In races for 1,605 orders, nobody was told "unpaid" while a prompt till that then committed held it, or after that till's answer. |
| A stall of 12 s delays the others once, by at most a second. | It cost 0.6 s in a shop that had learnt no patience, after an insert, a read, a savepoint or a change of the schema. |
| The driver settles its own commits. | It saved 10,697 of those transactions, 736 of them behind a balancer that dropped, delayed and doubled requests. None that raised an error was saved. |
| Django and SQLAlchemy | Through ten kills and pauses, all 2,166 sales that returned were saved once and whole, with their ids. The 16 that raised were absent. |
| A rolling upgrade from 0.6, the way back, and `upgrade --finish` | The shop never stopped for over 0.4 s during the nine restarts, and went concurrent once the setting allowed it. |

Homes and sequencers were killed, stopped, wiped, paused, and cut off from all peers or from each other. All nodes were killed at once. The bucket hung, was away or slow, lost replies and took puts late, also just before a kill.
Clients stalled, vanished and hung up in mid-request. The setting changed both ways and lanes were added. The extension, batches, changes of the schema, `VACUUM` and a fork ran beside the tills.

On quiet cores, a killed home stopped six tills for 0.2 s, a killed sequencer for 0.6 s and a frozen one for 1.1 s. A clean stop of either cost 0.3 s at most.

The checker caught each of ten faults that were planted in a record: a false read, a lost commit, a refused one that was saved, an answer from no saved state, a stale reader,
an id saved twice, an early time, a low id, a row that a poller missed, and two tills that were both told "unpaid". The checks for the frameworks caught a planted fault too.

## The first check's finds

Its scripts ran again, on shops that were forced to be busy. Of the 19 finds in its three tables, 15 are fixed, three are fixed in part, and one is open.

| finds | now |
|---|---|
| Nine wrong answers | Eight are fixed, and all 41 idioms of locks hold, at the first race and after 150 sales. The mutex row is open. |
| Four of ids | All are fixed. |
| A small shop on several nodes; a second connection; other writers that pass open sales | All are fixed. The pragma before `BEGIN` failed on the first build, and passes on the last. |
| A deferred reader | It no longer fails, but still holds a writer up. |
| Deadlocks of `BEGIN IMMEDIATE` | Mixed sales, the day's report and the copied counter no longer fail. Two rows in opposite orders still do. The stock-take was not run again. |
| Results that fail their transaction | `total_changes()` is fixed on the last build. The others were not run again. |
| The lesser ones | No replay crosses a deletion. Lines that are read back, and R-trees, leave the serial rate, but a deferred key does not. Commits still share their millisecond, and a write before `BEGIN IMMEDIATE` in one request still gets `SQLITE_BUSY`. |

## What was not tried

- A release build, more than 12 clients, several busy shops at once, and a real S3 server.
- Clocks that differ between nodes, slow links between nodes, and cold shops.
- Retention, erasing, restores, backups, log buckets and `fencepost migrate` during faults.
- Tokens and TLS, `unsaved/` under load, and the stock drivers of JavaScript.
- The upgrade with a build whose default is concurrent. The upgrade, the lossy balancer and the stalls ran on the first build only.

[Its scripts](patches/checks-of-concurrent-sql.patch) are kept as a patch, with those of the first check that it ran again.
