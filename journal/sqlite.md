# SQLite: writers that wait, on a tip that is not durable yet

## The problem

Forty processes update the same rows, and a commit takes 50-85 ms to become durable. If each starts
from the durable head, one commit fits in that time. For 300 a second, each must start from the one
before while that is still in flight. SQLite's pager makes this awkward: it takes SHARED, reads page 1,
and only then asks for RESERVED. From then on the VFS cannot move it to another state.

All figures are from `crates/sqlite/bench.py` (as of 3bf53a5): release build, 4 nodes, store latency 20-80 ms, 40
writers flat out for 8 s. The 32-core machine ran other work at a load of about 80, so they are
pessimistic. Each variant is the one-line change named, and none was committed.

## When to take the turn

| option | commits/s | p99 ms | |
|---|---|---|---|
| At RESERVED; if the tip has moved, fail and let the application retry (`writes = false`, and no spare turn) | 12 | 7,096 | The tip is nearly always ahead of the head that SHARED saw. |
| At RESERVED; return BUSY, and take the turn at the busy handler's retry | not built | | The shell has no handler. One that we install replaces the application's, which cannot be read back. |
| At SHARED, if a running statement writes | 484, 487 | 127, 130 | Kept. |
| The same, with no pages sent along with the turn (`LIKELY_PAGES_MAX = 0`) | 351, 437 | 188, 149 | Each miss is a round trip during which 39 writers wait. |

`SQLITE_FCNTL_PDB` gives the VFS its connection, and `sqlite3_stmt_busy` with `sqlite3_stmt_readonly`
tell it what is running. The guess is wrong when the statement writes to another database. That shows
at the first read without RESERVED, and the turn then becomes a plain snapshot.

A deferred transaction that reads first still loses to any busy writer. So its next try takes a short
turn at SHARED, and waits until that tip is durable: a reader has no COMMIT through which it could be
told that its reads were lost.

## Which binding

We meant to use `sqlite-plugin` 0.11. Its source shows that it passes on neither URI parameters nor any
file control but PRAGMA, and that it hands messages to `mprintf` as the format. `libsqlite3-sys` gives
the raw interface, and needs no libclang. At first we used its `loadable_extension` feature. That cannot
share a build with the bundled SQLite that the benchmark needs, and in 0.41 it refuses Debian 12's
SQLite. So the extension reads the functions it needs from SQLite's table itself (b147c33), and a test
checks each index against the bundled copy.

## Conflicts

A commit lists no reads, so any commit after its base is a conflict. Page-level checks would let writers
of different tables overlap. But every commit changes page 1, the VFS does not see reads from SQLite's
cache, and turns already reach the target. Strictness makes the shared free page and the unseen read
harmless.

A turn can still be lost. `sqlite3_step` answers `SQLITE_SCHEMA` by running the statement again, so we
return that code if the transaction is one statement that has given no rows.

## What reading the pager changed

We read `pager.c`, `btree.c` and `vdbeaux.c` of 3.39.2. The tests run on 3.40.1; all but the
forty-writer ones also ran once on 3.53.4.

| in the source | so |
|---|---|
| `xSync` is skipped with `synchronous=OFF`. `SQLITE_FCNTL_SYNC` is not. | We commit at the file control. |
| A rollback sends that control too. | Only a changed change counter means a commit. |
| An error in phase two comes after other databases have committed, and leaves SQLite's cache dirty. | We do not commit there. It only confirms a COMMIT that wrote nothing. |
| The file shrinks after the sync. | The size comes from the header. |
| After plain `SQLITE_BUSY`, a COMMIT stays open for another try. | A conflict is `SQLITE_BUSY_SNAPSHOT`, which rolls back. |
| The page cache is kept if 16 header bytes are unchanged, and the schema if the cookie is. | A restore, an import or a lost tip can repeat both. We answer that one read with bytes that match nothing, and shift the cookie: see [sqlite-edges.md](sqlite-edges.md). |
| Errors of a rollback are dropped. | Reads that cannot be confirmed fail the next statement. This is the one place where a provisional read can pass for settled, for the length of one statement. |

## The cache

A connection keeps durable pages between transactions. When the head has moved, one `Log` call says
which pages to drop, and it is made only when a page is wanted. Pages read at a tip are kept
apart. In a 100 MiB table, warm scans take 0.78 times
as long as on a local file, and point queries inside a transaction 0.88 times. A query outside a
transaction needs a fresh head: 0.4 ms, against 0.017 ms locally.

Read-ahead halves the first scan of 20 MiB (647 ms against 1,346 ms with `STEP_PAGES_MAX = 1`). Opening
a 2,033 MiB database and reading one row, on nodes just started with empty caches, took 226 ms at the
median of five and 332 ms at worst.

## Wrong guesses

- **Refusing a commit is enough.** A commit to two databases was refused at the sync. SQLite then found
  its super-journal gone, undid nothing, and synced again, and that sync sent the commit. Now any failure
  drops the draft.
- **The sequencer can confirm any read.** It cannot once the turn has lapsed or its node has died, so a
  slow `BEGIN IMMEDIATE; SELECT; COMMIT` failed. Such reads are now compared with the history. A fresh
  head comes with each turn, so that only durability is left to prove.
- **Scans go forwards.** `integrity_check` visits rows last to first. On 1.2 GB of large rows it had not
  finished after 160 s; it takes 13 s now that read-ahead follows both directions.
- **Open-loop arrivals measure the system.** At 300 Poisson sales a second, each of 40 tills is busy more
  than half of the time, and queues behind itself: p99 was 115 ms from BEGIN, and 450 ms from when the
  sale was due.
