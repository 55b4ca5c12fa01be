# The extension refuses, and does not inspect its host

## The problem

In 0.6, each way in which a driver could lose data had a detector of its own. The extension read CPython's connection struct through an audit hook, called V8 by mangled names, unwound the stack, and searched `struct sqlite3`.
A review of the design, by a model, noted that each could crash a customer's program after somebody else's release, and that losses remained. It proposed three rules in their place.

## A volume is attached only to another volume

SQLite tells only the main database of `PRAGMA locking_mode = EXCLUSIVE`, after which it never unlocks. To notice that from an attached volume, 0.6 turned SQLite's cache off, lent it mapped pages, counted reads of the first page, and chained its authorizer. One [stale read](bugs/exclusive-mode-inside-a-read.md) was left.

| option | result |
|---|---|
| Refuse only in a SQLite with one page pool | It keeps nearly all of that code, and cannot see a program's own page cache. |
| Let `ATTACH` pass, and refuse each later statement | The error comes late, and beside two open cursors the lock of `ATTACH` outlives it. |
| **Refuse the `ATTACH`** | Chosen. Past states cannot go stale, and the target of `VACUUM INTO` lasts one statement, so both are still allowed. |

It also cures `PRAGMA index_info` on an attached volume, which answered from an old schema beside a main file.

The tests of exclusive mode beside a file now demand the refusal, under each kind of main database, authorizer and page pool. Those of attached volumes in general use a second volume as the main database.
Three outside scripts attach a volume to a file or to memory, and accept no refusal of that `ATTACH`, so they rule this remedy out: `exclusive_mode_in_a_read`, `cut_column_makes_the_feed_differ_from_sql` and `failed_commit_keeps_lost_rows_in_memory`.
`test_a_live_volume_is_attached_to_no_other_kind_of_database`, `test_exclusive_mode_gives_no_stale_read_under_a_programs_authorizer`, `tests/sqlites/test_records.py` and `test_a_commit_that_fails_keeps_nothing_in_an_earlier_database` take their place.

## After a failed transaction, no lone write

0.6 refused such writes only with Python's `autocommit=False`, which it read from the connection's object. Every driver now gets the refusal, so a program in any language that catches the error and goes on saves no half of a transaction.

The review's rule ended the refusal at `BEGIN`. A volume does not hear a deferred `BEGIN`, and an outermost `SAVEPOINT` must not count, so it ends at the next `COMMIT` that holds the write lock.
A driver's rollback cannot end it, as Python's and better-sqlite3's send nothing once SQLite has rolled back. So there is `PRAGMA fencepost_resume`, which the Python package runs for its users.

We did not take `BEGIN IMMEDIATE` as a sign of a program that needs no such guard. That would spare Django, but it is a guess at a driver, and such programs can go on after an error too.
Nor does `PRAGMA fencepost_confirm` end the refusal, because the recipe for Node in 0.6 runs it after every failure.

The price falls on a program that gives a failed transaction up, and then writes alone. Django's rollback resumes, through the recipe's `factory`.
`test_other_modes_may_write_alone_after_a_lost_commit` and `test_the_program_may_leave_the_mode` showed the old freedom, and now show the refusal and its ends. About ten other tests wrote alone after a failed transaction, and now begin one or resume first. One is the listed failure case that the next write works after a conflict: it does, in a transaction.
The till of `tests/independent` resumes after each rollback, as the manual now says. Its checks are unchanged.
The test of two loads inside the audit hook went with that hook.

## A lone write with `RETURNING` is refused

Such a write commits in the reset after its rows, and [drivers drop that code](bugs/returning-gives-a-receipt-for-a-lost-sale.md). 0.6 threw an exception through V8, which helped neither Python nor `.iterate()` on Node 24.
SQLite calls no VFS between the last change and the first row, so the commit cannot come earlier. The write lock is now refused. So it is under `PRAGMA count_changes`, which gives a row at the same point.

| option | result |
|---|---|
| `returning=1` in the URI, for programs that read such rows to their end | Built first. An independent check used it without the manual's loop, and got receipts for 12 lost sales of 644. |
| The same permit as a pragma, which the loop itself runs | It is harder to misuse, and still a promise that the extension cannot check. |
| Django without `RETURNING`, by its feature flag | `bulk_create` would set no keys, in silence. |
| **No permit: whoever wants such a write wraps it in a transaction** | Chosen. The commit is then a `COMMIT`, whose error no driver drops. |

`fencepost.Connection` wraps it, and takes all rows before that `COMMIT`. Django gets it as its `factory`, which also replaces the receiver that its recipe had. The recipe for Node has lost its loop.
A transaction that commits would end the refusal of lone writes after a failure, so the package first asks whether that is in force. The wrapping adds no request. A lone `executemany` with `RETURNING` is now saved whole or not at all.

The outside script `node_returning_get_loses_sale` demands receipts from a bare `.get()`, and so rules this remedy out: its tills now get only errors.
`test_each_receipt_is_of_a_saved_sale` takes its place, with the script's nine tills and twelve kills. Its tills begin with a bare `.get()`, take `returning=1` if the extension offers it, and move to a transaction once they are refused.
With that option still there, it found 11 receipts of lost sales. Tests that used the option now write in a transaction, or beside an open blob, which is the one way left to have a commit come at a reset.

## `serialize` without the stack

Before SQLite 3.55, `sqlite3_serialize` [gives zeros](bugs/serialize-gives-zeros.md) for a page that it cannot read, and can fail only in its `PRAGMA page_count`. 0.6 unwound the stack to tell that pragma from a program's.
Now any that may be SQLite's fetches the volume first, as it always did before 3.39. SQLite's names its database, which the authorizer hears, so the usual bare `PRAGMA page_count` still fetches nothing.

The blank page for [an empty volume](bugs/empty-volume-is-not-serialized.md) needed certainty, and is gone. Plain drivers get an error or no bytes, and the Python package still gives a blank database.

## What is kept, and why

| code | when it runs | why |
|---|---|---|
| `ffi/chained.rs` finds the authorizer in `struct sqlite3`, and calls it after ours. | A write to an R-tree or an old FTS5 has failed, and a probe shows that the connection lacks our authorizer. | SQLite [keeps its lock](bugs/failed-write-keeps-a-read-lock.md), and then answers from the first page with no call that could fail. Each public hook would displace the program's own, and a limit that fails all statements would end the connection after an ordinary constraint error. The place is found by comparing with a connection of our own, so it rests on no release's layout. |
| `ffi/databases.rs` reads the databases' names from `struct sqlite3`. | SQLite 3.34 to 3.38 only. | They have no call for that, and without the names a commit [could span a file](../docs/sqlite.md#with-other-databases). Those releases no longer change. Dropping them would shut out several long-term Linux distributions. |

It is also chained after a [failed `RELEASE`](bugs/failed-release-leaves-a-transaction.md). We had dropped that while it only spared a program one loud error. Now it keeps a `COMMIT` from succeeding with nothing saved.
