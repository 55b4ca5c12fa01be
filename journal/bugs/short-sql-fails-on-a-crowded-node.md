# Short SQL failed on every shop of a small node

**Found by** a trial by the manual, by a model.

**How it showed.** On two cores, `sql --prefix` with a report of 0.25 s failed on all 64 shops, and `migrate` with a script of 1 s on all 32. Each was told to divide its work.

**Cause.** The node ran them all at once, and their 5 s went by the clock. Each got a sliver of a core, so none finished, and all that work was thrown away.

**Fix.** `runner/cores.rs`. A run that is short of a core needs one of as many claims as there are cores. Without one it stops, gives up its turn, and waits up to 3 s. Then it starts afresh, or gets `OVERLOADED`.
An open transaction cannot start again, but gets that code too if others took its time. The commands try again, and their `--timeout` starts anew whenever another volume succeeds.

A review by a model broke the first form of this: four runaways held the claims for 5 s each, so half of another shop's reports were refused. Now a run that has waited in vain goes without a claim, unless over four volumes wait for each core.
That report is answered 3 s later than on 0.5. `runs_that_wait_in_vain_are_refused_only_in_a_crowd_of_volumes` holds the rule. The commands had also counted a volume that gave up as progress.

**Rejected.**

- Counting CPU time. The answer is due in 8.5 s by the clock, and other writers wait by the clock.
- As many places as cores. Two runaways would then shut out every report, and a run that waits for pages needs no core.
- Fewer at once in the commands. Other clients would still crowd a node.

**Cost.** A run that is stopped has wasted at least 20 ms of CPU. A run on a thread of its own reads the thread's clock twice more. Brief runs, as most sales are, read no more clocks.

**Test.** `test_reports_that_crowd_a_core_are_not_blamed_and_all_finish` in `crates/sql/tests/test_sql_runaways.py`.
