# A feed of rows that is behind

A consumer came back 25,000 sales behind while tills sold 200 a second through the same node. The tills' p99 rose from 90 ms to between 0.4 and 17 s,
and the consumer got under 100 commits a second, so it never caught up.

## Why

These come from reading the code, not from a profile.

- A read of an old state walked every commit since, under the volume's lock, which each sale needs. It did so up to four times: to undo, to undo again, to
  look on disk, and to admit the page. The undos had long gone, so the first two walks found nothing.
- The decoder forgot a page that a commit had just made, unless it belonged to a wanted table, and read it back at the next write.
- It read each leaf of each index once, only to learn that it was an index's. When its 4,096 pages were full, it dropped them all.
- Decoding ran on the threads that serve sales.

## Options

| Option | Verdict |
|---|---|
| Keep undos for as long as a feed needs them | No. The walk under the lock is the fault, and memory would grow with the lag. |
| Store the rows beside each commit | Not built, so not measured. It would not help stored history or the extension's commits, which need derived rows anyway. |
| Export the whole volume at the cursor, and roll that forward | Not built. It takes up to 2 GiB for each late feed, most of it indexes and old lines. |
| Roll forward only the pages that the wanted tables need | Chosen. |

## What was built

1. A state more than 1,024 commits behind is treated like one that has left the window: unchanged pages come from memory, the rest from the bucket, and nothing is
   admitted. This is in the engine, so it covers every reader of the past. A snapshot that is read without a pause keeps its undos as before, up to 32,768.
2. The decoder keeps the pages that it sees made, and drops those that it has not used for longest.
3. Commits older than 2 s are decoded on a second set of threads. A limit on tasks would not do, as a decoder would hold its permit while it waits for the bucket.
4. A *survey* reads the inner pages of all trees, which name every leaf of every index. It is made once reading ahead has cost as many pages as it would. It covers
   the wanted tables too, and is void if two trees share a page, so that a damaged index cannot hide rows.

## Figures

One node with 2 threads, a store of 20-80 ms, five lines a sale, and a feed of the table `stock`. Debug builds at `opt-level = 1`, single runs, on a shared
32-core machine with a load of 60 to 90. The feed starts 24,000 sales behind, in a shop that was empty before those sales or had a million lines (98 MiB).

| Build | Shop | Commits a second | Tills' p99 before, and during the catch-up, in ms |
|---|---|---|---|
| f0e1e97 | empty, 25,000 behind | 97 | 92, 416 |
| f0e1e97 | 98 MiB | 73 | 91, 476 |
| Steps 1 to 3 | empty | 8,700 | 103, 102 |
| Steps 1 to 3 | 98 MiB | 428 | 96, 93 |
| And the survey | empty | 19,300 | 92, 92 |
| And the survey | 98 MiB | 16,800 | 92, 91 |

Steps 1 to 3 were not measured one by one. I had taken them for enough, as a feed from the shop's first commit sees every page made and reads none. Only a
start in the middle of a larger shop showed the cost of the indexes' leaves.

## What is left

A feed of a large table that is written at random still needs each leaf once, in one read for each run of commits. Those reads do not overlap with decoding,
and that case was not measured. A late feed still takes the volume's lock to copy commits and unchanged pages, for a time that does not grow with its lag.

## Keeping the decoder busy

One shop is decoded on one thread, at about 50 µs a sale. `--scenario late --sql-over-http --nodes 3 --threads 4 --commits 30000 --hot-mib 64`, with a cache of 256 MiB, is about 39,000 sales behind.
These are single runs on four cores of a shared machine, in release builds without LTO, with no wrong answer.

| Build | Commits a second, start included | Share of the time that the decoder ran, once rows flowed |
|---|---|---|
| Before | 10,100 | 68% |
| The next portion is fetched and the next run decoded ahead; unchanged cells are passed more quickly | 12,200 | 74% |
| That run starts on the backlog's threads at once; a lone volume's portions are four times as large | 12,400 | 92% |

I expected the second line to fill the thread. A trace showed a gap of 1 ms after each run of 3: a portion from the window held under two runs. The task for the next run probably also waited for the feed's own.
The last build delivers about 17,000 a second after a start of 0.9 s, which was 0.6 s in the run before. The aim of 20,000 is missed. The profile is flat, so it takes a second decoder.

With a shop of 300 MiB on four starved cores, both builds fell behind their tills, and the runs were stopped. Rows began to flow only after some seconds there, probably because a new reader's first reads of old pages come one after another.

## 200,000 sales behind

`--scenario late --sql-over-http --nodes 3 --seconds 2 --warmup 2` leaves one shop of 300 MiB about 229,000 sales behind. A release build on a quiet machine of 32 cores caught up at **17,962, 17,790 and 14,868** commits a second, start included.
The aim of 20,000 is missed. The tills' p99 was 90-92 ms meanwhile, and 88-93 before. No answer was wrong.

| step | what it gained, by profiles on a crowded machine |
|---|---|
| Unchanged cells are passed 16 at a time, without a branch | That loop's share of the decoder fell only from 23% to 20%. I had expected it to halve. It probably waits for memory. |
| A decoder leaves the node's threads at its first wait, not after 50 ms | A timer and a constant less. It was not timed. |
| A portion is looked through once, and another thread frees old rows | The decoder's thread took 47 µs a sale against 50, and the feed made 13,300 a second against 13,000, in one pair from 62,000 behind. This came after the three runs. |

A second decoder was designed, and not built. It would have to skip the first one's commits, but a reader learns only by walking a commit that a page of an index has joined a table.
It could run on a copy of the first one's state, and be thrown away if that happened. That needs about 100 lines in the code on which right rows depend.
