# A backlog failed sales that the nodes had time for

**Found by.** The benchmark, run by a model: after a restart of all nodes, and after an outage of the bucket. [Earlier work](../stampede.md) left both open.

**How it showed.** `fencepost bench --scale 1 --scenario stampede --warmup 30 --seconds 15` failed 132,533 to 146,976 sales in three runs of 0.5.
We ran it once more with a count of each error's text, and without link-time optimisation. That run failed 427,704. Its subscribers were level 22 s after their return.

| cause | volumes | sales | seconds after the kill |
|---|---|---|---|
| Still in the client's queue at its deadline | hot; contended | 115,750; 27,268 | 24 to 55 |
| Refused by a node as `overloaded` | ordinary | 90,375 | 25 to 38 |
| Shed by the client, whose queue kept growing | hot; contended; ordinary | 165,442; 21,805; 2,453 | 35 to 50 |
| Others | | 4,611 | |

So sales failed after the subscribers had caught up, with a third of the cores idle. The backlog was never more than 11 s of sales, and a sale has 22 s to start.

## Causes, all in the Rust client

| cause | fix |
|---|---|
| A start that had waited for 11 s went to the end of the queue. After an outage, each shard's whole backlog went ahead of the next one's oldest sales. | Starts go in the order in which their transactions began, and keep their places. |
| Only unanswered starts were bounded, and a node answers those far faster than it saves commits. So the backlog moved to the node, which refused part of it. Sales took seconds and up to three runs, and a hot volume got one window in that time. | A shard's backlog is spread out as it came, only faster (`client/src/starts/replay.rs`). |
| A start could leave the queue with no time left for its answer, and one conflict then ended its sale. | Once sent, it has half of the time that is kept for the commit. |
| A volume's window grew past what its node lets wait for one page. After 2 s of such refusals the client took them for an overload. | A refusal halves the window, which then does not grow for 4 s. |

**Tests.** `a_start_keeps_its_place_in_a_long_queue_unless_its_node_is_mute_or_has_been_left`, `no_sale_fails_after_an_outage_if_the_node_keeps_up`, `a_backlog_at_its_deadline_wastes_none_of_the_nodes_work`,
`the_oldest_start_goes_first_whenever_it_was_offered`, `a_backlog_drains_quickly_without_moving_to_the_node` and `a_window_that_the_node_has_no_room_for_stays_smaller_for_a_while`.

## Measurements

Each figure is one run on 32 cores of an AMD EPYC, without link-time optimisation. No answer was wrong in those that reached their audit. The *draft* had a lead of 250 ms, and lacked the last fix.
0.5 and the draft took turns on one machine, and the fix ran on another. The changes were not measured singly.

| | 0.5 | the draft | the fix |
|---|---|---|---|
| That stampede: sales that failed | 427,704 | 18,162 | 23,355 |
| Of those, on volumes that are not contended | over 374,000 | 0 | 0 |
| Subscribers were level; the backlog ended, s | 21.7; 61.6 | 23.6; 79.7 | 23.4; 92.3 |
| With `--settle 50`: failed before the subscribers returned; after | | | 326; **374,125** |
| The bucket hangs for 30 s, at `--scale 0.25 --pages 32 --nodes 4` on 8 cores: failed after its return | 208,857; 204,151 | 36,219 | 35,891 |
| Of those, later than 2 s after | over 179,000 | | 12,803 |
| The same two at `--scale 0.1` | 8,165; over 1,500 | 8,523; 0 | 7,572; 0 |
| `--scale 2.5 --pages 64 --warmup 24`: saved a second, once the client sheds | 60,000-88,000 | 43,000-72,000 | 51,000-70,000 |

The draft with a lead of 150 ms failed 25,000 after the outage at `--scale 0.25`. In the first 2 s lanes are being taken again, and the oldest sales run out of time.

The last row is the [ramp that once seemed to collapse](../p99-and-wake-ups.md). It offers 150,000 sales a second, which is about twice what the machine carries.
Every failure there was the client's quick `overloaded`, and the rate did not collapse. Those runs were stopped before their audits.

## Attempts that failed

- **The order alone,** as in 2df8fc3e and 3cb9a66b, with the third fix. After an outage at `--scale 0.1`, 89,837 sales failed, against 72,716 on 0.5. That was on a busy machine, at loads that differed. Its three runs for each commit showed the second cause.
- **A lead of 250 ms** in place of 150. After an outage at `--scale 0.25`, uncontended hot volumes still failed 10,357 sales in the queue.
- **Not built: a window that follows the commits' latency.** It cannot tell its own queue from a slow bucket or from subscribers' use of the processor, and would give way to both.

## What is left

Sales that all write one page run one after another, each for a round trip to its client. On a busy machine five such volumes saved 55 a second each while subscribers caught up,
and 140 to 200 while the other volumes' backlog drained. They get 300. `a_backlog_on_one_page_outruns_a_hot_shop_although_round_trips_are_long` failed until [chained turns](../chained-turns.md) came.

**Subscribers that catch up can still make sales fail.** With `--settle 50` they filled the processor for 30 s, and the nodes saved 42,000 to 55,000 of 60,000 sales a second.
The 20 s that a client allows after an outage were over, so it shed the rest as `overloaded`. Feeds' threads of low priority do not prevent that, at least while the subscribers share the nodes' machine. We did not run 0.5 that way.

We tried one cure, once. After each batch of a backlog, a feed's connection rested for 50 times as long as a task then took to pass the node's loop, up to 0.5 s.
After the subscribers' return 118,375 sales were shed, all in the first 10 s, and none in the next 26 s. In those first seconds the nodes were probably full with fetching and decoding, which that rest does not hold back.
It was not kept: the run's time limit came before the subscribers were level, and the rest also delays current feeds on that connection. [Later attempts](catching-up-fails-sales.md) held the fetches back.

The nodes also still refused about 5,000 sales after the outage at `--scale 0.25`, in one run of the fix. That was not traced.

## Other leads

- **Answers past 10 s, and a listing without one,** did not come back. 8,000 HTTP clients asked for heads and listings for 15 s, at a node that shared one core with its cluster and other work. All 108,740 got answers, within 5.7 s. They sent no commits and no SQL. A node's 9 s still begin only when it has read a request.
- **Stalled imports** are [sent again](import-in-doubt-is-not-sent-again.md) by now.
- We did not try SQL at three times capacity, or many sales with old ids beside a cold writer.

## Cost

Far past capacity, up to a quarter fewer sales may be saved: see the last row. The host withheld three times as much CPU in the new builds' runs, so that is not settled.
A backlog drains at about 150 ms of sales for each commit's time, so more slowly on idle nodes. With commits of over 135 ms it goes only a tenth faster than it came.
With a timeout of 30 s, a sale's last run may begin at 26 s and not 23, which leaves its commit less time.
