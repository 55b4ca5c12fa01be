# The test of a lost lock raced the transaction's time limit

- **Found by:** a run of all tests.
- **How it showed:** `test_a_till_is_not_answered_under_a_lock_that_a_crash_has_given_to_another[serial]` failed 4 of 24 runs with `SQLITE_INTERRUPT`.
- **Cause:** The test was wrong. In 23 of those runs the till got its lock back before the rival asked, and kept it for its 5 s. That limit gives `STREAM_EXPIRED` between two requests, and `SQLITE_INTERRUPT` inside one. So the test also seldom reached the case in its name.
- **Fix:** It takes both refusals. `test_nor_is_one_that_asks_only_after_the_others_sale` lets the rival in first, every time.
