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

`fencepost bench --scenario stores --sql-over-http --rows --stores 200 --median-mib 8 --largest-mib 64 --hot-mib 64 --warmup 10 --seconds 20`,
on one machine of 32 cores, three runs of each build in turn. That is about 940 sales a second. No sale failed, and no answer was wrong.

| build | p99 of a sale, ms | nodes' CPU for 1,000 sales, s |
|---|---|---|
| 0.3 (e419d5b) | 90.2, 90.3, 89.2 | 3.11, 3.14, 2.81 |
| 8d3bf12 | 89.4, 90.7, 94.0 | 2.66, 3.14, 4.05 |

The ranges overlap. The host withheld the most CPU in the last run of 8d3bf12. Sales through the extension were not measured.
