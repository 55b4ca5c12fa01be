# Fewer copies of each commit

A segment held a small commit twice, in the log and as rows, and each level of merges wrote both again. A day reaches level 4, so that was ten copies beside those in slots.

The figures here are of one shard on a bucket in memory, with a flush every 4 s, from one run each on a shared machine. Sales are the benchmark's, made by SQLite [with pages split alone](split-pages-alone.md). Page commits are those of the example `targets`. A quarter of the commits go to one hot volume, except in the day's run. Each cell has bytes put and µs of CPU for a commit.

| level | 253 sales a second: before | after | 890 page commits: before | after | 13 sales a second for a day: before | after |
|---|---|---|---|---|---|---|
| 0 | 2,567; 24.8 | **1,601; 13.0** | 654; 5.3 | **426; 3.2** | 2,500; 29.2 | **1,293; 15.1** |
| 1 | 2,169; 23.4 | 2,151; 22.7 | 644; 5.0 | 644; 4.9 | 2,360; 21.8 | 2,360; 21.9 |
| 2 | 1,948; 22.1 | 1,930; 19.7 | 653; 4.2 | 653; 4.1 | 2,169; 20.5 | 2,169; 20.2 |
| 3 | 2,054; 18.1 | **787**; 18.9 | 686; 4.1 | **418**; 3.3 | 1,949; 20.5 | 1,949; 20.6 |
| 4 | | | | | 1,944; 21.9 | **1,022**; 22.0 |
| all | 8,491; 86 | 6,301; 72 | 2,555; 18 | 2,075; 15 | 10,810; 113 | 8,728; 99 |

With [shifts](shifts.md) too, the day comes to 5,041 bytes and 92 µs. Merges still decode and compress every row at each level, for about 20 µs a sale, and nothing here made that cheaper.

On real nodes, all of these changes together took the bytes put for a sale from 26.6 to 6.2 KB, and the background threads' CPU from 89 to 50 µs. For a page commit they went from 3.8 to 3.3 KB, and from 14 to 11 µs. That was one pair of runs each, of 280 shops for 40 s and of `--scale 0.1` for 50 s, under a load of about 100. Such runs reach level 1 at most, and the newer build had other changes to links and SQL.

## A flush stores a quiet volume once

Such a volume had one block of the log and a few of rows. Now the index lists the block of the log among the pages too, and a reader sorts its writes. Nothing else in a read changed. The cost is that a cold read of one page decodes up to 512 KiB of each such segment, and not 32. It then has all of the volume's pages there.

Level 1 could do the same for page commits, but not for shops in SQL, which have too much there. It was not built.

## Old merges leave the log in place

A merge already copied large blocks of the log unread. Now a leaf can name a block in another object, and the ledger keeps that object, as it does an upload. So sweeps, retention and the backup needed no new rule, and the backup copies those bytes no more.

A part stays if three quarters of it are such blocks, which bounds the waste, and if they have 4 MiB, which bounds the number of objects. Small blocks are still joined, or a quiet volume's replay would take a request for every few commits. The bucket held 1 to 2% more. We expected this to save CPU too, but copying was never the cost.

A higher fanout was not built. With 16 from level 2 on, a day still reaches level 4 or nearly, and a cold read consults more segments.

## Zstandard in slots

Bytes and µs for a commit, by the number of commits in a batch:

| batch | sales: LZ4 | Zstandard -1 | **Zstandard 1** | page commits: LZ4 | Zstandard -1 | **Zstandard 1** |
|---|---|---|---|---|---|---|
| 1 | 2,365; 2.0 | 2,272; 5.1 | 2,044; 11.0 | 487; 1.1 | 450; 2.4 | 450; 6.6 |
| 4 | 2,174; 2.7 | 2,007; 5.9 | 1,798; 9.1 | 451; 1.0 | 401; 1.6 | 401; 2.7 |
| 40 | 1,943; 3.6 | 1,794; 5.5 | 1,588; 6.0 | 437; 0.7 | 380; 0.8 | 376; 1.2 |

In a busy lane it saves 14 to 18% of every copy, for 0.5 to 2.4 µs once. So it pays in bytes, and costs a little CPU, less whatever the smaller puts save. A batch is compressed by its put's task, and not on the node's loop. Zstandard's magic number is no possible size of an LZ4 batch, so slots needed no new kind.
