# The figures of release 0.1

This was the page on performance of `3bf53a5`. It describes that release, and the scripts that it had.
[Performance](../docs/performance.md) has the current figures.

[benchmark.md](../docs/benchmark.md) describes the traffic, the checks and each figure. Every run of it that
finished checked every answer, and none was wrong. The store is the stand-in at 20-80 ms, where one put has a p99 of 79 ms.
Builds are release builds, and there are 8 nodes with default settings, unless a row says otherwise. Each
figure is one run unless it gives a range. Times are in milliseconds, and *infinite* means that more than
1% of transactions failed.

| machine | what it is |
|---|---|
| large | A VM with 32 AMD EPYC cores and 128 GiB. The store and the generator run on it too. Its host has other tenants. |
| busy | A large machine with other work on it. |

A row marked † was measured on an earlier build, whose nodes had three threads.

## The peak

`fencepost bench --scale 1 --seconds 300`: 60,000 transactions a second on 14,000 volumes, with 6,000
subscribers. The ranges are of two runs, on large machines.

| | target | result |
|---|---|---|
| commits a second; failed | 60,000 | 59,996-60,015; 0 |
| commit p50; p99; p99.9 | p99 100; p99.9 150 | 70-72; 93-98; 99-123 |
| hot volumes: slowest rate; p99; worst volume's p99 | 300; 120; 250 | 298, which is all that arrived; 93-101; 95-121 |
| acknowledgement to subscriber, p99 | 20 | 7.6-8.4 |
| fresh head read, p99 | 10 | 4.5-8.4 |
| commits for each store write | 50 | 63 |
| CPU seconds for each 1,000 commits, in nodes | | 0.27 |
| bytes stored for each page written, as a share of 4 KiB | 0.1 | 0.053 |
| the largest node's memory | its budgets of 4,864 MiB | 4,178-4,210 MiB |

The p99 is 1.17-1.24 times that of one put. The run takes 22 of the 32 cores. The worse figures are from the run whose
host withheld 78 s of CPU, against 5 s in the other.

**A third run missed the targets**, on another large machine: 59,961 a second, p99 328, p99.9 7,537, and 7,550 transactions refused.
The contended pages fell seconds behind, and the generator was 8 ms late at p99. Its host probably withheld CPU, which was not measured
for this run. So the peak leaves one machine little to spare.

The baseline, `872b151`, does not hold this load: three runs collapsed in the warm-up, to 1,175-3,176 commits a second. At `--scale 0.1
--warmup 10 --seconds 20` its p99 was 96-410 in three runs, and this build's is 93 in two.

## Latency against load

![Commit latency against load](latency-0.1.svg)

| commits a second | seconds | p50; p99; p99.9 | commits for each store write | CPU seconds for each 1,000 |
|---|---|---|---|---|
| 3,150 | 40 | 67; 95; 100 | 40 | 0.59 |
| 15,000 | 30 | 70; 92; 100 | 62 | 0.45 |
| 30,000 | 30 | 68; 96; 441 | 57 | 0.39 |
| 60,000 | 300 | as above | | |
| 66,000; three runs with `--threads 5` | 25 | 72-76; 96-129; 105-545 | 66-72 | 0.26 |
| 72,000 | 30 | 80; 182; 503 | 65 | 0.26 |

All are on a large machine. The highest rate that this build held at a p99 of 100 is 66,000 a second, in the one run of three from which
the host withheld least CPU. On a quicker day it was 69,000 †.

A cached page read over gRPC has a p99 of 0.5 at 3,150 commits a second, 1.3 at 15,000, and 2.6-4.7 at the peak.

A shard that moves between lanes pauses for about half a second. That probably made the p99.9 at 30,000.

An idle cluster of 8 nodes writes nothing, and reads 18 times a second, all for its one lane (`--scenario idle`).

## SlateDB

`benches/slatedb` runs SlateDB from crates.io on the same store and traffic, on a large machine with `--compress`. It is
called in-process, so it has no network hop, feed or history. Runs last 15 s, which spares it most of its compaction.
A run of 300 s at 60,000 a second was killed after 109 s, perhaps for want of memory.

