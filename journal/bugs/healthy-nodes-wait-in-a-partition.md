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
- **Fix:** None: see the attempts below. Refusing sales that wait for a turn would shorten the waits, but fail sales that are now saved.
  Two other suspects are fixed: [a reader that answers pings](node-without-bucket-holds-up-others.md), and [cold nodes that fill a sequencer's link](cold-nodes-fill-the-sequencers-link.md).
  The second sent as many bytes here before as after, so the fall from 9.1 s may be chance.
- **Test:** `partition_with_nearly_full_hubs`, which is expected to fail.

## The waits, and attempts in code

Every grant, lapse and large reply was logged.

- **The queue for turns.** At 4 MB/s the contended volume waits 2-10 s before any fault. About 32 nodes stand in its queue, and each grant takes 50-200 ms on the full link.
- **Excerpts fill that link.** Each repeats the commits that its node's relay has not brought, often 200 or more. At 8 MB/s they were 3.5-5 MB a second by their size in memory, and commits 2.5-3.
- **Turns lapse before their grants arrive,** as a lapse is chosen when the turn is asked for. Their sales then join the end of the queue again.
- **A full lane is taken late, and starts slowly.** In one run that was 2.5 s and 1.3 s. Both guard against [a run of takeovers](../flow-control.md).
- **When the cut ends,** the nodes that return catch up from the sequencer. At 8 MB/s that alone made sales wait 5 s on one seed of six.
- **On 100 nodes** both lanes were taken within 1.3 s. The wait of 5.1 s began 3 s after the cut, when the failed nodes' clients reached cold ones. Eleven of twelve lanes then rationed.

| attempt | result at 4 MB/s |
|---|---|
| None | The longest sale took 1.6, 2.2, 4.5 and 10.1 s, and on two seeds sales failed. |
| A turn gets 0.5 s more on a full link, if its node has been heard of late | Half as many lapses. The longest took 2.7, 4.4, 4.5 and 7.0 s, and on two seeds sales failed. At 8 MB/s the same two seeds of six missed. |
| That on any link, with 248 sales in a turn in place of 48, and excerpts renewed four times as often | 3.6 and 9.4 s on two seeds. On one, 413 sales failed after the cut had ended. |
| The first, with no slow start | Sales still failed on one seed of four, and the others did not change. |
| A node that is over 512 KiB behind follows from the head | 2.3 s, 10.1 s and failed sales, on three seeds. |

None was kept. [Merging an excerpt's changes](../link-credit.md#excerpts-send-each-byte-once) came later, and ended the failures but not the waits.
[Fewer copies on the link](full-link-keeps-a-backlog.md) then shortened the waits after the cut.
