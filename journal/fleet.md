# One command for a benchmark on hundreds of machines

## The problem

Runs on 400 nodes were started step by step, at a guessed clock time, and cost minutes of several hundred cores each.
They also told little. The audit took up to 90 s, and a part wrote its file only after it. In one run only 203 of 364 parts reported.
A part that died made others report wrong answers, and `merge` refused the rest.

## Choices

All figures here are from loopback addresses on one busy machine of 32 cores, with a debug build.

| question | options | chosen |
|---|---|---|
| How machines take a step together | Sleeps and a clock time; marker objects in the store; a barrier in the generator; one in the script. Markers would add to the store's counts, and cannot say that the store is up. The generator does not run on spare machines or the store's, which must also know when to save and stop. | One TCP connection from each machine to the script on the store's first machine. It also carries a failure to all at once. 248 machines, 244 of them the store's, were loaded 8 s after the command. |
| A second's waits | Histograms of three digits, as for the whole run, hold about 64 KiB of counters for each second, and `merge` read all parts before adding them. | Steps of 1%, saved as a list of counts, and `merge` reads one file at a time. Over 5 minutes, with a store of 5-400 ms, a part with 35 ordinary volumes saved 36-41 kB after xz, and one that also had a hot volume 93 kB. |
| A lost receipt | Skip the volume's audit; or allow one unknown commit for each lost receipt. | The second, which still finds other wrong answers. The volume counts as unchecked. |
| Lanes and store requests in each second | Part 0 could ask for them, but one frozen machine then stops its counts for all. | Each hub and each machine of the store asks its own program. |

## The audit

Each part audited its Nth volume through nodes N and N+1, one volume at a time. With 400 parts of 35 volumes, every byte thus went through
the first 36 nodes, which were mostly hubs. Now a part reads snapshots through its own node and histories through the nodes after it,
eight volumes at once. It checks the same answers. With 100 nodes and parts, 3,500 volumes and 990,000 answers, that took 4.2 s.
The old way was not timed in that setting.

## What the generator costs

With 100 parts, at `--scale 0.25 --rate 0.3`, a part has 46 sales a second. The second run also had `--pages 32`, and no overload.

| for each part and second | before | after |
|---|---|---|
| packets each way, for orders and receipts | 145 | 125 |
| packets each way, on connections to nodes that carried no calls | 162, on 33 connections | 0 |
| wake-ups of threads other than the clients' | 258 | 72 |

The guess was that receipts were the waste. The pings were more: the warm-up and the sampled reads opened a connection to each writer's node,
and never used it again. Receipts stay as they are. A part's orders go to about 40 others, a few a second to each, so they could be batched only by
delaying sales.

A hot volume's 20 subscribers are still remote, since a feed's delay is measured on its part's clock. Those parts are now on edges.

On 400 real nodes the generator still took 0.22 of a core on each edge machine. A profile on loopback was flat: 38% in the kernel, half of it in going to sleep and
waking, then Tokio, HTTP/2 and the allocator. The guess was the audit's hashes, but functions of the benchmark and the checker were about 6%. So the changes remove
wake-ups. Three fleets of 16 parts ran side by side, twice, at 150 sales a second for each part, in debug builds on an overloaded machine:

| | CPU for a sale, ms | lateness at p50, ms |
|---|---|---|
| two threads of writers, three connections to the part's node, and a thread that paces | 0.735, 0.737 | 0.25, 0.24 |
| one thread of writers, with one connection | 0.699, 0.674 | 0.26, 0.27 |
| and that thread paces itself, with a `timerfd` | 0.603, 0.616 | 0.15, 0.17 |

Tokio's own timer would do without the `timerfd`, but it rounds up to a millisecond, which would count as latency.

## Latency at the till

The order and the receipt cross the network, which no application's sale does. So the receipt now says how long the till took, and both figures are reported.
The one from the due time stays first, as only it counts the sales that a stalled till had not yet started.

There is no figure without the machines whose hosts withheld CPU. A sale depends on its part's machine, its till's, its sequencer's and those of the writers
ahead of it, and a part knows only the first two. Such a figure would seem to remove the hosts' share, and would not.
