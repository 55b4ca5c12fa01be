# A stopped consumer was missing from the metrics

**Found by** an independent trial of the commands, by a model.

**How it showed.** With 6,000 consumers and a scrape every 60.2 s, no scrape had `fencepost_consumer_lag_seconds`, so its alert could not fire. `status` said "unknown" of a healthy cluster.

**Cause.** The measurement took longer than the 2 s for which a scrape waits. The next scrape then dropped its result as too old, and began another.

**Fix.** While a measurement is late, the last one stands in for it, if it is under 10 minutes old. So that it cannot pass for current, a report gives its age, and `status` shows that.

**Rejected.** Measuring in the background costs 6,000 reads each time, whether or not anybody looks. Waiting longer holds up the operator who looks because the bucket is failing.

**Test.** `one_who_asks_seldom_gets_the_slow_run_that_it_started_last`. `runs_are_shared_and_a_late_one_does_not_hold_the_answer_up` asked that a result of 50 s be dropped. It now checks each result's age, and the new limit.

**Cost.** With so many consumers, their lag in the metrics is one scrape old.
