# Reads that take minutes

**This is off by default.** A node's `--report-time 10m` turns it on.

An independent test, by a model, found every answer equal to `sqlite3`'s beside sales, and no thread or file left after a client's exit or a kill. Sales had a p99 of 27 ms beside twelve reports, and 26 alone.
But a node of 2 GiB has one place. One shop's endless query held it, and another shop's `GROUP BY` of 0.6 s waited for 13 s, which would have been 10 minutes. Places must be shared fairly before this can be the default.

## The problem

A `GROUP BY` over 120 MiB failed over HTTP, where `sqlite3` took 2.6 s. A request's SQL has 5 s and at most 256 MiB, and sorts in memory. Those limits protect sales, so they cannot simply be raised.

## When a read becomes a report

| option | verdict |
|---|---|
| Every connection may spill, and a long read goes on in place | SQLite decides where a sort lives before it starts. Sales would then touch the disk too. A thread also cannot get its priority back. |
| The client asks, by another URL | Stock clients would go on failing until somebody reads the manual. |
| **A read that comes near a limit runs again** | Chosen. What works today takes the same path as before, unless it needs over 64 MiB. |

A request qualifies if it only reads, and neither finds nor leaves a transaction open. Its first run ends at twice the size of a connection's cache, so a large sort wastes little.
A read that only computes wastes its first 5 s. So one that needs 5 to 10 s takes up to twice the time of `sqlite3`. A shorter first run would move that loss to reads of 1 to 5 s, which work today.

A read also runs out of time when the bucket is down, and must then still be answered in 8.5 s. So it becomes a report only if it has computed for 2.5 s, or has waited for pages 16 times. A report ends when one read of pages takes 8 s.

## Where it runs

It runs on the node that its client has reached, and not at the shop's home. A node that passes a request on waits 9 s for it and cannot call it off, so a report at the home would need a protocol for both.
The price is a cache that may be cold. A report reads 2 MiB at a time, as a read of a past state does.

## Spare CPU

The SQL runs at nice 19, on a thread that ends with it. [Such a thread must hold no lock that a sale needs](spare-cores.md). So it has its own connection, and a second thread of ordinary priority reads its pages and does the work before and after it.
It skips the profile of costly statements, which has one lock for the node. It still takes the watchdog's locks a few times as it starts, and whatever the allocator and the kernel take.

A node runs one report for each core at most, and fewer if they would usually take over half of its memory for SQL. Up to 64 more wait, and that counts towards their time.

## Files

They lie in `--cache-dir` and have no names, so a crash leaves none. A report may have 32 GiB, and leaves free twice what the disk cache does.
When its client leaves, its token ends or its node stops, the watchdog interrupts it, and so does each further use of a page or a file. A node confirms an [erasure](roll-call.md) only after its reports on that volume have ended.

## Measurements

These are single runs of a debug build on eight quiet cores, with a node of 4 GiB. Every answer was the same as on the file.

| read | on the file, s | as a report, s |
|---|---|---|
| `GROUP BY` over 3.2 million lines in `large-shop`, beside 300 sales a second | 1.8 | 2.4 |
| The same before its pages were cached | 1.8 | 6.4 |
| `GROUP BY` over 110 MiB, with a group for each row | 1.1 | 1.9 |
| A window function over that table | 1.7 | 2.3 |
| `count(DISTINCT ...)` | 8.3 | 8.4 |
| A join on an automatic index | 12.7 | 12.5 |
| A join that looks up 900,000 rows at random | 2.8 | **32.7** |

The first two files were read by the nodes' own SQLite, and the others by the older one of Python. Sales had a p99 of 94 ms beside the first report, and 97 without it.
On a shop of 12.8 GiB and a full machine, that report took 91 s against 18, and sales had a p99 of 104 ms against 101.

## What is left

- Two subjects together can take all of a node's places. [One cannot](bugs/one-token-blocks-all-reports.md).
- A read inside an open transaction keeps the usual limits.
- `fencepost sql` waits for a read for `--timeout`, which is 30 s unless it is given. Python's `dbapi` gives up after 12 s.
- Once sales are 1,024 commits ahead of a report's snapshot, it gets pages from memory or the bucket, and no longer from the disk cache.
- A report that jumps about in a table larger than its cache is 12 times slower than on a file. As we read it, that is the two changes of thread for each page, at about 30 µs.
  A report could hold references to all pages that the node has in memory anyway, which we have not tried.
