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

## Attempts that failed

- **The order alone,** as in 2df8fc3e and 3cb9a66b, with the third fix. After an outage at `--scale 0.1`, 89,837 sales failed, against 72,716 on 0.5. That was on a busy machine, at loads that differed. Its three runs for each commit showed the second cause.
- **A lead of 250 ms** in place of 150. After an outage at `--scale 0.25`, uncontended hot volumes still failed 10,357 sales in the queue.
- **Not built: a window that follows the commits' latency.** It cannot tell its own queue from a slow bucket or from subscribers' use of the processor, and would give way to both.

## What is left

Sales that all write one page run one after another, each for a round trip to its client. On a busy machine five such volumes saved 55 a second each while subscribers caught up,
and 140 to 200 while the other volumes' backlog drained. They get 300. `a_backlog_on_one_page_outruns_a_hot_shop_although_round_trips_are_long` is expected to fail.

**Cost.** A backlog drains at about 150 ms of sales for each commit's time, so more slowly on idle nodes. With commits of over 135 ms it goes only a tenth faster than it came.
With a timeout of 30 s, a sale's last run may begin at 26 s and not 23, which leaves its commit less time.
