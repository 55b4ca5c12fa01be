# One credit and one pacing for a link

A link's send window covered only new commits. Backlogs, grants and the answers to reads passed it, and each flood that they caused had got a gate of its own:
*nodes far behind*, *refused grants* and a successor's *slow start*. Still [a thin edge's quiet volumes](bugs/backlog-floods-a-thin-edge.md) could wait for 11 s.

All figures are the simulator's. Lists are of seeds from 0 on, and times are in ms.

## Credit

Every reply with commits now spends the link's credit. What must wait is noted for its volume, as a cursor or a question, and volumes are served in turn.

| reply | before | now |
|---|---|---|
| A follower's backlog | Up to 4 MiB at once | The reply names the head, and the commits come by the cursor. The node is not current until it has that head. |
| The answer to a read | Up to 512 KiB at once | The question waits for credit, and gets one window. |
| A proof | Waited for all cursors, so one busy volume ended every feed | It names the heads that are owed, as it does for relays. |
| A grant of some pages | Brought the whole backlog, or was refused | An excerpt from the node's own state |
| A grant of all pages | The same | The node asks again until it has caught up. |

One case still passes the window: a node that falls behind while it stands in a queue for all pages gets its backlog with the grant. Other writers would wait for it either way.

| p90 of a thin edge's quiet shops | |
|---|---|
| Before | 630 to 952 on seven seeds, and 11,152 on one |
| Now | 559 to 1,117 on 24 seeds |
| Without relays, before ([earlier runs](fewer-mechanisms.md)) | 747; 899; 10,914. Without the gate on starts, about 16,000. |
| Without relays, now | 595 to 1,626 on eight seeds |
| The same, with the gate on starts kept | 735 to 1,477 |

We expected to need that gate, since a node that starts afresh fetches pages outside the link. It gained nothing, so it went.
The price is that such a node's sales on the busy volume are slow, or time out, where they were refused at once. Its feeds of that volume lag, and are not sent elsewhere.

## Excerpts send each byte once

An excerpt repeated each commit that had touched its pages, often 200 of them, and [that filled nearly full hubs](bugs/healthy-nodes-wait-in-a-partition.md).
Plain writes can be applied twice, so a run of them merges into one that is right from any state within the run. Shifts, cuts and uploads end a run.

| `partition --min-lanes 4 --scale 0.01`, eight seeds | before | with credit and merging | with the new pacing and turns shared by time |
|---|---|---|---|
| `--hub-mb-s 4`: the longest sale on a healthy node | 2,409 to 7,698, and one failed | 1,422 to 4,924 | 1,452 to 6,754 |
| the same: seeds on which sales failed afterwards | 3 | 0 | 0 |

Credit and merging were not timed apart. What is left is the contended page: each turn's grant queues on the full link, and 32 nodes wait for one turn each.

Excerpts for direct followers too would end the choice between two kinds of grant. On `steady` the contended p99 was then 107 to 112, against 99 to 105, and a caching client would need one more round trip. So loans stay.
Previews stay too: they [gain a third](client-cache.md) for caching clients, and their signal is a client's wait, which no link has.

## Pacing

Three rules held packets back: a gap by the number of links and the rationing, a shaper by the queue, and the slow start. One remains, in `flow/shaper.rs`.
*Kept* is as in [the first entry](flow-control.md), and *quiet* is the share of quiet volumes' sales that were saved.

| | half the bytes, by loss: kept; seeds that miss | half the packets on 400 nodes: kept; quiet |
|---|---|---|
| Before | 1.12; 5 of 120 | 0.82; 0.959 |
| Credit alone | 1.10; 1 of 24 | 0.75; 0.959 |
| No shaper at all | 0.81; 1 of 4 | |
| The gap follows the queue | 0.77; 2 of 4 | |
| The gap is the starts' wait, up to 200 ms | 1.09; 0 of 4 | 0.90; 0.998 |
| So is the spread (60a81428) | 1.06; 2 of 24 | 0.76; 1.000 |
| That, with a window of 16 KiB while links are slow | 1.01; 3 of 24 | |
| **The spread follows the longer of that wait and the queue** | 1.09; 4 of 48 | 0.81; 0.988 |

The first 24 seeds had no miss before, so we blamed the single signal for two, and let the queue spread bursts again. More seeds showed that the old code misses too. These runs cannot tell the rates apart.

A trace of two misses shows their cause. Once puts stall, unsaved commits pile up, every peek brings them, and peeks then fill the link that the puts need.
With no starts while a commit is 0.5 s old, 2 of 48 seeds missed, and as many with excerpts for all on a full link. With both, none of 72 did, but waits of over 6 s were as frequent. Neither was kept.

On four more seeds with half the packets, a later build kept 0.70 to 0.83, against 0.57 to 0.68 before. It saved at least 0.999 of quiet sales there, against 0.844 to 1, but 0.926 on seed 0.

The slow start was for successors on links of 0.1 MB/s. Without it, no subscriber failed to catch up on 120 seeds of its own scenario, though hardly any of those still has a takeover.
So we added `power-loss --hub-mb-s 0.3` and two longer runs, of 16 seeds each. They had 34 takeovers without it and 32 with it, and no subscriber was left behind.

## Not done

- A relay has a window of its own, with rests and excuses. Copies from siblings and reads of the bucket have none.
- With half the bytes on 400 nodes, a sixth of quiet volumes' sales are still refused. No change of pacing moved that, so it probably lies in how rationing shares.
- Thin hubs did not change: on `steady --hub-mb-s 20` the hot p99 was 132 to 574 before, and 141 to 436 after.
