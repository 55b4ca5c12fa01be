# The CPU cost of a commit

Release 0.1 spends 210 µs of nodes' CPU on a sale that changes 400 bytes. The aim was a third of that. **It was not reached.**

## Method

Figures are from virtual machines of 8 cores whose speed drifted by up to a half between runs. So most are *pairs*: two copies of
`fencepost bench --scale 0.12 --nodes 2 --warmup 16 --seconds 14` at once on one machine, which is 3,600 commits a second for each
node. One binary against itself gave 204 and 208 µs. Builds had no LTO unless it says so; 0.1 always had. No run gave a wrong answer.

## The result

Three pairs of 0.1 and `53ff82d` with the changes below, both with LTO: 300 and 204, 245 and 185, 277 and 195 µs. That is 0.7 of 0.1.
`--scale 1` and the highest rate were not measured. Without ticks one pair gave 282 and 285, so the other gains here only paid for what was added since 0.1.

## The roofline

Estimates for one sale at `--scale 1` on 8 nodes, with a tick of 1 ms.

| what cannot be avoided | amount | µs |
|---|---|---|
| pages to the client, copied three times | 3 x 18 KiB | 5 |
| the commit to its lane, the store, 4.1 replicas and 5.8 subscribers | 10 KiB | 2 |
| cache misses in those replicas and the sequencer | 100 at 100 ns | 10 |
| a write and a read for each peer, client and tick; a write to loopback took 15 µs | 2.4 system calls | 18 |
| compaction | as measured | 15 |
| | | **50, or 130,000 cycles** |

A profile of `--scale 0.25 --nodes 4 --threads 1` before these changes had, of 212 µs: system calls and sleeping 54, sessions and
decoding 31, page faults 20, feeds 16, replicas 15, attempts' answers 13, HTTP/2 12, links 14, the lane and its puts 14, compaction 10.
No function of ours has over 1.2%. The faults are of caches that are still filling. Copies and the allocator have 7% and 13%, spread evenly.

## The client's page cache made the peak collapse

With `a3c2d4e`, four of five runs at `--scale 0.25` fell to 10,000-13,000 commits a second of 15,000, and thousands failed. The generator of 0.1
held the rate on the same nodes. Each transaction was sent all commits since the cached state, so a backlog on one volume cost its
length squared, and never cleared.

- `3d0342e` lets two transactions of a volume use the cache at once. A pair: 5,728 commits a second at 343 µs before, 7,221 at 255 µs after.
- The cache then saved the nodes nothing (226 µs against 227) and cost the generator 19 µs (130 against 111). So a transaction beside its
  node now has its pages sent whole, unless the volume's transactions read in several steps. Distant clients and SQLite keep the cache.

## One stream for a client's feeds

The HTTP/2 library makes a system call for each message over 256 bytes, and nearly every event was a message. `57a2245` puts all of
a client's feeds in one stream. In two runs that were not a pair, with four threads, writes, HTTP/2 and feeds fell from 73 to 51 µs.

## Threads and ticks

| a pair | µs | p99, ms |
|---|---|---|
| 4 threads; 2 threads, both with ticks of 0.5 ms | 277; 245 | 128; 159 |
| 2 threads; 1 thread without work stealing, both with ticks of 0.5 ms | 257; 194 | 97; 108 |
| 2 threads; the same with ticks of 0.5 ms | 258; 251 | 162; 127 |
| 4 threads; 2 threads with ticks of 1 ms | 246; 203 | 86; 90 |
| 4 threads; 2 threads with ticks of 2 ms | 234; 161 | 84; 99 |
| 4 threads; the same without huge pages | 221; 238 | 86; 85 |
| **4 threads; the same with ticks of 1 ms and three standing by** | **229; 169, and 231; 165** | 86; 88, and 83; 90 |
| the same, eight more pairs on two quiet machines, half with LTO | 190-243; 130-188 | 82-88; 85-92 |
| the same, two pairs on a machine that lost about 14% of its time to its host | 241; 210, and 239; 211 | 131; 189, and 159; 226 |
| 4 threads and the same ticks at 7,500 commits a second for each node, one run after the other | 172; 119 | 85; 92 |

We guessed that ticks alone would give most of the gain. They give little: most comes from keeping the work on one core. But a node
with one thread has nothing to spare, and at 5,000-7,500 commits a second it had a p99 of 0.7-1.4 s in three of seven runs. So the other
threads stand by, and join in when the first has not rested for 3 ms. The price is 2 to 8 ms at p99, on nodes with
1,500 transactions a second or more. `--tick-micros 0` trades it back. SQL tills ask for turns, which stops the ticks: twelve on one
volume made 186 and 181 sales a second with that option, and 191 and 186 without it.

A starved machine pays far more: on that one, a pair that both ticked had p99s of 0.7 and 5 s, and 983 failed commits. Ticks should
probably stop when sleeps end late; that was not tried. A contended page's p99 rose by about 5 ms in those eight pairs, but was 115-166 ms
beside 0.1's 95-102. Skipping the sleep after each commit that built on
another made that worse (124 and 140 ms against 98 and 99), and was dropped.

Keeping exactly two of four threads at work does not fit Tokio: a thread that waits in the park hook counts as searching, and then no other is woken.

## The single loop

`8e465fd` has the cached path as one loop for each node, with the real sequencer and messages, loopback sockets and ticks of 0.5 ms. It has no
HTTP/2, turns, bounds, metrics, store requests or compaction, so it is a floor. It was measured with the sequencer of `57a2245`, beside each of these:

| beside | that, µs | the loop, µs |
|---|---|---|
| 0.1 | 300 | 82 |
| 4 threads, no ticks | 280 | 83 |
| 1 thread with ticks, two runs | 190; 211 | 76; 88 |

With about 25 µs for compaction, the store and HTTP/2, the loop would cost 1.9 times less than today's tasks on one thread, and 2.8 times less
than 0.1. So even that design barely reaches a third. It falls just short of the factor of two that would justify rewriting the edge, and
it was not built out. Smaller steps were left too: all timeouts and clock reads together are under 2% of the profile, and all hashing of commits about 1%.

## One contended page on 40 nodes

At 300 commits a second nearly every node has a waiter, and each hand-over of the turn goes through the sequencer. At a round trip of 10 ms
one round therefore takes 400 ms, whatever the CPU does. A p99 of 300 ms needs the turn to pass from node to node directly. That was not tried.
On 41 nodes of one thread the p99 was 482 ms, and 525 ms with 0.1, in one run each.

## Ticks are off by default

They were [removed later](fewer-mechanisms.md).

Commit p99 is what the product is judged by, and ticks add to it. At `--scale 1` on a quiet machine (16d40f4, one run) they gave a p50 of 61 ms, a p99 of 103 and 209 µs a commit.
57a2245, which had no ticks, gave 52 and 82-85 ms, and a run of 16d40f4 without them took 257 µs. On a machine whose host withheld CPU time, a run with
ticks refused 35,000 sales in its ramp, while the nodes used 12 cores of 32.

Without ticks the peak is still more fragile than 0.1's when CPUs are short. Three clusters ran at once on one machine, each at `--scale 0.27`, once:

| | ordinary p99 | contended p50; p99 | p99 of all |
|---|---|---|---|
| 0.1 | 123 | 149; 523 | 240 |
| 71a1e17, built without link-time optimisation | 117 | 320; 973 | 502 |
| the same, never rationing | 116 | 246; 891 | 454 |

The first guess was that credits take a busy processor for a full link. The last row says that this is not the main cause. A contended page's hand-over
has become slower, and which change did that was not found.
