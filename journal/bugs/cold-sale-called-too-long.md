# A sale in a cold shop was refused as too long

- **Problem:** While 400 nodes warmed up, 96 plain sales failed with `SQLITE_INTERRUPT`, which tells a client not to send them again.
- **Cause:** A run's 5 s count its waits for pages. A wait that passed the limit gave `UNAVAILABLE`, but if the limit came between two waits, SQLite was interrupted.
- **A wrong guess:** The first fix looked only at the share of a run that was spent waiting. The test still failed, as the real run then began late and was cut off at the request's 8.5 s.
- **Fix:** A request outside an open transaction gets `UNAVAILABLE` if it has run for less than half of its limit, or its time for an answer is over. So endless SQL may get that once on a cold shop.
- **Test:** `test_sql_whose_time_went_into_waiting_for_pages_is_not_called_too_long`, seen to fail without the fix.
