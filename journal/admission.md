# Admission without asking

With [credits](flow-control.md), every start and every retry asked the sequencer while its lane rationed. On real machines a capped sequencer
received 8,000-12,000 packets a second for 2,000 commits. Equal shares of bytes left hot volumes almost nothing. And a host that withheld
CPU for a moment started rationing, which added a round trip to every sale and held answers for 50-200 ms.

All figures below are from the simulator.

## Options

| option | |
|---|---|
| Keep credits, and let the questions wait for a shared packet | Not built. Every refusal still costs the sequencer work, and every start a longer round trip. |
| A rate or a stock of bytes for each link | Not built. At 400 nodes a link has a few starts a second, and a hot volume's are spread unevenly over 40 links. |
| A share of starts that each node admits at random | Not built alone. It refuses in the first moment of a shortage, and refuses writers who would have slowed down. |
| **A clock that runs behind** | Built. Three numbers stand for one queue over all nodes: how far its clock is behind, how fast it runs, and what share goes on. |

A start goes on when the clock reaches the moment of its arrival. At half speed, starts go on at half the rate at which they came, on whichever
nodes. So a short shortage only queues, and writers who wait for their answers slow down. The share falls below 1 only once the wait would pass 2 s.
A node keeps no queue: each start sleeps.

Volumes that make a sixteenth of the load get a clock of their own, and all others share one. Each keeps the same share of what it is offered, with two
exceptions. Light volumes together get half of the capacity, and no volume counts as wanting more than that half, or than all light ones if they want more.

| removed | added |
|---|---|
| The question for a credit, its answer and its repayment; the lapse of credits; their pacing; the estimate of their cycle; the fair queue | Terms, in packets that go anyway |
| The news that rationing starts or ends; a slow link's asking unbidden | Counts of starts, beside receipts |
| Three limits on the wait, by the queue's length | Two: 2 s, and 0.2 s while starts are refused |
| `NotHere` for a node that is far behind, asked again every 5 ms | `Behind`, which closes that volume on a slow link |

## What it gained

`peak capped-hubs --warmup 9` on `tiny`, seeds 0 and 1. The first two rows are before relays. The planner added a lane in three of their four runs.

| | packets a second into the busiest node (usually 4,100) | hot sales saved | contended | the slowest hot volume |
|---|---|---|---|---|
| credits | 7,790; 5,819 | 56%; 81% | 47%; 65% | 46%; 65% |
| terms, first version | 2,445; 2,039 | 61%; 65% | 65%; 62% | 61%; 61% |
| terms, with relays and the new planner (seed 0) | 2,755 | 91% | 89% | 89% |

The last row owes much to the planner, which went from one lane to seven.

*Kept* in `tests/load/full_links.rs`, over two to four seeds. Relays cut the test's usual traffic from 12 to 5 MB/s, and its caps with it.

