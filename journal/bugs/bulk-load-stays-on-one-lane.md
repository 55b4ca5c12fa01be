# A bulk load stayed on one lane

The benchmark's 8 GB took 68 to 78 s to load, where 0.4 took 27. There were two causes.

- Bytes [called for no lane](../group-commit.md#the-number-of-lanes) with few commits, however long they came.
- A lane took only about 100 MB a second. With 160 MiB to compact it holds all writers back, and yet it spread that flush over a second, to leave room for their commits.

Such a flush now counts as awaited, like one that readers wait for. A bulk load gets a lane for each 60 MB a second that the lanes accept, as a running mean, and at most twice the lanes that it has.
So lanes are added only while they make it faster.

Each row is one run on 8 cores of a shared machine. No answer was wrong.

| option | load | seconds | lanes |
|---|---|---|---|
| Before | 2.4 GB | 24.3 | 1 |
| The hurried flush, and half of all bytes count as load | 4.8 GB | 18.0 | 8. Waiting loaders passed for refusals, which doubled the lanes at any speed. |
| A running mean of accepted bytes, and 80 MB a second for a lane | 8 GB | 36.1 | 4. It stayed on two for 16 s, just under the threshold. |
| **The same with 60** | 8 GB | 28.6 | 8 |
| 0.4, straight after it | 8 GB | 26.8 | 4 |

The flush's own gain shows at `--scale 0.1`: a run that stayed on one lane loaded in 7.5 s, against 10.1.

**The cost.** A load that fills a lane for about three seconds gets a second one, which stays for ten minutes. A tenth of the peak needs two anyway, and had two in each of these runs:

| `--scale 0.1` | commits a write | p99, ms | before |
|---|---|---|---|
| plain | 33.9 | 89.9 | 34.2; 88.3 |
| `--burst 3` | 38.8 | 93.7 | |
| `--move-hot 5` | 34.9 | 97.7 | |
| `--nodes 24` | 35.4 | 89.9 | 33.9; 87.6 |

The machine's load was 22 to 75, so the latencies are rough. The aim of 35 is missed by about one, with and without the change.

Tests: `a_bulk_load_that_lasts_gets_lanes_while_they_make_it_faster` and `writers_that_are_held_back_for_a_compaction_await_it_too`.
An older test had asked that 500 MB a second get no lane for 100 s, which was the bug. It now loads for a few seconds.
