# `verify` never ended beside a busy lane

- **Found by:** an independent test of the fixes to `verify`, by a model.
- **How it showed:** Beside 1,200 commits a second, or over a link of 450 ms, it printed nothing for minutes while its memory grew.
- **Cause:** It read a lane's log to its end, which moved on as fast.
- **Fix:** It lists the lane first, and leaves the log once it is past the newest slot of that listing. A log that has stopped is read as before.
- **Test:** `verify_does_not_chase_a_log_that_grows_as_fast_as_it_is_read`. It failed without the fix only once its tills no longer sold in step, which had made too few slots.
- **Cost:** One more listing for each lane.
