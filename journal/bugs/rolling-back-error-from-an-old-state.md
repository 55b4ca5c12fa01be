# An error that rolled back came from an old state

- **Found by:** an independent test of SQL, by a model. A check of a record found the resend.
- **How it showed:** `RAISE(ROLLBACK)` refused sales for stock whose delivery had been acknowledged. 10 of 10 resends of a saved sale got that error, which says that no sending is saved.
- **Cause:** A run's reads were locked and checked only if its transaction was still open.
- **Fix:** A writer's reads are checked also if the run has ended it, against the snapshot on which they were made.
- **Test:** `test_an_error_that_rolls_back_does_not_come_from_before_a_delivery` and `test_a_resend_of_a_saved_sale_is_not_told_that_the_item_is_sold_out`.
- **Cost:** Such an error waits for locks, as any other result does.
