# A replica that no reader holds up

## The problem

[The first replica](replica-and-sink.md) wrote under SQLite's exclusive lock, with a rollback journal. Three things went wrong.

- Threads of one process share one POSIX lock. SQLite takes it for the first reader and frees it after the last, and later ones do not look for a waiting writer.
  So eight threads with queries of a few milliseconds kept the file behind for good. No patience cures that.
- A reader's `PRAGMA journal_mode = WAL` counted as a local write, and then kept the command from starting.
- After a local write, the next start overwrote the file without a word.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Wait longer for the lock | It never comes. |
| Rename a new file into place when starved | The very readers that starve it keep the old file for ever. |
| WAL mode, through `sqlite_dbpage` | SQLite would write the log. But the compile option would also give that table to the nodes' SQL, and a build without our flags would lack it. |
| Append frames, and spoil the index so that SQLite recovers | Each commit would cost the whole log, in whichever reader came first. |
| **Append frames and their index entries under SQLite's write lock** | Both formats are documented, and shared by all versions since 3.7. Locks, checkpoints and recovery stay SQLite's. |

With the eight threads a new price now came in 0.2 s, and the longest of 2,922 queries took 14 ms (debug build, shared machine). Before, it did not come in 10 s.

The index is written with `pwrite`, while readers have it mapped. That assumes one page cache for both, as Linux and macOS have, and that a copy does not tear an aligned
entry of two bytes. A block is always made anew from the frames' page numbers, which gives old entries the same bytes and clears what a crashed writer left.

## Noticing a local write

In WAL mode a commit leaves the file's change counter alone, and a checkpoint then removes every trace of it. Patches on top of such a file would corrupt it.
So a position now holds the sum of the pages' hashes. A write updates it by the pages that changed, and a start reads the whole file.
While the command runs, the index's count of commits says when to add the pages up again. A commit that changed nothing is forgiven.

| on a local write | verdict |
|---|---|
| Hold the write lock always, so that none succeeds | Frameworks that begin every transaction with `BEGIN IMMEDIATE` could no longer read. |
| Refuse to start | A supervisor's restart would leave the shop with old prices until somebody came. |
| Keep a copy and go on, each time | A program that writes often would fill the disk. |
| **Stop; at the next start keep a copy, warn and go on** | Chosen. Nothing is lost, and the exit is noticed. |

## The price

The first copy passes through the log, so it needs three times the volume's size, not twice. A reader that sets another journal mode now gets `SQLITE_BUSY`.
A power cut is still only reasoned; a test recovers from the log without its index. No test reaches the pause at 1 GiB of log.
