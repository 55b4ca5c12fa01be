# A second check of concurrent transactions

A model that had written none of the code tried [the fixes](locks-and-ids.md) that followed [the first](check-of-concurrent-sql.md) [two checks](check-of-concurrent-sql-under-faults.md). It had the manual, the promises and the source.
It ran three nodes of fa57f144 as separate processes, with a bucket of 20-80 ms, first a development build and then a release build. Other work kept the 32 cores at a load of 30 to 140.

**No acknowledged transaction was lost, no history was unserializable, and no poller missed a row.** But `BEGIN IMMEDIATE` was often no lock, and it can fail where 0.6 did not.

## What it found

None needs a fault. A real 0.6 passed the first three, and the races of the last.

| find | how it showed |
|---|---|
| **`BEGIN IMMEDIATE` keeps nobody out once its statement has seemed harmless.** | An ORM loads an order with one `SELECT`, both to log a view and to take a payment. After 100 views, two tills were both told "unpaid". The second got `SQLITE_BUSY` only after it had acted. So did two sales that each looked whether a reorder was due. |
| A shop forgets what it has learnt. | After 40 payments the lock held. After 75 s of quiet and 100 more views, it did not. This one was not run on 0.6. |
| The first sale of a new size fails. | One of 30 lines among baskets of up to four got `SQLITE_BUSY`, and so did the first with two payments. [That was known](locks-and-ids.md#ids). |
| Some transactions fail for a rival that waits for nothing. | In 18,240 forced races, one transaction ran all its statements before the other began. In 24, one of them got `SQLITE_BUSY`, against none of 2,560 on 0.6. |

The plainest of those races is a price change that logs itself, beside a sale that reads the price and then adds a row. Others were two blind updates that break a partial `UNIQUE` index together, and a trigger that copies a value into a key.
An upsert whose key is the current second also failed 7 times in 10 s.

The four finds that the check under faults had left open were still there. So was the failure of a transaction whose `BEGIN` is not the first statement of its request, which the serial path has too.

One race of seven let a concurrent till in beside a transaction under `unsaved/`, after 0.7 s. The load was then 138, and the holder may have been silent for 0.5 s. That was not recorded.

## After the first fixes

The checks ran again on a development build of the fixes, before those were merged.

| find | then |
|---|---|
| The order after 100 views, the reorder, and the quiet shop | The lock held. So did a mutex row. The high id and the reader that delayed a writer were fixed too. |
| **A row that several transactions have shared, and that has not changed since** | **Two tills still both acted,** on an order that four screens had shown, and on a day that the first sale after midnight closes. Both held on 0.6. An `UPDATE` of the order before the `SELECT` kept the second till out. |
| Failures under `BEGIN IMMEDIATE` | Three of 3,840 races failed, where five of the same had. The large baskets, the upsert by time and one sale of 452 beside price changes still failed, and so did three transactions in other loads. |
| Losses, serializability, locks and pollers | A run with six faults saved 1,552 transactions, and was clean. All 82 locks held, and no poller missed a row. |

Runs that cut nodes off were clean too, but saved only about two sales a second, with either build and either setting. The likely cause is the check's own proxy, which reads the machine's table of sockets, and that had grown to 62,000.

## What held

| promise | record |
|---|---|
| Transactions are serializable, nothing acknowledged is lost, and an id is saved once. | Six runs saved 7,463 transactions, which all gave the same results on a local SQLite. Each of 1,316 others matched a recent saved state. One run was serial. |
| The same, with constraints | Every race matched one of its two serial orders, with `CHECK`, foreign keys, triggers, upserts and `NOCASE` keys. Twelve tills that fought over the last items got only the constraint's error. |
| Pollers of ids and times miss no row. | No commit had an id, a time or a version below an earlier one's, in 19 ways to write one. They also ran mixed, beside batches, `unsaved/` and the extension, through ten kills and pauses. |
| One client sees no difference. | 9,029 random requests got the same answers from a serial and a concurrent shop. |
| The first check's scripts | All 82 races for a lock held, and none of its 24 loads failed a sale. |
| Operators' commands beside the tills | A fork equalled its parent at its LSN, and a recovered backup passed `verify`. Through an `erase` under a retention of 20 s, and then a kill, all 4,130 sales were saved once. |

Homes and sequencers were killed, wiped, paused and cut off, and all nodes were killed at once. The bucket hung, lost replies and took puts late. One run upgraded from the real 0.6, went back, and upgraded again.

The checkers caught the ten faults of [the earlier check](check-of-concurrent-sql-under-faults.md#what-held) again. Each new checker of races, times and sales caught a planted fault too.

## Other things that had no check

| what | result |
|---|---|
| [SQL under overload](sql-waits-and-is-refused.md) | One node on one core was flooded by 2,000 and by 6,000 clients, and gave 77,000 refusals. Meanwhile libSQL's clients for JavaScript and Python, both of Turso's, `fencepost.dbapi` and the shell tried 5,020 sales. Each that returned was saved once and whole, and each that failed was absent. All drivers worked again afterwards. The flood's slowest answer took 4.3 s. Turso's `compat` driver reports a refused `BEGIN` only as "status: 429". |
| `fencepost status SHOP`, and `--end` | They named the holder and the waiter, showed no value, and refused wrong ids. About 180 transactions were ended under load, and the record was right. But [Python's driver undid it](check-of-the-python-driver.md). |
| Blocks and `transact` of `fencepost.connect` | None of 176 blocks with a slip inside saved the wrong rows. All 2,402 sales through nine faults were saved once. |
| The extension | It refused a lone `RETURNING`, writes after a failed commit, and a volume that is attached to `:memory:`. |
| The shell | A till sold while each of 12 scripts paused. **One lost that sale,** and exited with 0: it copied rows through a view, and later ran `DELETE FROM t WHERE id > 0`. The manual's rule covers only a table that the copy names. |
| [The mathematics](portable-mathematics.md) | Whole powers and logarithms were exact. Indexes on `exp`, `ln` and `sin` gave right answers and stayed sound, and a `UNIQUE` one was refused. |

## What was not tried

- More than 12 tills in a shop, clocks that differ, slow links, cold shops, log buckets, tokens and TLS.
- Overload with several nodes, where requests are passed on.
- A second kind of processor.

[Its scripts](patches/second-check-of-sql.patch) are kept as a patch, with those of [the driver's check](check-of-the-python-driver.md).
