# A feed of many volumes' rows

One feed carries a whole chain to a sink. It had three faults, each shown by a script:

- It caught up on 2 shops a second. It decoded 16 volumes ahead at most, stopped at 512 KiB of commits, and fetched for 8.
- One stray write under the prefix ended it for good, even after that volume was deleted.
- `ADD COLUMN` on two million rows gave two million updates, and another shop's sale waited behind them.

## Each volume at its own pace

The engine's feed was one stream, so the only way to slow one volume down was to stop reading all of them.

| Option | Verdict |
|---|---|
| Queue each volume's commits in the node | No. A volume in trouble would queue without end. |
| One engine feed for each volume | Not built. Discovery, proofs and heartbeats would run 14,000 times. |
| Drop what a slow volume cannot take, and read it again from the log | Not built. The feed would still fetch it all, only to drop it. |
| Give each volume's commits in portions, and hold the next back until the last is dropped | Chosen. |

With portions, trouble needs no mechanism of its own: the volume's stream reports it and never ends, so its cursor stays.

My first budget for fetched portions was 64 MiB for each feed, which many stalled feeds would have multiplied. The feeds of a node now share one budget,
and each is sure of 8 portions, as before.

## What stays an option

Release 0.2 says that the parts of a commit follow each other directly, and consumers collect them in one buffer. So interleaving is an option, which the sink and
`follow` use. Over HTTP a commit is one event, and cannot be interleaved. Trouble comes as an error in Rust and Python, so a program that knows nothing of it stops as
before, and does not leave a shop behind unawares. gRPC clients ask for reports, since an old one would take a report for a garbled event.

## Stray volumes

A commit that leaves no database passes without rows only if the state before it had none either, and the volume has since been deleted or made a database.
Passing any such commit would turn an overwritten first page into a delete of every row, with no origin to tell it from real deletes.

## Changes of schema

The old rows are read in the new table's shape, and compared as usual. If that shape reads the same fields, pages that the commit left alone are skipped, so
the commit costs under 20 page reads in the test. The mapping of columns is a guess, and the consumer gets the same guess, so a wrong one costs rows and not exactness.
The property test applies only what `schema` says. The known exception is a statement that was shortened with `writable_schema`, whose records keep fields that it no longer names.

The sink's files cannot be altered, and its queries need each row under its current names. A query that applied the renames would be too hard to document, so the sink
asks for `restate`. It still gets no rows for the commonest migration, a new column that is NULL.

## Snapshots

A snapshot is a stand-in commit on top of an empty volume, so it uses the reader, the parts and the resumption of any large commit. The client's cursor stays 0 until
its end. Starting the cursor at the snapshot's LSN would let a consumer save it and lose the rest of the snapshot in a crash.

## Figures

Release builds, single runs, on a shared 32-core machine with a load of 40 to 100, and a store of 20-80 ms. The benchmark is `--scenario late --sql-over-http --nodes 3`,
with all tables of its shop. Its audit found no violation in these runs.

| Case | Commits a second | Tills' p99 before, and during the catch-up, in ms |
|---|---|---|
| 200 shops of about 4 MiB, 111,000 commits behind, with the first budget | 8,500, level in 13 s | 89, 146 |
| One shop of 300 MiB, a cache of 256 MiB, 35,500 behind, beside 300 sales a second | 4,900 | 94, 107 |
| The same, fetching the next portion and decoding the next run ahead (ccaee5c) | 4,600 | 103, 104 |

A sink on 40 cold shops now takes 30 of them a second. The sale behind `ADD COLUMN` on two million rows waits under 0.1 s.

I guessed that one shop's feed was slow because fetching, decoding and sending took turns. Overlapping them gained nothing that these runs could show, so it was removed.
A backlog that is much longer than the node's window, on a quiet machine, may yet show a gain.

## What is left

One shop's feed is at half of the 10,000 commits a second that it should reach, and 200,000 commits were not tried. About 3 of its 8 s pass before the rows flow, probably in
the first reads of old pages and the survey. After that it runs at 7,000 to 8,000 a second. A volume is decoded on one thread at a time, and a profile of that thread is flat:
22% in the reader, into which the comparison of pages is inlined, then allocation, copying and dropping rows.

While 200 shops catch up, the tills' p99 rises by two thirds. Fetching and encoding still run on the node's own threads. 1,000 shops were not run here.
