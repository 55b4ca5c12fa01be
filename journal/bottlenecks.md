# Bottlenecks at the peak

All runs are `fencepost bench --scale 1` on one 32-core virtual machine, with 8 nodes and 10-15 timed
seconds. Its host had other tenants, and the figures follow them: *wait* is the seconds that its CPUs
waited for the host's in a run. Each row is one run. Times are in ms. No run after the baseline gave a
wrong answer; the baseline's also passed their checks.

## Where it stood

| commit | commits/s | p99 | contended p99 | head read p99 | wait |
|---|---|---|---|---|---|
| `baseline`, three runs | 3,176; 1,175; 2,117 | infinite | infinite | infinite | 29; 9; 4 |
| e47ae6a | 59,892 | 138 | 372 | 17 | 7 |
| e47ae6a | 60,035 | 917 | 2,273 | 28 | 31 |
| e47ae6a | 28,478 | infinite | infinite | 808 | 87 |

## 1. Hot volumes ran most transactions twice

There were 1.30 attempts for each commit. On a hot volume about 20 commits are always on their way to
the bucket, so a first attempt on the durable state usually loses, and runs again in a turn.

The edge now starts an attempt in a short turn if its first pages were written twice in the last 250 ms
(`edge/foresight.rs`). It does so only after three quick writers have lost, and stops when a reader or a
slow writer comes by. The price: a read-only transaction that is caught waits for one put.

| threads | before (2023880): commits/s, attempts, wait | after (4389692): commits/s, attempts, wait | p99 after |
|---|---|---|---|
| 4 | 28,513, 1.31, 199 | 32,253, 1.18, 111 | infinite |
| 3 | 30,677, 1.33, 110 | 60,034, 1.10, 29 | 117 |
| 2 | 21,226, 1.34, 121 | 59,901, 1.12, 120 | 244 |

The fall in attempts is clear. The host was too busy for the other figures to compare well.

The first version also guessed on a node that reaches its sequencer through the bucket. Four fault tests
then saw commits of 2.05-2.9 s, past their 2 s. It now guesses only on a direct link. That was no cure:
on a busy machine seven fault tests failed with it, and two with guessing off. Run alone, the seven
network tests passed both ways. Whether guessing adds to those waits is not settled.

## 2. One backed-up volume brought every volume down

Several collapses had one shape. The p99 climbed to 1.5 s for about seven seconds at the full rate.
Then all volumes fell to 12,000 commits/s, with `overloaded`, and the rate swung every seven seconds.
Reading the code gave two causes:

- Page images stay 96 commits behind the head. In a long turn they passed the state that the turn
  reads, so reads went to the bucket, one after another. That fits a contended volume at 0.1 commits/s
  while store reads rose from 50 to 2,000 a second. A turn now pins the images.
- Seven seconds of arrivals fill a volume's queue of 256, and the node refuses more. The client tried
  those again while they held its 192 places for starting transactions, which all volumes share. It now
  gives the place up after the first try.

Neither is proved by measurement. No run collapsed afterwards, but the host was calm by then, and the
commit before them did not collapse either.

## 3. Compaction stalled every lane every other second

Each second's p99 went 93, 103, 93, 104: the period of a flush. Under the lane's lock, a flush freed two
seconds of commits and later weighed as many. Lanes also start together, so all compressed at once.

Forgotten commits are now freed on a background thread, each volume keeps its weight, and each flush
puts the next off by a random time. The three came in one commit, so their shares are unknown. The
alternation is gone.

| threads | commit | p99 | p99.9 | worst hot volume p99 | head read p99 | nodes' cores | wait |
|---|---|---|---|---|---|---|---|
| 4 | e8f400d | 108 | 144 | 257 | 19.3 | 17.2 | 10 |
| 4 | 055223e | 97 | 107 | 113 | 8.2 | 17.7 | 20 |
| 3 | e8f400d | 99 | 117 | 146 | 14.4 | 17.4 | 5 |
| 3 | 055223e | 94 | 100 | 101 | 5.5 | 17.2 | 4 |
| 2 | e8f400d | 99 | 122 | 168 | 13.3 | 14.5 | 0.4 |
| 2 | 055223e | 95 | 103 | 107 | 8.9 | 14.9 | 2 |

All six held 60,000 commits/s.

## What did not help, and what is left

- Three profiles on a machine with a load of 80-170 showed only warming and page faults, as those runs
  never left the warm-up. The per-second timelines found the second and third bottlenecks.
- The first guess for the tail was the kernel's scheduler, and the second was page faults. Nothing was
  changed for either.
- Two threads cost 16% less CPU than four at a like p99. The default stays at four: one run of each is
  thin evidence, and a node with a machine of its own needs the room.
- About three seconds after the ramp reaches the full rate, one or two seconds have a p99 of 1 s. It is
  probably the last split of lanes, which waits for a flush.
- A commit still costs the nodes 0.25-0.29 ms of CPU. Fat LTO, 16 nodes, fewer lanes and another slot gap
  were not tried.

## Falling behind at the peak

A five-minute run at scale 1 settled at 48,800 commits a second with a p50 of 2.1 s, while a quarter of the machine was
idle. That p50 is the client's wait for one of its 192 places. My guess was that starts which wait for turns on hot volumes
hold those places, so that quiet volumes queue behind them.

`91af73a` gave a place up after 50 ms. The same machine then held 60,000 a second for about 70 s, with the hot volumes ever
further behind, and fell to 30,000. One run each. So the guess is probably right, but the limit also protects the nodes, and
the change was removed. The root is that a contended page slows down with every hop's queue. [The next entry](overload.md) has the cure.
