# With few hubs, a lane stayed on a starved one beside idle ones (partly open)

- **Found by:** [an independent check](../check-of-cursors-and-feeds.md#why-lanes-stayed-on-starved-hubs), by a model.
- **How it showed:** Four hubs ran two lanes. One lane's hub after another was left with under a tenth of a core. In most spells the lane stayed, and its sales failed.
- **Causes:** A log of each of the planner's looks, on real nodes, showed three.
  1. Only one hub in three may be shunned, and none is pardoned twice in ten minutes. With two hubs, none could be shunned at all.
  2. A starved hub is at times silent for 1.5 s, and so is missing from a look. That wiped out the evidence against it, in four spells of six.
  3. Such a hub often does not ration, although its lane saves a third of the usual. So it took eight looks in place of three.
- **Fix:** Those limits are there to stop a lane that makes any hub slow. They no longer hold a lane that first ran well on its hub for four looks, if an idle hub is less than a third as late.
  Evidence stays while a missing hub still runs a lane. And a late hub whose lane saves under half of what it did counts as rationing.
- **Tests:** `lanes_leave_starved_hubs_in_turn_although_the_hubs_are_few` in the simulator, where the lane stayed in two spells of four. In the sequencer's `plan.rs`,
  `a_lane_leaves_each_starved_hub_for_an_idle_one_however_few_the_hubs` and the four after it failed too. `a_lane_that_starves_any_of_few_hubs_stops_touring_them` keeps the limits' purpose.
- **A wrong first version** also moved a lane in a surge of six times the usual sales, and `nodes_that_are_short_of_cpu_keep_selling_and_recover` failed.
  So none of this now applies once a slow hub's lane has saved half as much again as when it ran well. The load is then the likely cause.
- **Not chosen:** To count every look at a very late hub three times. A backlog after a restart also makes a hub late for seconds, and a move would add its pause to that. Such a lane saves more than usual, and not less.
- **Cost:** More than a third of the hubs can now be shunned, if that many are starved at once.

These are real nodes on a busy machine, with six spells of 15 to 17 s. The starved hub shares its cores with three busy loops. Each row is one run, and the first differs in its build and its load.

| | build; sales a second | cores | the lane left | failed sales |
|---|---|---|---|---|
| Before | release; 2,400 | 0.08 | in three spells, after 8 to 12 s | 22,676 |
| The first version | debug; 1,200 | 0.08 | in four, after 6 to 13 s | 3,281 |
| After | debug; 1,200 | 0.08 | in all, after 6 to 9 s | none, at a p99 of 5.1 s |
| After | debug; 1,200 | 0.2 | in all, after 6 to 9 s | none, at a p99 of 3.6 s |

## What is left

The planner runs on the hub of the first lane. If that is the starved one, its looks come up to 3 s apart, and the hand-over needs its CPU too.
In the first version's run, that lane stayed for all 15 s in two spells of three. In one the hand-over took 8 s, and in the other no move was planned, which was not traced.
Nothing since has dealt with either, so the later runs were probably lucky there. Another node should make that decision, which is a change to who plans.

No lane moves while most hubs are late, even if an idle one is not.
