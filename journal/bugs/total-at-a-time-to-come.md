# A total at a time still to come was of no one moment

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `sql --prefix --time T --then`, with T a minute ahead, counted a sale and missed an earlier one in 17 of 45 runs.
- **Cause:** A volume's state at a later time than its last commit's is its head, so each shop was read at another moment.
- **Fix:** The command goes by a node's clock, from the `Date` of an answer. It waits for a time up to 10 s ahead, and refuses a later one.
- **Test:** `test_no_total_is_read_before_its_time_has_come`.
- **Cost:** One request, and up to 1 s for a time that has only just passed.
