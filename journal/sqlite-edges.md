# SQLite: what a VFS is not told

Release 0.1 gave wrong answers in four ways that have one cause. SQLite assumes a local file, so it
tells a VFS very little, and the extension guessed the rest from header bytes.

## May SQLite keep its schema?

A nightly build with one more commit than the last was imported under an open connection. The cookie,
the schema's root page and "change counter less LSN" all repeated. The connection then deleted from
what it took for a table, and corrupted an index for everybody.

| option | why not |
|---|---|
| More header bytes | Any of them can repeat. |
| Mark the extension's commits by their id, and reload after any other commit | At a tip the commits between are not in the log yet. And each sale of a 0.1 till would count as a replacement: on a busy volume a statement would be prepared again until SQLite gave up. |
| Reload whenever the commits between are unknown | The same loop, for a connection that is far behind. |
| **Compare the schema table's pages** | Kept. It is exact, whatever made the new state. |

`schema.rs` walks the table's B-tree at each change of state, and compares the pages. A schema of up to
4 KiB lies in the first page, which every transaction has anyway. The other pages come along with the
turn. Only the first two options' costs were reasoned, not measured.

0.1 also shifted the cookie after every lost turn. So each rerun of a statement cost two of the 25
preparations that Debian's SQLite allows, and the 13th lost turn was reported as "database schema has
changed". With the pages compared, a lost turn costs no reload at all.

## May SQLite keep its cache?

Only for the same LSN and checksum. A tip has no checksum yet, so it gets a number that no other state
has. The connection's own cache follows the log only if the log holds the checksum that it started from.

## Two files in one transaction

The obvious fix is to ask `sqlite3_txn_state` at the volume's sync. That is too late: a main file in WAL
mode has committed by then. `vdbeCommit` takes every exclusive lock before it commits anything, so the
check is at that lock. But a transaction that has spilled its cache has the lock already, and SQLite
calls nothing on the volume before the file commits.

| to get a call there | why not |
|---|---|
| A commit hook | It replaces the application's, which cannot be read back. |
| A virtual table's `xSync` | Joining the transaction locks the main database for writing. |
| Refuse large transactions on an attached volume | Loading from a local file is what attaching is for. |
| **Keep SQLite from spilling**, by `cache_spill` | Kept, for a volume that follows a writable file. It costs a second copy of the changed pages. |

## Pragmas

`pragma.c` hands a pragma to one VFS, that of the database named, or else main's. Of those that it
then applies to other databases, two do harm. `journal_mode=OFF` shows at the first write, as a journal
that is not open. `locking_mode=EXCLUSIVE` can be read back, so an attached volume asks at each lock. A
test tries every pragma in `pragma_list`, in five ways.

One case is left. If exclusive mode is set while a read transaction holds the volume, SQLite never calls
the VFS again for a cached page, and no hook is left that the application might not be using.

Wrong guess: that `xOpen` sees `SQLITE_OPEN_SHAREDCACHE`. SQLite masks it. A shared file shows by getting
`SQLITE_FCNTL_PDB` twice.

## Waiting

- **A waiter got an I/O error after 30 s.** A node ends each wait after 8 s, and the client's timeout cut
  the fourth one short, which looked like a silent node. Each new request also went to the back of the
  queue. A request with no deadline would have broken the promise of an answer in 10 s, and needed its own
  way to notice a failed node. So the node keeps a numbered waiter's place for 500 ms.
- **Calling the busy handler while waiting** would give SQLite's exact rules. But the handler sleeps for
  up to 100 ms, and a turn that came meanwhile would idle with every writer behind it. So the extension
  reads the timeout, once a wait has lasted 100 ms, and times the wait itself.
- **Python, rusqlite and the usual Go and Node drivers set 5 s unasked.** Honouring that would fail
  programs that worked under 0.1, such as 14 writers that each hold the turn for 3 s. So exactly 5 s
  counts only if a pragma set it.
- **`sqlite3_is_interrupted` came in 3.41.** Preparing a single space fails after an interrupt in every
  version.
- **`CREATE TABLE IF NOT EXISTS` says that it writes even when it will not.** Outside a transaction it
  now starts as a reader, and runs again in a turn if it has work and has lost the race.

## What a program can notice

These follow from the choices above, as of 0.5. [The manual](../docs/sqlite.md) has those that a program must allow for.

- A lone `CREATE` or `DROP` with `IF [NOT] EXISTS` waits for a turn only if it has something to do.
- After a transaction has failed because it read before it wrote, the connection's next try waits for a turn before it reads.
- `PRAGMA busy_timeout = 5000` counts only with the volume as the main database.
- A note inside a transaction takes the turn, so that the volume hears of the transaction's end. With `auto_vacuum=INCREMENTAL` that also drops one free page, which is a commit.
- A volume that is attached to a file or to `:memory:` has a `page_count` of 1 while it is empty. Beside a writable file, its changed pages are in memory twice.
- A volume may be attached under a second name. A transaction that has seen an earlier state under that name fails at `COMMIT` with `SQLITE_BUSY_SNAPSHOT`.
- Connections share cached pages only if they have the same nodes and `ca_file`. A forked child starts with an empty cache.
- Every `UPDATE` works a `STORED` column out anew. So a node indexes one only if all rows have the node's values, and otherwise names the `UPDATE` to run first. `fencepost import` runs that itself, and warns.
