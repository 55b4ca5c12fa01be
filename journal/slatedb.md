# SlateDB beside 0.4 and 0.5

SlateDB is the nearest peer for pages: it too keeps its log in a bucket. `benches/slatedb` gives it the benchmark's traffic on the same stand-in, at 20-80 ms.
It is called in process, so it pays for no network hop, feed or history, and its answers are not checked. Its CPU does include making the traffic.

These runs of SlateDB 0.18.0 took turns with 0.4 (add47d6f) on a virtual machine with 32 cores. Each timed 15 s, which spares both most of their merges.
SlateDB had `--flush-ms 10 --compress --warm-up 15`, and four databases more than thousands of commits a second. That is its [best setting at the peak](figures-0.1.md#slatedb), and gives it about as many puts as Fencepost makes.
0.4 had 8 nodes and `--warmup 30`. The host was busy until the last turn. Its wait is for a whole turn of one or two runs.

| | commits a second | p50; p99; p99.9, ms | CPU a commit, µs | writes a second | seconds that the cores waited for the host |
|---|---|---|---|---|---|
| SlateDB | 6,000 | 85; 148; 160 | 223 | 204 | 103 |
| | 15,000 | 86; 150; 163 | 192 | 392 | 75 |
| | 30,000 | 86; 149; 163 | 173 | 708 | 0 |
| | 60,000 | 120; 413; 516 | 324 | 1,101 | 103 |
| | 60,000 | 91; 159; 178 | 242 | 1,263 | 75 |
| | 60,000 | 86; 150; 163 | 219 | 1,326 | 0 |
| 0.4 | 6,000 | 54; 86; 93 | 441 | 331 | 285 |
| | 15,000 | 57; 91; 108 | 428 | 406 | 285 |
| | 30,000 | 58; 97; 294 | 355 | 774 | 394 |
| | 75,000 | 121; 6% failed | 264 | 1,235 | 102 |

No other run had a failure. We had taken SlateDB's cost at the peak to be 320 µs, from one older run. On a quiet host it is 219, so the goal of half of it is 110 µs, not 160.
The same command cost half as much again on a busy host. So CPU figures from different hours do not compare, even on one kind of machine.
