# The figures of 0.7, beside 0.6 and its peers

[Performance](../docs/performance.md) has those results that are still the latest. This entry has the plan, the choices that make the comparisons fair or unfair, and the raw figures. Every run that was begun for it is here.

## The plan

We had a machine of 32 AMD EPYC cores for about 75 minutes, in three sittings. A release build takes ten of those, and a run at the peak from one to four. So the cases went in this order:

1. 1.75 times the peak beside 0.6, as one earlier run had fallen behind there, and a regression could still be looked into.
2. The peers and the stampede, on the morning's commit.
3. The peak and the shops beside 0.6, on the last commit.

Cases that the journal already had for this release were not run again. The page names their builds. No fleet was borrowed, since [the worst day](worst-day.md) had to hold on one machine first.

For pages, each release ran its own generator, as the client is a part of what is measured. For shops, both ran under 0.7's, with `--binary`.

## Past the peak: a regression

`--scale 1.75 --pages 64 --warmup 30 --seconds 15`, with plain release builds of 03dc0181 and bd66b6d9, in this order. No answer was wrong.

| | saved a second | refused | p50; p99, ms | waiting, at the start and the end | µs a commit | lanes | machine busy; withheld, % |
|---|---|---|---|---|---|---|---|
| 0.6 | 81,527 | 350,465 | 291; refused | 38,000; 34,000 | 179 | 10 | 65; 10.5 |
| 0.7 | 89,361 | 0 | 3,418; 8,163 | 222,000; 458,000 | 179 | 13 | 77; 0.1 |
| 0.6 | 100,177 | 69,919 | 104; refused | 22,000; 28,000 | 166 | 13 | 77; 0.1 |
| 0.7 | 96,063 | 0, and 193 in the warm-up or after it | 3,090; 11,493 | 306,000; 440,000 | 175 | 13 | 79; 0.1 |
| 0.6 | 100,094 | 73,342 | 103; refused | 24,000; 27,000 | 168 | 13 | 77; 0.1 |
| 0.7 | 82,880 | 0 | 4,538; 7,320 | 221,000; 555,000 | 190 | 12 | 70; 8.3 |

