# An independent check of chained turns

A model that had written none of [chained turns](chained-turns.md) tried to break them, with real nodes as separate processes and a program of its own on the Rust client of 4252524d.
It had the requirements, the manual and that entry, and read the code for leads.

**No record showed a loss or a wrong answer.** The two finds about chains are of speed, and both need a closure that takes some milliseconds.

## Finds, worst first

1. **A chain puts writers in a row that share no page.** An ordinary turn runs those side by side. With a closure that waits for 5 ms, sales fall by up to a half.
2. **A chain of slow closures mostly loses.** The 50 ms of patience count from an attempt's arrival, and not from the last commit ahead of it. So all whose place is further back than that run at once, on the same state.
   The rate stays, but closures run three times as often, and the longest wait doubles. With a timeout of 2 s, 32 writers and 20 ms, 9 of 913 sales ended as `OutcomeUnknown`, all in one run of three, against none of 882 without chains.
3. Not of chains: the checking program, which spawns `transact` under `catch_unwind` and a timeout, did not compile without a higher `recursion_limit`. The cause was not narrowed down.

These are one client's figures beside its node, on eight cores that ran nothing else. A range is of three runs of 4 s, taken alternately. The others are of one run of 6 s.

| writers, and the closure's wait | sales a second, off | on | runs for each sale, off and on | longest wait in s, off and on |
|---|---|---|---|---|
| 48 on 12 pages, none | 777 | 765 | 1.6 and 1.7 | 0.19 and 0.15 |
| 48 on 12 pages, 1 ms | 815 | 505 | 1.5 and 1.5 | 0.12 and 0.25 |
| 48 on 12 pages, 5 ms | 653-662 | 330-336 | 1.3 and 2.1 | 0.18 and 0.62 |
| 48 on 12 pages, 20 ms | 384 | 220 | 1.2 and 2.4 | 0.29 and 0.71 |
| 48 on 200 uneven pages, 5 ms | 776-816 | 552-575 | 1.2 and 1.5 | 0.15 and 0.69 |
| 24 on one page, 20 ms | 43 | 41-42 | 1.2 and 3.6 | 0.62 and 1.17 |

The gain is real too. On a busy machine, 48 quick writers of one page went from 107 sales a second to 482 with a round trip of 6 ms, and from 15 to 156 with one of 60 ms. Lone writers beside them got more than before.
Chaining only writers that clash, and whose runs are shorter than their round trip, might keep that gain without the two costs. That was not tried.

## How it was checked

The program recorded each run of each closure, with a checksum of every page that it read, its writes, and the transaction's answer. Mostly three clients on two nodes ran 74 writers on four pages, through a proxy that added 6 ms.
Then all nodes were killed and their caches deleted, and the checker replayed each volume's feed. For the erasure it took a feed that had followed throughout. It demanded that:

- each saved run had read exactly the state before its LSN, and had left exactly the state after it;
- each acknowledged or settled transaction was there once, at its LSN, and no refused one was there;
- each result or error without a commit rested on a saved state that was current during the call;
- the order agreed with real time, sampled snapshots equalled the replay, and `verify` passed.

It caught each of three faults that were planted in the client: a second read that missed the chain, a chain of which only 12 commits were shown, and a closure's error that was not confirmed.

## What held

In 22 runs there were 254,810 commits. At least 112,925 were built on a chain, since they had read a page sooner after its writer's end than a round trip allows. Without the option, that count was 0.

| | counts |
|---|---|
| Answers without a commit | 67,399, of which 9,523 had read a chain |
| Runs that had read a write which was never saved | 15,798. No answer rested on one. |
| Closures that failed, panicked or were cancelled | 47,938, 934 and 1,631. Of the cancelled, 189 were saved, each once. |
| Unknown outcomes, settled later by another client | 238 saved and 791 refused, with timeouts of 0.3 to 3 s |
| Other refusals | 5,510 `unavailable`, 409 `conflict`, 536 notes that were too long, and 595 reused ids |
| Links of clients and peers that broke, stalled or delivered late | 724 |
| Nodes and sequencers that were killed, stopped or paused | 50, 30 and 15. Of those killed, 27 had just lost the bucket. |
| Other faults | 14 of the bucket, and 8 paused clients |
| Commands beside the writers | 25 restores, 23 deletions, 16 forks, 17 writes, 7 settings of the lanes, an import and an erasure |

Closures also wrote nothing, wrote blindly, read in two steps, slept, blocked their thread, moved bytes within a page, resized the volume, and wrote 1, 4 or 35 MiB. Two runs had a backlog of 600 or 1,500 writers.
Four runs mixed in nodes of 0.6 or without the option, and one of those was a rolling upgrade with ways back. With the default timeout no transaction failed for a fault, and the longest took 11 s, beside commits of 4 MiB. Beside those of 1 MiB it took 10 s, with chains or without.
Another 21 imports ended in a conflict, as imports into a busy volume also do without chains.

## What was not tried

TLS and tokens, a bucket that is put back, backups, retention by age, log buckets, relays, a node that is short of memory, SQL on the same volume, and more than three nodes or one machine.
No fault was planted in a node. Faults came at random times, so a window of microseconds may have been missed.
