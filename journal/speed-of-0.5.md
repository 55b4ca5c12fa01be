# Measuring 0.5 against 0.4 on a quiet machine

Each step of the speed work was timed on a crowded machine. These runs had a fresh virtual machine to themselves: 32 cores of an AMD EPYC and 128 GiB, on a host with other tenants.
Release builds of 0.4 (add47d6f) and of the new code took turns, three runs each, with a new seed for each run. Cells list the runs in order, and no run is left out.

## The peak in pages

`fencepost bench --scale 1 --warmup 30 --seconds 15`. Each build ran under its own generator, whose CPU has a target too. The warm-up and the timed part are half of the defaults.

| | add47d6f | 28b56d0a | target |
|---|---|---|---|
| nodes' CPU a commit, µs | 267, 271, 269 | 159, 167, 166 | 80: missed |
| the generator's, µs | 102, 103, 102 | 74, 75, 76 | 55: missed |
| commits a second | 60,067, 59,908, 60,016 | 59,848, 59,930, 59,961 | |
| p50, ms | 51.1, 50.7, 50.0 | 53.0, 53.1, 53.5 | |
| p99, ms | 81.6, 80.7, 80.1 | 84.4, 84.1, 84.8 | 81: missed |
| p99.9, ms | 126.8, 95.3, 102.6 | 94.7, 93.4, 94.5 | |
| the worst second's p99, ms | 140, 100, 109 | 90, 86, 89 | |
| p99 on contended volumes, ms | 92.0, 85.1, 83.5 | 99.3, 98.9, 100.6 | |
| feeds' p99, ms | 8.5, 7.9, 7.8 | 8.3, 8.2, 8.5 | |
| commits a write | 52.3, 52.0, 52.1 | 54.4, 54.4, 54.7 | 50: met |
| nodes' peak memory, MiB | 33,354, 32,849, 32,928 | 32,588, 33,224, 32,895 | |
| answers checked, millions | 15.2, 15.8, 16.0 | 16.0, 16.1, 16.1 | |

Every run had 8 lanes, and none had a failed sale, a wrong answer or an unchecked volume.

By the medians, the nodes need 38% less CPU, which is still twice the target. Waits are steadier, but longer: by 4 ms at p99, and by 14 ms on contended volumes.
The new build makes 5% fewer puts, which may be part of the cause. That was not traced.

### The final code

