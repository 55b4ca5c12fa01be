# The CPU of an interactive sale on the worst day

## The problem

[The worst day's](worst-day.md#four-causes) hot shops fall behind when their sales are interactive. **That is not cured.** This entry has a profile, two small changes, and the settings that did not help.

## The profile

One hot shop among 280 ran on eight nodes, in a release build without link-time optimisation or a profile. These are shares of its home's CPU, from `perf`:

| | share |
|---|---|
| The statements' first runs | 24% |
| Their replays | 7% |
| Decoding the commit's rows for the feed | 7% |
| Writes to sockets | 7% |
| Locks | 3% |
| Asking the sequencer for its tenure, without the messages' own cost | 1% |

No other item stood out. With 40 tills, a shop's rate depends on the time of each request, as each sale waits for the longest basket ahead of it. So round trips count for more than their CPU.

## Two changes

**Each statement that wrote made a round trip to the sequencer.** It asked for the tenure, so that a transaction could look for a ban before its turn. A serial transaction does that once, but a concurrent one has no turn until it commits, and so did it about seven times.
Now only its `COMMIT` asks. Not to ask at all would be right too, but after a takeover each of 40 commits would then read the bucket inside its turn.

**Each request added up all the streams that its node holds,** six times and under one lock. It now does so only once they take half of the node's room. That sum was under 1% of the profile, and its gain by itself was not measured.

These runs have both changes, on eight cores of a busy machine, alternately:

| | before | after |
|---|---|---|
| One hot shop among 280, flat out: sales a second | 391; 356 | 422; 384 |
| The nodes' CPU for each of all shops' sales, ms | 2.73; 2.82 | 2.65; 2.81 |
| A: sales a second | 532; 582; 538 | 545; 493; 569 |
| A: ms of CPU | 2.93; 2.15; 2.53 | 2.68; 2.99; 2.28 |
| C: sales a second | 393; 514; 516 | 496; 438; 517 |

So the hot shop made 8% more in each pair, but that is within the spread of the runs. A and C show no gain through that noise.

## The loops' shares

These are single runs of the worst day's usual phase, with 2,500 shops and 10,700 sales a second, on 32 quiet cores. They are of one plain build of 20dd1d83, with the settings read from the environment, and were stopped before their audits.
The rate is the mean of 9 s. It falls once the hot shops' backlog is 10 s long, so it also shows how soon that came.

| setting | sales a second | the nodes' cores | seconds that the cores waited for their host |
|---|---|---|---|
| As released: moving from 80% to 65% | 8,335 | 24.0 | 17 |
| The same, asking for the tenure at each write | 8,115 | 21.6 | 38 |
| From 92% to 82%, with the pool at 99% | 8,456 | 21.5 | 20 |
| From 55% to 40% | 8,776 | 22.5 | 5 |
| No side loops, with the pool at 80% | 8,696 | 20.9 | 10 |
| As released, with a spare seat for every two open transactions | 9,313 | 22.3 | 2 |

**The rates follow the host's waits, and no setting keeps up.** The last row is worth another run.

Two nodes on eight cores of a busy machine had about the same load each:

| | as released | 92% to 82% | no side loops |
|---|---|---|---|
| Interactive hot shops, flat out: the slower one's sales a second | 357; 324 | 278 | 259 |
| Batches: ms of CPU for each | 1.09; 1.12 | | 1.06; 1.12 |
| Batches: the hot shops' p99, ms | 106; 116 | | 693; 703 |

Side loops save no CPU here. But without them the hot shops were slower in all three runs, and so was the one with tighter packing. So the shares and the side loops stay as they were.

## Not built: `base_url`

Hrana lets an answer name another address for a stream's later requests, which would save seven of eight requests their way through a second node. But a node cannot know that a till can reach the home: it may sit behind a balancer, or trust only that one's certificate. Its transaction would then fail at the second statement.

## What stands in the way

- In each run on 32 cores, the nodes' side loops and pools waited for a core about as long as they ran. The nodes and the generator took 26 to 29 cores.
- Homes are uneven. In two of the six runs, one node replayed over 1,100 transactions a second and most others about 100, so about half of the nine hot shops had one home.
- A turn took 3 to 19 ms on average there, against 0.6 ms for one hot shop on idle nodes.
