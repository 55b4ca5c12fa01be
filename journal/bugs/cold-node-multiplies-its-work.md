# A cold node under load multiplied its own work

- **Found by:** the benchmark's stampede, which kills every node at the peak.
- **How it showed:** At scale 0.2 on 8 shared cores, sales were refused for about 12 s. That happened also when the subscribers came 15 s later, so most of it is the writers' cold start.
  In one run the two nodes that were up first had most clients. They read some 3,000 pages alone each, against about 200 on the others, and answered 25,000 requests with `unavailable` after 8 s.
- **Causes:** Small volumes filled the window for misses. Each miss of a busy volume then read alone, without bound, and had the sequencer search its recent commits.
  A miss that timed out in the node's own queue was `unavailable`, which sends clients to a node that must fetch the same. Feeds caught up beside all that.
- **Fix:** Past 16 lone reads, a volume's misses wait for their chunks. A miss that has queued for 5 s while others were served is `overloaded`. A feed that is behind waits behind the queued misses.
- **Tests:** `cold_start.rs` in the simulator. Of 400 misses, 272 read alone before.
- **Cost:** A miss that would have been served between 5 and 8 s is refused. Feeds catch up later on a cold node.
- **Since then:** [Loading by shard](../cold-loads.md) has replaced the windows and the count of lone reads.

## Why each sale is refused

`bench --scenario stampede --scale 1 --warmup 25 --seconds 2 --behind 12`, on 32 quiet cores, with counters added, and with [the fix on the sequencer](cold-nodes-fill-the-sequencers-link.md).
One run for each row, so differences of a tenth mean little. No answer was wrong, and no sale ended as `unavailable`.

| build | sales that failed | 50,000 a second again, after the kill |
|---|---|---|
| as it is | 556,000 | 12 s |
| without the fix above | 639,000 | 14 s |
| with subscribers who return 16 s later | 476,000, and none while they caught up | 10 s |
| clients stay with their first node for 1 s once all have failed, and a sibling that lacks pages is asked only once | 570,000 | 12 s |
| the same, with a window of 192 volumes in place of 48 | 524,000 | 11 s |

- For about 3 s no lane runs. The starts that wait for one fill their sessions' budgets, which refuse about 100,000.
- For the next 7 s the nodes use 18-25 cores, beside the generator, to fetch some 19,000 small volumes and 1,500 chunks. Starts that wait for pages hold their session's later ones back, and the client sheds those: 450,000.
- So catching up accounts for at most about a seventh of the refusals. Where it overlaps the cold start, it may add up to 2 s.

The changes in the last two rows gained nothing, and were not kept. The fix above stays: without it clients also made 47,000 tries on spare nodes late in the run, against 1,700.

We also held feeds back until no miss had queued for 4 s. On a quiet host 438,000 sales failed, against 453,000 and 488,000 without that, and catching up took 22 s in place of 17-18. It was not kept.
All three were back at 50,000 a second 10-11 s after the kill. In three further runs the host withheld CPU, and 819,000-975,000 failed, with the change or without.
