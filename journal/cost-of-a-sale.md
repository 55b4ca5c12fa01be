# The cost of an interactive sale, and why hot shops still fall behind

## The problem

[On the worst day](worst-day-of-0.8.md) under a plain `BEGIN`, a hot shop keeps up only while a request takes under about 4.3 ms. The targets were no failed sale, and 2 ms of the nodes' CPU for one.
**Both are missed.** A plain build falls behind in the usual phase. The release's build, with its profile, about keeps up there, and has no room to work off a backlog.

## Method

The runs are the first 29 s of `fencepost bench --scenario worst-day --seconds 15 --deferred --core-waits`, on 32 quiet hardware threads of an AMD EPYC. They were stopped before the push, so they have no audit.
The figures are means of the last 9 s, from the nodes' metrics. About 3,650 interactive sales a second are offered, 2,700 of them on the nine hot shops.

*Without proxies* is the same load as `--scenario stores --sql-over-http --rows --interactive yes --deferred --stores 2500 --median-mib 2 --largest-mib 16 --hot-mib 32 --patience 10 --node-arg=--cache-size=494MiB`.
The worst day must be able to cut links, so all that its nodes send each other passes through proxies in the generator. These runs have none.

## Results

These are of ee495ad0.

| build | interactive sales a second | a wait for the order, ms | a run of SQL, ms | cores: nodes; generator | backlog at the end |
|---|---|---|---|---|---|
| Plain, the machine's first run | 2,630 | 63 | 0.29 | 21.5; 5.4 | 27,600, and sales fail |
| Plain | 2,715 | 54 | 0.28 | 21.5; 5.6 | 19,000, growing |
| Plain, without proxies | 3,464 | 41 | 0.28 | 23.7; 4.0 | 8,300, growing |
| `scripts/build-release` | 3,531; 3,634 | 31; 28 | 0.17; 0.16 | 19.1; 5.7 | 4,400; 3,200, level |
| The same, without proxies | 3,656 | 6 | 0.12 | 18.0; 3.3 | none, at a p99 of 100-104 ms |

**There is a cliff at about 25 busy threads of the 32.** In the last row the loops wait for a core for 8% as long as they run. With the plain build it is 55% or more, and the same SQL takes over twice as long.
Hot shops are a closed loop of 40 tills each, so they alone give way. Other sales are only slower.

Taking 1.05 ms for each batch, a plain build has about 5 ms for an interactive sale. That is no better than before. It charges them with all that the full machine adds to the batches.

## Where a request's time goes

A throw-away build timed the requests that go on with a transaction at another node. These are from eight runs of a plain build, with the settings below.

| | ms |
|---|---|
| From the first node, through its proxy, until the home starts | 1.9-2.6 |
| At the home | 0.2-0.5 |
| Back, until the first node has the answer | 1.8-2.2 |
| From one answer of a home until that transaction's next request, forwarded or not | 4.9-5.8 |
| A `COMMIT` at the home, with its wait for the order and the bucket | 94-102 |

So over nine tenths of a request is spent in queues, most of it between the nodes. The wait for the order is the same time again, as it is the rest of the longest basket ahead.

## The profile

It is of four nodes with 500 shops, two of them hot, on ten cores of a busy Xeon, without link-time optimisation.

| | share |
|---|---|
| Runs of SQL | 30% |
| ... SQLite's first runs; its replays; locks and the gate; finding a commit's changed bytes | 13%; 2.4%; 4.5%; 2.3% |
| The kernel, in which writes to sockets are the largest part | 18% |
| A commit's rows for the feed | 7% |
| Links, replicas and the sequencer | 8% |
| Decoding requests | 3% |

No function but `memmove` has over 2% outside the kernel. The rest is HTTP, futures and bookkeeping, in pieces of under 1%. To do without the replay would gain 3%.

## The floor

[A sale that is not forwarded](sql-near-the-loop.md#the-roofline-of-an-interactive-sale) needs 1.3 ms, with HTTP, JSON and batons for free. Seven of eight of its 9.5 requests are forwarded here.
Each of those costs two more reads, writes and wake-ups, at 50 µs for the three. That makes **2.1 ms**, so 2 ms is out of reach while tills do not go to the home.

## What was changed

| change | what it gains by itself |
|---|---|
| A transaction's requests pass to their holder undecoded (4393850f). A call takes a connection that its own loop watches (1d480f8e). A snapshot's pages are read without a future (41141a3b). A lone `COMMIT` runs once, and does not ask for its tenure (62d1810e). | Their figures were lost. All four together showed no gain on the worst day: 21.3 cores against 21.6, in one run each. |
| A run's wait for a core no longer keeps its volume off the loops (ee495ad0). | Not measured alone. |
| **A loop's load is its CPU time.** It used to count its waits for a core. So on a full machine the work was spread over more side loops, which filled the machine further. | See below. |

These pairs ran in turn, with one plain build and a switch. A sixth pair began with the machine's first run, and is left out: 2,315 against 2,713.

| | by the clock | by CPU time |
|---|---|---|
| Interactive sales a second | 2,811; 3,041 | 2,928; 3,156 |
| The same without proxies | 3,194; 3,110; 2,991 | 3,251; 3,229; 3,129 |
| The nodes' cores in the last second | 21.9; 21.4 | 21.2; 21.0 |
| The same without proxies | 23.7; 24.1; 23.7 | 22.7; 22.7; 22.9 |
| Side loops that wait for a core | 7.5-11.2 | 3.6-4.8 |

So it gains 2-5% of the sales for 2-6% less CPU. It costs a system call each time that a loop sleeps. Sessions in pages still go by the clock, and their peak was not run again.

## What failed

[The patch](patches/loops-and-seats.patch) has these switches and the timers. With none of them, a run made 2,981. Each figure is one run, and all have more seats.

| tried | interactive sales a second |
|---|---|
| *More seats:* a reserved turn has a spare one for each open transaction, and lasts 60 ms | 2,887 |
| Spreading: tasks move from a loop at 40% to one under 30% | 2,582 |
| *Packing:* load by CPU time, and no limit on a round | 2,942; 3,003 |
| Packing, and a batch lets all else on its loop go first | 2,720 |
| The same, with spreading; with eight threads for the tills | 2,666; 2,592 |
| Packing, and peers' calls move at 55% to a loop under 40% | 2,975 |
| The same, with the others packed to 90%, and batches going last | 2,927 |
| Packing, with `--threads 6` and moves at 65% | 2,895 |
| Short slices of the kernel for the loops; that with packing and rarer moves; long ones with packing | 3,067; 2,934; 3,027 |

Runs of one setting differ by up to 10%, so only spreading and going last stand out, as losses.

**Wrong guesses.** More seats first seemed to gain 15%. But they were compared with the first run after a build, which was the slowest on all four machines, whatever its setting.
And the queues in the loops were taken for the cause. They only trade places with the kernel's: packing halves the waits for a core, and a request takes as long as before.

## What stands in the way

- **The machine is full.** Nodes, tills and proxies need about 27 of its 32 threads with a plain build. No order of work on it helped, and the profile has nothing large left.
- **Forwarding.** It puts four of a request's six wake-ups between the till and the home, and the proxies' 1.8 cores with them.
- **The order of ids.** It makes each sale as long as the longest basket ahead, which is about 15 requests in place of 9.5.

The push, the return and the cut were not run with the release's build. They take more CPU than the usual phase, so hot sales will probably fail there too.
Nodes on machines of their own were not measured either.
