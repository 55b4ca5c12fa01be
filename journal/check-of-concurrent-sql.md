# An independent check of concurrent transactions' semantics

A model that had written none of the code tried to break [concurrent transactions](concurrent-transactions.md), before they became the default. It had the manual, the promises and the source.
It ran three nodes of c8d948f0 as separate processes, with a bucket of 20-80 ms, first a debug build and then a release build. Other work kept the 32 cores at a load of 55 to 160, so rates are rough.
The finds are as they stood on that commit. No fix was checked.

**No acknowledged sale was lost, and no saved history was unserializable.** But tills were told things that a lock should have kept from them, and many programs that never fail on the default URL got `SQLITE_BUSY`.

## What it found

The default URL passed each of these, unless a row says otherwise.

### Wrong answers

| find | how it showed |
|---|---|
| Two tills under `BEGIN IMMEDIATE` are both told to go ahead, even at the first race. One then fails at `COMMIT`. | Eight of 41 idioms have a result that rests on a read which is not locked: the last item under `CHECK (n >= 0)`, as an error and as a count; three triggers that `RAISE`; `DO UPDATE ... WHERE paid = 0`; `HAVING` in `INSERT ... SELECT`; and the count of `DELETE FROM t`. Three more read `sqlite_sequence`, `user_version` or `sqlite_master`, as migration tools do. |
| So are two that ask one question in different ways, once they have left the gate. | Four idioms, after 150 sales: an index and its row, two indexes, a scan and an absent key, a flag and a count of payments. |
| The first job of a queue goes to two workers. | After 100 polls of the empty queue, their statement counted as harmless. |
| A resend fails with a later statement's error, although its first sending is saved. The manual says that this proves that none is. | The resend passed `fencepost_id`, the other was acknowledged, and a `CHECK` then failed on the old snapshot. |
| After a lone `BEGIN IMMEDIATE`, a statement misses a commit that was acknowledged since. | A sale was refused for want of stock that had been delivered. If the writer was serial, a `SELECT` gave the old value too. |
| One statement's ids are not consecutive. | An insert of 40,000 rows with no rival got ids from 1 to 47,232. A program that counts back from the last id takes 7,233 for the first. |
| A time from `SELECT`, which the client then writes, takes no place in the order. | A later commit had a time 0.1 s earlier, so a poller misses its row. |
| Time runs backwards inside a transaction. | A write's time was 0.3 s before that of the `SELECT` before it. |
| `UPDATE mutex SET n = n + 1` excludes nobody. | Both tills were inside. That is by design, but programs use it for `SELECT ... FOR UPDATE`. |

### Ids

| find | how it showed |
|---|---|
| Ids grow more than four times as fast as rows. | Each upsert or `INSERT OR IGNORE` that adds no row uses an id up, as does each insert that a savepoint undoes. A table's third row got id 1,004. Upserts that hit 19 times in 20 had 13 to 36 ids for each row. |
| A new table inherits the ids of a dropped one, if any transaction is open. | Its first row got 3,000,000,002. |
| Emptying a table and `sqlite_sequence` does not start ids again at 1, within a transaction. | The next id was 3. |
| A table that has the largest possible rowid takes no insert. | `SQLITE_BUSY`, with no rival. |

### Failures