| commits a second | options | p50; p99; p99.9 | CPU seconds for each 1,000 |
|---|---|---|---|
| 30,000 | `--databases 32` | 86; 150; 164 | 0.30 |
| 60,000 | `--databases 32` | 99; 179; 208 | 0.36 |
| 60,000 | `--databases 64 --flush-ms 10` | 95; 171; 206 | 0.32 |

At the peak its best p99 is 1.7-1.8 times Fencepost's. The aim of 2 times would need 85 ms, which is the p99 of a put and the wait for a
slot with nothing else.

## Request bill

At $5 a million writes and $0.40 a million reads, for 30 days at one load:

| load | writes; reads a second | a month |
|---|---|---|
| idle | 0; 18 | $19 |
| 3,150 commits a second | 79; 9 | $1,030 |
| 60,000 | 951; 89 | $12,400 |

## Failures

At the peak, on a large machine, with `--trials 10`. The busiest sequencer fails every 14 s, and its clients move to other nodes.

| `--scenario` | pause: median; worst | target | other volumes' p99; usual | transactions refused |
|---|---|---|---|---|
| `kill` | 737; 808 | 1,000 | **567**; 98 | 87 of 9 million |
| `stop` | 200; 247 | 400 | **662**; 95 | none |
| `freeze` | 1,203; 1,282 | 2,000 | **397**; 95 | 0.03% |
| `cut` | 1,094; 1,205 | 2,000 | 102; 97 | 4.8% |

**Other volumes keep their p99 only while the machine has cores to spare.** Four trials of `kill` on another large machine gave 96, against
92. In the runs above the generator itself was 7 ms late at p99, and each node fails again before it is fully warm. A failure adds a backlog and
cold volumes to a machine that is three quarters busy.

With `cut`, the node's own clients can still reach it, and it can reach neither its peers nor the store. The refusals are probably theirs, as they wait for it before they move.

With `--scenario overload --surge 2`, the cluster keeps 86,000-94,000 of 120,000 a second in two runs, and refuses the rest. Its
`recovery_s` is **14** (target 5). In the run whose seconds were read, the p99 was back after 2 s. Then it was 380-630 for two seconds more, 13 s after the
surge, which is when the lanes that the surge added are merged.

## Other traffic

| `fencepost bench` with | machine; scale | result |
|---|---|---|
| `--tail`, 300 s | large; 1 | p99 187 (target 200). |
| `--scenario contended`, 300 s | busy | One page, at a round trip of 10 ms: 302 a second, p99 183 (target 250). |
| `--nodes 400`, 300 s, each with `--threads 1 --cache-size 192MiB --feed-window 16MiB` | busy; 0.25 | 15,146 a second, and none failed. p50 84, p99 140, p99.9 306; 61 commits a write. With default caches the machine ran out of memory in the audit. At scale 0.35 the machine is full: 2% fail, and the run was stopped. |
| `--burst 3` † | busy; 0.1 | p99 110. |
| `--move-hot 10` | large; 0.1 | p99 147, as each new hot set is cold. |
| `--broadcast 10` † | busy; 0.1 | p99 96. |
| `--bulk 50` † | busy; 0.1 | p99 94. |
| `--incompressible` † | busy; 0.1 | p99 96. |
| `--warmup 0`, 40 s | large; 0.1 | p99 312, and none refused. |
| `--http`, two runs † | busy; 0.02 | 1,200 a second, p99 167. The contended page makes 300 a second. |
| `--tls` † | large; 1 | 5% more CPU for each commit in nodes, and 20% more in the generator. |

## Separate machines

These runs are all †. 19 VMs with 8 cores, a round trip of 2 ms, and processors that differ by up to a factor of 2. The store ran on 6 to 8
smaller VMs, of which two also had a node in the runs with 400. The generator ran beside the nodes, with `--beside`, so
an ordinary commit went to two nodes, not three. Each VM's traffic passes through a tunnel with one thread, which is full at
about 25,000 packets a second. Every run had `--min-lanes`.

