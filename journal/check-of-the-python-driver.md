# An independent check of the Python driver

A model that had written none of the code used [`fencepost.dbapi`](python-driver.md), its backend for Django and its dialect for SQLAlchemy, as of fa57f144. It installed the package afresh, and followed its page. It also read the source.
It ran three nodes as separate processes, with a bucket of 20-80 ms, on a busy machine.

**No fault doubled, lost or halved a sale.** Three slips of the hand did, with no fault.

## What it found

| find | how it showed |
|---|---|
| A block ends with its first `commit()` or `rollback()`. | With `autocommit`, later statements of a `with db:` block or of `transact` were saved one by one, although it then raised. |
| Another thread can end a block. | Its `commit()` saved the first half of a block that failed. After its `rollback()`, the block returned well with only its second half saved. |
| `db.isolation_level = None` is accepted, and ignored. | A program from `sqlite3` then never committed, and lost all its writes. |
| An operator cannot end the driver's transaction. | `fencepost status --end` said "It is rolled back". The driver replayed it, and committed. |
| A query outside a block opens a transaction under `BEGIN IMMEDIATE`. | A block after it raised. A till waited 0.6 s, and a script that only read got `RolledBack`. Ten readers through SQLAlchemy made 70 reads beside a till, and 669 with `mode=DEFERRED`. |
| A transaction of over 5 s does not name that limit. | `transact` ran one again for 36 s, and then blamed the replay. |
| A dict's spare key fails a statement that has it in a text or a comment. | `SELECT :a, ':b'` raised `ProgrammingError`. |
| `at` takes no time as text, so a SQLAlchemy URL takes none. | The error was that of `int()`. |
| The recipe for Alembic leaves foreign keys off in a pooled connection. | The pool's next user had none. |

The same model then made the fixes, so those have had no independent check. [Blocks](bugs/driver-saves-half-a-block.md), [the setting](bugs/driver-ignores-isolation-level.md), the message, the spare key and `at` are fixed, and a block may follow a query.
The manual now tells of the rest: what a query locks, Alembic's pragma, and the operator's command, whose answer the driver cannot tell from a failed node's.

## What held

| area | record |
|---|---|
| Nodes that die during a commit | In two runs with 13 faults each, one serial and one concurrent, all 1,523 sales that returned were saved once, and gave the same results on a local SQLite. None that was refused was saved. |
| Django and SQLAlchemy under faults | Through ten kills and pauses, all 1,161 sales that returned were saved once and whole. The 25 that raised were absent. One of those failed for a rival before any fault. |
| `settle()` | A `COMMIT` or its answer was lost 30 times. It never gave a wrong outcome: at once, after 70 s, after all nodes restarted with empty disks, or after an `erase`. After both of those, three unsaved ones stayed unknown. |
| Values | 20,000 random floats, the extreme integers, NUL and blobs came back exactly. What cannot be carried raised a clear error. |
| Errors that a block catches | Each of 18 such blocks was saved whole, or raised and saved nothing. |
| Forks and pools | Seven processes with one inherited connection, five with an inherited pool, and twelve threads with a small pool saved exactly what they were told. A pool reset its modes and its open transactions. |
| A Django project | It ran migrations both ways, fixtures, tests in parallel, savepoints, and some 200 queries in six time zones. Its 456 lines of output were compared with those of Django's own backend. |
| Alembic | A batch worked after the pragma. Without it, it was refused, and no row was lost. |

Django's output differed in the last digits of sums, in one cast of times, and at a node's limits: 32,766 parameters, 500 bytes for `LIKE`, no infinity and no regular expressions.
With autocommit off, its own backend kept a row that was rolled back, and ours did not.

The checks under faults caught faults that were planted in their records.

## What was not tried

- TLS and tokens, gevent, Django under ASGI, and versions other than Python 3.11, Django 5.2 and SQLAlchemy 2.1.
- A proxy that sends a request twice, which [an earlier check](check-of-concurrent-sql-under-faults.md) tried.
