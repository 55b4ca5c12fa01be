# A replica and a sink that survive `kill -9`

## The replica: changing pages under readers

A shop must look prices up while it is cut off, in a file that its programs keep open. Only the last option was built.

| option | verdict |
|---|---|
| Write a new file, and rename it | An open reader keeps the old one for ever, and each sale would cost a copy of 300 MiB. |
| Apply row events by SQL | Indexes, triggers, views and rowids need rebuilding, and the result cannot be compared with the volume byte for byte. |
| `sqlite_dbpage`, as `sqlite3_rsync` uses | The best: SQLite would journal, and WAL mode would work. But it is a compile option that the bundled SQLite lacks, and `cargo install` gives us no way to set it. |
| Write WAL frames | Readers would never wait. But we would have to keep SQLite's shared-memory index by hand. |
| **Take SQLite's lock through SQLite, and write its rollback journal ourselves** | The journal is 25 lines, and any reader recovers from our crash. Readers need a busy timeout. |

What each part is for:

- **Staging.** An import comes in parts over minutes. With the lock held meanwhile, a line that broke would lock the shop out of
  its prices, which is the one thing to prevent. So commits go to a sparse file first, and the lock covers only local writes.
- **Counters of its own.** Two imports can have the same change counter and schema cookie, and a reader would keep its cache.
  The replica counts for itself, and keeps the volume's true header aside, since the feed's patches are relative to that.
- **The cursor** has 24 bytes, and the header has 20 free. So it is in a second file, which is given the old and the new position before each write. The change
  counter picks one. It rises by 1,001, so that a stray local write matches neither.
- **Short patience.** A writer that waits for a long reader holds SQLite's PENDING lock, which keeps new readers out. It gives up after 250 ms.
- **The page at 1 GiB** is SQLite's lock page. In a journal it would end the playback early, so it is never written.

The test kills the command 30 times under a writer and a reader. Every other kill waits until the file is being overwritten, since
random moments seldom fall there. A power cut is not tested: the order of the syncs is SQLite's own, and only reasoned.

A debug build, on a machine at twice its cores' load, copied a volume of 1.03 GiB from a node on loopback in 4.8 s and in 4.3 s. Of updates 100 ms apart, an open
reader saw half within 23 ms of their acknowledgement and all within 62 ms in the first run. In the second that was 201 ms and 515 ms. The cause was not measured; a write
makes six syncs on a shared disk. Killed just after it had cut that file down to two pages, it left a journal across the lock page, from which the reader got the old state back.

## The sink: files and cursors in one step

| option | verdict |
|---|---|
| A named consumer as the cursor | The save and the files cannot be atomic, so rows repeat. It is optional, for lag and retention only. |
| Cursors in each file's footer | One batch has a file for each table, and users could not move old files away. |
| Publish, then checkpoint; delete the surplus after a crash | A query could see rows that then vanish and come again under another name. |
| **Write aside, commit a checkpoint that lists the files, then move them** | Chosen. A visible file is final. |

A commit larger than memory spills to files that wait for its end. Half of the test's 40 kills come just as a batch's first file appears.

Columns are typed, since `sum(after.pence)` is the point. A JSON column would have needed no decision, but every query would cast.
The table's columns are inside the structs `before` and `after`, so that a column named `op` or `time` cannot collide with ours.
The `parquet` crate is used without Arrow: its column writer needs about 30 lines more, and spares seven crates.

## The sink: one type for each column

At first each file chose its types from its own values. Readers showed what that costs. pyarrow could not read a `DECIMAL` column with 2.00
in one file and 2.50 in the next, since SQLite stores the first as an integer. One `''` in an integer column made DuckDB's `sum` fail for the folder.
One text in a `BLOB` column turned that file's blobs into JSON, which DuckDB then gave as the blobs' bytes. The tests had read only with DuckDB, in UTC.

| option | verdict |
|---|---|
| By declared type alone | `DATETIME` holds text for Django and integers for Prisma, and many columns declare nothing. |
| Widen when a value needs it | One stray `''` still turns a column of pence into text. |
| A struct with a member for each of SQLite's types | Exact, but every query pays for a rare case. |
| Stop at a value that does not fit | One till's stray value would stop the files of every shop. |
| **Fix the type at first sight, keep it in the checkpoint, and put misfits in a JSON column** | Chosen. No value is lost. |

The price is that 2.5 in an `INTEGER` column is null there, and a plain `sum` misses it: no Parquet type holds both all integers and all doubles.
A declaration does widen a column, because after a migration from `INTEGER` to `REAL` every value would be a misfit.
Widening to `BLOB` was tried and dropped: DuckDB merged it with neither numbers nor text beyond ASCII, and pyarrow not with numbers. A key can be a misfit too, so `key_json` identifies the row.

## The sink: a bucket as the target

Only the last option was built.

| option | verdict |
|---|---|
| Put files in place, then the checkpoint | Queries would see rows that a crash repeats. |
| Checkpoint the range first, and derive the same files again after a crash | One upload. But the bytes would depend on the release and the options, and retention could drop the commits. |
| Multipart uploads that are completed after the checkpoint | One upload. But abandoned parts cost money unseen, and the stand-in and `Store` would both need the calls. |
| **Put in `.pending`, replace the checkpoint conditionally, then copy** | The folder's steps, with the calls that a node uses. A file crosses the link three times. |

A lease in place of the folder's lock would make each restart wait, and would not stop a paused sink. So a start claims the checkpoint with a new epoch.
Pending files carry the epoch in their names. Without it, a dead sink's late put could take the number of a new file, and a slow start's cleanup could delete its successor's files.

## The rules for types and names

[The manual](../docs/replica-and-sink.md#columns) has the rules of 0.5. They replace those above, under which a fraction in an integer column was null.

## Targets of earlier releases

Format 3 wrote null for a fraction in `BIGINT` and for text that spells a number, and could widen long integers to `DOUBLE`. Format 2 could spell one column in two ways. So the first start reads every file of such a target once.

| the files | what the sink does |
|---|---|
| Give right sums and integers, and spell each column once | It goes on as in a new target. |
| Do not | It stops, names the column, and changes nothing. Start a new target, with `--snapshot` if the current rows are enough. Over the old files, sum `coalesce(after.pence, try_cast(rescued_after ->> 'pence' AS DOUBLE))`, and the same for `before`. |
| Have been moved away, even one | It warns at each start, and stops at the first value that format 3 would have written as null, or at a second spelling of a table's name. Put the files back for one start, or start a new target. |
| Are in two folders for one table, such as `Sales` and `sales` | It stops, names them, and changes nothing. Move the files of one into the other, under the same names, and it goes on there. The next file that it writes has the columns of both. If the two spell a column differently, or only one has it as `BLOB`, it asks for a new target instead. |
