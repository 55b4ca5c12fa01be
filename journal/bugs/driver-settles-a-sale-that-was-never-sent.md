# `settle()` confirmed sales that were never sent

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** One `commit()` raised `OutcomeUnknown`. The till settled it and went on, and 16 later sales were confirmed with its LSN. None was saved. In Django a time limit during a commit did the same to a worker for good.
- **Cause:** The transaction stayed open and raised its stored error for each later statement. Django rolls back only after a `DatabaseError`.
- **Fix:** A transaction is over once its `COMMIT` may be saved. Only a repeated `commit()` gets that outcome, and any other statement begins anew. Django's backend rolls back what an exception has left open as `atomic` ends, and drops its hooks.
  A signal's handler that uses the connection in the middle of a call gets `ProgrammingError`, where it could get that call's outcome.
- **Rejected:** Ending the transaction after every failed commit. SQLite keeps it open after a deferred key's error, so a program may add the missing row and commit again, which would save that row alone.
- **Test:** `test_no_later_sale_gets_that_outcome`, `test_a_time_limit_at_any_step_of_a_commit_loses_no_later_sale`, `test_a_handler_cannot_write_in_the_middle_of_a_call`.
- **Cost:** None.
