# Slots overlap, so a commit is faster than one put

## The problem

In 0.1 a commit waited for its own slot and for every slot before it: the slowest of about seven puts. At the peak its
median was 71 ms against a put's 50, and a store with a tail doubled the p99.

## The options

`fencepost bench --scale 0.125 --nodes 4 --warmup 6 --seconds 15`, held to one lane of 7,400 commits a second, which is a lane's
share of the peak. One run for each cell, four at a time on a 32-core VM, every answer checked. The switches are in `cc3c0c7`, and
were measured on top of `57a2245`. Cells are p50; p99; p99.9 in ms.

| | 20-80 ms | `--tail` | `--latency s3` | `--spells` | commits a write |
|---|---|---|---|---|---|
| one put's p99 | 81 | 81 | 189-200 | 266-271 | |
| in order, as in 0.1 | 70; 92; 96 | 72; 195; 276 | 138; 214; 250 | 71; 321; 369 | 55 |
| each put sent twice at once | 65; 91; 95 | 64; 92; 111 | 128; 214; 257 | 66; 289; 362 | 30 |
| a gap of 4 ms | 72; 88; 91 | 75; 209; 249 | 154; 282; 408 | 73; 323; 357 | 27 |
| volumes out of order (a model only) | 58; 85; 87 | 59; 132; 169 | 113; 210; 247 | 59; 273; 283 | as in order |
| **slots carry up to 7 batches** | **52; 81; 93** | **51; 83; 90** | **100; 136; 147** | **53; 263; 287** | 56 |

- Sending twice mends the tail, at twice the requests. The median gains little.
- A shorter gap alone makes each commit wait for more puts.
- Out of order was not built. Its model has no CPU or network time, and a quarter of the commits on volumes with 300 a second.
  Even so it cannot beat one put, and recovery would need a rule for each volume.
- **Where overlap gains nothing:** when all requests are slow together, the p99 is still one put's. A lone commit on a quiet lane
  still takes one put. And under strain nothing is carried.

The price is bytes: 5.3 times the commits' own at the peak's gap, by the model. The nodes' CPU a commit did not rise (0.301 against 0.307 ms), as a
batch is encoded and compressed once.

## Against 0.1

Three runs each, alternating, with each build's own generator. The peak had `--warmup 24 --seconds 12`. The others had
`--scale 0.25 --warmup 12 --seconds 15`, and ran two at a time. No answer was wrong and no sale failed.

| | `3bf53a5` | `57a2245` | aim |
|---|---|---|---|
| peak, p50 | 70.7-72.3 | 51.4-53.3 | 52 |
| peak, p99 (one put: 80.6) | 93.4-99.1 | 81.9-85.2 | one put's: **missed** |
| peak, p99.9 | 98-117 | 90.4-95.8 | 90: **missed** |
| peak, commits a write | 63.1-70.4 | 62.9-63.2 | 63 |
| `--tail`, p99 | 167-198 | 80.8-86.6 | 85 |
| `--tail`, p99.9 | 235-244 | 88-94 | 100 |
| `--latency s3`, p99 (one put: 200) | not run | 543-930 | 150: **missed** |
| `--throttle 0.1`, p99; takeovers | not run | 93, 96 and 330; none | 100 |
| pause after a kill, median and worst of 5, one run | 680; 715 | 599; 646 | no worse |

