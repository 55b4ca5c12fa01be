# One queue for pages and SQL

The [queue that ended SQL's collapse](bugs/sql-overload.md) did not cover transactions on pages. Those relied on the client's windows and on the lane's rationing, and nobody had measured them past capacity.

Each row below is one run of `--scenario overload --pages 64 --patience 10`, with a surge of 12 or 15 s to about two or three times what the nodes carry. The nodes were pinned, on a machine whose load was 50 to 135. No answer was wrong.

| nodes | | saved a second | recovery, s | unknown outcomes | feeds' p99, ms |
|---|---|---|---|---|---|
| Three with a core each, and a session each | before | 25,200 | 1 | 0 | 17 |
| | after | 30,000 | 1 | 0 | 15 |
| The same with 20 sessions each | before | 18,600, falling to 11,500 | 9 | 24,226 | 1,289 |
| | after | 25,400 | 3 | 184 | 101 |
| Four on one core, with one lane | before | 4,350, falling to 1,650 | over 12 | 10,375 | 1,487 |
| | after | 4,400, rising to 7,900 | 4 | 82 | 176 |

A second run of the fourth row saved only 14,200, and the last row began as badly. In both, the nodes got little work for five seconds while the generator was busy. A profile of another run had a third of its time in the kernel's clearing of new pages for its backlog.

## What was wrong

| cause | how it showed | change |
|---|---|---|
| Each session could send 64 starts in a round, however many sessions there were. | The third row. | Sessions' starts join the node's queue, and count as reached only once they are admitted. A session that runs on the loop skips the queue, as the loop then has time to spare. |
| A commit that lost gave up its place in the client's window. Each batch of conflicts so let as many new rivals in. | By reading, after a flat profile of attempts on hot volumes. | The next attempt keeps the place. |
| A start that had spent its time in the client's queue timed out at the node. The client blamed the node, and took its backlog to cold ones. | `unavailable`, and reads of the bucket, rose ten seconds into each surge. | It blames nobody. |
| The client served volumes in rotation, so a hot one got no more than a quiet one. | The slowest hot volume made 212 a second over the whole first run, of which 200 came from outside the surge. | Starts that have a place in their volume's window go in order. That figure is now 250. |
| A lane that rations spaces its packets, and a late loop never made up for lost time. | When a surge ended, twice the nodes' capacity was answered in one second, with a median of 7 s. | It may catch up by one tick. |

The changes were measured in three builds, not singly. The planner also moves nothing now while most hubs are late, except to give an idle hub a lane. Pinned hubs were not late enough for that, so it is not measured.

## Three times capacity

The three nodes of the first row were then offered more, for longer. We take the second row's 30,000 for their capacity.
Hot volumes did badly, as their starts were thinned out twice: by their windows, and then by the common queue. We tried two cures.

| a start that has waited for its window | offered; for | saved a second | the slowest hot volume: uncontended; contended |
|---|---|---|---|
| Joins the queue at its end | 91,000; 40 s | 26,300, and 28,700 from the ninth second | 83; 65 |
| The same, but is not refused there, for up to half of the starts | 91,000; 30 s | 22,100, and 28,600 from the ninth second | 158; 65 |
| | 64,000; 18 s | 26,900 | 164; 74 |
| **Joins at the head, oldest first, for every other start** | 64,000; 18 s | 26,100 | 238; 80 |
| | 91,000; 25 s | 16,100 | 151; 20 |

- Each run at 91,000 lost four to seven seconds at first. The generator's three threads were full while its backlog grew, and the nodes idled. So a client that is itself short of CPU pays for the 5 s that it waits before it refuses.
- In the last run it saved almost nothing in those seconds, and most sales then failed at their deadlines. We infer that it took its own stall for [an outage](#an-outage). Recovery took 11 s.
- In the other runs the p99 was usual a second after the surge, although two had slower seconds later. Feeds' p99 was 15 to 26 ms.
- **A miss:** hot volumes make less than their usual 300 a second. We infer that a contended page is held to its round trips on a full node.

## Tried, and not kept

| | result |
|---|---|
| A place for each start in a session, as for SQL: 16 a round | 13,800 a second with 20 sessions a node. Each write then carries about one answer. The generator's stalls may explain part of it. Eight starts now share such a place. |
| Refuse a session's start after 0.25 s, like a request | Each refusal returns the client's credit, so it sends its whole backlog to be refused. They may now wait 2 s, and the client sends fewer ahead once they wait 0.1 s. |
| Let long waits shrink a volume's window to 8 | Most runs above had it. By arithmetic it [starves a stalled till](bugs/far-tills-stop-a-page.md). Without it, and with longer slices, the fourth row saved 18,700 in one run. |
| Add the sequencer's own lateness to the links' delay | Its ticks were up to 0.7 s late while the links showed 80 ms. Rationing then began sooner, and saved no more. |
| Ration by each link's round trip, without the lane's terms | Not built. On 400 nodes a link has [too few starts](admission.md) to steer by. |

So three queues remain: the client's, the node's and the lane's. They share the 0.2 s after which an overload refuses, and the last two share the 2 s that make one.
*Backlog order* and the node's bound on starts that wait for pages are gone. The client's bound of 64 unanswered starts for each shard does their work, and holds up no other shard.

## An outage

A cold node's queue grows for longer than 5 s, and the client took that for an overload. We first excused each second that saved 15% more than any before. Noise then put off real overloads, and a stampede's slow rise still refused 35,000 sales or more.
Now the 20 s after an outage, or after a session's start, are excused for as long as starts stay late.

Four nodes, the store and the generator shared eight cores, at `--scale 0.25 --pages 32` with a timeout of 30 s. The bucket hung for 30 s.

| | the first build | with both changes below |
|---|---|---|
| Cores late in the outage: all nodes; the generator | 0.13; 0.4 | 0.14; 0.5 |
| The longest sale that was saved | 30.0 s | 26.2 s |
| Saved a second, in the ten seconds after the first | 12,300-17,100 | 24,100-31,700 |
| Failed as `conflict`; as `overloaded` | 25,828; 87,918 | 315; 1,845 |
| Unknown outcomes | 14,233 | 13,667 |

- A start whose caller had gone was searched for in a queue of tens of thousands. It is now dropped when it comes to the head.
- A backlog is served at the last moment of each sale's time, so one conflict ended it. A transaction may now run again for a second longer than it may start.
- The unknown outcomes equal the outage's first second of sales, which were sent and whose timeout ended before the bucket came back.
- **A miss:** the p99 was not usual 3 s after. A backlog of 250,000 takes 17 s at twice the offered rate. Serving new sales first would hide that, and fail more of the old ones whenever the nodes are over half full.

## SQL

Its rule did not change. With `--stores 250 --sql-over-http --rows` on two nodes of one core, a surge of 7,770 a second saved 3,640, against 4,200 in the best second. The tills bound their own requests, so their backlog took over 15 s to clear.
With a new connection for each sale of 0.32 ms, at three times capacity, nodes saved 45% of it. A refusal there costs about 70 µs, which includes accepting and closing its connection.
