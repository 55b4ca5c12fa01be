# A sale's threads and turns

After [the first round](sale-in-sql.md), a sale in 1,500 shops cost the nodes 1,253 µs against a target of 550. On [400 nodes](fleet-of-0.5.md) the hot shops fell behind, and 240,000 runs were dropped as long.
This work found a cause of those dropped runs, and made five mechanisms two. **It missed the targets for CPU.**

*Shops* is `bench --scenario stores --sql-over-http --rows --median-mib 2 --largest-mib 16 --hot-mib 32`. A *pair* is two builds side by side on four cores each, without link-time optimisation, on a machine with a load of 50 to 130.
Each figure is one run, and differences under a tenth in a pair are noise. No answer was wrong.

## Where the time goes

| µs a sale, by `perf` | 150 shops on 3 nodes, 880 a second | 400 shops on 1 node, 3,900 a second, before the last three steps below |
|---|---|---|
| Sleeping and waking | 199 | 65 |
| HTTP, the runner, and passing to the home | 223 | 95 |
| JSON | 57 | 44 |
| SQLite and its journals | 147 | 128 |
| Statements, pages and the diff | 142 | 136 |
| Turns, links and the sequencer | 203 | 109 |
| Rows and feeds | 146 | 98 |
| Replicas, puts and compaction | 120 | 61 |

No function of ours has 2% of it. So the gap to the plain loop's 243 µs is the number of layers and threads, and not a few hot spots.

| what else was tried | result | kept? |
|---|---|---|
| One thread for the loop and all requests | In a pair 1,227 µs for 1,536, and 2.4 sleeps a sale for 6.8. With 1,500 shops on a quiet machine the p99 was 109 ms for 97. | No. Lanes wait behind clients' SQL, which can hold a thread for 0.2 s. It would pay on nodes without a lane that use under half a core. |
| That, in rounds of 2 ms; two threads in rounds of 1 ms | p99 110; 108 | No. By a mistake in the command, these runs on the quiet machine printed no CPU. |
| `--threads 1` | 926 µs, at the same p99 (below) | As an option only, since it carries about 1,400 sales a second. Tokio wakes a second worker whenever the loop wakes one, and cannot vary their number. [Threads that stand by](cpu.md#threads-and-ticks) did that once, and went with the ticks. They are the largest gain that is left. |
| The program's code in huge pages | 1,606 for 1,683, while the generator fell as much | No |
| 1,064 pages in a resting connection, for 64 | 1,549 for 1,482 | No. A page is as cold in SQLite's cache as in the replica. |

## Hot shops

A hit in the disk cache went to another thread, so it ended a brief run. That dropped the shop's connection, and put its sales on the pool for a second, with two hand-offs for each sale and two for each page from disk.
Two nodes on two cores, with a cache of 300 MiB for 39 shops of 8 MiB and a hot one of 300, showed it. That it was the cause on 400 nodes is inferred from their full caches.

| step | measured | before | after |
|---|---|---|---|
| The disk is read in place if the kernel has the pages (`RESOLVE_CACHED`, `RWF_NOWAIT`; not on tmpfs). A brief run gets 8 ms and not 3, as [one new huge page can take 7](relays.md#fewer-frames-huge-pages-and-threads). A shop is brief again after four runs that were, and not after 1 s. | That pair: long runs of 7,500; sleeps and µs a sale | 429; 14.5; 1,735 | 8; 8.4; 1,511 |
| A sale books spare seats for the next 30 ms (`runner/seats.rs`) | 40 tills, 5 ms from the sequencer, twice: mean wait for a turn; p50, ms | 5.3, 5.4; 69.5, 69.5 | 2.2, 2.4; 64.8, 67.2 |
| The same | One shop on loopback: µs at 300 a second; sales a second flat out | 2,201; 1,739 | 2,275; 1,729 |
| A refused resend keeps the connection, and other small things | Opening, preparing and statements, µs | 80 | 68 |
| A commit's pages are touched all at once before they are edited | Replicas, µs | 59 | 43 |

Spare seats save a round trip and no CPU. They are ordinary places in the edge's queue, so neither that machine nor the sequencer changed. A turn that lingers there would also show the extension's clients states older than their own.
A spare's state can be 30 ms old, which the commit or the check of its reads settles, so only batches get one. At first each resend then found its commit still provisional, waited, and counted as long. It now looks in the replica.
The first trials showed waits of 20 to 30 ms whatever the delay, which was Nagle's algorithm in the tests' proxy.

## Fewer mechanisms

- **Sole writer.** A count of writers and a back-off of 1 s became one question: is the head this node's own last commit? A small shop that several nodes write now takes more turns, and wastes fewer runs. That was not timed.
- **SQL threads.** Four pools and three kinds of semaphore became two pools and one table of places. A prefetch run is one of its kinds.
- **Likely pages are gone.** They had never been timed alone. The first interactive sale in a cold shop of 89 MiB now takes 1.5 to 1.8 s, for 0.7 to 1.0, and holds its turn throughout. The second takes up to 0.3 s, for under 0.1.

## On a quiet machine

32 cores, release builds, 6 s after 16 s of warming.

| shops | µs a sale | p99, ms | |
|---|---|---|---|
| 1,500 | 1,236 | 96.7 | The machine's first run, whose memory was untouched. |
| 1,500 with `--threads 16`; with 1 | 1,077; 926 | 95.0; 95.4 | |
| 400 on two nodes of 16 threads, none hot | 1,213 | 98.9 | |
| 4,000 likewise | 1,907 | failures | 5,200 of 12,900 a second. The host withheld half of the CPU. |
| 4,000 with 12 threads, on another machine, after 30 s | 978 | 135 | All 12,850 a second, and none failed. The cold start took about 10 s. |
| 4,500 | 1,397 | 23,700 | 10,300 of 19,300 a second. The host withheld two fifths. |

Beside PostgreSQL, on 100 shops of 4 MiB with a feed, one node took 717 µs against 855 at 2,000 sales a second, and 1,334 against 1,004 at 320. The targets were half, and no more.

## The cold start of many shops

Two nodes with 2,000 shops each had never caught up on the crowded machine. In a profile of a start that went as badly with 300 shops, 44% of the CPU was the kernel finding huge pages, mostly by compacting memory.
mimalloc asks for them, and by default Linux then compacts in the faulting thread. [Doing without costs 8%](cpu.md), so that is left to the host: `defer` in `/sys/kernel/mm/transparent_hugepage/defrag` should avoid it, and was not tried.

With free memory, one node took 5 s over 2,000 cold shops, and then 857 µs a sale at 3,850 a second. 400 shops took 786 at that rate.

Two nodes that filled eight cores saved 8,500 a second, at 774 µs, with none failed. The generator and the store took 126 more. So 32 cores cannot pass about 35,000 a second at any latency.
