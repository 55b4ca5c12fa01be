# Lanes refused sales on starved hubs, beside idle ones

- **Found by:** [a run on 400 nodes](../where-the-time-goes.md), by a model. A milder form was a known issue of 0.6.
- **How it showed:** A host withheld a third or more of a hub's CPU. Its lane rationed, and refused thousands of sales a second for 10 to 37 s before it left.
- **Causes:** A hub needed 8 looks against it, or up to 64 once others were shunned, and a sale is refused after 2 s. With a third of the hubs shunned, no other ever was, although most of those had recovered. New lanes went to hubs in the order of their names. And adding lanes, which takes a slow hub seconds, came before a hand-over.
- **Fix:** While a slow hub's lane rations, three looks are enough. If the list is full, a hub that has been idle and on time for ten looks is pardoned, but each only once in 600 looks. So a lane that makes any hub slow cannot tour them for ever. Idle hubs are ranked by their lateness, and the hand-over comes first.
- **Tests:** `no_sale_fails_while_slow_spells_go_round_the_hubs`, and `a_lane_leaves_a_slow_hub_before_a_sale_fails`, which was an expected failure. Each rule also has a test in the sequencer's `plan.rs`. Two tests there asked for exactly 8 looks, and now ask for 3.

These are the sales that failed in the first of those tests, of about 32,500, on three seeds. [On 400 nodes](../where-the-time-goes.md#after-the-change-to-the-planner), two runs failed 0 and 191 sales, against 23,687 and 19,534.

| | failed | p90, ms | p99, s |
|---|---|---|---|
| Before | 1,704; 3,710; 3,576 | 1,586; failed; failed | failed |
| Two looks, and no pardon | 3,521; 4,687; 4,205 | failed | failed |
| One look, with pardons | none | 310; 360; 223 | 2.4; 4.0; 1.4 |
| Two looks, with pardons | none | 265; 311; 366 | 1.9; 0.8; 1.8 |
| **Three looks, with pardons** | none | 265; 311; 426 | 1.9; 0.8; 3.0 |

Leaving sooner gained nothing by itself, as it only filled the list sooner. Two looks moved lanes for stalls of 2 s, which a test of the planner forbids.
The ranking and the order of steps made no difference in these runs. They rest on the real logs, where hubs that lost half of their CPU were given new lanes, and one took over 10 s to give shards away.

A first model of a starved hub only paused it, for up to 250 ms at a time. No lane then rationed, since a pause shows in one tick only. It takes a lasting delay of the hub's packets, as on hosts whose network runs on the same cores.

## What is left

Rationing cuts a lane's load until its links are quick. Where the host is the cause, no cut helps, so the limit falls to its least: to 130-400 commits a second on hubs that had just carried 2,700.
The lane now leaves before that, but only if a better hub is idle or the other lanes have room. Since 0.8, [a delay of up to 120 ms no longer keeps the limit down](late-nodes-keep-a-lane-rationing.md).
