# Measuring release 0.2 against 0.1

[Performance](../docs/performance.md) has the current figures. This entry has the runs behind them, and those that failed. All were on
otherwise idle VMs of 32 cores. *Withheld* is the CPU time that the host kept from the VM during a run. No finished run had a wrong answer.

## The peak

`fencepost bench --scale 1 --warmup 24 --seconds 15`, each build with its own generator. A put's p99 was 81-82 ms. Every run with a finite p99 held 60,000 a second with no failed commit.

| build | withheld, s | p50; p99; p99.9, ms | commits a write | nodes' CPU a commit, µs |
|---|---|---|---|---|
| 0.1, `3bf53a5` | 113 | 73; 101; 136 | 75 | 260 |
| the same | 155 | 78; 125; 366 | 64 | 249 |
| the same | 204 | 84; 441; 1,054 | 67 | 255 |
| `16d40f4`, ticks of 1 ms | 17 | 61; 103; 159 | 64 | 209 |
| `16d40f4`, no ticks | 169 | 60; 610; 3,027 | 64 | 257 |
| `96011c1`, no ticks by default | 73 | 55; 88; 105 | 63 | 268 |
| the same | 329 | 115; infinite | 66 | 235 |
| the same | 485 | 147; infinite | 66 | 238 |

Each build had a VM of its own, and the withheld time differs by up to 28 times, so no two rows are a fair pair. At `16d40f4` without ticks, the contended pages
cleared a backlog from the warm-up for nine timed seconds. The other volumes' p99 was 97 ms, against 95 with ticks. `57a2245`, from before ticks, had
82-85 ms ([overlap](overlap.md#against-01)).

Ticks were turned off by default on that evidence. The last two rows refused 22,504 and 65,779 sales, and their generators were 13 and 17 ms late at p99.
0.1 was never run with so much withheld, so whether it would have held is not known. The three runs of `96011c1` took about 70 s each:

| withheld, s | commits a second | refused | ordinary volumes' p99, ms | acknowledgement to subscriber, p99, ms |
|---|---|---|---|---|
| 73 | 59,951 | 0 | 87 | 8.5 |
| 329 | 58,467 | 22,504 | 226 | 15 |
| 485 | 54,615 | 65,779 | 625 | 16 |

## Loading had become slow

Six runs of `1c640f7` were stopped at a limit of 110 s, where a whole run of 0.1 took 70 s. At `16d40f4`, loading the volumes alone took 82 s.
The benchmark does not report that phase as a figure. `71a1e17` flushes all shards at once when a backlog is about to refuse commits.
Loading `--scale 0.25` then took 8 s, where it had taken 24 s on a busier machine. At `96011c1` the peak loads in 15-16 s.

## Three runs that shared a machine

To save time, three runs at `71a1e17` were pinned to cores of their own. They still shared memory and the disk, and 15 s were withheld.
All three missed. These runs cannot tell the sharing from a fault in the product.

| run | cores | refused | p50; ordinary p99; hot p99, ms | generator late at p99 |
|---|---|---|---|---|
| `--scenario stores --seconds 60` | 16 | 0 | 66; 1,255; 15,467 | under 5 ms |
| `--scale 0.05 --pages 4096 --warmup 40 --seconds 20`, 5 GiB of memory and 880 MiB of disk | 8 | 1,650 | 62; 191; infinite | 19 ms |
| the same traffic with `--scenario restart --trials 1`, 880 MiB and 5 GiB | 8 | 4,289 | 71; 864; infinite | 113 ms |

Nearly all refusals were `overloaded`: 10,808 and 17,001 with the warm-up. In the last run 49 shards moved while it was timed.
Those two runs made 0.15 and 0.29 reads of the bucket a commit, at 870 and 1,387 µs of nodes' CPU. Their hot volumes were not held even before the restart,
so they show neither the cost in memory nor the time to recover, whose target is the usual p99 within 3 s.

The 200 stores then ran alone at `96011c1`, for 20 s, with 23 s withheld: p50 65 ms, p99 106, p99.9 123, and 3.8 ms of nodes' CPU a sale. The first 12 s of the
warm-up had p99s of 0.3 to 2.9 s. The build, the length and the sharing all differ, so the earlier miss is not explained. The other two were not run again.
