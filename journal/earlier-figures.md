# The figures of builds between 0.2 and 0.5

Each was the newest of its case until 0.5 was released, and names the build that was measured. [Another entry](figures-of-0.5.md) has the release's own.
Unless another command is given, a figure is from `fencepost bench` with the options shown. It found no wrong answer, and checked every volume but for those that a run calls unchecked. A figure that misses its target is in **bold**.

## On 400 nodes

This is the benchmark's [large layout](../docs/benchmark.md#a-fleet-of-machines): 32 hubs, 368 other nodes and the [stand-in for S3](../docs/stand-in.md), on 248 virtual machines
whose hosts have other tenants. Nodes have no option but `--no-lanes` and `--private-network`, and the MTU is 60,000. An idle round trip between machines takes 2-3 ms,
and a request to the bucket 20-80 ms. The *build* is the commit that was measured. Times are in milliseconds unless marked.

### The peak

`--scale 1 --patience 10` is 60,000 page transactions a second on 14,000 volumes, with 6,000 subscribers. There is no SQL.
An ordinary volume has 512 KiB, and all volumes are in memory. This is one run of `97deb773`, for five minutes after 45 s of warm-up.
The cluster chose 19 lanes, and no volume was unchecked. The targets for waits assume that the hosts withhold under 2%.

| | result | target |
|---|---|---|
| Commits a second | 60,006 | 60,000 |
| Failed, with the warm-up | 0 | 0 |
| The slowest hot volume's commits a second, of about 300 | 297 | all that are offered |
| All but the contended volumes: p50; p99; p99.9 | 67; **134**; 512 | p99 100 |
| The p99 of ordinary; of hot volumes, among those | **123; 180** | |
| Contended volumes: p50; p99 | 97; **437** | p99 400 |
| The p99 of all volumes; of a put | 158; 81 | |
| From acknowledgement to subscriber, p99 | 71 | |
| Commits for each write to the bucket | 39 | 35 |
| Nodes' CPU for a commit, by the median hub and edge | **770 µs** | 300 |
| The busiest node: MB/s sent; packets a second, either way | 22.3; 10,100 | 35; 12,000 |
| CPU that the hosts withheld: in all; from the worst machine | 5.7%; 37% | |
| How late the generator started sales, p99 | 2.6 | |

The tail comes from round trips to and from machines whose host is busy. A contended page passes through 40 nodes in turn, so one slow machine delays them all.
The CPU goes into waking, since a node has only 150 commits a second. [The journal](fleet-of-0.5.md) has the worse runs.

### Failures and overload

Each is one run, with a put's p99 of 81. The first is of `97deb773`, on hosts that withheld 6.3%.
The second is of `5081400e` with `--memory 3GiB`, on a bad day: the hosts withheld 8 to 10%, and over half from some edges. That day the first case failed 30 times as many sales.

| case | result | target |
|---|---|---|
| A third of hubs and edges cut off for 40 s, at the peak | Their tills sold again after 3 s. On healthy nodes **354** sales failed, and the longest took **10 s**. The p99 was usual **18 s** after the cut, and **19 s** after the healing. Bucket reads rose **18-fold** for a second. | 5 s; none; 3 s; usual after 5 s; 10-fold |
| `--scale 2`, reached from idle in 30 s | 120,000 commits a second for 33 s. Then one slow hub's lane refused 3,000 a second. **28,467** failed in 75 s. | 120,000; none |

Smaller faults were last run with `62e382f9`, on hosts that withheld 1.2%. One volume was unchecked.

| case | result | target |
|---|---|---|
| A tenth of the machines, none with a lane, lose power for 12 s | None failed on the others; longest 0.9 s. Bucket reads rose **11-fold** after the restart | none; 2.5 s; 5-fold |
| One of the stand-in's machines frozen for 10 s | None failed; p99 171 | 500 |
| The hubs with lanes capped for 30 s at 95 Mbit/s | 76% of sales saved, and **about 35%** on the slowest hot volume. No takeover. Some waited for 25 s. Usual p99 after 4 s | 45%; none; 5 s |

### The chain in SQL