The runs on the S3-like store, and the slow throttled one, probably [timed a split](#the-slow-runs-timed-a-split).

At the peak, fewer lanes shorten the gap at the same cost in requests. With 12,500 commits a second for each lane and not 8,000, one run gave
51.6; 82.0; 92.9, and with 10,500 two gave a p99 of 85 and 91. The default stays, since on separate machines a sequencer's link fills first.

## The slow runs timed a split

We suspected moves, or that the room for carrying or the credits took a slow store for strain. It is moves. The runs below are
`--scale 0.0625`, with `--lane-rate` set so that the planner sees the demand of a larger scale. Each is one run, on a machine whose load
was 60 to 100, with every answer checked.

| store | plans as at scale | warm-up; timed, in s | last move | lanes | p99, ms | one put's |
|---|---|---|---|---|---|---|
| like S3 | 0.25 | 6; 15 | **in the timed part** | 3 | **1,072** | 195 |
| like S3 | 0.25 | 24; 15 | in the warm-up | 2 | 146.6 | 194 |
| like S3 | 1 | 24; 25 | in the warm-up | 8 | 148.1 | 197 |
| 503 on a tenth | 1 | 24; 25 | in the warm-up | 8 | 101.1 | 81 |

In the first row one second had a p99 of 1,298 ms, and no other had over 160. So settled lanes give 0.75 to 0.76 of a put's p99, and 101 ms when
throttled: at the two aims, and not under them.

**Why the split came so late.** The benchmark spends up to half of its warm-up reading volumes, and ramps up in a third of the rest. At `--scale 0.25
--warmup 12` on the S3-like store, the full rate came about 4.5 s before the timed part. The planner needs two looks, opening a lane takes
0.8 s there, and the pause ended 0.6 s before the timed part, with its backlog still to clear. A little later, and it is timed. That also
explains the third lane: the full rate asks for just over two, so a split during the ramp makes two, and a later one three. The logs of the earlier runs
were not kept, so for them this is an inference.

**Lanes do not flap.** In 12 simulated runs of a minute on such a store, with ramps of 1 to 20 s, every move came within 4 s of the ramp's end or before it.
`crates/sim/tests/load/growth.rs` now holds that, and the p99 after it. It passed from the start. It fails if the room takes usual puts for slow ones (209 ms for
146), or if the planner is made restless.

**The pause is real, and was not shortened.** It is six store round trips in a row, or 0.9 to 1.2 s on the S3-like store. The giver drains,
flushes and saves its manifest. The receiver reads that manifest, reads the heads, and saves its own. The flush and the heads each wait for the slowest of
dozens of requests. The backlog then leaves over up to 0.8 s.

| option, none built | by arithmetic |
|---|---|
| Read the heads while the receiver saves | Saves one round trip of six. |
| Flush before closing the shards | Saves bytes and no round trip. The giver's part took 0.49 s at 15,000 commits a second, and 0.43 s at 2,000. |
| Move a few shards at a time | Each volume pauses as long, and each step costs a flush. |
| Send the heads from giver to receiver, and drain into the receiver's log | Changes the rules that the `moves` model checks. |

None of the first three brings a 15 s run with a split under the aim, as a pause of even 0.3 s for half of the sales is 1% of them. What we did
change is the benchmark, which had given no sign of a move: it now reports `shards_moved`.

One more run, at `--scale 0.25` while the generator was starved (68 ms late at p99), had a p99 of 3.9 s with no move in its timed part. A contended volume fell to
216 commits a second, while ordinary ones had a p99 of 260 ms. That looks like the limit in [turns.md](turns.md#what-is-left), and was not pursued.

## One hot volume

Forty tills that each wait for their commit make 40 commits in the time to durable. `--scenario stores --stores 1 --flat-out
--hot-mib 30`, one run of 6 s each, beside a model in which a transaction takes 0.4 ms:

| gap | carries | sales a second | store writes a second | model: mean time to durable; sales |
|---|---|---|---|---|
| 14 ms | no | 497 | 64 | 62 ms; 580 |
| 14 ms | yes | 548 | 67 | 54 ms; 666 |
| 5 ms | yes | 643 | 176 | 43 ms; 831 |
| **3 ms** | yes | 690 | 273 | 39 ms; 919 |

So a lane takes the 3 ms gap while most of its commits are on volumes with 400 a second or more. A short gap on every light lane would
triple a small cluster's requests to save 13 ms. Extra slots that only carry gave the model 3 ms for 45% more puts, and were not built.
The real runs include the wait for a turn, and did not reach 800 a second.

## Fencing

The first sketch ended an epoch with eight fences in a row, and then had to close every earlier hole, or record the end, so that a
late put could not lengthen the log. Neither is needed. Batch N can only be in slots N to N + 7, so the epoch ends at the first
batch for which all eight are taken and none holds it. Objects never change, so no late put alters that, and racing successors agree.
With a reach of 0 this is the rule of format 1, so old logs need no conversion.

The `overlap` model calls the product's own two decisions. With 3 batches it has 3.5 million states at a reach of 1, and 26 million at 2. Each
of its 11 rules has a counterexample. `freshness` and `moves` gained one rule each. Three were not in the sketch:

- A repeat must send the same bytes. Otherwise a collected slot in the ending run could come back with the batch that was shut out.
- The wait for the old lease starts when the run is complete, not at its first fence.
- A slot above the floor carries batches from under it, perhaps of a shard that has left. A walk skips them.

A first model, with two successors that both read slot by slot, did not finish in six minutes. The rival now walks in one step.

## What else changed

- A successor would have read five times the bytes. It reads every fourth slot, and fences past the last while it fills in the rest.
- A late put is no longer repeated once its batch is durable. The first version dropped such a put. That would also have hidden a fence,
  which takes a second round trip to recognise.
- What a slot carries halves when links or puts show a queue, and comes back by one batch a second. That has unit tests only: it
  was not measured on a link that is really full.

## The simulator hardly overlapped

Its clients wait for their commits, so few slots were in flight. A planted acknowledgement past a gap took 1,897 seeds to show, and
carrying past the reach did not show in 2,000. The fault `Scramble` now starts up to 13 slots in a row, and makes them and the fences late.
Eight planted faults in the new rules now each show within 111 seeds. A ninth, taking a slot past a gap as proof for the lease, did
not show in 2,000. It is not in the list of planted faults: a test of the sequencer catches it, and the `freshness` model has the rule.
The first version of `Scramble` wrote to new volumes that no subscriber waited for, and so failed 26 of 70,000 seeds on a feed that had been told to stop.
Seed 3466 at 6f792cb proves that: once its subscriber waits for every acknowledged commit, the same run delivers the missing one. Subscribers now do, and `Scramble` makes new volumes again.

## Upgrading, with real processes

Three nodes of 0.1 were killed under load with 222 slots uncompacted. The new build verified the bucket, and gave back every
sampled commit. In a second run both releases served at once, with one old node frozen and woken: the new ones took every lane, and
no sampled commit was lost. Both times a node of 0.1 then refused to start.
