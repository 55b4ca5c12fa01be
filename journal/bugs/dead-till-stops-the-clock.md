# A dead till stopped the clock for other transactions

- **Found by:** an independent test of SQL, by a model. A later test of the fix found the second case.
- **How it showed:** Others saved the dead till's time, up to 22 s old, so a lease was over as soon as it was renewed. After the first fix, a transaction that was ahead in the order still took a time of 12 s ago from one behind it.
- **Cause:** A commit that passes a transaction which has been told a time takes that time, so that times never go back. Nothing bounded its age.
- **Fix:** No time older than 5 s is taken. A commit without a place takes one and waits, which puts the dead till out. One that is ahead takes the clock's time, and the transaction behind it fails.
- **Test:** `test_a_dead_till_stops_the_clock_for_five_seconds_at_most` and `one_that_is_ahead_takes_no_old_time_from_one_behind_it`.
- **Cost:** None seen.