On a quiet host, 0.7 saves 4% and 11% less, and its nodes take 4 to 8% more CPU for a commit. Both leave a fifth of the machine idle, so some single threads are presumably the limit. We did not trace which.
The two are not in the same state: 0.6 refuses early and keeps 25,000 sales waiting, where [0.7's client](bounded-queue.md) keeps hundreds of thousands. What that queue costs by itself was not measured.

A profile of both at `--scale 0.25 --pages 64`, once each on eight quiet cores, gave 249 µs a commit for 0.6 and 255 for 0.7. It showed no single cause.
The largest difference was 0.6% of the samples, in hash maps' inserts and removals, and the next 0.4%, in copies.

## workerd

`benches/transactions --workerd` gives it the same tills, statements, transport and audit as Fencepost's workload `batch`. Its Worker has one Durable Object for the shop, which runs a request's statements in `transactionSync`.

| choice | why |
|---|---|
| The tills send SQL, as they do to Fencepost. | A real Worker would hold the statements, and get only the basket. That would save it a little parsing of JSON. |
| All tills use the instance that first opened the shop. | Fencepost's use the shop's home. |
| Its data folder is in memory. | Its local disk then cannot be blamed. |
| It ran with its default threads, and with `--multithreaded=off`, through a wrapper script. | One thread takes half the CPU. The page has that one. |

A lone till's sale took 112 ms at the median, which is two requests to the bucket. With 40 tills it took about 220, which fits a wait for the round before. With 150 tills on eight cores it made 500 a second, at 284 ms.
So 40 tills measure its latency, and not its capacity. The same holds for Fencepost. One shop is also workerd's best case for the bill, since it shares no write between databases. We did not count its writes here.

The tests do not run this driver, since workerd's package has 150 MB. Its source is linted and its types are checked.

## One hot shop

`--unpolled --seconds 5`, with 40 tills and the profiled build of bd66b6d9. Each cell is the sales a second; p50; p99; and the servers' CPU for a sale, in ms. No try failed, and no audit was wrong.
In the first round the cores waited 21 s for their host, against 0.6 and 3 s.

| | first | second | third |
|---|---|---|---|
| 0.7, `batch` | 774; 51; 88; 0.37 | 780; 50; 89; 0.30 | 744; 52; 86; 0.40 |
| 0.7, A | 535; 74; 130; 2.04 | 589; 68; 109; 1.51 | 557; 69; 114; 1.87 |
| 0.7, B | 100; 75; 3,467; 3.61 | 106; 73; 2,250; 3.00 | 114; 75; 3,172; 3.64 |
| 0.6, `batch` | 764; 51; 80; 0.59 | 767; 51; 85; 0.55 | 765; 51; 86; 0.51 |
| 0.6, A | 15; 2,666; 2,853; 10.6 | 17; 2,467; 2,726; 7.2 | 14; 2,736; 2,833; 10.1 |
| PostgreSQL, A | 119; 58; 3,174 | 107; 56; 3,260 | 126; 58; 2,231 |
| PostgreSQL, B | 111; 60; 2,754 | 98; 57; 2,735 | 122; 58; 3,734 |
| workerd | 163; 238; 317; 2.01 | 176; 222; 303; 1.61 | 181; 217; 311; 1.97 |
| workerd, one thread | 176; 218; 267; 0.99 | 184; 228; 322; 0.90 | 168; 237; 281; 1.03 |

SlateDB 0.18 ran at the end of each round, at 60,000 commits a second with [its best setting](slatedb.md). None failed. It took 42 GB of memory, and made 1,310 to 1,324 writes a second.
Its p50s were 89, 86 and 87 ms, its p99s 155, 150 and 152, and its p99.9s 173, 164 and 165. A commit took 320, 223 and 230 µs. The first figure is probably the host's, [as before](slatedb.md).

## The stampede

`--scenario stampede --scale 1 --warmup 30 --seconds 15`, on the profiled build of bd66b6d9. No sale failed, and no answer was wrong. A run took 209 to 264 s, so there was no time for a third pair.

| | withheld, % | usual p99 | p99 while catching up | longest, ms | backlog, s; at most | level after, s | reads for each subscriber |
|---|---|---|---|---|---|---|---|
| `--no-restart` | 14.7 | 536 | 2,456 | 4,637 | 86.7; 152,997 | 90.0 | 4.5 |
| Restart | 0.5 | 97 | 9,445 | 12,395 | 35.3; 475,116 | 39.0 | 13.7 |
| `--no-restart` | 2.5 | 81 | 372 | 1,344 | 13.7; 22,825 | 25.9 | 1.8 |
| Restart | 0.3 | 78 | 7,451 | 10,232 | 25.2; 418,774 | 33.8 | 6.9 |

Neither run without a restart had a quiet host, so they do not show whether its target holds on one. [A prototype of the pace](late-feeds-pace.md#measurements) had a p99 of 132 ms there.

## The last commit, on a starved host

This is `scripts/build-release` of 038c6b5a beside a plain 03dc0181, in the order shown. One fix to SQL's locks came after it. **The host withheld 37 to 53% of the CPU,** which we saw only when all runs had ended.
The build took 15 minutes, and its profile was trained on that host too. No audit found a wrong answer.

| | saved a second | failed | p50, ms | µs each | withheld, % |
|---|---|---|---|---|---|
| Peak, 0.6 | 20,663 | 605,594 | failed | 285 | 52 |
| Peak, 0.7 | Stopped at our limit of 150 s, just after a clean audit | 48,242 in its last line, with 930,732 waiting | | | |
| Shops, 0.6 | 7,601 | 93,538 | 10,420 | 1,578 | 47 |
| Shops, 0.7 | 7,679 | 91,471 | 10,609 | 1,295 | 53 |
| Peak, 0.6 | 35,977 | 306,953 | 1,317 | 205 | 46 |
| Peak, 0.7 | 40,116 | 120,600 | 16,794 | 191 | 44 |
| Shops, 0.6 | 11,201 | 26,684 | 808 | 1,241 | 41 |
| Shops, 0.7 | 11,839 | 16,887 | 1,103 | 1,061 | 42 |
| Peak, 0.6 | 47,006 | 171,310 | 316 | 191 | 40 |
| Peak, 0.7 | 53,098 | 0, at a p99 of 10.1 s | 4,004 | 178 | 38 |
| Shops, 0.6 | 13,261 | 9,745 | 285 | 1,127 | 37 |
| Shops, 0.7 | 13,178 | 11,007 | 277 | 1,036 | 39 |

The host grew quieter throughout, and 0.7 always ran second, so the order favours it. **These runs neither confirm nor refute the targets.** The page keeps [the single runs of 6ce7495b](sql-near-the-loop.md#results) for them.

After each pair at the peak, A made 346, 497 and 558 sales a second, at p99s of 206, 113 and 106 ms, on 2.61, 1.96 and 1.87 ms of CPU. C made 341, 499 and 548, at 192, 125 and 116, on 2.83, 2.22 and 2.04.

| for the plot | p50; p99; p99.9, ms | µs a commit | withheld, % |
|---|---|---|---|
| `--scale 0.1 --warmup 12 --seconds 15` | 55; 88; 94 | 320 | 1.2 |
| SlateDB at 6,000 | 85; 149; 164 | 223 | |
| `--scale 0.5 --warmup 20 --seconds 15` | 59; 93; 101 | 219 | 13 |
| SlateDB at 30,000 | 87; 151; 165 | 220 | |

So at light loads SlateDB takes no more CPU than eight nodes do. The plot's last points are the run of 6ce7495b, of which only the p99 was kept, and SlateDB's third run above.

No time was left for the worst day on this build. Next time, look at a short run's `machine_withheld_percent` before committing half an hour to a host.

## Head office

A script that is not in the repository did this, on `fencepost dev --latency 20-80` and eight cores:

1. It made 14,000 shops with 1,000 rows of stock each.
2. It started `fencepost bench --node … --scenario stores --sql-over-http --stores 1000 --median-mib 1 --largest-mib 4 --hot-mib 8 --rate 0.25 --warmup 10`, which sells in 1,000 other shops.
3. After 20 s it summed the 14,000 shops' stock with `sql --prefix --then`. The sum was right each time.
4. It ran a migration that changes the aisle of 200 items in each selling shop, and reverted it. The sum of all aisles was then as before.

| build | the total, s | `migrate`, s | `revert`, s | sales' p99 in the worst second: before; in the total; in `revert` |
|---|---|---|---|---|
| Plain, beside compilers on the same cores | 5.2 | 3.4 | 57.1 | 110; 166; 127 |
| The same, with `--at-once 96` | 4.7 | 2.9 | 56.1 | 110; 158; 140 |
| Plain, with the compilers moved away as it began | 3.3 | 2.3 | 12.0 | 98; 127; 102 |
| Profiled | 2.5 | 2.2 | 10.8 | 113; 106; 102 |
| Profiled | 2.5 | 2.3 | 12.7 | 96; 115; 112 |
| Profiled | 2.5 | 2.2 | 10.5 | 95; 99; 101 |

All are of bd66b6d9, before the last fixes of `revert`. More shops at once did not help on busy cores. `revert` reads old commits, so [the pace of late feeds](late-feeds-pace.md) probably held it back, but we did not trace that.
The shops' history was 25 s long. `revert` reads all of it unless it has `--since`, so a real chain's takes longer.

The benchmark's audit fails in these runs, as it finds commits that none of its clients sent. In each profiled run it counted 2,000, which is the two commands' commits, and all that it printed were of that kind.

## Two tables from 0.7's manual

Times are in milliseconds, and † marks a host that withheld over 2% of the CPU. The first is the peak in pages.

The released code, `736c8687`, took turns with 0.6, both in plain builds without a profile:

| | 0.7 | 0.6 | target |
|---|---|---|---|
| p50 | 51.4; 52.5; 59.2† | 51.1; 50.7; 58.4† | |
| p99 | **83.8; 84.8; 108.9†** | 81.9; 80.6; 200.8† | 82 |
| p99.9 | 146; 119; 167† | 96; 90; 985† | |
| Nodes' CPU for a commit, µs | **192; 207; 214†** | 189; 185; 210† | 155 |

The second is the worst day with batches, in one run of a plain build of ff5c6814.

| phase | the worst second's p99 | failed |
|---|---|---|
| Usual sales | 102 | 0 |
| The push of prices | **609** | 0 |
| The subscribers' return, which had not ended after 180 s | **647** | 0 |
| The loss of a zone | | **59,675** |
| The zone's return | | **36,606** |

All but 2,370 of those failures were at hot shops.
