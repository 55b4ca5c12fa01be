# Read-ahead that follows the b-tree

On a volume, the [chores of a store](stores-benchmark.md#chores) were slowest where they read much: a report over 2 GiB took
three to four times as long as on a local file. The first guess was that fetching and SQLite's work did not overlap. That was true,
and it was the smaller fault.

All figures are single runs on a shared machine of 32 cores, at a load average of 40 to 115, with a store of 20-80 ms. So trust the counts
of requests, and only large differences in time. Every answer was compared with a local file's, and none differed.

## A database that nobody had tuned to

The benchmark builds its indexes last, so each lies in one piece. A real database grows all its trees side by side. This one has
610 MiB: 400,000 orders of 28 columns, with two indexes that were there from the start, and among them 8,000 blobs of 10-60 KB. It was
read by Debian's `python3`, on a new connection each time. *Far* is through a proxy that adds 20 ms and limits no bandwidth.

| | local file | requests, before | after | near, before | after | far, before | after |
|---|---|---|---|---|---|---|---|
| a sum over all orders | 0.2 s | 547 | 179 | 1.9 s | 0.47 s | 11.3 s | 1.1 s |
| a quarter of an index | 0.03 s | 1,135 | 25 | 0.14 s | 0.03 s | over 25 s | 0.28 s |
| the blobs' rows, without the blobs | 0.02 s | 5,407 | 27 | 0.24 s | 0.06 s | over 25 s | 0.36 s |
| every blob | 0.2 s | 457 | 345 | 0.93 s | 1.0 s | 6.8 s | 2.0 s |
| 100 scattered rows | 0.01 s | 204 | 112, far | 0.04 s | | 4.5 s | 2.4 s |
| an update of 10,001 rows, in an indexed column | 0.2 s | 1,872 | 258; far 159 | 0.51 s | 0.39 s | over 25 s | 1.4 s |
| an index build | 0.7 s | 545 | 323 | 2.4 s | 1.7 s | 11.1 s | 2.9 s |
| 3,000 new blobs, 100 MiB | 0.8 s | 6 | 5 | 0.84 s | 0.56 s | | 1.1 s |
| a new connection's one sale | 0.01 s | 44 | 44 | 0.05 s | 0.06 s | 1.1 s | 0.9 s |

*Before* is 57a2245, and *after* is 30f78cf. The index build and the new blobs were timed before the repair that is described below.
Runs were stopped after 25 s.

Read-ahead in the order of the file failed in two ways. An index that has grown row by row has no order in the file, so each
page was a round trip. And a table's scan fetched the other trees' pages that lay between its own.

## What each change gained

**A window of requests that stays on its way.** Each miss of a scan asks for the next pages in the background, and waits only for its own
request. A turn that scans hands its connection back to the background thread. Blobs are read in the order of the file, so their row shows this
change alone: 6.8 to 2.0 s from far, and no gain that could be measured beside the node.

**Following the tree.** The interior pages name exactly the pages that a scan comes to. The extension remembers the numbers of the last few
that SQLite read, and parses them only at a miss, so a warm sale pays almost nothing. This is all of the gain in the second and third rows.
For the sum over all orders from far, the window alone gave 2.1 s and 325 requests, and with the tree 1.1 s and 179.

That last comparison came from a fault. At first a tree's scan began only when two neighbouring leaves missed. Where those were neighbours
in the file too, the file's read-ahead fetched the next leaves first, and the tree's never began. A test that counts the pages fetched caught it:
6,818 for a table of 4,005. Now hits move a scan on as well.

**Siblings.** With both of those, the update still took 9.0 s from far, in 986 requests, all inside its turn. It changes an index at random. Now the time of the
misses under each interior page is added up, and once that would have paid for the rest of its children at 100 Mbit/s, they are fetched. This gave
1.4 s and 159 requests, and it halved the scattered rows. On a link much thinner than that it buys too early, which was not measured.

**The window's size.** On a node that had just started with an empty cache, the window of 16 MiB gained nothing: the sum took 2.9 s before and 3.0 s after.
There the bucket's latency is the limit. In three alternating runs at a higher load, 16 MiB took 3.3-5.8 s and 32 MiB took 1.7-2.3 s, so it is
32 MiB. A scan that stops early wastes at most that.

## The benchmark's chores

`--scenario chores --rate 0.25 --nodes 4 --warmup 8 --seed 1`. The first two runs have the same nodes, and differ in the extension.
The last two have everything up to ca57929, and differ in the window. In brackets is the p99 of the sales that fell due meanwhile. The local files' range is over all four runs.

| | 57a2245 | ef8d463 | window of 16 MiB | of 32 MiB | local file |
|---|---|---|---|---|---|
| load average | 116 | 108 | 54 | 57 | |
| a report over 2 GiB | 22.4 s | 16.7 s | 13.0 s | 11.8 s | 3.8-6.6 s |
| the report again | 19.0 s | 8.0 s | 4.8 s | 6.7 s | 3.1-5.6 s |
| an index build | 6.0 s (10.1 s) | 2.7 s (9.3 s) | 2.0 s (3.6 s) | 3.0 s (5.4 s) | 1.5-2.2 s (2.0-6.8 s) |
| 10,000 prices | 0.29 s (242 ms) | 0.33 s (347 ms) | 0.18 s (207 ms) | 0.11 s (114 ms) | 0.05-0.14 s (58-452 ms) |
| a bulk load | 1.8 s | 1.7 s | 1.1 s | 1.5 s | 1.9-2.9 s |
| a till connects for one sale | 70 ms | 69 ms | 75 ms | 76 ms | 7-17 ms |

The first report meets a node that has none of the volume, and is still two to three times as slow as on a file. That is the widest gap left.
A new till's sale waits for one put, which a local file does not.

## Wrong guesses, and what is left

- **A large commit's upload is not the gap.** It does hold its turn. But committing 100 MiB took 0.43-0.68 s, against 0.52-0.54 s for a local file.
- **Sales crawled after an index build,** at 25-60 a second for 8 to 25 s. Read-ahead was suspected, but the extension from just before it did the same.
  A new index has full pages, so each sale splits some, and one till's commit had 42 KB. In a trace each turn came with an update at its limit of 768 KiB,
  and then missed about 25 pages: commits past the limit are sent as page numbers only. Previews (ca57929) send most commits before the turn.
  With them the tills were at 70 a second two seconds after the build, though on a machine that was less busy.
- **A distant till that connects for one sale** still makes some 45 round trips inside its turn. Each page is named by the one before, so no guess at the
  client removes them. It should keep its connection, or have the node run its SQL.
- **A scan of blobs fetches twice what it needs** where other tables lie between them. Leaves name the first page of each blob and its length, and that is not used.

## Python's client and HTTP

The same kinds of work on pages, at a load average of 110. Each page read was compared with a model. Sales are medians of 15, or of 2 or 7 for the slow ones
and the new connections.

| | Python, near | far | HTTP, near | far |
|---|---|---|---|---|
| a sale that names its 6 pages | 77 ms | 104 ms | 57 ms | 108 ms |
| the same on a new connection | 57 ms | 103 ms | 61 ms | 110 ms |
| a sale that reads 45 pages, one after another | 84 ms | 1,067 ms | 52 ms | 1,078 ms |
| 10,000 pages read and patched | 0.48 s | 0.89 s | 0.21 s | 0.75 s |
| a commit of 32 MiB | 0.63 s | 0.79 s | 0.55 s | 0.67 s |
| an export of 610 MiB, which HTTP's client also hashes | 2.5 s | 2.9 s | 1.4 s | 1.6 s |

**Python's `transact` gets no page cache.** Beside the node, 45 reads in a row cost 17 ms of the client's CPU more than a sale that names its pages, and the
put's own spread hides them. Only a program that walks trees of its own, from far away, would gain. SQL from Python goes through the extension, which has the cache.
