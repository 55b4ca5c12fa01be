# What the fixes of 0.4 cost at the peak

`fencepost bench --scale 1 --warmup 30 --seconds 20`, on one machine of 32 cores, with release 0.3 (e419d5b) and b9fb0eb in turn. No answer was wrong.

| pair | release | CPU withheld, s | commits a second | failed | p50, ms | p99, ms | nodes' CPU for 1,000 commits, s |
|---|---|---|---|---|---|---|---|
| 1 | 0.3 | 177 | 60,362 | 602 | 60.2 | 3,545 | 0.251 |
| 1 | fixed | at most 55 | 60,022 | 0 | 52.5 | 83.9 | 0.270 |
| 2 | 0.3 | 25 | 59,860 | 0 | 51.3 | 81.9 | 0.270 |
| 2 | fixed | 53 | 59,979 | 0 | 53.4 | 85.9 | 0.266 |
| 3 | 0.3 | 16 | 59,948 | 0 | 51.1 | 80.6 | 0.270 |
| 3 | fixed | 22 | 59,930 | 0 | 51.4 | 81.0 | 0.271 |

These show no cost for page commits. The first run's failures came while the host withheld CPU. Each `bug-NAME.md` has the other costs of its fix.

## SQL over HTTP

`fencepost bench --scenario stores --sql-over-http --rows`, which is 200 shops and about 940 sales a second, three runs of each build in turn. No sale failed, and no answer was wrong.

| build | p99 of a sale, ms | nodes' CPU for 1,000 sales, s |
|---|---|---|
| 0.3 (e419d5b) | 91.6, 90.3, 90.5 | 5.26, 3.65, 3.50 |
| 209e3cd | 90.4, 90.2, 91.6 | 3.59, 3.57, 4.00 |

## The extension

`fencepost bench --scenario stores --stores 1 --warmup 10 --seconds 15`, which is about 300 sales a second, in the same way. No sale failed, and no answer was wrong.

| build | p99 of a sale, ms | tills' CPU for 1,000 sales, s | nodes' |
|---|---|---|---|
| 0.3 (e419d5b) | 89.5, 90.4, 88.6 | 1.80, 1.80, 1.72 | 2.44, 2.36, 2.40 |
| 209e3cd | 91.1, 90.1, 89.1 | 2.01, 2.00, 1.85 | 2.55, 2.72, 2.37 |

Tills take about a tenth more CPU. The other ranges overlap.
