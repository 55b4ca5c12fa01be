# A third check of concurrent transactions, with the Python driver and `revert`

A model that had written none of the code tried three things that had changed since [their](second-check-of-concurrent-sql.md) [last](check-of-the-python-driver.md) [checks](check-of-head-office-and-deploying.md). It had the manual, the promises and the source.
It ran up to four nodes as separate processes, with a bucket of 20-80 ms. It began with a release build of bd66b6d9, then took builds of the fixes, and ended with a release build of 98239805. Other work kept the 32 cores at a load of 60 to 150.

**No node lost an acknowledged transaction, and no history was unserializable.** But two tills could act on one row under `BEGIN IMMEDIATE`, `revert` deleted a later sale, and Django reported a sale that was not saved. None of those needed a fault.

## Locks

Tills asked under `BEGIN IMMEDIATE` whether something was due, by a statement that had never led to a write. Another transaction then made it due. A till that was told so acted for 30 ms, and marked the row.

| how the tills ran | before | after [the fix](bugs/deadlock-lets-a-second-till-act.md) |
|---|---|---|
| Sixteen read the row first. | Several acted in 10 of 26 races. | In none of 20 |
| Three or seven inserted their sale first. | In 3 of 16 | In none of 36, also with sixteen |
| Two programs read two rows in opposite orders. | In 5 of 16 | In none of 36 |
| One to three random programs, with 3 to 16 tills | In 12 of 60 | In 2 of 240 |
| The worst of those programs, repeated | | In 19 of 45, and after a second fix in 1 of 30 |

A serial shop let one till act in each of 16 races, and a first `UPDATE` did in each of 8.