| the sequencer's link | credits, no relays | terms, no relays | terms, relays |
|---|---|---|---|
| half the bytes, by delay | 92-93% | 102-103% | 91-101% |
| half the bytes, by loss | 73-77% | 78-89% | 33-65%, and [now](#a-thin-link-that-loses-packets) 64-81% |
| half the packets, by delay | 104-109% | 118-122% | 121-131% |
| half the packets, by loss | 94-101% | 105-109% | 97-120% |
| three times the load | 98-100% | 107-109% | 94-101% |

Under a cap, ordinary volumes' median is 0.3-0.6 s without relays, and 0.5-1.5 s with them. At three times the load with relays it is 2.3 s, and a quarter
of their sales are refused: they alone would fill the link.

With hosts that withheld about a fifth of the CPU, in stalls of 10-45 ms and at times 250, `tiny` never rationed and no sale failed. Rationing now starts at a delay of 120 ms,
not 60. It starts with no cut, and answers are held no longer than starts are.

## Loops that showed on the way

| loop | change | what it gained by itself |
|---|---|---|
| A queue on the sequencer's link made puts late, and late puts carry all earlier batches. Slots took ten times their commits' bytes. | A put is not late while the links' delay may explain it. | Half the bytes by delay: 48% to 73% |
| A flush took most of a capped link for 2 s, and the limit was cut for it. | On a full link it is spread over 6 s. | 75-80% to 91-99%, with a bound on what light volumes get |
| Packets 50 ms apart were most of what a link of 580 a second could send. | 100 ms | Half the packets by delay: 85-89% to 126-132% |
| A link that waited to retransmit was replaced, and the new one carried every volume again. | The old link gets 1.2 s more if its sequencer answers the dial. | Half the bytes by loss: about 25% to 34-73% |
| Followers left a relay whose own link was full, and followed the sequencer. | They wait up to 3 s while the lane rations. | None that could be told from noise |

## A thin link that loses packets

With relays, `half_the_bytes_by_loss` kept 29-39%, refused 15 to 71 sales after they had read, and lost the lane on one seed of six. Counting the sequencer's bytes by kind
showed the cause. `Following` alone asked for more than the link carries. Links that waited to retransmit were replaced, often by a detour, which had no
grace at all. Each new link left its relays, and fetched every volume's backlog. Behind that came the flush, whose hot shards left faster than the link
could take them, and then went again under new keys.

Each row adds to those above it. Figures are of a few seeds, from 0 on. Runs differ by about 0.1, so small steps are not proven.

| change | kept | seeds that pass |
|---|---|---|
| A sequencer's greeting says whether its lane rations. If so, the old link gets 3 s, even against a detour. | 0.39-0.70 | 1 of 6 |
| On a full link a segment leaves over up to 3 s, and is overdue that much later. | 0.53-0.78 | 0 of 6 |
| While the lane rations, a late relay is kept for longer, and no turn waits for it. | 0.65-0.76 | 3 of 6 |
| A congested lane expects its puts to move at 0.3 MB/s, not 2, before it carries them as late. | 0.65-0.74 | 4 of 6 |
| A flush on a full link starts its shards over 10 s, not 6. | 0.66-0.82 | 5 of 8 |
| All of these as they were kept, on 16 seeds. No lane was lost. | 0.64-0.81 | 9 of 16 |

The simulated bucket now sends a paced put at its pace. The slower flush only puts off bytes, and a test of 12 s gains more from that than a lasting overload would.

| tried, and not kept | result |
|---|---|
| Space the sequencer's packets evenly, or by their bytes | Up to 0.07 more kept, but slower recovery or more late refusals |
| Replace a silent link sooner: after 1.2 s, or without the pause before the dial | 0.59-0.75 on average, and more late refusals |
| Send a new link's backlogs through its send window | No gain, now that few links are replaced |
| Give relays to quiet volumes while the lane rations | No gain |
| Hold starts back on a node whose turn or ping is overdue | No gain |
| Three peeks or twelve, in place of six | No gain |
| Take the links' delay at the third quartile | Ordinary volumes lost up to 13% of their sales |
| Let light volumes have twice the limit, not three times | Late refusals on 2 seeds of 16, but a slow recovery on 4 |

## Keeping a short buffer from overflowing

Those tests still passed by the luck of their seeds. The link lost over 100 segments a second while it was only 80% used, so the cause was bursts.
One stored slot makes replies for all links at once. A put that lost packets held up later slots, so the next slot was large, and so was its burst of replies. The median
delay showed nothing until most links were stalled.

All figures are of `half_the_bytes_by_loss`. Each row adds to those above it. With 18 to 36 seeds a row, differences of one or two seeds are chance.

| change | kept, mean | segments lost | seeds that pass |
|---|---|---|---|
| before | 0.72 | 1,570 | 4 of 6 |
| One rate for compaction, stretched up to 30 times on a full link | 0.82 | 1,430 | 1 of 6: the limit took what was freed |
| The links' delay at the upper quartile | 0.83-0.91 | 1,140 | 11 of 18 |
| A shaper that spaces packets | 1.00 | 910 | 7 of 18: slow to recover |
| It spreads a burst only as far as the links show a queue. The limit rises fast with no queue, and slowly with any. No large put is repeated. | 1.05 | 690 | 15 of 18 |
| Slots pass a stalled put by, every 50 ms. Packets of 14 KiB. A backlog goes commit by commit. The gap grows when a batch is overdue. This is d70a2756. | 1.00 | 720 | 45 of 48 |
| A link whose window is full is given no packet. A repeat costs more by its bytes. The delay is taken at the 80th percentile. | 1.13 | 590 | 33 of 36 |

Three kinds of pacing went: spread flushes, staggered merges (one at a time on a full link), and a time for each put. `Pacer` does all of that.

| tried, and not kept | result |
|---|---|
| The shaper goes by the delivered rate even while the lane rations, with no limit on the spread | 48 of 48, but `three_times_what_the_link_carries_with_relays` passed 2 of 6. Rationing did not see the shaper's queue. |
| The shaper finds the link's rate by itself, and its queue counts as delay | The fewest losses, 390-500, but recovery took 4 s or more |
| Pace the slots' bodies | 13-16 of 30, against 23 |
| Carry one batch in each slot; carry late ones sooner | No gain; 5 of 18 |
| Never carry on a full link | 36 of 36, but a key that hangs would stop the lane |
| Replace a silent link after 1.2 s; after 0.3 s | No gain; 14 of 36 |
| Hand a follower with a backlog to a relay; refuse starts that have waited long for their link | No gain |
| Start rationing under a lighter load if the delay is long | No gain on hubs of 0.1 MB/s |

On `small` with 16 lanes and seed 0, d70a2756 and the changes to turns and plans before it took the steady p99 of hot volumes from 531 to 326 ms. Ordinary ones stayed at 138.
So bursts of flushes are not what holds that layout back. With all 16 hubs capped it saved 93% of the sales, and 45% on the slowest hot volume.
At 5cd2117e those were 96% and 61%, and the p99 was usual again after 5 s. The planner had changed too.

## A successor that floods its link

With hubs of 0.1 MB/s the lane stayed down after the load had ended, on 3 seeds of 30. Each successor gave 40 followers their backlogs before it knew that its link was full.
Its own puts then failed, and it was deposed after 10-20 s. So a successor starts slowly if the lane was taken lately or most peers are slow. With that, no seed of 30 failed.
By arithmetic it costs a wide link about 2 s at such a takeover. A first takeover among quick peers, and a hand-over, are not slowed. It has not run on real machines.

## Wrong guesses

- I first took the offered load from what arrived, divided by how far the gate was open. Work arrives seconds after it was admitted when turns queue, so
  the estimate ran away, and hot volumes were shut out. Nodes now count their starts.
- Pacing the sequencer's packets, and taking a late put for delay, did nothing for the link that loses packets.
- A volume first counted as no more than half of the capacity. Retries multiply what the light volumes are offered, so they took most of it: with eight
  capped lanes on 100 nodes they saved 81% of their sales, and hot volumes 34%.
- Light volumes' reserve first ignored the delay. They went on starting while nothing got through, and the delay reached 2.9 s.

## Still open

- **Hot volumes' share when no hub is spare** was measured on one seed only, and not on real machines. Light volumes keep all that they need up to half of a lane, so a hot one gets less than the cap's share.
- **A thin link that loses packets.** `half_the_bytes_by_loss` fails on about one seed in twelve. Either the lane is taken in the cap's first second, when slots that carry
  seven batches crowd out every pong, or one connection backs off twice and its node's transactions run out of time. [A later change](fewer-mechanisms.md#a-thin-link-that-loses-packets) addresses that.
- **One lane of 400 nodes.** Both of those tests missed, and were not run with the shaper. At half the packets it kept 61%, and saved 88% of ordinary sales. At half the bytes by loss it was taken over twice.
- A client's retries count as offered load, up to eight times. That does not shift the limit, but the planner has to cap it.
- Clients still leave a node that answers `unavailable`. That happened 6 times in the last run above, and was not measured on 400 nodes.
