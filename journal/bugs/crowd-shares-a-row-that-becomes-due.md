# A crowd was told together that a fee was due

- **Found by:** it was a known issue, which an independent test, by a model, reproduced.
- **How it showed:** Twelve tills asked under `BEGIN IMMEDIATE` whether a fee was due by the clock, and all twelve charged it. On a table of 70 columns, the manual's mutex row failed too, in 10 of 10 rounds.
- **Cause:** A row for which nine tills had queued in vain [was shared](../latches.md). The mutex had the bit of the 63rd column, and so was shared with the row.
- **Fix:** Nothing is shared under `BEGIN IMMEDIATE`, and a hold has no columns.
- **Test:** `test_a_row_that_many_tills_have_only_read_still_goes_to_one_at_a_time`, and `test_a_row_is_one_tills_alone_however_it_and_its_rival_come_to_it`.
- **Cost:** Sales that read a best seller's price under `BEGIN IMMEDIATE` take turns at it. [The decision](../exact-locks.md) has the figures.
