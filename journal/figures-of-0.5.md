# The figures of 0.5

This was the manual's page on performance until 0.7. [Performance](../docs/performance.md) has the present figures.

These are the figures of release 0.5, build `a2ec354d`, and the journal has [what 0.6's fixes cost](cost-of-0.6.md). Unless another command is given, each is from `fencepost bench` with the options shown, on [a stand-in for S3](../docs/stand-in.md) that answers in 20-80 ms. So one put's p99 is 81 ms.
[The benchmark](../docs/benchmark.md) found no wrong answer, but left [34 shops](#the-chain-in-sql) unchecked.
Times are in milliseconds unless marked, and a figure that misses its target is in **bold**.

## On one machine

Eight nodes, the stand-in and the load generator share a virtual machine with 32 AMD EPYC cores. The runs are short, so they show little of the cost of merges.

### Pages

`--scale 1 --warmup 30 --seconds 15` is the chain's peak: 60,000 transactions a second on 14,000 small volumes in memory, with 6,000 subscribers. It ran three times on a quiet host. No sale failed.

| | 0.5 | SlateDB 0.18 | target |
|---|---|---|---|
| p50 | 50.4; 50.7; 49.6 | 86 | |
| p99 | 80.3; **82.4**; 80.1 | 150 | 81 |
| p99.9 | 92; 143; 112 | 163 | |
| p99 where 40 writers share a page | 92; 95; 88 | | |
| Nodes' CPU for a commit, µs | **184; 178; 176** | 219 | 80 |
| Commits for each write to the bucket | 51.4; 51.6; 50.6 | 45 | 50 |

[SlateDB](../benches/slatedb/README.md) had the same traffic, on a like machine earlier that day. This is the best of [its three runs](slatedb.md), and the only one on a quiet host.
It runs inside its generator, so its CPU includes making the traffic, but no network hop, feed or history.

[The plot](latency-0.5.svg) adds a tenth, a quarter and a half of that `--scale`, with p99s of 87, 93 and 89. Each ran once, on 16 cores beside other runs.

### A restart of all nodes

`--scenario stampede --scale 1 --warmup 30 --seconds 15` kills every node at that peak. They restart with empty caches, as all subscribers return from a minute away. This is one run of 0.6, without link-time optimisation.

Subscribers were level after **23.4 s**, with **5.3** reads of the bucket each, against targets of 8 s and 3.
**23,355** sales failed, all on contended volumes. The longest waited **25 s**, against a target of 5, and the backlog lasted 92 s.

### Shops in SQL

`--scenario stores --sql-over-http --rows --median-mib 2 --largest-mib 16 --hot-mib 32 --stores 1500 --seconds 15 --network` is 6,300 sales a second, with subscribers of rows.
No sale failed in three runs.

| | 0.5 | target |
|---|---|---|
| p99 | **93.1; 92.5; 92.2** | 91 |
| From acknowledgement to a subscriber's rows, p99 | 6.8; 6.8; 6.7 | |
| Nodes' CPU for a sale, µs | **1,111; 1,108; 1,097** | 550 |
| KB a sale to the bucket | 3.9; 4.1; 4.1 | 5 |
| KB a sale between nodes | **10.9; 10.7; 10.5** | 5 |

Through the SQLite extension, 200 such shops made 950 sales a second at a p99 of 93, in one run. None failed.

PostgreSQL 15 and a lone node each made the same sale 2,000 times a second, on 100 shops of 4 MiB with one consumer of rows. That is one run of 20 s on eight cores, by a driver that is not in this repository.
PostgreSQL syncs to a local disk and has no standby, so it does not survive the loss of its machine.

| | 0.5 | PostgreSQL | target |
|---|---|---|---|
| The server's CPU for a sale, µs | **815** | 949 | half of PostgreSQL's |
| The same at 320 sales a second, once | 1,304 | 1,405 | no more than PostgreSQL's |
| KB a sale, to the bucket or to the log | 2.4 | 4.0 | |
| p99 | 95 | 3 | |

### One hot shop

40 tills sell as fast as they can for 5 s, on the three nodes of `fencepost dev --latency 20-80`. The commands are `python benches/drivers.py --seconds 5` and `node crates/sql/tests/hot-shop.js http://127.0.0.1:7400 40 5`.
A range is of three runs, on eight cores beside other runs.

| how a till sells | sales a second | if it [opts in](../docs/sqlite.md#unsaved-commits) |
|---|---|---|
| Plain `sqlite3` | 17-18 | 753-831 |
| `with` blocks of `fencepost.connect` | 761-771 | |
| Over HTTP, as a batch | 494-721 | |
| Over HTTP, interactive and serial, reading a busy row | 15-16 | **262**-317 |

A hot shop needs 300.

## On 400 nodes

This is the benchmark's [large layout](../docs/benchmark.md#a-fleet-of-machines), on 248 virtual machines whose hosts have other tenants.
Nodes have no option but `--no-lanes` and `--private-network`. An idle round trip takes 2-3 ms, and the MTU is 60,000. Each case ran once, with `--patience 10`.
The targets for waits assume that hosts withhold under 2% of the CPU. On busier hosts, [earlier builds did worse](fleet-of-0.5.md).

### The peak

`--scale 1`, for five minutes after 45 s of warm-up, on the 21 lanes that the cluster chose. The hosts withheld 4.2%.

| | result | target |
|---|---|---|
| Commits a second; failed | 59,991; 0 | all; 0 |
| All volumes: p50; p99; p99.9 | 63; 104; 171 | |
| The p99 without the contended volumes; on those | **102**; 182 | 100; 400 |
| From acknowledgement to subscriber, p99 | 71 | |
| Commits for each write to the bucket | 35.5 | 35 |
| Nodes' CPU for a commit, by the median hub and edge | **740 µs** | 300 |
| The busiest node: MB/s sent; packets a second | 19.9; 9,700 | 35; 12,000 |

The CPU goes into waking, since a node has only 150 commits a second.

### The chain in SQL

`--scenario stores --sql-over-http --rows --median-mib 8 --largest-mib 300 --scale 1` is 14,000 shops, of which 50 are hot and have 300 MiB, with 6,000 subscribers of rows.
It ran for five minutes after 60 s of warm-up, with `--memory 3GiB`, on 28 lanes. The hosts withheld 4.8%. **34 shops are unchecked**, as the audit's requests for them ran out of time.

| | result | target |
|---|---|---|
| Sales saved a second | 59,998 | all |
| Sales that failed, on hot shops; on the others | **172**; 0 | 0 |
| Sales that failed in the warm-up | **8,323** | |
| Ordinary shops: p50; p99 | 70; **128** | p99 120 |
| Hot shops: p50; p99 | 76; **2,224** | p99 120 |
| The p99 of all shops | **184** | 120 |
| From acknowledgement to a subscriber's rows, p99 | 77 | 100 |
| Nodes' CPU for a sale | 1,600 µs | |

### Failures and overload

A third of hubs and edges were cut off for 40 s, at the peak in pages. The hosts withheld 5.9%. The zone had only one of the 20 lanes, which makes this an easy case.
Healthy nodes failed no sale, but the longest took **5.9 s**, against a target of 3. The zone's own tills failed **2,924** sales. [The journal](fleet-of-0.5.md#the-release) has that run, which is older than [a fix for it](bugs/client-leaves-its-last-spare.md).

## Measured only on earlier builds

The journal has [an hour of shops](an-hour-of-shops.md), [the most SQL on one machine](homes-that-move.md), and [the other cases](earlier-figures.md), such as thin hubs, cold shops and recovery. Nothing was measured on Amazon S3.
