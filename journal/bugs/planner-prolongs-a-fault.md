# The planner made faults last longer

The logs of [the runs on 400 nodes](../fleet-of-0.5.md) show the first three. Each fix has a test in the sequencer's `plan.rs` that fails without it. What they gain on real machines is inferred from those logs.

## Lanes moved one at a time after a lost zone

Heirs are idle hubs, and shunned hubs are idle. So all four of those took a lane, and another hub took two. The planner then made changes 4, 7, 10, 14 and 17 s after the cut.
Each paused some shards, and the p99 was usual again just after the last.

Leaving a shunned hub and leaving a shared one were two rules. They are now one, which moves all such lanes in one step. Dropping a lane for want of good hubs waits as any small change does, unless that lane rations.
Keeping shunned hubs from being heirs was not built: only the planner knows them, and after that cut there were too few other hubs.

## A lane refused sales for half a minute

At twice the peak, one lane refused 3,000 sales a second. We blamed the rule that each shunned hub past the third needs eight more looks, and first lifted that for a lane that refuses (fecf3419).
A test with the run's 28 lanes on 32 hubs showed that this was not enough. With no good hub idle, late round trips did not count, and a lane stayed on its hub even once that was shunned.

A hub now counts as slow whenever its lane refuses commits while most others accept more. If no hub is idle, the other lanes take that lane's shards.
Before, the *last* lane was dropped, and the slow one then moved to its hub, which took four more seconds.

That was later measured in `crates/sim/tests/load/slow_hubs.rs`, where one of five hubs' links shrinks to a third of what a lane sends. The last sale to fail began 6.3 s after that with an idle hub, and 7.9 s after it with none.
About 100 of 15,000 failed. Twice the peak on 400 machines was not run again.

## The slow seconds after the healing had a slow hub

From the healing on, one lane's round trips were all late, and it left its hub only 20 s later. It hardly refused anything, so the first fix would have missed it.
A hub that is slow for nine tenths of the time now needs only eight looks, however many are shunned. That may bring back a few needless moves.

## The backlog after a healing opened 13 lanes

`a_tenth_is_cut_off_from_everything` failed for this. Lanes that have carried a load calmly ignore a burst, but a new planner knew of no calm, and one high look ended it.
A planner now trusts the lanes that it inherits, and it takes two looks. The p99 after the healing fell from 154 to 85 ms.

## Returning nodes read every manifest

A node that was cut off kept asking for each lane's manifest and for the bucket's identity, and all those requests arrived with the healing.
A node that reaches neither peers nor the bucket now keeps one read going. When that is answered, it asks its peers first. Heirs read as before.

With 16 simulated nodes and ten lanes, the reads beyond the usual fell from 1,067 to 203-242. A cut of under 7 s gains nothing, as the first reads are still out.
The first version gained nothing either: a link is given up after about 15 s, and the new search had forgotten that the bucket was away. The test's first bound of 160 was a guess, and is now one look at each lane, which is 320.

## Full links on 400 nodes: not fixed

Two tests of rationing miss their floors on seed 0, and meet them on seeds 1 and 2. With half the packets, the limit overshoots in the tenth second, and the next two save a third less.
No constant helped both tests, so none was changed. Each cell has the share of the link that was kept, and of quiet volumes' sales that were saved, over the three seeds.

| | half the bytes, by loss | half the packets, by delay |
|---|---|---|
| the floors | 0.8; 0.8 | 0.55; 0.93 |
| as it is | 0.78-0.87; 0.81-0.84 | 0.77-0.83; 0.926-1 |
| light volumes get 56% in place of half | 0.70-0.75; 0.82-0.83 | 0.78-0.80; 0.87-1 |
| heavy ones keep 0.4 in place of 0.3 | 0.52-0.85; 0.81-0.94, with takeovers | 0.84-0.91; 0.90-1 |
| packets leave at 1.05 times the usual rate in place of 1.15 | 0.78-0.85; 0.79-0.86 | 0.72-0.77; 0.98-1 |
| the limit rises by a fifth at most in place of half | 0.78-0.87; 0.79-0.84, and a slow recovery | 0.82-0.85; 0.915-1 |

A trace of each tick showed two causes. With half the packets, the limit rose to 141 MB a second while 10 were spent, so its cuts then held nothing back.
With half the bytes, the limit fell to 0.6, but the least shares of light and heavy volumes let 2.2 through. These were tried on seed 0 alone, and not kept:

| | half the bytes, by loss | half the packets, by delay |
|---|---|---|
| a cut starts from twice what is spent | 0.78; 0.81 | 0.80; 0.926 |
| no rise past 2.5 times what is spent | 0.78; 0.79, and a slow recovery | 0.93; 0.907 |
| that, and 0.7 of the least shares | 0.87; 0.798, and a slow recovery | 0.92; 0.930 |

Later, on seed 0, the least shares were made to obey the limit, with three quarters of it for light volumes. That gave 1.05; 0.79 with a takeover, and 0.86; 0.84, so it was not kept either.
Without it, three seeds of the first test now give 0.72-0.91; 0.79-0.87, and seed 0 of the second 0.73; 1. On two of those three, the first test fails outright and not by its known miss. So it did before [the changes to relays](full-link-keeps-a-backlog.md), with 0.68; 0.83.

## A hand-over that keeps failing holds off new lanes

In `steady --starved-hubs 3 --hub-mb-s 8`, the one lane tried to leave its hub every 3 s for 45 s, and each try made the planner forget that it was short of lanes.
Keeping that (753157cc) gave it three lanes, but 573 of 6,652 sales failed in place of 11, in one run. So it was taken back.
Why the tries fail was not traced. Probably the successor cannot read the log in 2 s over so thin a link.
That was so, and it is [now fixed](hand-over-keeps-failing.md).
