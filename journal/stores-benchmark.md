# Measuring the real job: SQL sales on store-sized databases

The headline of 0.1, 60,000 commits a second, is for volumes of 512 KiB that are all in memory, and for
transactions that name their pages at the start. A till does neither. It walks B-trees in a database of
hundreds of MiB, and learns each page's number from the page before. The benchmark could not show what
that costs, so it got `--scenario stores` before any work on it.

## The start: release 0.1

The generator is 74269c2. Nodes, store and extension are 3bf53a5, through `--binary`. Each row is one run,
on 8 nodes and a store of 20-80 ms, with no wrong answer and no unchecked volume. The machine's 32 cores
were shared, at a load average of 73 to 94. That matters little where a sale waits for the store and the
nodes use 0.15 cores. It does inflate the CPU figures, and the times of the last two rows.

| options | sales a second | wait | store reads a commit | CPU a commit, nodes; tills |
|---|---|---|---|---|
| `--stores 1 --flat-out` | 1.7 | p50 19 s; 11 got `SQLITE_IOERR` | 20 | 85 ms; 25 ms |
| `--stores 1 --seconds 10` | 1.0 of 294 | 2,914 of 2,936 failed | 36 | 130 ms; 31 ms |
| `--stores 1 --warmup 0 --seconds 20` | 0.65 | first sale at 1.7 s; never held | 55 | 184 ms; 42 ms |
| the same, `--hot-mib 2048` | 0.25 | first sale at 4.4 s; never held | 144 | 530 ms; 98 ms |
| `--stores 1 --tills 12 --round-trip-ms 20 --flat-out` | 0.47 | p50 19 s; 3 of 18 failed | 55 | 188 ms; 37 ms |
| the same, `--tills 1` | 1.8 | p50 480 ms, p99 1,206 | 12 | 50 ms; 7 ms |
| `--stores 1 --hot-mib 90 --nodes 3 --tills 12 --flat-out --warmup 60 --seconds 20` | 137 | p50 87 ms, p99 164 | 0.07 | 3.0 ms; 3.0 ms |
| 200 stores, 896 tills, 9.1 GiB, for 30 s | 700 of 940; the hot store 1.1 | ordinary stores p50 92 ms, p99 5,657 | 0.23 | 5.3 ms; 5.3 ms |

In the first four rows the store gets 35 or 36 reads a second, whatever else changes. That is one miss at a
time while the whole volume waits. At 300 MiB, 0.1 is not warm after its 20 s of warm-up, so the first
row is not a warm figure. The row of 90 MiB is one.

Forty tills cannot sell more than 40 divided by a sale's time, which is 615 a second at 65 ms. To find the
volume's own limit, give `--flat-out` more tills.

## Chores

One run each, at a load average of 33 to 49, with no wrong answer. 0.1 had `--rate 0.02`, 6 sales a second, and
still failed 211 of them. c23f4fa, whose nodes warm volumes and whose clients keep pages, had `--rate 0.25`, 75 a
second, as it did not hold 300 on the busy machine. The local files are from that run.

| | 0.1 | c23f4fa | its sales' p99 | local file | its sales' p99 |
|---|---|---|---|---|---|
| a till connects for one sale, p50 | 7.2 s, behind other sales | 73 ms | | 3.5 ms | |
| 10,000 prices | 2.1 s | 0.29 s | 275 ms | 0.04 s | 24 ms |
| 1,000 scattered lookups | 44 s | 0.17 s | 106 ms | 0.008 s | 4 ms |
| an index over 2.7 million lines | 5.5 s | 4.1 s | 6.2 s | 2.6 s | 2.9 s |
| About 415,000 new rows | 6.3 s | 2.9 s | 3.1 s | 2.1 s | 2.5 s |
| a report over 2 GiB | 44 s | 17.5 s | 98 ms | 5.3 s | 18 ms |
| the report again | 32 s | 18.1 s | 97 ms | 5.5 s | 34 ms |

The report is the widest gap in seconds, and it is no quicker the second time. After the index build, sales wait 2 s
longer than the build itself took; on a file that is 0.4 s.

## Choices

**A process for each till, not a thread.** The extension has one I/O thread for each process. Hundreds of tills
on it would measure that thread, and a cache shared within the process would flatter them. Processes also
give the tills' CPU time apart from the generator's. They cost about 22 MiB of resident memory each, shared
code included. Threads were not built.

**A sale is a batch of statements.** The till's process runs any batch, so the same one serves a local file,
the chores and the audit. A till that sends the batch over HTTP is one more variant of `Till`. So the line takes its
price by a subquery, and the lookup's answer goes to the audit.

**Tills are a pool.** The earlier script gave each till its own arrivals. It showed a p99 of 115 ms from `BEGIN`
and 450 from when due, only because a till queued behind itself. Now a sale takes any free till.

**The same checker.** SQLite chooses the pages and the commit's id, so the generator knows only the LSN.
`Record::unseen` takes that much. The replay still checks the checksums, the order in real time, each subscriber,
the final snapshot, and that no commit is unaccounted for. The books check the rows. A test makes eight changes to a
database and gives tills four wrong answers, and expects the exact rules that each breaks.

**No sampled reads.** The page traffic reads 43 random pages a second. On a real store they would be more
store reads than the sales cause in 0.1.

## Making the databases

Each is made by a process of its own, with the sales in key order and the indexes last. The first version gave SQLite a cache
of 64 MiB, and 40% of its time was in the sorter, which chases pointers through runs of that size.
With 1 MiB for the index builds, 300 MiB took 5.3 s in a debug build, down from 7.3 in a release build, on the busy machine. Making and importing
300 MiB and 2 GiB together then took 35 to 52 s. One thread inserts the rows of the largest store, and that
is the limit. Loading 200 stores took 105 s before this change, at a load average of 90.

## Two figures that were wrong at first

- The restart scenario reported a recovery in 0 s on a cluster that was failing sales throughout. Its usual
  p99 was infinite, so every second was within it. Without a finite usual p99, recovery is now infinite.
- The chores ran 3 s apart, so each one's sales waited behind the backlog of the last: a read-only
  report on a local file showed a p99 of 5 s. Each now begins once no sale queues.
