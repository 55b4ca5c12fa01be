# `revert` reported the whole, and had undone a part

- **Found by:** independent tests of head office's tools and of open leads, by models, and a review.
- **How it showed:** It exited with 0 although it had left rows, beside a total that was then wrong. After a lost answer, and in every later run, it listed nothing. A run for the other tables after `--table` said `done`. A script's `user_version` and a reset sequence stayed. A total that a younger trigger keeps went wrong in silence.
- **Cause:** The report came from the plan, and a commit was either undone or not.
- **Fix:** The counts come from the pages that are committed. A later run reads what each earlier undo has put back, and plans the rest again. Exit code 5 says that something is left. The numbers are put back or listed, and so is the table of a younger trigger.
- **Test:** `test_what_is_left_is_listed_after_a_lost_answer_and_by_every_later_run`, `test_a_second_run_undoes_the_tables_that_the_first_left_out`, `test_a_version_and_a_sequence_go_back_or_are_listed` and `test_a_total_that_a_younger_trigger_keeps_is_listed_by_every_run`. The finder's script for the lost answer waits for the word `COMMIT`, which is no longer sent.
- **Cost:** A shop that is `done` has its commit and its undo read again. A total still goes back although one of its rows is left. Tying the two was dropped: one sale that is left would hold back every price in the table that its trigger updates.
