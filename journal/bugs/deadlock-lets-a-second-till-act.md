# A deadlock let a second till act on a row under `BEGIN IMMEDIATE` (partly open)

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** Tills asked whether something was due, by a statement that had never led to a write. When it fell due, 2 to 16 of them acted, one after another. That took only three tills if they inserted their sale first, or read two rows in opposite orders. Only one committed.
- **Cause:** Both ways of ending a deadlock took the row from a till that had been told of it. The victim was the youngest, which was often the one that had acted and then sent its `UPDATE`. And a [latch](../latches.md#latches) that gave way was never taken back, so both tills went on.
- **Fix:** The victim is one that neither keeps a row from a reader in the cycle nor writes what it has latched, if there is one. A latch that has given way is taken back before its holder's next answer. The youngest holder gives way first.
- **A wrong guess:** We first also spared a holder for which only a blind write waited. That failed all writers ahead of it, and `two_programs_that_have_deadlocked_are_kept_apart` showed it.
- **A second find:** The first fix spared only a till for whose row a reader waited. One that had lent its latch waited for ids instead, so the borrower acted and then failed, in 19 of 45 races. The test is `one_that_has_lent_its_latch_fails_before_the_one_that_has_acted_under_it`.
- **Test:** `a_deadlock_fails_one_that_waits_for_a_row_and_not_one_that_may_have_acted_on_it` and `one_whose_latch_has_given_way_goes_on_only_once_it_has_that_back`. `a_latch_gives_way_in_a_deadlock_unless_it_is_firm` expected the wrong victim, and now expects the other. In the finder's 36 races, one till acted each time.
- **Cost:** The tills that are ahead in the order and wait for that row now fail, in the place of the one that acted. That was up to five of seven, once.
- **What is left:** A till that acts, and then deadlocks at another statement before it has written that row, can still lose the row and fail. So can a deadlock's victim in PostgreSQL. Never to give way would fail ordinary sales that read prices line by line.
- **A third find:** With both fixes, the finder's random programs still had two tills act in 3 of 150 shops, against 12 of 60 before the first. The first till failed at its very `UPDATE`. A trace showed cycles in which both tills were spared, so that the youngest failed. A firm latch now ranks above a row that is only guarded, which `a_firm_latch_outranks_one_that_only_keeps_a_reader_waiting` tests. The worst seed then gave 0 of 180, against 2 of 70.
  By reading, a till could also lend one latch and be granted another within one request, and be answered without the first. It now runs again. That has no test of its own.
