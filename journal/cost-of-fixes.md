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

These show no cost for page commits. The first run's failures came while the host withheld CPU. Each `bugs/NAME.md` has the other costs of its fix.

## Other paths

Three runs of 0.3 and of fb19bb5 in turn, on 32 cores. No sale failed, and no answer was wrong. CPU is in seconds for 1,000 sales.

| `fencepost bench` | sales a second | build | p99, ms | nodes' CPU | tills' CPU |
|---|---|---|---|---|---|
| `--scenario stores --sql-over-http --rows` | about 940 | 0.3 | 92.3, 90.9, 90.5 | 5.41, 3.56, 3.75 | |
| | | fixed | 90.1, 91.0, 90.8 | 3.62, 3.95, 3.99 | |
| `--scenario stores --stores 1 --warmup 10 --seconds 15`, through the extension | about 300 | 0.3 | 97.0, 89.9, 91.5 | 4.75, 2.49, 2.67 | 2.09, 1.72, 1.88 |
| | | fixed | 90.3, 91.7, 89.8 | 2.66, 2.67, 3.12 | 1.85, 1.89, 2.23 |
| `--http --scale 0.03 --warmup 5 --seconds 15` | about 1,960 | 0.3 | 154.8, 153.5, 151.7 | 1.37, 1.44, 1.47 | |
| | | fixed | 151.8, 153.1, 151.4 | 1.57, 1.64, 1.56 | |

Page sales over HTTP take about 9% more of the nodes' CPU. That is all fixes together, with [the gate for starts](bugs/short-of-cpu.md#a-crowd-of-http-clients) among them, and the generator has changed too.
The other ranges overlap. Three earlier runs, of 209e3cd, had the extension's tills take a tenth more CPU.