| nodes; lanes | scale | result |
|---|---|---|
| 19; 19 | 1 | 59,991 a second for 300 s, and none failed. p50 75, p99 125, p99.9 221. 42 commits a write. |
| | | Then one sequencer lost power and another was cut off, for 12 s each. 5,689 sales were refused, and no answer was wrong. |
| 19; 19 | 2 | **Not held.** The tunnels were full, most sales failed, and lanes were left 50 times. Three of 19 audits were stopped unfinished. |
| 400 on 21 VMs; 10 | 0.25 | 15,179 a second for 44 s, and none failed. p50 75, p99 110, p99.9 133. |
| | | Then 20 nodes lost power and 21 were cut off, for 12 s. 147 sales failed. No answer was wrong, and `fencepost verify` passed. |
| 400 on 21 VMs; 20 | 1 | **Not held.** The tunnels filled in the warm-up, and under 1,000 commits a second got through. It was stopped without an audit. |

In the runs that held, neither the store nor the generator was a limit. **Past what the network carries, the cluster still
collapses** rather than only refusing the excess. `--scale 4` has not been run, nor has this build on 400 machines.
[The journal](congestion.md) has the causes.

## History

| | target | result | method |
|---|---|---|---|
| objects, 60 s after 20.8 million commits | 5,000 | 1,382 † | a run at the peak, with `--scenario idle` |
| cold page read in 2 GiB, p99, after 1 and 10 million commits | 300, in 4 round trips | 215-221 and 226-232, in 3 | `--scenario history --nodes 1`: three runs of 1,000 reads and two of 300, on 8 or 10 cores each |
| export after those commits | | 320-446 and 175-197 MiB/s, in 308-319 and 460-474 MiB | the same |
| a node starts and serves | 2 s | 0.43 s at worst | the same, one run, with a rest after every ten restarts. Until a lane has compacted, each restart adds about 70 ms to the next. |
| replay from LSN 0 | 100,000 a second | 152,000-167,000 and 261,000-265,000 | the same |
| import; export of 2 GiB | 200 MiB/s, in 512 MiB | 529-551; 480-542 MiB/s, in at most 273 MiB | `--scenario transfer`, four runs |
| memory with 14,000 volumes and stalled subscribers | its budgets of 1,600 MiB | 1,389 MiB on the worst node | `--scenario stalled --scale 1 --rate 0.1`, 1 GiB of cache and 64 MiB of window; large |

### The stampede

`--scenario stampede` kills every node under load, starts them empty, and brings back subscribers that are 60 s behind. The
targets are 15 s, 1 store read for each subscriber, and 1.25 times the usual commit p99. Runs are on a large machine.

| scale | subscribers return | caught up in | reads each | commit p99, as a multiple of its usual |
|---|---|---|---|---|
| 0.25 | 6 s after the restart, when writers are served again (`--settle 6`) | 6.9 s | 0.39 | 1.14 |
| 0.25 | at once, to eight restarted nodes of their own (`--apart`); two runs | 6.9-7.0 s | 0.48-0.49 | 1.04-1.22 |
| 0.25 | at once | 9.4 s | **4.7** | **infinite** |
| 1 | 20 s after the restart | **77 s** | **5.2** | **85** |

No node has the missed commits in its window in any row. In the first, the writers' own misses have brought some of their segments into caches. In the
second, the writers' nodes keep theirs.

The third row counts the restart itself: nothing commits until the lanes are taken, then every page is cold, and 6,400 transactions are
refused. Most of its reads come in the first two seconds, as they do without subscribers.

At the peak, 390,000-500,000 transactions are refused, most in the 12 s after the restart. The subscribers then lack 26 million events, which cost nodes and generator
about 260 CPU seconds. One machine does not have those to spare in 15 s, and commits suffer. That run's host was slow, with a
usual p99 of 101. On a quicker day, the figures were 44 s, 4.4 and 1.2 †.

## SQLite

`crates/sqlite/bench.py`, on 4 nodes and a busy machine:

| | target | result |
|---|---|---|
| 40 writers on the same rows, flat out for 30 s | 300 a second; p99 200 | 471 a second; p99 133 |
| the same, arriving at random at 300 a second | | p99 115 from `BEGIN`; 450 from when due, as each till queues behind itself |
| warm scan; point queries, against a local file | 2 times | 0.85; 0.79 |
| cold point query in 2 GiB, five trials | 1 s | median 241, worst 351 |

A scan that does not fit the extension's cache of 256 MiB takes about 6 times as long as on a local file.
