# Staying up at the peak, and past it

Runs are `fencepost bench --scale 1` on one 32-core virtual machine with nothing else on it, 8 nodes, a warm-up of 30 s
and 8-36 timed seconds. Each row is one run. The warm-up starts cold and builds a backlog, so each run also tests recovery.

## The problem

At `53000f6` the cluster never cleared that backlog. It made 56,000 commits a second at a p50 of 1.8 s and refused the rest,
with a quarter of the machine idle. No thread was above 58%. With 16 nodes of one thread it fell to 19,000 a second, at 4.2
attempts a commit.

I had blamed the machine's size. A profile by task showed three other things.

1. One task serves a client's session, and it needed about 100 µs for each transaction: three quarters of a core. It moves
   between threads, so no thread looked full.
2. A client had 192 places for transactions that wait for their first answer. Those that waited for a turn kept theirs, so 50 hot
   volumes could take them all. A refused start then tried again without a place, which is a retry storm.
3. A contended page is serial at one round trip between client and node. At 3.3 ms that is 300 a second, and a cached read
   took 8 ms. So any queue on that path ends the page's rate first, and its waiters then take the places.

## Where a start waits

| option | result |
|---|---|
| 192 places, held until the first answer (`53000f6`) | As above. |
| The same, given up after 50 ms (`91af73a`) | 30,000 a second: nothing then bounded the queues in the sockets. |
| **A window of starts that the node has not reached** (`client/src/starts.rs`) | Kept. |
| The client runs a turn's transactions back to back, without the node between them | Not built. It needs a new rule for what a resent commit has seen, and helps only writers that share a process. |

The node reports how many starts it has reached, whether it answered or parked them. Only 64 travel ahead of that count, which
bounds the queue that a turn holder's messages meet. The others wait in the client, one queue for each volume, served in rotation.
A start is refused after 2 s, or after 250 ms once refusals have begun.

Alone this did not hold the load: 54,000 a second, with a p50 of 151 ms. It turned a collapse into refusals, and showed that the
session's task was the limit.

## The steps after it

| change | commits/s | p99 ms | contended p99 ms | cached read p50 ms |
|---|---|---|---|---|
| the window | 54,351 | infinite | infinite | 9.0 |
| images at the head; feeds woken together | 59,724 | 7,062 | infinite | 4.2 |
| the same with 3 threads a node, not 4 | 59,968 | 97 | 114 | 0.57 |
| seats filled at once, back on 4 threads, and with 25 lanes | 60,019 | 113 | 257 | 1.3 |
| 3 threads, 8 lanes, each queued commit sent once | 60,017 | 95 | 105 | 0.49 |

- **Images.** They were kept 96 commits behind the head, and each read walked those commits, all cold in the processor's cache:
  0.93 cores. Now a commit is applied as it arrives and keeps the bytes that it replaced. Reads cost 0.13 cores, and applying is no dearer.
- **Feeds** are woken at most every 4 ms. I expected fewer writes to save 0.6 cores. It saved about 0.1, and moved the feed's p99 from 5.9 to
  8-9 ms. It stays because the waking left the task that also delivers grants.
- **Threads.** `/proc/*/schedstat` gave the time that nodes' threads were ready and not running: 5.9 cores with 4 threads, 1.8-2.4 with 3,
  0.1 with 2. With 2, the work queued inside the node instead (p99 120). That wait is paid at each hop of a turn.
- **Seats.** A commit used to wake the turn's task, which woke the next runner. Now leaving a seat fills it, and the last one sends
  the release in the commit's own frame. One page at a round trip of 10 ms went from a p99 of 272 to 186.
- **Grants** repeated about 20 queued commits each. Each now crosses a link once. That saved about 0.5 cores, half of my estimate.

## Lanes that could not split

With 2 threads a node, two lanes' nodes were saturated for 20 s and the planner did nothing: it counted accepted commits, which a
saturated node keeps low. Nodes now say in each ping whether their pings are waiting, and a lane for which most say so counts four times.
The same run then recovered within the warm-up.

I also weighed bytes four times higher, so that a bulk load spreads before sales start. That made 17 to 25 lanes on 8 nodes, and
34 commits a write. Bytes and strain are limits of a node, so they now ask for no more lanes than there are nodes.

That was not enough with 400 node processes on one machine. Every lane was strained there, as the machine was, so there were soon 18,
and their links' pings took the CPU that was left: commits stopped altogether. Strain alone now asks for at most 6.
The next run recovered from its cold start, but ended on 13 lanes at 17 commits a write. I had also counted a commit once more for every 12
followers, and the hot volumes' backlog looked like lasting load. That is 32 again.

## A failed node's clients

All of a killed node's clients went to one other node, which then had twice its load and none of the pages. In three kills 268,000
commits were refused, and the pauses were 719, 1,021 and 1,280 ms. A client now shares the volumes among its other nodes, and
takes them back in steps. The same run refused 26,000, all while a restarted node warmed, with pauses of 868-963 ms.

## Five-minute runs

Three runs each, in turn, on one fresh 32-core machine:

| commit | commits/s | p99 ms | contended p99 ms | nodes' cores |
|---|---|---|---|---|
| `53000f6` | 48,593; 59,990; 60,007 | infinite; 103; 101 | infinite; 1,306; 514 | 18.7; 18.3; 18.2 |
| `3c6ce4a` | 60,004; 60,012; 59,986 | 93; 93; 93 | 95; 94; 94 | 16.2; 15.9; 16.0 |

The first run also had by far the busiest host. All three of the older commit had their worst seconds near second 200, perhaps when a higher tier first merges.

One thing got worse. Weighing bytes more makes a short load split the lanes, and merging them again stalls commits for a second. In 20 s runs at scale 0.1 that
set the p99: 404-628 ms. A lane that adopts from several givers in one step would probably shorten the stall; it was not tried.

## What gained nothing

Fat LTO with one codegen unit took seven minutes to build, and cost the same 0.269 CPU seconds for each 1,000 commits.

## Twice the peak

Offered 120,000 a second, `53000f6` kept 45,000 and had not recovered after 12 s. With these changes it kept 83,000 and recovered in
1 s. The nodes used the same 17 cores as at 60,000, because fuller batches cost less for each commit.
