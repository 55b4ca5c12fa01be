# An independent check of large volumes, zones and three other changes

A model that wrote none of the code used the real programs as separate processes, with only the manual and the promises to go by. It also read the code of the loop and of chains, to choose its cases.
The builds were unoptimised, and the machine's load was 75 to 150 on 32 cores, so the times here are no benchmarks. It found no lost commit and no wrong answer.

## Found

| find | state |
|---|---|
| Python's `follow` gathered a fork's first commit in memory. For a shop of 2.3 GiB it had taken 5 GB when we ended it. | Fixed. It raises `TooLarge` past 2 GiB in one event. |
| With [reports](reports.md) on, a node of 2 GiB runs one at a time. One shop's endless query held that place for all of `--report-time`, here 20 s, and another shop's report of 0.6 s waited 13.4 s. | Open. So they should not be the default. |
| After an `UPDATE` of a flag behind a long column, a feed of rows reads the whole shop. That took 26 s for 32 GiB of zeros, and passes through the disk cache. Another shop in the same feed did not lag. | [Known](rows.md#what-decoding-costs), but now up to 16 times as costly. |

It missed that 0.6's Rust client never got past a write beyond 2 GiB in a feed of changes, which the author found. It had tried that client only with rows, and saw the fix work.

## Large volumes

All were sparse, with at most 200 MiB of data. After each run under faults, every node was killed and lost its disk before the answers were compared.

| what was tried | result |
|---|---|
| Transactions by HTTP and Python on eight pages, among them the last and some whose numbers differ by 2¹⁹, 2²⁰ and 2²². Nodes were killed, wiped, frozen and cut off. | Each of 247 commits had read the state just before it. A record with one stale read fails. |
| That volume's snapshots, a diff, a fork of a fork, restores, cutting and growing, deleting, backup and recovery | Exact on all nodes. |
| Shops whose tables lie at 2, 4 and 32 GiB, with batches, concurrent transactions and the extension, through a kill and a pause | No sale or update was lost, in 1,300 to 1,800 a run. A result without one row fails. |
| Their feeds of rows, snapshots of rows, forks and sinks, also by 0.6's commands | Every sale was there. |
| A replica, an export and an import across 2 GiB | Right, in 141, 115 and 33 MiB of memory. |
| An index build, `VACUUM`, a restore, and `erase` with a full-text index, at 4 GiB | Right. An index that would pass 32 GiB was refused with that reason. |
| Writes past the limit by each interface: in a mixed cluster, before `upgrade --finish`, and at 32 GiB | Refused at once, with nothing changed. This release's nodes name the cause. |
| 0.6's Python client, extension and commands past 2 GiB | Reads by SQL, the log, forks and restores work. Page transactions are refused. |

No node took over 340 MiB, except in the index build (800) and under Python's feed of a fork (480).

## SQL on the loop

Short statements first put a shop on the loop, and then came one of 53 that are long or deep: blobs, sorts, `LIKE`, JSON, full-text search, triggers, recursion, wide joins and large schemas.
They took up to 2.2 s, while a read of another shop waited at most 39 ms. None overflowed a stack, and a write before one in the same transaction applied once.
With cold pages from a bucket of 400 ms, the other shop waited 7 ms. In 360 concurrent transactions that were sometimes long, each random number was stored as its client was told.

## Zones

Six nodes ran in three network namespaces, under sales in SQL, page transactions, reads and feeds. For 10 s each, a zone was cut off from everything, frozen, killed with its disks, and cut off from its peers alone.
One run named three zones. The other had two nodes of 0.6, one without a name, one with a stray name, and two whose names differ in case.

In 11,853 sales, 6,224 reads, 6,064 page commits and 24 feeds, nothing was lost, stale, repeated or skipped. Records with a lost sale, a stale read or a gap fail.
The longest sale at a healthy node took 1.5 s. Each zone had a lane again about a minute after the last fault. Bad names are refused clearly, and the count of bytes between zones matched what was sent.

Five earlier runs cut links with a proxy, and their answers were right too. Their sales waited up to 21 s, with or without names, and in one all lanes stayed on one node.
Nodes there often reached each other only through the bucket. We put that down to the slow proxy, as it ended with the namespaces, but did not trace it.

## Chained turns as the default

The first check's till and checker ran with the new client, under faults of links, of nodes, and of everything at once beside a node of 0.6. All 22,370 commits held, of which 9,840 were chained. We planted no new fault for that checker.
One page made 486 sales a second, where the first check had 107 without chains. Transactions that wait 5 or 20 ms now run 1.3 to 1.6 times each, and their rate is no lower than it was without chains.

## Reports

With `--report-time 10m`, a `GROUP BY` over 100 MiB gave what `sqlite3` gave on an export of its LSN. That held beside sales, through either node, and for a past state. Two queries in one request saw one snapshot.

| event | result |
|---|---|
| The client leaves. | The threads and 200 to 280 MiB of files were gone at the first look, after 1.5 s. |
| The node is killed. | No file is left. |
| The node is stopped, the bucket fails, or the shop is erased. | `UNAVAILABLE`, with the cause. The stop took 2 s, and the erasure finished. |
| Twelve are asked for at once. | Sales' p99 was 27 ms, against 26 in a run without reports. |
| The request also writes, is in a transaction, or leaves stored SQL on its stream. | `SQLITE_NOMEM` at the usual limit, and nothing is saved. |

## Read, but not run

The two tests of wiped log buckets that now trust the exit code of `fencepost log-buckets` are as strict as before, since 0 now means that no lane has yet to move. We saw no fault in the backup's `reading.rs` or the consumers' `page.rs`.

## Not tried

- A volume with more than 200 MiB of data, and so an import with millions of gaps, or a `VACUUM` through the extension.
- A replica or an export past 4 GiB. Retention on a large volume, other than by `erase`.
- The Rust client's own transactions on high pages, except through the extension and the commands. Raw gRPC, except through Python.
- The side loops, which need a busy node. Stacks in an optimised build.
- Relays and standby homes by zone, which need more nodes and more load.
- Reports on a full disk, under retention, or beside nodes of 0.6.
