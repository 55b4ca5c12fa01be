# What the fixes of 0.4 and 0.5 cost

## The peak in 0.4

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

## What the fixes of 0.5 cost

Release 0.4 (add47d6) and e5c602b in turn, on a quiet 32-core virtual machine. Each ran its own generator. No sale failed, no answer was wrong, and no volume was unchecked.
CPU is in µs for a commit. The wait is how long the machine's cores waited for its host in each turn, which was one run at each scale. The third turn had only the smaller.

| `fencepost bench` | build | p99, ms | commits a write | nodes' CPU | generator's CPU | wait, s |
|---|---|---|---|---|---|---|
| `--scale 0.25 --warmup 20 --seconds 10` | 0.4 | 86.0, 82.6, 83.5 | 36.6, 36.8, 36.5 | 471, 358, 383 | 142, 129, 132 | 8, 12, 0 |
| | fixed | 85.1, 83.1, 83.0 | 36.9, 35.9, 36.4 | 376, 403, 391 | 138, 138, 131 | 27, 28, 0 |
| `--scale 1 --warmup 30 --seconds 15` | 0.4 | 81.9, 81.0 | 52.1, 52.1 | 269, 273 | 104, 105 | 8, 12 |
| | fixed | 88.4, 85.1 | 52.5, 52.3 | 276, 275 | 105, 105 | 27, 28 |

At a quarter of the peak the ranges overlap, and at neither scale did CPU fall. At the peak, the p99 was 4-7 ms longer in both pairs. The host withheld 1.6% and 1.0% in those two runs of the fixed build,
and two pairs cannot tell that from a cost of the fixes. Shards still moved in the first pair at 0.25. The stand-in's puts had a p99 of 129-549 ms under both builds, where 80 is set. We did not look into why.

Two more pairs at the peak, on another idle 32-core machine and in both orders, did not repeat the longer tail: the p99 was 77.2 and 77.2 ms, against 76.9 and 78.5 for 0.4.
The nodes took 249 and 247 µs a commit against 242 and 244. So the four pairs agree only on 1-3% more CPU.

One hot shop over HTTP, with `hot-shop.js` for 5 s, in sales a second. The fixed build is 160c54a.

| how a sale is sent | 0.4 | fixed |
|---|---|---|
| As a batch | 682, 718, 739 | 777, 732, 771 |
| Interactive, shown unsaved commits: always in 0.4, now with `unsaved/` | 218, 321, 316 | 348, 324, 329 |
| Interactive, shown only saved commits | | 17, 17, 15 |

So opting in keeps 0.4's rate. The 239 that we saw earlier came from a loaded machine. Node's one thread was 74-77% busy in the second row under both builds, so the client seems the larger limit. We tried no faster client.

The 200 shops have no comparison with 0.4. We allowed each run 170 s, which was too little for one that takes 137 s or more with its loading and audit.
That cut off both runs on 0.4's nodes, and one of three over HTTP on the fixed ones, before they gave figures. Two others were cut off just after they had given their figures and audit; [the manual](earlier-figures.md#sql-sales-in-200-shops) counts those.