`--scenario stores --sql-over-http --rows --median-mib 8 --largest-mib 300 --scale 1 --patience 10` is 14,000 shops, of which 50 are hot and have 300 MiB, with 6,000 subscribers of rows.
This is one run of `5081400e` on that bad day, for 60 s after 60 s of warm-up.

| | result | target |
|---|---|---|
| Sales saved a second, of 59,929 | **59,089** | all |
| Sales that failed, on hot shops; on the others | **69,539; 317** | 0 |
| Ordinary shops: p50; p99 | 80; **2,038** | p99 120 |
| Hot shops' p50 | **173** | |
| From acknowledgement to a subscriber's rows: p50; p99 | 18; **896** | p99 100 |
| Nodes' CPU for a sale | 1,770 µs | |
| Lanes; writes and reads of the bucket a second | 29; 2,353 and 1,060 | |

### Thin hubs

The *small layout* of 100 is `scripts/fleet` with `--hubs 16 --edges 12 --each 7 --stores 4 -- --scale 0.25`, with edges of 4 cores, other machines of 2, and hubs capped at 160 Mbit/s.

The small layout is 100 nodes at `--scale 0.25`, with 16 hubs of 2 cores that are capped at 160 Mbit/s. Two runs of `8854d63`, for 30 and 20 s, saved all 15,100 commits a second on 16 lanes, and no volume was unchecked.

| | result | target |
|---|---|---|
| Failed in the timed part | 0; 0 | 0 |
| Failed in the 60 s of warm-up, in which the cluster finds that its links are thin | **9; 3** | 0 |
| The p99 of all but the contended volumes | **630; 390** | 150 |
| CPU that the hosts withheld | 1.6%; 1.4% | |
| How late the generator started sales, p99 | 6.0; 4.5 | |

The busiest hubs send over half of their cap on average. Bursts fill their links, and those lanes then ration for some seconds.

## On one machine

Eight nodes, the stand-in and the load generator share one VM with 32 AMD EPYC cores, whose host has other tenants.
A put's p99 is 81 ms unless a case says otherwise. A range is of three runs, and any other figure is of one. Builds `9f7ff7a`, `71a1e17` and `3c6cb4b` are from before release 0.2.0.
The runs are short, so they show neither drift nor most of the cost of compaction.

### SQL sales in one shop

`--scenario stores --stores 1` is one SQLite database of 300 MiB. Its 40 tills use the SQLite extension with `unsaved=1`, beside their nodes. Build `9f7ff7a`.

| case | options | result | target |
|---|---|---|---|
| 300 sales a second | `--seconds 15` | p50 58-61, p99 91-95 | p99 120 |
| As fast as the tills can sell | `--flat-out --warmup 10 --seconds 10` | **484-703** a second | 800 |
| The same with 80 tills | also `--tills 80` | **471** a second | 800 |
| 12 tills, 20 ms from their nodes | `--tills 12 --round-trip-ms 20 --flat-out` | 43 a second | 35 |
| One till, 20 ms from its node | `--tills 1 --round-trip-ms 20` | p50 94, p99 126 | p50 100 |