| find | how it showed |
|---|---|
| **A small shop whose tills use several nodes gets no home,** so each node keeps its own order and locks. | Three tills on three nodes only inserted a row. Of their sales 10% failed at 3 a second, 28% at 10 a second, and 88% with pauses of 10 ms, steadily for 20 s. With 12 tills, fast idioms lost dozens of sales each, and most of those at the serial rate 85-93%. |
| A deferred transaction that only reads fails, and holds a writer up for 0.5 s. | It used the same `SELECT` as a sale that had then written, as an ORM's reports do. `BEGIN READONLY` did not fail. |
| `BEGIN IMMEDIATE` often deadlocks when two kinds of transaction mix. | Sales that insert first, beside sales that read their stock first: 2-3% failed. A day's report failed 16 times in 60, and 4 times in 4 with a large scan. Each stock-take of 40 rows failed about ten sales. A counter that is copied by `INSERT ... SELECT` failed 10 sales of 118. |
| A program that logs through a second connection, inside a transaction that has inserted, always fails. | The log's insert waits for its place, and the transaction is evicted as silent. |
| Other writers on the same URL pass open sales, and fail them. | `ALTER TABLE`, `CREATE UNIQUE INDEX`, an insert with a high id of its own, and a transaction that begins with `SAVEPOINT`, or with a pragma before `BEGIN`. |
| Some results fail their transaction if a commit comes between. | `fencepost_new_id()`, `PRAGMA page_count`, `dbstat` and `sqlite_sequence`. `total_changes()` beside a trigger with a condition failed 70% of sales. `EXPLAIN` of a full-text query fails with no rival. |

### Lesser ones

- Reading a sale's own lines back by a plain index runs at the serial rate, 16 a second. So do R-trees, and a deferred foreign key that is filled in later.
- A slow batch beside tills took 2.7 to 4.2 s, where it takes 1.4 to 2.1 s on the default URL.
- Up to two thirds of the sales of a fast shop share their millisecond with an earlier commit. So a poller of `updated_at > last` misses rows, and needs `>=`.
- On both URLs, a replayed transaction commits after its volume was deleted and made again. [The second guarantee](../docs/guarantees.md#2-a-volume-has-one-history) says that none crosses a deletion.
- On both URLs, a request that writes and then says `BEGIN IMMEDIATE` usually gets `SQLITE_BUSY` at its next one, in a busy shop.

## What held

| area | record |
|---|---|
| Random transactions, with write skew, phantoms, triggers, cascades, deferred keys, savepoints and FTS5 | In 10 runs, 16,495 saved ones gave the same results on a local SQLite, in the order of their LSNs. Each of 3,617 others matched a saved state that was recent enough. |
| Ids and times that writes drew, judged by the feed's rows | 33,363 sales of 24 kinds. No commit had an id or a time below an earlier one's. Each id that was told was saved, with its sale's note, and no failed sale was. |
| `BEGIN IMMEDIATE` as a lock | 26 of 41 idioms, at the first race and after 150 sales: keys, covering and partial indexes, views, joins, sums, `EXISTS`, absent rows, `WITHOUT ROWID`, a 72nd column, counts of rows, unique errors, FTS5 and R-trees. |
| One client on both URLs, with errors, pragmas, changes of schema, large values, `changes()` and scripts | 34,197 random requests had the same answers and left the same rows. With rivals, 15,310 more differed only by `SQLITE_BUSY`, and the feeds had the same notes and origins. |
| Resends | 50 ids that were each sent six times at once were each saved once. Under a retention of 2 s, all 9,874 second sendings got `ALREADY_SAVED`. |
| `@libsql/client`, Python's `libsql`, and Turso's two serverless drivers | 3,910 sales in ten styles through one node, with no error and no wrong id. |
| A fork, a restore, an export, three migrations, `VACUUM` and `ANALYZE`, each beside 12 tills | No sale was wrong, and every database was sound. The restore failed four open sales, and one rebuild two. |
| Erasing, and then a backup, beside six tills | All 1,650 sales were right. Transactions that were open across the erasure got `EXPIRED`, and not the customer. The recovered bucket passed `verify`. |

Three checkers were shown to fail on planted faults. That of serializability caught a false row in a saved transaction, and one in an unsaved one.
That of the feed caught a low id, an early time, a false id, a lost sale and a failed one that was saved. The comparison of the two URLs caught an extra row. The check of locks failed by itself.

## What was not tried

- Killing, pausing or cutting off nodes, and upgrades.
- The extension beside concurrent transactions, tokens, and `unsaved/`.
- Django, SQLAlchemy, Prisma and Drizzle, and Go's and Rust's drivers.
- Distant tills, more than 100 tills, cold shops, and the limits on memory and on open transactions.