After the second fix, two tills still acted in 3 of 150 shops, of which 90 ran the two worst programs. The first to act got `SQLITE_BUSY` at the very `UPDATE` that marked the row.
**After a third fix, they did in none of 300,** of which 168 ran the three worst programs. With a first `UPDATE` as a mutex, none of 16,000 transactions in 80 more shops failed, and nobody acted twice.
All those tills acted after their last read, and wrote the row next. [The manual](../docs/sql.md#when-two-tills-read-the-same-row) names the two cases that are left.

Our first races all passed, because their query returned no row until something was due, and a crowd never came to share it. They also passed a case that was known to fail, which showed the mistake.

The first fix caused no hang: the slowest transaction took 2.5 s. In ten ordinary loads, 6 of about 11,000 transactions got `SQLITE_BUSY` before it, and 11 of as many after it.

## The Python driver

| find | how it showed |
|---|---|
| [Django hid a lost transaction.](bugs/django-hides-a-lost-block.md) | A rival came in before each request of twelve idioms in turn. In five of Django's, the outer `atomic` returned well with nothing saved. After the fix, none of the twelve did. |
| [`transact` took an async function or a generator.](bugs/driver-takes-an-async-function.md) | It returned the function's value, and saved nothing. |
| [`PRAGMA foreign_keys` did nothing after a query.](bugs/driver-ignores-foreign-keys-pragma.md) | Keys stayed off, with no error. |
| A program cannot give a transaction its own id. | `fencepost_id` fails with `INVALID`, since the driver has called it. The manual now says so. |

The same model made those fixes, so they have had no independent check.
With Django's autocommit off, a `SAVEPOINT` that fails leaves the connection inside its block, and later calls raise. That is in Django's own code, and was left.

## `revert`

Each of these but the last ended with exit code 0. [The fixes](bugs/revert-deletes-a-sale-by-an-untyped-key.md) were made by another model, and each case was run again on them.

| find | then |
|---|---|
| **A later sale was deleted,** whose untyped column held the number 5012345 for its product's text key. | Fixed. None of 210 references was lost, in 30 pairs of types. |
| A deleted line came back under a stranger's order, which had since got the old order's id. | Refused |
| A commit reloaded a table, so that other products got its ids. The undo moved a later sale to another product. | Left and listed if the row has changed since and the commit changed a unique column. Otherwise it still happens, as the manual says. |
| `--table` with a table that the commit had not changed used the undo up. | Refused |
| After a rebuild with another primary key, it inserted a row and counted none. | Refused |
| A line came back under another owner, to whom an `UPDATE` had given its parent's unique key. | Refused |
| A `NULL` in a primary key failed the undo with a syntax error. | Fixed |

An undo of `SET position = position - 1` on a unique column fails, although the old state is valid. A price that is part of a unique index is now left after any later change of its row.

## What held

| promise | record |
|---|---|
| Transactions are serializable, nothing acknowledged is lost, an id is saved once, and pollers miss no row. | Five runs saved 13,967 transactions, which all gave the same results on a local SQLite. Each of 2,281 others matched a recent saved state. Primaries and leaders were killed, wiped, paused and cut off, and the bucket hung, lost replies and took puts late. Two runs made a fork and a backup, and one upgraded from 0.6, went back, and upgraded again. |
| A `COMMIT` that got `STREAM_EXPIRED` is never saved. | 360 commits waited in a frozen primary, and were sent again through another node. In many rounds the leader was stopped or killed before the primary woke. Every answer was true. |
| A restarted primary gives no needless unknown outcome. | In 20 clean restarts, no transaction got one. In 20 kills, none that began after the kill did. |
| Django and SQLAlchemy under faults | Through ten kills and pauses, all 3,908 sales that returned were saved once and whole, and the 15 that raised were absent. |
| `settle()` | It told the truth about 24 lost commits or answers: at once, after 70 s, after all nodes restarted with empty disks, and after an `erase`. |
| An operator can end the driver's transaction. | It stayed ended, whether it was idle, running or waiting, and 35 s later. |
| `revert` keeps later sales, and applies once. | 29 pushes were undone in each of two selling shops, while nodes were killed or paused, the bucket hung, and the command was paused or ran twice. The rows and the `left` lines matched a model. Beside the ten pushes of 3,000 rows, four sales got `SQLITE_BUSY`. |
| [The tokenizer](one-tokenizer.md) reads SQL as SQLite does. | 426 scripts with odd names, quotes, comments and triggers ended as on a local SQLite, over HTTP and through the driver. The shell and `migrate` did the same, or refused an unclosed comment or a comment that says only "rollback". |
| The limit of open transactions | Four shops got 512, 256, 128 and 64, and got the same again afterwards. |
| Eviction loses no page. | Shops of 240 MB ran on caches of 16 and 32 MiB while nodes were killed, and all 3,304 sales and every value were right. Files were limited to 1 MiB at times, but we did not see whether a write failed for that. |
| Sales go on through an `erase`. | Under a retention of 20 s, all of about 4,900 were right. |

The record's checker caught ten planted faults. Those of the races, of `revert`, of cancelled commits, of the caches and of the scripts each caught one.

Two more things were seen, and neither lost anything:

- A node that was stopped under load logged two panics of its SQL writers, whose timers outlived their runtime. That has been fixed, and the last runs showed none.
- With a cache of 8 MiB and a full disk cache of 64 MiB, a query of 5 MB got `UNAVAILABLE` for 30 s, until the driver gave up. Release 0.6 did the same. With 32 MiB it succeeded.

## Tests that had changed

The same model was their second reader. It ran the old or the stricter form of each.

| test | verdict |
|---|---|
| `ample_stock` | Narrower, with cause. The old form fails, as a first `UPDATE` is now a mutex, which another test demands. |
| `copied_price` | **Narrower.** Two tills copied the same row, and now copy two. The old form fails, also as a later statement. So tills that copy one price take turns until a crowd has queued, and no test has them share it by an `INSERT ... SELECT`. |
| `patient_shop`, with 0.4 s for 1 s | As strict. It only prepares a shop, and 1 s would now teach that nothing. Its tests now bear a machine's pause of 0.8 s, where they bore 2 s. |
| The 1% for upkeep in `test_sql_on_the_loop.py` | Slightly looser, with cause. It passed 32 times without, but an idle loop took 0.25-0.85% of a core. So the old limit would fail a statement that takes 5 s on a busy machine. One that stayed on the loop would take all its time there. |
| `values()` of the commands' tests | **It was looser than it needed to be,** as no test of the commands meets such a warning. It is strict again, except in `tests/sqlites`. |
| Three tests of `test_sql_unsaved.py` that had become serial | **They were narrower without need.** They now run in both modes, but for the case of columns, which has a concurrent twin. |
| `test_a_transaction_keeps_other_writers_out_from_its_id_on` | Rightly serial, but nothing had the concurrent case. There the resend commits first, and a new test demands `ALREADY_SAVED` for the original. |
| The tests of a write past its limit, of silence, of an import's encoding, and of writes that do not wait | Rightly serial. Each fails in a concurrent shop, where the manual promises something else. |
| The tests of likely pages and of metrics | They passed once without the setting, and keep it, since they count what only the serial path is sure to do. |
| `a_latch_gives_way_in_a_deadlock_unless_it_is_firm` | As strict, by reading. Its victim is now the waiter, which is the fix. |

## What was not tried

- More than 24 tills in a shop, slow links, clocks that differ, log buckets, tokens and TLS.
- `revert` while a retention period drops history, and during an upgrade.
- A slow disk, and `erase` while the cache is full.
- The gains in speed of the same day, and the worst day.

[Its scripts](patches/third-check-of-sql.patch) are kept as a patch.
