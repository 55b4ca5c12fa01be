# Sales on healthy nodes wait for seconds in a partition (open)

- **Found by:** a run on 400 machines, where a tenth were cut off. Its 11.2 s has not been reproduced on one machine.
- **How it shows:** In the simulator, for a cut of 12 s. The target is 2.5 s.

| nodes | hubs | the longest sale on a healthy node |
|---|---|---|
| 40 | 90 MB/s | within the target, on 8 seeds of 8 |
| 40 | 8 MB/s, about 70% full | within it on 2 seeds of 4, and 3.6 s at most |
| 40 | 4 MB/s, 90% full | 5.6 s or more on 10 seeds of 10. On 6 a sale fails. |
| 100 | 30 MB/s | 3.6, 4.0 and 6.0 s in three runs. Two earlier builds had 8.7 and 9.1 s. |

- **Causes:** Each turn was traced. In no run did sales wait for the cut to end, and turns were seldom held for cold pages.
  - On a nearly full link, the volume whose sales all write one page falls behind in the takeover. By reading, each turn's grant then queues behind the commits of the turn before, so the backlog drains only by the link's spare tenth.
  - On 100 nodes, the clients of the failed nodes arrive at cold ones with 3 s of sales. Hot volumes' turns then queue for some seconds, and relays are late.
  - In the run of 6.0 s, one lane was taken only 3.9 s after the cut. Why is not known.
- **Fix:** None for these. Refusing sales that wait for a turn would shorten the waits, but fail sales that are now saved.
  Two other suspects are fixed: [a reader that answers pings](bug-node-without-bucket-holds-up-others.md), and [cold nodes that fill a sequencer's link](bug-cold-nodes-fill-the-sequencers-link.md).
  The second sent as many bytes here before as after, so the fall from 9.1 s may be chance.
- **Test:** `partition_with_nearly_full_hubs`, which is expected to fail.
