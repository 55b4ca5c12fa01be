# What the fixes of 0.4 cost at the peak

`fencepost bench --scale 1 --warmup 30 --seconds 20`, on one machine of 32 cores, with release 0.3 (e419d5b) and 49f06d7 in turn. Later fixes are not in it.
The host withheld CPU during the last two pairs, so only the first shows the peak. All six runs exited with 0.

| pair | CPU withheld, s | release | commits a second | refused | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 6 | 0.3 | 59,946 | 0 | 51.6 | 83.5 |
| 1 | 6 | fixed | 59,994 | 0 | 50.8 | 80.2 |
| 2 | 884 | 0.3 | 40,864 | 383,344 | 309 | |
| 2 | 834 | fixed | 41,291 | 371,947 | 300 | |
| 3 | 494 | 0.3 | 44,726 | 299,501 | 258 | |
| 3 | 528 | fixed | 48,645 | 226,840 | 222 | |

No pair shows a cost for page commits. Every refusal was `overloaded`. Each `bug-NAME.md` has the other costs of its fix.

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