A till that waits for [unsaved commits](../docs/sqlite.md#unsaved-commits) holds the shop to one sale for each put. `python benches/drivers.py --seconds 5` has 40 Python tills sell as fast as they can,
on the three nodes of `fencepost dev --latency 20-80`. Build `160c54a`, on a quiet 32-core virtual machine.

| driver | sales a second |
|---|---|
| `fencepost.connect`, in `with` blocks | 750-791 |
| Plain `sqlite3` | 18 |
| Plain `sqlite3` with `unsaved=1` | 823-845 |

Distant tills do better with [SQL over HTTP](../docs/sql.md), where a sale is one request. These two runs add
`--sql-over-http --round-trip-ms 20 --warmup 10 --seconds 15`. They shared the machine, on 12 and 20 cores. Build `71a1e17`.

| case | options | result | target |
|---|---|---|---|
| 300 sales a second | | p50 77, p99 110 | p99 120 |
| As fast as the tills can sell | `--flat-out --tills 240` | 3,067 a second, p99 115 | 2,000, from 40 tills |

The 240 tills stand for 40 with six requests in flight each. With one each, 40 tills cannot offer more than about 570 sales a second.

An interactive sale over HTTP holds the shop for its round trips, and waits if it reads an [unsaved commit](../docs/sql.md#unsaved-commits). `node crates/sql/tests/hot-shop.js http://127.0.0.1:7400 40 5`
has 40 tills of `@libsql/client` sell for 5 s against `fencepost dev --latency 20-80`. A sale reads an item's stock and makes two writes. Build `160c54a`, on the same quiet machine.

| how a sale is sent | sales a second |
|---|---|
| As a batch | 732-777 |
| Interactive | **15-17** |
| Interactive, without the read | 370-426 |
| Interactive, with `unsaved/` | 324-348 |

All 40 tills share one thread of Node.js, which was three quarters busy in the last two cases. So the client sets much of those two rates.

### Cold shops, late consumers and an index build

Build `061dfa6`, at 300 sales a second on one shop. Two cases ran side by side. No sale failed.

| case | options | result | target |
|---|---|---|---|
| Empty caches, over HTTP | `--scenario stores --stores 1 --sql-over-http --warmup 0 --seconds 20` | first sale in 0.22-0.40 s; p99 under 200 after 1-2 s | 3 s |
| The same at 2 GiB | also `--hot-mib 2048 --seconds 30` | 0.28-0.33 s; after 1 s | 10 s |
| At 300 MiB, through the extension | without `--sql-over-http` | 0.45-1.0 s; after 3, 3 and **8 s** | 3 s |
| A feed of rows that is 100,000 sales behind | `--scenario late --sql-over-http --commits 100000 --node-arg=--cache-size=256MiB` | **4,500-6,000** commits a second; the tills' p99 89-91, from 90-92 | 10,000; a fifth more |

One thread decodes a volume's rows, and that limits the late feed.

A sink that is 594,000 sales behind on 1,000 shops, which go on making 1,000 a second, is level in 36-39 s (`0cde625`). The target is 90 s. The tills' p99 is 90-91, from 89.
The shops are small, the nodes warm, and the target a folder: `--scenario late --sink --stores 1000 --hot-volumes 0 --rate 0.31 --median-mib 2 --largest-mib 8 --sql-over-http --commits 530000`.

`--scenario chores --stores 1 --hot-mib 600 --nodes 3` builds an index [aside](../docs/migrate.md) in 27-32 s. The longest sale meanwhile took 379 ms over HTTP and 717 through the extension, against a target of 1 s.
That is one run of each, on a machine that had other work, with a debug build of the generator and of the index's builder.

### SQL sales in 200 shops

`--scenario stores --seconds 20` is 200 SQLite databases, of which one takes 300 sales a second and another has 2 GiB. Build `160c54a`, on a quiet 32-core virtual machine.

| tills | sales a second | failed | p50 | p99 | the longest sale |
|---|---|---|---|---|---|
| Through the extension | 936-942 | 0 | 58-59 | 92-94 | 114-125 |
| `--sql-over-http --rows`, two runs | 939; 941 | 0 | 56; 57 | 89; 90 | 99; 631 |

The target is a p99 of 110 over five minutes. A put's p99 was 143-289 ms.
This needs the whole machine: before release 0.2.0, a run of 60 s on half of a shared one had a p99 of **15 s** in the busy shop, and [the cause is not known](round-figures.md#three-runs-that-shared-a-machine).

### The peak on eight nodes

`--scale 1 --warmup 30 --seconds 15`, three times, in turns with release 0.4 on a 32-core virtual machine. Its host was busy during the second and third pairs.

| | `97deb773` | 0.4 (`add47d6`) | target |
|---|---|---|---|
| Failed | 0; 0; **366** | 0; 0; **11** | 0 |
| Commit p50 | 51.2; **54.2; 64.0** | 51.6; **62.8; 57.6** | 52 |
| Commit p99 | **81.5; 88.3; 749** | **85.6; 1,804; 1,009** | 81 |
| Commits for each write to the bucket | 51.6; 52.3; 53.8 | 52.3; 53.3; 53.5 | 50 |
| Nodes' CPU for a commit, in µs | **192; 207; 222** | **271; 265; 262** | 80 |
| Seconds to load the volumes, 8 GB | 78; 68; 77 | 27; 26; 27 | |

[The journal](speed-of-0.5.md#the-peak-in-pages) also has an earlier build on a quiet host.
Loading is slower than in 0.4, because a few large commits get no further lanes. With `--min-lanes 8`, a load of 10 GB took 27 s in place of 105.

`--scale 2.5 --pages 64` offers 150,000 commits a second, and is **not held** on this machine. In one run it saved **45,000-72,000** a second, and the other sales failed. Its volumes are unchecked.

`--scenario stampede --scale 1` restarts all nodes with empty caches at that peak, as all subscribers return from a minute away.
In [one run](stampede.md) of `6e03f52`, they were level after **21.6 s** with **6.7** reads each, and **62,252** sales ran out of time. The targets are 8 s, 3 reads and none.
With 1,500 shops in SQL and subscribers of rows it took **19.3 s**, against 15, and no sale failed.

### A slower bucket

`--scale 0.25` is a quarter of that peak, 15,000 commits a second. No commit failed. The first row is `62e382f`, for 30 s. The others are `71a1e17`
with [ticks](cpu.md#threads-and-ticks) of 1 ms, which nodes no longer have, for 15 s, on 10 cores each of a shared machine.

| the bucket | option | commit p50; p99; p99.9 | one put's p99 | target |
|---|---|---|---|---|
| 1% of requests are 200-800 ms late | `--tail` | p99 84.2-84.6; p99.9 93-**122** | 340 | p99 85; p99.9 120 |
| As slow as Amazon S3 | `--latency s3` | 105; **151**; 167 | 195 | p99 146, which is 0.75 of a put's |
| A tenth of requests get 503 | `--throttle 0.1` | 60; **100.4**; 118 | 81 | p99 100 |

### Volumes that outgrow memory

`--scale 0.05 --pages 4096` is 3,000 commits a second on volumes of 16 MiB and 512 MiB. Each node has memory for a fifth of its data,
which is 880 MiB. Build `3c6cb4b`.

| the disk cache holds | commit p99 | bucket reads a commit | nodes' CPU a commit | target |
|---|---|---|---|---|
| All of the data | 97 | 0.015 | 695 µs | p99 100; 0.02 reads |
| A fifth | 185 | 1.50 | **1,509 µs** | 300 µs for a miss |

On 8 cores of a shared machine this load was **not held**, either with memory for all of the data or with a node that restarts.
[Those runs](round-figures.md#three-runs-that-shared-a-machine) therefore give no figure for either case.

### Backup and recovery

Both buckets are MinIO in memory, behind the stand-in at 20-80 ms. Build `96165bd`, on a machine that other work had overloaded. [The journal](backup.md#measured) has each run.

| | result | target |
|---|---|---|
| The lag of `backup --follow` beside `bench --scale 0.25`, in four runs | At most 8.9-11.0 s | 15 s |
| Sales' p99 beside that, and without it, in one pair of runs of build `f9af61ce` | 95.3 and 91.0 ms | Within 5% |
| The oldest commit lost in 20 destructions of a cluster, while nodes and backups were being killed | 6.6 s old | 15 s |
| From the start of `recover` to the first commit, for 10 GiB of imports, in two runs | 6.1 and 11.4 s | 1.5 times `rclone copy` (6.5 and 11.3 s), and 10 s more |
| `verify` of those; of 1 GB of page commits | 1,500-2,900 MB/s; 480 MB/s | 200 MB/s |

The destructions are `cargo test -p fencepost --test cli twenty_destroyed -- --ignored --nocapture`.

### Forks, Kafka and SQL over all shops

Each ran once, on the stand-in at 20-80 ms and a busy machine. The links lead to the method and the other runs.

| | result | target |
|---|---|---|
| A [fork](forks.md#measured) of 2 GiB; 200 forks of a template | 0.2 s and 664 bytes; 0.8 s | 1 s and 64 KiB; 5 s |
| Sales' p99 from cold nodes, on forks and on imported shops | 142 and 156 ms | Within a tenth |
| Rows of 6,300 sales a second on 1,500 shops, [through a mock of Kafka](kafka.md#measured) | p99 119-129 ms between faults, and no gap | 200 ms |
| [One query](past-and-status.md#every-shop) to 14,000 tiny shops on three nodes, cold and warm | 2.7 and 0.5 s. Sales' p99 was 87-95 ms, against 89. | 4 s; within a fifth |
