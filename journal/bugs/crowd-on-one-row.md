# A crowd on one row stalled every shop of its node

- **Found by:** an independent test of the limits of 0.7, by a model.
- **How it showed:** With 1,500 tills on one row, or 350 and one that had died, another shop saved 4-60% of its usual sales, and the node left its lane.
- **Cause:** Each waiter had an edge to every earlier one, and each new wait searched them all for a deadlock. Each waiter also listed everybody's blockers every 25 ms, once any client was silent. All of that held the shop's mutex.
- **Fix:** Waiters are kept by item, and one has an edge only to the one before it. It watches one blocker, and is looked at only when that changes. The search is skipped if nobody waits for the asker. One timer for each volume looks at the silent transactions alone.
  Also, nothing had bounded the waiters, so a shop that saves 18 sales a second had begun over a minute's worth. [A line](../whole-transactions.md) in front of each volume now lets only about a second's worth begin. The others wait outside the scheduler, or are refused before anything has run.
- **Tests:** `each_of_a_crowd_on_one_row_waits_only_for_its_holder_and_for_the_one_before`, with 20,000 waiters, and those of `sql/src/streams/line.rs`. With 1,500 tills on one row, the other shop now saved 102% of its usual sales, and the slowest answer took 5.3 s.
- **Cost:** Once a shop's line is full, a new transaction waits too, [even if it wants other rows](crowd-shuts-out-other-rows.md). One that began earlier than some who wait still searches the chain once.

## The script that ruled out the remedy

The tester's script with the dead till now fails in its setup. It has 350 tills queue for one row, and then demands that one more `BEGIN IMMEDIATE` succeeds at its first try.
A node can promise that only by letting everybody begin, which was a cause of the bug. So the script rules out a bounded queue that refuses on arrival.

Its replacement tries that `BEGIN` again until one is accepted. A second reader, who wrote neither the line nor the replacement, found it as strict:

- The load, the spans that are measured and the verdict are unchanged, and it still fails if no `BEGIN` gets in.
- Several tries can get in at once, which only adds dead tills. The measurement starts a few seconds later at most, so its 20 s still lie within the 30 s for which a silent transaction is kept.
- It still fails on 0.7.0, whose node left its lane.
- It tries again after any error, and not only after `OVERLOADED`. That loosens the setup, but not the verdict.
