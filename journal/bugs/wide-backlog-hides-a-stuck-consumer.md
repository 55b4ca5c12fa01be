# One consumer's backlog hid another that was stuck (partly open)

- **Found by:** a reading of the known issues, by a model, which then showed it in the simulator.
- **How it showed:** A consumer had been stuck for a minute, two commits behind in a shop that still sold. Its lag was only the age of the shop's last sale, since another consumer was three commits behind in 1,024 shops.
- **Cause:** A measurement looks up 1,024 cursors. They went to those that were the most commits behind, whoever they belonged to.
- **Fix:** The consumers take turns, so each gets a look for its furthest cursor before any gets a second.
- **Test:** `one_consumers_wide_backlog_hides_no_other_that_is_stuck`.
- **Open:** A consumer's own backlog can still hide its stuck cursor (`nor_a_stuck_cursor_of_its_own`). An exact lag needs a read of history for each cursor at each scrape, or a time with each stored cursor, which is a new format.
- **Cost:** A cursor that several consumers share can be looked up more than once.
