# A failure that other volumes do not feel

## The problem

When the busiest sequencer of eight was killed at the peak, its lane came back in 0.6 to 1.1 s. But every other
volume suffered for two to four seconds, and over ten trials 1.4% of sales were refused. The target lets 1% of six
seconds be slow, which is 60 ms on all nodes.

A table of slow sales by node and by fifth of a second showed more than the profiles did. All runs are `fencepost bench
--scale 1 --scenario kill` on one 32-core VM, one run for each row. *Busy* means that builds ran on six of its cores.

| change | threads | trials | machine | usual p99 | other volumes' p99 | refused |
|---|---|---|---|---|---|---|
| none | 3 | 2 | quiet | 91 | 407 | 0 |
| none; both trials hit one node, so the second moved few clients | 5 | 2 | quiet | 91 | 99 | 0 |
| none | 6 | 4 | busy | 97 | infinite | 26,193 |
| pages from siblings (`cb75fac`) | 5 | 4 | busy | 97 | 161 | 0 |
| the same | 5 | 3 | some builds | 97 | 220 | 0 |
| starts wait for their lane, and go on 0.75 ms apart | 5 | 4 | some builds | 95 | 297 | 0 |
| copies run on a task of their own | 5 | 4 | some builds | 98 | 147 | 0 |
| 1.25 ms apart (`7e78224`), and later small changes | 5 | 4 | quiet | 94 | 108 | 0 |
| **the same** | **4** | 4 | quiet | 92 | 96 | 0 |

The host's speed varied by an eighth over these two hours, so neighbouring rows do not compare well.

**Four trials flattered it.** Ten trials of the last row's build on another machine gave 567 ms for `kill`, 662 for `stop` and 397 for
`freeze`, with the generator 7 ms late. No pause was over its target, and 87 sales were refused in `kill` and none in `stop`. So the
refusals are nearly gone, but the target for other volumes is not met.

## Where the work was

**Cold volumes.** The dead node's clients bring 3,500 volumes to nodes that have none of their pages. Each was rebuilt
from a dozen segments within the first second, at 3,000 to 4,800 store reads a second. The cost grew with the history,
and came again when the node returned.

| option | |
|---|---|
| More threads | Enough on a quiet machine with little history. It only moves the limit to the machine's cores. |
| The sequencer serves pages | Not built. It holds none, and its link is the scarce one. |
| Copy the whole volume from a node that has it | Not built. It is 1.8 GB in the same first second. |
| **Copy the missed pages and 8, then 16, 32 and 64 more** | Built. The work follows the traffic, and a volume that is used once costs 50 KB. |

The sequencer knows which nodes commit to a volume, so it names up to three. Pages at an LSN never change, so a copy needs no
proof of freshness. A sibling that is a commit behind answers for its own head, and the asker applies the rest. Store reads
in the second of the kill fell from 4,300 to 1,000, most of them the walk of the log.

**One task.** The node that had failed in the trial before stayed slow for all its writers, while its lanes were quick. It was
still cold, and decoded each copy into new memory on the one task that serves its session.

**The backlog.** When the lane returned, 5,000 waiting transactions ran at once, most of them twice, since their bases were
stale. They now wait before they read, and go on in order. The oldest is not delayed.

**Threads.** At three, a node is 70% busy before anything fails. At five, eight nodes have more threads than the machine has
cores. In steady runs of 12 s, one each: p99 92.8 with three on the earlier build, 91.5 with four, and 97.0 with five, where a fresh head also took 13 ms and not 4.

## Wrong guesses

- I expected the pace alone to show a gain, and that run was the worse one. I kept it for the table by node, which put the slow
  sales in the 400 ms after the lane's return. It was never measured apart from the change of task.
- I blamed the session's hold-back of cold starts for the one slow node. Starts that wait for a lane no longer count towards
  it, and the node was as slow as before.

## Moving shards

Each time the planner added a lane, the moved volumes paused for about a second. The new lane got shards from every other
lane, and read and adopted them one giver after another, at three round trips each. It now reads all at once (`4111404`).
The p99 of such a second fell from 600-1,230 ms, in four moves, to 539 in one.

A short bulk load also added lanes, which were merged again a few seconds later. Bytes and strain must now last five looks. At
`--scale 0.1 --warmup 10 --seconds 20` the p99 fell from 404-628 ms to 93, in two runs. The price is that loading the peak's 8 GB takes
17 to 20 s, and not 13.