The same command on 97deb773, after [the loop's pause was deleted](p99-and-wake-ups.md). **The host was busy**, and spoiled the later pairs for both builds. Only the first pair is near to quiet.

| | add47d6f | 97deb773 | target |
|---|---|---|---|
| seconds for which the cores waited for the host | 9, 134, 116 | 40, 383, 279 | |
| sales that failed | 0, 0, 11 | 0, 0, 366 | none: missed once by each |
| nodes' CPU a commit, µs | 271, 265, 262 | 192, 207, 222 | 80: missed |
| the generator's, µs | 105, 106, 102 | 80, 86, 88 | 55: missed |
| p50, ms | 51.6, 62.8, 57.6 | 51.2, 54.2, 64.0 | |
| p99, ms | 85.6, 1,804, 1,009 | 81.5, 88.3, 749 | 81: missed |
| p99.9, ms | 130, 2,947, 3,840 | 96, 118, 2,920 | |
| p99 on contended volumes, ms | 214, 3,338, 4,313 | 91, 144, not given | |
| commits a write | 52.3, 53.3, 53.5 | 51.6, 52.3, 53.8 | 50: met |
| seconds to load the volumes | 26.7, 25.5, 27.2 | 77.6, 68.3, 77.4 | |

The new build's last two waits each include a run of the next section. Every run had 8 lanes, and none had a wrong answer or an unchecked volume. The reasons of the failed sales were not kept.
By the medians the nodes need 22% less CPU than 0.4. How much of the rise from 166 µs is the deleted pause, and how much the host, is not known.

**Loading is three times slower than in 0.4.** It stays on one lane, which rations, since [bytes call for no lane with few commits](group-commit.md). With eight lanes from the start, the load below took 27 s in place of 105.

An earlier attempt, with d935afe5, allowed each run 120 s. That cut off all three of the new build's, which gave no figure. Beside them 0.4 had p99s of 860, 83.8 and 81.3 ms at 274-276 µs, and no failed sale.

### Two and a half times the peak

`--scale 2.5 --pages 64` on 97deb773, once each on that busy host. The target is 150,000 commits a second with none failed and a p99 of 90 ms. It is **missed**.

| | defaults | `--node-arg=--min-lanes=8` |
|---|---|---|
| commits a second at the full load, in sampled seconds | 45,000-72,000, falling | 58,000-90,000 |
| sales that failed, with the warm-up | 6.4 million | 5.4 million |
| cores of the nodes; of the generator | 12-18; 6-7 | 16-17; 6-8 |
| the audit | stopped by the time limit | none wrong of 49.6 million answers |

We had guessed that the planner added lanes too late. With the default warm-up it did not: it went from one lane to four at 23,000 commits a second, and to eight 5 s later, before any sale failed. It ended on ten.
Waits pass half a second at about 70,000 a second, however early the lanes are there. A run of d935afe5, cut off in its ramp, had eight lanes and a p99 of 1 s at 75,000.

We took each node's one loop for the limit, but [a profile speaks against that](limit-of-a-node.md). At 272 µs for nodes and generator, the target would also need 41 cores of these 32.

## Shops in SQL

`fencepost bench --scenario stores --sql-over-http --rows --median-mib 2 --largest-mib 16 --hot-mib 32 --stores 1500 --seconds 15 --network`.
Both builds ran under the generator of b189ba65, by `--binary`, and 0.4 with `--saved-only`.

| | add47d6f | b189ba65 | target |
|---|---|---|---|
| nodes' CPU a sale, µs | 2,227, 2,101, 2,163 | 1,291, 1,247, 1,253 | 550: missed |
| the generator's, µs | 256, 258, 265 | 238, 234, 225 | 200: missed |
| KB a sale put in the bucket | 22.7, 22.7, 23.7 | 3.3, 3.2, 2.8 | 5: met |
| KB a sale between nodes | 32.9, 32.5, 32.3 | 12.9, 12.5, 13.0 | 5: missed |
| sales a second | 6,312, 6,362, 6,280 | 6,315, 6,324, 6,325 | |
| p50, ms | 57.4, 56.0, 56.3 | 64.3, 64.1, 63.7 | |
| p99, ms | 90.6, 88.6, 89.3 | 96.9, 96.4, 95.4 | 91: missed |
| the longest sale, ms | 258, 227, 242 | 153, 272, 120 | |
| feeds' p99, ms | 11.5, 9.2, 10.0 | 14.7, 15.7, 12.3 | |
| lanes | 8, 8, 8 | 3, 3, 4 | |
| puts a second | 623, 624, 623 | 243, 245, 321 | |
| nodes' peak memory, MiB | 23,646, 23,667, 23,372 | 17,385, 17,356, 18,289 | |

Each run checked 1.5 million answers. None had a failed sale, a wrong answer or an unchecked volume.

A sale needs 42% less CPU, a seventh of the bytes in the bucket, and two fifths of the puts. It waits 7 ms longer at p99, and its rows 5 ms longer.
Runs of 35 s do not reach the later levels of merges, so a day's bytes will be higher.

### With attached rows

The same command on 6e03f52d's code for rows and feeds, under its own generator. The backlog for [a late feed](late-row-feeds.md#200000-sales-behind) was being made on the machine at the same time, so it was less quiet.

| | three runs | target |
|---|---|---|
| nodes' CPU a sale, µs | 1,172, 1,188, 1,152 | 550: missed |
| the generator's, µs | 201, 209, 202 | 200: missed |
| KB a sale between nodes | 10.6, 10.4, 10.4 | 5: [missed](attached-rows.md#where-the-bytes-between-nodes-go) |
| KB a sale put in the bucket | 2.7, 3.1, 2.6 | 5: met |
| p99, ms | 96.4, 95.7, 95.2 | 91: missed |
| feeds' p99, ms | 9.2, 8.1, 7.2 | |
| nodes' peak memory, MiB | 11,767, 12,247, 11,304 | |

None had a failed sale, a wrong answer or an unchecked volume. The build has other work too, so the gains are not those of rows alone.

## A tenth of the peak

`fencepost bench --scale 0.1 --warmup 8 --seconds 8`, each build under its own generator. These runs are short, so the number of lanes may not have settled.

| | add47d6f | f9af61ce | target |
|---|---|---|---|
| commits a write | 23.5, 23.9, 23.6 | 36.3, 35.4, 22.9 | 35: met in two runs |
| p99, ms | 87.5, 86.2, 86.6 | 92.7, 88.2, 91.6 | 90: met in one run |
| the longest sale, ms | not reported | 285, 98, 474 | |
| lanes | 3, 3, 3 | 2, 2, 3 | |
| nodes' CPU a commit, µs | 405, 435, 393 | 265, 259, 274 | |

Each run checked 0.6 million answers. None had a failed sale, a wrong answer or an unchecked volume.

## The stampede

`fencepost bench --scenario stampede --scale 1 --warmup 25 --seconds 2 --behind 12`. For want of time, only the new build ran it, and subscribers were away for 12 s.
The targets, and [the earlier 65-73 s](cold-loads.md), are given for the default of 60 s. So these runs are easier, and do not measure a gain.

| | f9af61ce | target |
|---|---|---|
| seconds until subscribers are level | 17.6, 14.4, 16.0 | 8: missed |
| sales that failed | 462,511, 397,192, 452,612 | none: missed |
| of those, `overloaded`; the rest were `not_sent` | 307,395, 240,236, 250,475 | |
| reads of the bucket a subscriber | 7.8, 7.2, 6.7 | 3: missed |
| how late the generator began sales, p99 in ms | 33, 32, 34 | |

Each run checked over 17 million answers. None had a wrong answer or an unchecked volume.
[One earlier run](bugs/cold-node-multiplies-its-work.md#why-each-sale-is-refused) of the same command, before 0.4, refused 556,000 sales. The stampede is not cured.

## Not run

`--nodes 200 --scale 0.25` and `--scale 0.5 --latency 3-8` have targets too. They have [single runs](p99-and-wake-ups.md), and none beside 0.4.

## The release

a2ec354d and 0.4 took turns on a quiet host, with the commands in [another entry](figures-of-0.5.md#on-one-machine). At the peak it takes 176-184 µs, against 159-167 with the loop's pause, and its p99 is 4 ms lower by the medians.

Interactive sales over HTTP that opt in to unsaved commits are close to the 300 a second that a hot shop needs. a2ec354d made 213 while the test suite ran, and 287, 262 and 317 on eight cores beside other benchmarks.
We suspected the fetch of likely pages, which had just come back. But 97deb773, which lacks it, made 151 between those runs, and 299, 382 and 396 on another day. So the machine decides it.

The peak in pages, with times in ms:

| | 0.5 | 0.4 | SlateDB 0.18 | target |
|---|---|---|---|---|
| p50 | 50.4; 50.7; 49.6 | 50.8; 50.6; 51.5 | 86 | |
| p99 | 80.3; **82.4**; 80.1 | 82.0; 80.5; 81.7 | 150 | 81 |
| p99.9 | 92; 143; 112 | 102; 110; 96 | 163 | |
| p99 where 40 writers share a page | 92; 95; 88 | 88; 88; 89 | | |
| Nodes' CPU for a commit, µs | **184; 178; 176** | 269; 269; 276 | 219 | 80 |
| The generator's, µs | **77; 77; 75** | 104; 104; 106 | | 55 |
| Commits for each write to the bucket | 51.4; 51.6; 50.6 | 52.1 | 45 | 50 |

Shops in SQL, both under 0.5's generator:

| | 0.5 | 0.4 | target |
|---|---|---|---|
| p99 | **93.1; 92.5; 92.2** | 89.7; 89.3; 89.9 | 91 |
| From acknowledgement to a subscriber's rows, p99 | 6.8; 6.8; 6.7 | 8.7; 8.2; 8.4 | |
| Nodes' CPU for a sale, µs | **1,111; 1,108; 1,097** | 2,254; 2,236; 2,268 | 550 |
| The generator's, µs | 193; 194; 191 | 232; 231; 233 | 200 |
| KB a sale to the bucket | 3.9; 4.1; 4.1 | 23.9; 23.6; 23.5 | 5 |
| KB a sale between nodes | **10.9; 10.7; 10.5** | 33.2; 32.5; 31.9 | 5 |

Lower loads in pages ran once each, on 16 cores beside other runs:

| `--scale` | p99 | CPU for a commit, µs | commits for each write | CPU that the host withheld |
|---|---|---|---|---|
| 0.1 | 87 | 287 | 36 | 0.8% |
| 0.25 | 93 | 322 | 31 | 7.1% |
| 0.5 | 89 | 222 | 44 | 1.4% |
